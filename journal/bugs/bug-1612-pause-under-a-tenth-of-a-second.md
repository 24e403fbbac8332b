# Bug 1612: a pause of under 100 ms ended a key early by as much

**This is fixed for a pause of a minority of a partition's machines, and for a majority that the other nodes then correct. It is open for a paused majority that they do not correct before the leader changes.**

**Found by.** A review of the documented limits.

**How it showed.** A leader's machine is paused with its clocks for 90 ms, and a key is put as it wakes. The key was gone before its TTL was over.

**Cause.** Clocks are read over the network, so a difference of under 100 ms counted as the error of a reading. A follower passed the stale time, and the vote then made up for the pause with no leap.

**Fix.**

- A lifetime begins no earlier than the time at which a follower answered the check. Every quorum has a machine outside a paused minority. A participant's TTL gets that start from home's Decide.
- A vote that puts a node's time forward by over 10 ms marks it as unsteady. If its quorum has such a node, a leader logs a leap for a gap of over 10 ms, which delays the unconfirmed keys' deletions.

The simulator's oracle no longer allows 100 ms for pauses.

**Cost.** After such a vote each of the node's leaders waits for one round trip, and may log a leap.

**What remains.** Two of three machines are paused for 90 ms while the third is cut off. They confirm a key, the leader dies, and the other takes the third's time. The key ends early by the pause.

**What was tried for that.**

| prototype | result |
|---|---|
| Dispute any correction of over 10 ms. | The key still ended early. A heartbeat bounds its sender's clock from above only to within its period, so the third node has agreed with the stale time by then, and counts as part of that majority. |
| Begin every lifetime 100 ms later. | The key lasted. But every key is then shown for 100 ms after its TTL, with no fault at all, against the promise that no get finds it then. |

The paused majority reads the same as a running one, so its stamp must be the same. A later leader has only readings whose error is as large as the pause. So only a margin on every key helps.
It was not built as a wait, in which the key is neither shown nor gone: every timer would be over 100 ms late, where Kore promises that as a rule it fires within 100 ms.

A key can also be shown in the last second of a lifetime that began in a doubt. That is how well the wall clocks that end the doubt must agree.

**Tests.** The first three of `clocks_briefly_paused`. `a_majority_that_is_briefly_paused_while_it_is_cut_off_ends_no_key_early` is expected to fail.
