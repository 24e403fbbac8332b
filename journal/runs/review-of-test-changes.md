# Review of changes to the tests

**An independent review read every edit to an existing test, checker or fault scenario since `7fcc41c`. Four had
made a check looser than it needed to be, and are narrowed again. The rest are as strict as before.**

A change that adds a feature often edits the tests that it breaks, and its author is the worst judge of whether
they still catch as much. The review took each edit that removed or altered a line, and asked which wrong behaviour
would pass now that failed before. It read the edits, and did not plant bugs to confirm its judgements.

## Narrowed

| edit | what could pass | now |
|---|---|---|
| The client libraries' limit on a pause went from twice the Rust client's longest to three times the quickest calls' (`cd1a6c0`). | The new limit also judges Rust, but is often higher: 2.1 s in place of 1.6 s, with the figures in [client-libraries](../client-libraries.md). The planted bugs paused for 2.4 s and 3.0 s. | The lower of the two limits holds. |
| The timers' checker lets a timer remain if its time is still to come, in a run where a stop's length was in doubt (`fff1655`). | Any wrong expiry in the far future, in such a run. | No timer may be set for later than the furthest jump of a clock in that run, plus its TTL. |
| The simulator's second native member became static in every run (`04db77d`). | Nothing, but no run had four dynamic members any more, and fewer had two. | It is static in 40% of runs. The random draws are the same. |
| The test of private request IDs ignored the replay mark on both the first response and the retry's (`6ec0c22`). | A retry that was not marked. | The retry must be marked. |

## As strict as before

| edit | why |
|---|---|
| Other assertions on retries accept `Replayed`. | They still compare the whole outcome. Those in `edge`, `commands` and the HTTP tests require the mark. |
| The fault suite reads a failed unary call from its gRPC error's details. | Only the details count. An error without them is an unknown outcome, as every error was. `grpc_errors` tests the codes. |
| The simulator's search does not branch on unbounded adds that commute. | It only prunes. A history passes once a whole order has run, so a mistake here is a false alarm. |
| Replicas are compared within each round of reads. | Each round has its own stream, and acknowledged events are still looked for in every copy. |
| The trust-disk scenario's load moved to `lossy.rs`. | Its load, limits and checks are the same. It now counts only its own diverged replicas. |
| The damage to a log's last write waits until the log grows, and looks in eight files. | It can no longer hit a file that was made ahead of need. |
| Two new faults excuse a log without its truncation point. | Both put back or damage a disk, like the four that did before. |
| The simulator's operator keeps a node down that it names as lost. | Starting it was the simulator's mistake, which Kore rightly refused. The seed is kept. |
| A test of S3 uses wrong credentials in place of none. | It expects the same failure, and stays on loopback. |
| Six mutants have new quotes. | Each removes the same rule. |
| `commit` became `commit_outcome`, outcomes and metrics were renamed, and dropping needs `--yes`. | The expected values changed with the names, and none was dropped. |

## What remains

- The fault suite, the simulator's main oracle and the commit model drop the replay mark. Only the timers' checker
  requires that at most one response to a batch lacks it.
- One of Go's tests was split before its first commit, so the review could not compare it with the original. Its tests
  of remote coordinators and of follower reads both check exact counts and offsets. The second does not check that the
  tail went back to the leader, though its name says so.
- The limit on a pause has no ceiling. If every library's calls paused for a whole freeze, it would pass. It has since been given one of 5 seconds, and each fault lasts for 6.
- A library may answer that it lacks `inspect` or `scan`, and skip those cases. That has since been taken back.

## What the whole suite then found

- **A copy of a lone node could start beside its original.** Since a node may change its address, only its peers
  turned a copy away. The test that expected a refusal waited for ever. A lone node now
  [checks for itself](../clean-stop.md#addresses), that test has a time limit, and `cargo xtask test` ends any stage after an hour.
- **A retry opened the member's tail three times.** See [dead-letters](../dead-letters.md#evidence).
- **A processor panicked on a compacted stream,** if a page ended with offsets that had no event.
- **A Python tail's poll could wait for ever after the tail had ended,** if a page with no events hid the error.

Two tests were themselves wrong, and the reviewer replaced them:

- **`clean-stop-trap` failed by chance after `clock-jump`.** The node had started with its clock 100 s ahead, so its
  old disk took the same epoch number as the process that it had forgotten, and lost the tie. It stopped, and asked to
  be started again, [as designed](../identity.md). The scenario now allows that once, and only while such a lead lasts.
- **The dead letters' test under load measured a speed.** Even with faster retries it failed in one run of three on a
  machine with a load of 150. It appends at the same rate and has the same limits, but a partition that is 25 batches
  with failing events behind gets only good events until it gains.

## A second review, of seven later edits

A reader who wrote none of these compared each with what it replaced. Three are narrowed, and one stays looser.

| edit | verdict |
|---|---|
| `a_retry_that_waits_at_a_cut_off_node_does_not_outlive_its_id` dates its first send 9 s ahead (`618e3017`). | As strict. A node now adds 10 s for the caller's clock, so with the true time it would cancel the retry at once, and nothing would wait. The test still catches `waiting-retry-outlives-its-id`. |
| Python's test of slow members has real handlers, and each member may lose four commits (`a234d898`, `f32b3757`). | A sound replacement. The old one allowed three in all, but its handler always lasted until the member was fenced, so no timeout could satisfy it. The new one needs both events committed, and three rises of the timeout. This was read, and no bug was planted. |
| Two tests in `standby_damage` repeat `promote` until it succeeds (`c2333ec5`). | Looser: any failure passed, even a crash or a run that did not wait for the machine. Now a failed run must have waited its 3 s, and must name the damage. |
| `lost_site` looks for `"outcome":"committed"`, and not for the last word alone (`6ef63e42`). | As strict, but both would pass a command that never ran. The put must now exit as refused or unknown. |
| The simulator's test of a lost drop expects `Invalid` in place of `Busy` (`86158a16`). | The new answer is the fix. But `UnknownTable` passed too, so the test now checks the message. |
| The test of hanging objects read at a follower (`6ef63e42`), and now waits until each node has found its objects (`0c0555af`). | As strict. The first edit left the leader untested, and the second undid it. The wait comes before the fault. |
| The check of promises accepts an earlier offset from a search by time in a doubt (`b01bf039`). | Looser, and it has to be: the old demand contradicted the rule that such a search misses no event. It is as before with NTP, and has a new demand. But with no NTP it accepts an event that was acknowledged up to 1.1 s before the time, so it would not find the 76 ms of [bug 3101](../bugs/bug-3101-search-in-a-doubt-goes-too-far-back.md) again. Only the tests of bug 3100 hold that bound. The review did not narrow it. |

## One test of rights in place of ten

A second reader compared `security::every_call` (`b5e1b730`) with the tests that it replaced. It was not quite as strict.

| what was lost | now |
|---|---|
| A denial over gRPC had to name the user as well as the right. | Restored, and for the framed protocol too. |
| HTTP had to refuse a revoked token as soon as the revocation returned. | The test first waits until every node has the change. That is within promise 103. |
| Kafka's audited requests were made with only `admin:stream:*` and `admin:group:*`. | They use `admin:cluster`, so one that asks for too much could pass. |
| All framed calls shared one connection, and had no options. | Each has its own, so a denial that ends its connection could pass. |

The rest is kept. It is stricter in that every Kafka request and framed call meets five bad logins, framed calls also go direct, and a user with every right but `admin` tries each call.

## The edits after `7709f332`

A reader who wrote none of them compared each with what it replaced, and replayed six seeds on existing builds. It built nothing and planted no bug.
One limit was raised, three tests cover less, and one known issue was closed without proof.

| edit | verdict |
|---|---|
| A simulated backup's 120 s now grow by what its rate limit and its lost reads take, up to 600 s (`33aa6ffe`). | **Looser.** A sound backup could not meet the old limit, and a stuck one still fails. But reads that are lost at the same time each count, and so do needless ones, so a slow backup can pass. |
| A simulated switch waits until the control group commits (`33aa6ffe`). | Sound, since no fence can come without it. The four points are the same. The wait adds up to 30 s, and an entry in that group's log. |
| Reads of the tier hang in the S3 server, and not on named pipes (`5cc734d6`). | The same assertions. **No test now hangs a read of a tier that is a directory.** |
| `Kore::start_with` waits for settled leaders (`5cc734d6`). | No assertion changed. **Tests no longer meet the first handover by chance.** The failure that led to this has only a probable cause. |
| The test of the hash index's parts has fixed hashes (`9b819568`, an earlier edit). | **Narrower, and a seed was fixed so that it passes.** It checks its two bounds for one spread of keys, and no longer uses the index's own hasher. A hasher that spreads badly would pass, and a rare random seed does break a bound. |
| Two Kafka tests shut their socket down, and wait for the node's close in place of 500 ms (`cc5fa10c`). | Stricter. A slow node cannot pass by luck. |
| Two cases of late retries have longer times (`40bfcb1c`). | Stricter. The margin of 10 s no longer passes them by itself. `held_retry` does not check that its retry was sent. |
| The first `init` ends before the seeds are emptied (`3014cb29`). | As strict. The test assumes that no operator acts. |
| The test of a brief power cut sends its lease to the leader (`07e1fd4f`). | The same seeds, times and assertions. |
| The test of an earlier release's events writes noise (`9dd59867`, `c60478cb`). | As strict. Its old events would now count compressed, and fit the limit. A new test has those. |
| A backup must fail if the only whole replica never answers (`a5dc8784`). | The expected failure had asked for success. The new test allows no short backup either, and needs success after eight lost requests. The entry records the cost. |
| The expected failures of 3301, 3350, 3553 and 4000 are plain tests. | The same demands, or more. That of 3552 was narrowed, and is as it was now that its fix is undone. |
| `1e7b0be6`, `68583c2a`, and the rest of `55395728` and `c60478cb`. | They add tests, share code or print more. No assertion was weakened. |
| Seven mutants name another test. For five, it is a unit or scripted test in place of a cluster test or a sweep. | No test lost anything. But only the test that a mutant now names is known to catch it. |

No pinned seed became a plain test. Scripts replace all but one.

| seed of | evidence |
|---|---|
| 3070, 4051, 4053, 4054 | Each has a cause and a script. The entries of the last three record a replay with the fix switched on late. That was not repeated. |
| 4055, 4056 | They fail at `05c13f8f`, and pass at `33aa6ffe`. Only the harness was changed for them. |
| 3071, 4052 | They already pass at `05c13f8f`, before their fixes. So only their scripts are evidence. |
| 4050 (96006751 with `--backups`) | **It was dropped with no diagnosis** (`ed822585`). Its key was put in a doubt, and a leap followed, as in [bug 3070](../bugs/bug-3070-key-ends-early-after-brief-power-cuts.md). The traces with and without that fix agree until after the leap, but part before the key ends. So it is probably that bug. |

Two new tests depend on time, though neither was seen to fail. In `a_replica_whose_log_has_run_out_of_room_still_votes`, many failed elections could spend the reserve.
In `size_comes_and_goes`, a call of 5 s must cover two holds and several reads of 4 MiB.
