# Bug 1612: a pause of under 100 ms ended a key early by as much

**This is fixed. Times that differ by over 10 ms do not agree, and a vote that overrules a majority by as much is disputed.**

**Found by.** A review of the documented limits.

**How it showed.** A leader's machine is paused with its clocks for 90 ms, and a key is put as it wakes. The key was gone before its TTL was over.

**Cause.** Clocks are read over the network, so a difference of under 100 ms counted as the error of a reading. A follower passed the stale time, and the vote then made up for the pause with no leap.

**Fix.**

- A lifetime begins no earlier than the time at which a follower answered the check. Every quorum has a machine outside a paused minority. A participant's TTL gets that start from home's Decide.
- A vote that puts a node's time forward by over 10 ms marks it as unsteady. If its quorum has such a node, a leader logs a leap for a gap of over 10 ms, which delays the unconfirmed keys' deletions.

The simulator's oracle no longer allows 100 ms for pauses.

**Cost.** After such a vote each of the node's leaders waits for one round trip, and may log a leap.

**A majority that is cut off.** Two of three machines were paused for 90 ms while the third was cut off. They confirmed a key, the leader died, and the other took the third's time. The key ended early by the pause.

**What failed for that.**

| prototype | result |
|---|---|
| Dispute any correction of over 10 ms. | The key still ended early. A heartbeat bounds its sender's clock from above only to within its period, so the third node has agreed with the stale time by then, and counts as part of that majority. |
| Begin every lifetime 100 ms later. | The key lasted. But every key is then shown for 100 ms after its TTL, with no fault at all, against the promise that no get finds it then. |

**What fixed that.** [Bug 3100](bug-3100-outvoted-node-keeps-a-lead.md) made readings as exact as a round trip. So the rules for a long pause of a majority now hold from 10 ms on. The third node does not agree with the stale time, and whichever node takes the later one disputes it. That delays the keys' deletions by the pause, and their expiry times stay.
Each partition then logs a leap, and requests for a key wait for that long at its end. A pause of under 10 ms plus a message's delay still reads as the error of a reading.

A key can also be shown in the last second of a lifetime that began in a doubt. That is how well the wall clocks that end the doubt must agree.

**Tests.** `clocks_briefly_paused`.
