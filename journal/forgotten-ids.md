# A deleted row leaves its dates

**A row keeps the dates of every chosen ID that it has answered. Deleting it adds those to a short list of ranges, and so does an answer of "too old".
An ID that has ended, or is in that list, never runs. So a row may be deleted at any time and for any reason.**

## The problem

[first-send](first-send.md) let one number, `first_sent + keep`, both delete a row and refuse its ID. But replays, leaps and orders move rows, and the refusal then had to guess what had gone.
It had four numbers for that, and each release mended one guess. Bugs [9205](bugs/bug-9205-forget-ids-pays-twice.md) and [9206](bugs/bug-9206-old-id-pays-twice-after-a-set-back.md) guessed too little,
and [9207](bugs/bug-9207-wrong-date-refuses-for-a-year.md) and [9208](bugs/bug-9208-fast-client-refuses-others.md) too much.

## The model

[`model.rs`](../crates/core/partition/src/request_ids/model.rs) drives one group's real `RequestIds` with up to 100 random steps: four names and four times to keep, true, slow and fast callers, replays, cancels, inspections,
stops, clocks that are accepted an hour or a year wrong, orders, and an upgrade with dated and undated rows. Each answer is checked against all earlier ones.
The old rule is kept for old logs, so a test runs it too, and requires six kinds of fault from it. The new rule passes 20,000 histories with an upgrade, and 20,000 without.
Each part of it has a [mutant](../xtask/mutants/late_retries.toml). The model catches every one that gives a wrong answer. It missed three that only refuse too much or too soon, which have unit tests.

## The choices

Those that name the model were tried. The others were argued.

| question | choice | against the others |
|---|---|---|
| What is a range? | Bounds on the first send, and on the end. | Ends alone would refuse new IDs for as long as the ones given up were to last. First sends alone would let one caller with a short time refuse everybody's late first copies. |
| How many? | 16 whose IDs have all ended, and 16 others. The two kinds are never joined. | With one, the model refuses right dates for a year. With one list of both kinds, an order's range grows with every deletion after it. |
| Which are joined? | The nearest in first sends, and then in ends. | Only a range that spans the present's first sends refuses new IDs. |
| How many for a row? | Up to four. | With one, a replay whose date is a year wrong makes the model refuse for that year. |
| Where are a row's dates? | Before its encoded outcome, behind a byte that no outcome begins with. | A new field would enlarge the rows of generated IDs, and change the checkpoints' runs. |
| When is a fast clock's ID given up? | Three minutes after its first send, and within a day. | At once, its dates refuse the new IDs of others. |
| When does a log change its rule? | At its first entry with a new bit in the header. | Replicas have checkpoints at different entries, so the release cannot decide. A command would have to precede the first leap. |
| What has an earlier release's row answered? | Any first send up to the change, and any end up to its bucket. | Nothing narrower is known. |
| `Idempotency-Keep` is left out. | It is a day, but the ID is refused if its first send is in any range. | Requiring the header breaks every program that relied on the default. This refuses only those that share a partition with a shorter time, and come later than that. |

The default is marked by one more millisecond, `KEEP_UNSTATED`. A flag would have needed a field in `RequestId`, which programs build, and in the protocol. A caller that gives exactly that time only gets the stricter rule.

## Wrong guesses

- New undated rows were to have no dates at all, like an earlier release's. The model gave a late retry the commit of such a row. They now have an empty list.
- An earlier release's abort was to be "too old" whenever a range covered it. After an old order, the model lost aborts that were within their time. Such a row now goes on answering.

## What it costs, and what it leaves

- A dated row has about 13 more bytes, and then seldom fits the 24 that need no allocation. The count of bytes now has all of such an allocation. An undated row has one more byte.
- A replay with an earlier date goes through the log, as one with a later date did.
- Dates that a wrong clock has used stay forgotten. If a cluster ran a year ahead for three days, IDs like those are refused for three days a year later. Nothing tells them from retries.
- An earlier release did not record which dates it had seen. So what it gave up, or [set back](bugs/bug-9920-set-back-before-the-upgrade-refuses-all-ids.md) by over a day, is covered whole: every absent ID with an earlier first send is too old. A cluster that had bug 9207 before its upgrade still has it.
- An earlier release's row still answers a late retry with any commit under its name. An undated ID that such a release has forgotten, given up or set back is new again, as it promised.
- A name with a new first send or a longer time to keep can still run again, and an inspection's "too old" is not logged.
