# A slow transfer can go from one sender to the other for ever

**This is open. It is what remains of [bug 171](bug-171-transfer-fills-its-sender.md). Nothing is lost, no answer is wrong, and the other replicas serve.**

A sender that is near its disk limit rewrites its file even while a peer reads it, and the peer begins again with another. If both senders stay near their limits, overwrites are refused and the transfer
ends, which `a_transfer_ends_while_both_senders_are_near_their_disk_limits` shows. But a sender may come near its limit only because its file has grown during the pass, and be clear again after the rewrite. The overwrites
then go on. In the simulator the follower began 18 times and never ended.

It needs senders whose room below 85% is less than what the partition is overwritten by during one pass, and a pass that is slower than a rewrite. It ends once there is more room, a
higher `--catch-up-rate`, or a pause in the overwrites.

Keeping the file pinned is bug 171 again. A sender could keep its old file for the peer beside the new one, but that takes the room of its next rewrite. Or the partition could refuse new data until the pass
ends, which stops a sound majority for the sake of one follower. Neither has been built.

The test is `a_transfer_ends_though_each_sender_in_turn_comes_near_its_disk_limit`, in `sim/tests/catch_up.rs`.
