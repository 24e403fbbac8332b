# A fetch dropped the answers of replicas that waited for the tier

**The Rust client goes on listening to a replica while it asks the next.**

- **Found by** `a_reader_is_told_that_it_is_the_tier_which_does_not_answer`, which failed on a busy machine.
- **How it showed.** While the store hung, `kore stream fetch` did not name the tier, as in [bug 2203](bug-2203-tier-failure-blamed-on-the-leader.md).
- **Cause.** The client gave each replica one second, and then two. A replica waits two for the tier.
- **Fix.** Any answer of the same pass counts.
- **Cost.** A slow fetch has a request at each replica.
- **Test.** That one. It showed the bug only now and then.
