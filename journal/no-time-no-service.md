# No known time, no service

**A node that does not know the time serves nothing: after a stop of all machines, after a restore, and in a tie of the monotonic clocks over 100 ms. An entry's time goes at most 100 ms past its quorum's check.**

## The problem

[one-rule-for-time](one-rule-for-time.md) served after a stop, by the time at which the machines had stopped, and kept the stop *in doubt*. Five open bugs came from that and from two other guesses.

| bug | the guess |
|---|---|
| [2603](bugs/bug-2603-events-of-a-doubt-are-dated-early.md) | An event may have the stopped time as its date. On real processes it was 30 s early, for good. |
| [1610](bugs/bug-1610-clocks-come-back-behind.md) | Unsynchronised wall clocks bound the stop. |
| [2510](bugs/bug-2510-regroup-in-a-doubt.md) | None, but a backup could hold a doubt, which regrouping cannot merge. |
| [4100](bugs/bug-4100-fast-clock-wins-a-tie.md) | Of two monotonic clocks, the later is right. |
| [3151](bugs/bug-3151-leaders-monotonic-clock-jumps.md) | A leader's own clock is right between two votes. |

## The rules

**A stop.** `ClusterClock::update` gives no time while it has only a floor, so no leader state is made. A node that had a time and comes to doubt it marks it instead: its leaders take no new work, and stamp nothing.
No new log has a `TimeDoubt`. Old logs replay theirs, and the first leap of this release ends it.

**One machine that did not reboot** counts as a stop too, if the wall clocks show that it was paused, or are too far behind to show it. Keeping the old doubt for that case alone would have kept 2603, 2510 and the code that makes a doubt.
The price: if all machines but one boot with clocks that are far behind, they wait for NTP, where writes used to go on. Wall clocks that jump on running machines stop nothing.

**A tie** goes to the slower clock up to 100 ms. Each node adds up how far ties have set it back, less 1 ms a second for drift, and stops at 100 ms, since a clock that is paused in small steps would win every time.
A wider tie is decided by a third node, by a majority of synchronised wall clocks that [makes one side give way](no-tie-is-won-alone.md), by a freshly booted node's own wall clock, or by an operator. The operator's node falls back to the slower time, and treats the rest as a pause of all machines, so no key ends early whichever side was right.

**A stamp.** A follower whose time is over 100 ms behind the leader's does not count until heartbeats have been exchanged, as was already so for one that is ahead. The stamp's earlier bound is at most 100 ms past the quorum's last answer.
An entry that dates a batch waits for one more round if that leaves its bounds over a second apart. Without it, a leader that was frozen just after its check dated an event 8 s before its commit. Only that entry waits: holding every entry delayed Prepares that need no check.
A command that needed no check asks for one if the last is over 50 ms old, or an idle log could never expire a key.

## What was tried, and wrong guesses

- *Capping the stamp at the answer itself* was the first plan. It was not built, since it would move every stamp back by a message's delay. With 100 ms of slack, an ordinary stamp is unchanged.
- *The cap alone* leaves the later bound at the jumped time, so keys that are put then would outlive their TTLs. Hence the objection of a follower that is behind. This is argued.
- *A cap by a follower that has lost the vote* would date an event by a paused follower's time. Its answer sets no cap.
- *Dropping the time* of a running node would end its leader states within their terms, and make them again in the same terms. Marking the time needs no such restart.
- *NTP only after the stop* could give the date, and leave the whole span to the keys' doubt. It was not built: after a weekend every key would wait out its TTL, where one command gives the right answer.
- *A tie with no help from wall clocks* stopped a story in which one machine is paused while another reboots and all three run. The booted node's wall clock is a third clock, and now decides.
- A story in which two rebooted clocks are corrected one by one showed an expired key. For a moment one clock was ahead and one far behind, and their median agreed with the paused machine. A clock that is far behind now outvotes none that is ahead.

## The price

Without NTP, every stop of all machines and every restore needs `accept-clocks`, and a majority of the nodes. With one node of three down, a pause of another machine stops service until NTP steps its clock, or an operator comes.
The stories of a woken leader beside a dead follower now have two more nodes, which decide the vote. `clocks_tied.rs` has the ties.

The code is no smaller. The rule for ties is new, and what applies a doubt to a log stays, because old logs must replay.

## What was measured

- 1,100 random seeds of the simulator with `--mixed`, and 3,000 runs of each kind of the model of time, passed.
- One run of the promise check with `no-ntp`, four power cuts of all machines and no allowance for early dates, passed.
- The model now finds the planted bug "confirms at once" first at seed 491. Its search was 400 seeds, and is 4,000.
- In the simulator, a leader sent no ReadIndex in an idle minute. For 100 puts it sent 200 if they were 2 s apart, 124 if 100 ms, and 102 if 10 ms. A put needs one, and the rest are this rule's.

## A second reader

- Two bugs were found and fixed: [6200](bugs/bug-6200-recovery-waits-for-the-time.md) and [6201](bugs/bug-6201-idle-time-counts-as-a-pause.md).
- Two real nodes of three with no NTP never doubted the time, in 3,029 probes, on an overloaded machine. They had `SIGSTOP` for 10 ms to 2.5 s, 20% loss, and three reboots in turn. The random runs would not show a false tie, since NTP or their operator ends it. So `clocks_tied.rs` now has such a story.
- On a secured cluster with no time, the status, a user's login, `accept-clocks` and `trust-disk` worked.
- `--mixed` seed 62000265 failed, because the simulated operator kept asking a node that had been removed. It now asks members only, as the command does. In three more seeds it never came during a recovery, which is bug 6200, and in one `--switch` seed it left before the nodes had reported.
- In seed 62100406 a timer that was set just before a stop was moved by 24 s, and the oracle allowed 21 s, up to the last boot. Its only replica had moved while the nodes waited for the operator, so none had measured that wait. The oracle now counts the wait as a part of the outage. The nodes' uptimes could bound it, which was not built.
