# Bug 8200: a transfer ran up a debt with the throttle

**What a request brings after it has passed the throttle for the group's writes is owed to later writes, and not to the throttle.** The bug cost time, and gave no wrong answer.

**How it showed.** In `--mixed` seed 7732037, a follower stayed restoring for 30 s after the writes had stopped. It sent one request for a chunk in that time.

**Cause.** A transfer that has earned one slice may ask whatever the throttle says. The answer can be a window, or a block of many slices, and the excess was charged to the throttle.
That held no such request back, so the debt had no bound. With a rate of 100 KB/s, the node fetched 4.8 MB in ten seconds. It then paid for that with all of its shard's transfers idle.
So `--catch-up-rate` could also be exceeded by far more than twice the writes.

**Wrong guess.** Checkpoints' turns and segments were suspected. The senders had their checkpoints ready.

**Rejected, by argument.** To cap the debt would leave the rate unkept. To let a group's writes pay the shard's debt would share its earnings with idle groups, and it might then never outrun its writes.

**Test.** `bytes_fetched_ahead_of_the_rate_are_owed_to_the_writes_and_not_to_the_throttle`, in `node/src/shard/snapshot_transfer.rs`, and the seed.
