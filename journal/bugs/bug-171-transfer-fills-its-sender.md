# A slow transfer filled the disk of its sender

**A node that is near its disk limit rewrites a file even while a peer reads it, and the peer then asks another.**

**How it showed.** In the simulator, a follower fetched a table over a bad link while its rows were overwritten. The file of its sender, which was near
its disk limit, grew to twice the table and was not rewritten.

**Cause.** Each request for a chunk kept the file from being rewritten. Since [bug 81](bug-081-hot-follower.md) a transfer follows that file for as long as
the writes outrun it. A large partition would grow past the point at which [a rewrite fits](bug-082-rewrites-fill-the-disk.md), and stay there.

**Fix.** A peer's requests no longer pin the file of a node that is near its limit. Such a sender may rewrite its file more often than it can be read,
so a receiver whose file was replaced goes to the next sender. If a majority is near its limit, new data is refused, and the files stop growing.
A backup still pins a file.

**Test.** `a_slow_transfer_does_not_fill_the_disk_of_its_sender` and `a_sender_that_keeps_rewriting_its_file_is_replaced`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** A transfer starts again if its sender comes near its disk limit.

**Review.** The receiver could go from one sender to the other until they had room, which was [bug 243](bug-243-senders-in-turn.md).
