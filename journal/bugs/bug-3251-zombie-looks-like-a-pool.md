# A zombie that looks like the owner's pool pays twice

**Fixed: a group that has had members [refuses offsets that name none](../unnamed-offsets.md), and the guesses are deleted with their tests. The rest of this entry is from before that.**

## How it showed

An independent test of that fix played two histories on three nodes, with bare requests. Each zombie named no member, and the new owner had already paid its order.

| the zombie | a sound program with the same requests |
|---|---|
| Its member leaves while its handler is stuck. The handler wakes, makes a new producer and commits. | A pool restarts cleanly, and commits out of order. |
| An earlier owner's last transaction ended just after the zombie's member had got the partition. Later that owner takes the partition over again, and the zombie wakes. | A pool serves several members, and commits out of order. |

## Why it is not fixed

Only the records tell each pair apart. To refuse these zombies would bring back bug 2352 for those pools, after every clean restart. [Bug 3200](bug-3200-new-pool-taken-for-a-zombie.md) is the same choice, made the other way.

## The test

`a_zombie_that_takes_its_id_after_its_member_has_left_is_refused`, in `transactions/tests/races`, is expected to fail.
