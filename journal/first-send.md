# A chosen ID has the date of its first send

**A chosen ID carries `first_sent` and `keep`. Its partition remembers it until their sum, and then calls it too old. Nothing else judges its age.
A caller that cannot store the date must ask for an undated ID by name.**

[forgotten-ids](forgotten-ids.md) has replaced its cases for replays, set-backs, late rows and orders.

## The problem

A chosen ID had no date, so a forgotten one looked new. Each fix guessed the age in another place: a date on every copy, a second clock in five libraries, margins of 2 minutes and of 10 seconds,
a cancel in place of a late retry, and two bounds on the age in the node. Bugs [1111](bugs/bug-1111-late-retry-runs-again.md), [2452](bugs/bug-2452-clock-set-back.md) and [2651](bugs/bug-2651-retry-after-a-late-cancel.md) stayed open.
The row ended by cluster time from its commit, and the retry was judged by another clock from its first send, so the two could always disagree. Generated IDs never had the problem.

## The rule

One number, `first_sent + keep`, and one clock, the log's, decide both when the row goes and when an absent row means "too old". So a wrong clock anywhere costs memory or a refusal, and never a second run.
The log has a new `IdLifetime::FirstSent`. Earlier entries replay by their old variants, and their rows are found by the same digest.

| case | choice | what else was argued |
|---|---|---|
| A replay has a later date, or a longer `keep`. | It goes through the log, and moves the row to the later end. Otherwise its delayed copy could run. | Keeping the whole time bucket for longer takes three lines, but lets one caller pin everybody's IDs. A second row lengthens the index's probes, and makes `forget` differ between a replica and its checkpoint. |
| `accept-clocks` sets the time back. | Dates up to the newest that the log had seen go on ageing by the old time. Later dates go by the new. A "too old" for a newer date is logged first, so that it lasts. | Comparing with the log's highest time, or with the highest time forgotten, is unsound: the leap moves rows back too, so a row can go before its end although that end is past both. And a cluster whose clocks had been a year ahead would refuse right dates for a year. |
| The date is far in the future. | Over a day ahead, it gets a stored outcome or `id_from_future`, and changes nothing. | A bound of seconds would refuse callers whenever cluster time holds behind the wall clocks, for no gain in safety. |
| A row is found past the ID's end. | A commit is reported, since rows outlast stops and a retry may span an upgrade. Anything else is "too old": it may be of a later use of the name. | Storing each row's date would be exact, but changes the format of every row. |
| An operator gives up IDs. | Those that may be among them are too old. | They used to run again. |
| The ID is undated. | `keep` is at least 10 minutes. A call resends for at most 5, a node holds a copy for 1, and the network for 2. | Under load, a batch whose ID was kept for at most 30 s applied twice, probably because Go's HTTP client resent it unseen. |
| An undated ID is cancelled. | It is refused. | Storing the cancellation was bug 2651. |

## What it costs, and what it leaves

- Every program with chosen IDs must change, except those that give `Idempotency-Keep` or `--keep` of 10 minutes or more, and never cancel.
- A caller that dates each retry anew can still pay twice, and so can an undated ID. Copies no longer have dates, so a node that is paused for longer than an undated ID's time can run a copy again.
- Where clients shared clocks that were ahead by X, their new IDs end X early for a time X after the correction. With a `keep` under X they are refused. Generated and undated IDs still work.
- A late retry of a name's first use can get the receipt of its second use, if the batches are equal. A late cancel or inspection can even if they differ.
- An inspection writes nothing. So it neither extends a row nor makes its "too old" outlast a set-back. Only a cancel does.
- A row that was stored with no first send, undated or by an earlier release, ends `keep` after its commit. A later call that dates it by a fast clock finds it absent for the clock's error. And an undated inspection reports an earlier release's late cancellation as an abort.

## A second reading

Three faults were found, each with a test that failed before its fix.

- **A default time to keep denied a commit** (bug 6100). A batch was kept for 1 s and forgotten. A cancel with its first send and no time got 24 hours, and so "cancelled".
  The command's `--first-sent` needs `--keep` again, and a cancel over HTTP needs `Idempotency-Keep`. A caller that gives a longer time than its batch had can still be misled: a forgotten row leaves nothing to compare with.
- **`forget ids` let a fast clock's ID run twice** (bug 6101). The order chose rows by the time that they had left, and refused retries by their time to keep. An ID dated 9 hours ahead and kept for one had 10 left.
  The order now counts from the newest first send, if that is ahead. Refusing every earlier first send instead would let one fast caller stop a partition's chosen IDs for a day.
  Two gaps remain: a row that a replay with a longer time had extended, and a fast clock's row that a forward leap has moved since.
- **A date far in the future stored an abort** (bug 6102), if another partition voted against the batch. The row lasted until that date, and answered the corrected batch. It now gets `id_from_future`.

What held, over HTTP on three nodes: 40 IDs that the previous release stored were replayed, inspected and cancelled after the upgrade. Then 1,136 IDs, kept for 1 to 4 s by clocks from 0.9 s slow to 2 s fast, got 25,000 sends, cancels and inspections
on both sides of their ends, while nodes were killed or paused for 5 s. The old IDs and 300 of the newest were asked again after a restore to fewer Raft groups. None ran twice, and no answer contradicted the rows.
