# A slow transfer went from one sender to the other for ever

**A receiver that comes back to a sender which has replaced its file asks it to keep the file. While that sender is near its disk limit, the partition refuses new data.**

**How it showed.** This is what remained of [bug 171](bug-171-transfer-fills-its-sender.md). In the simulator a follower began 18 times and never ended. Nothing was lost.

**Cause.** A sender that is near its disk limit rewrites its file even while a peer reads it, and the peer begins again with another. But a sender may come near its limit only because its file has
grown during the pass, and be clear again after the rewrite. No majority is then ever near, so the overwrites go on. It needs senders with less room than the partition is overwritten by during one pass.

**Fix.** The receiver still tries every other sender first. Its `Fetch` then has `must_keep`, and the sender lists the partition as full in its pressure reports. Those matter only once it is near its limit.
The partition's new data is then refused, so the file stops growing, and the transfer ends. Writes are never held up for a transfer that gets nowhere:

- The receiver asks only if its last pass with that sender had fetched more than was committed meanwhile.
- It asks only after its first chunk, and no longer once the sender has [fallen silent](bug-244-slow-senders.md). The request lapses after five seconds.
- It asks only while it [keeps up its pace](bug-286-trickle-holds-writes.md).
- A sender that reaches its limit, or has no room left for the rewrite, rewrites the file all the same.

A sender could keep its old file for the peer beside the new one. But that takes a whole state's room at once, which is more than the file grows by. A transfer that could go on in another file needs another format.

**Test.** `a_transfer_ends_though_each_sender_in_turn_comes_near_its_disk_limit` and `writes_wait_for_a_kept_file_only_while_its_transfer_goes_on`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** If no sender has room for one pass's overwrites, the partition refuses new data for the rest of the last pass and five seconds more. `Fetch` and the pressure reports have a new field.
