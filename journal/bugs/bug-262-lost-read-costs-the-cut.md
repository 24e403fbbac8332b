# One lost read cost a backup its cut

**A backup asks a replica again for a part of the state, if the replica still offers that state.**

## How it showed

A run of `cargo xtask sim --backups` failed with no fault in the cluster: ten cuts in a row were "lost", each after ten seconds. That seed
no longer draws the same run, so the cause was found by reading, and the test below then gave the same error.

## The cause

A read that got no answer ended the copy from that replica. Its timeout is as long as a backup waits for some replica to offer the state. So with
one replica the whole cut counted as lost, though the node still had it. A state of many objects then seldom got through a link that loses a few requests.

## The fix

After a read that fails, the backup asks the replica to describe its state. If that is the same, it repeats the read, up to three times. A node that
answers is no longer avoided.

## The test

`backup_faults::a_lost_read_does_not_cost_a_backup_its_cut` loses every other read from a real process.

## The cost

A backup leaves a node that has gone silent two seconds later. It waits ten seconds for a block that was in memory, and no longer two.
