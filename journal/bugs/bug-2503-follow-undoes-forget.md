# A running `follow` undid `standby forget`

**After its next restart, the cluster took no writes.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** `forget` ran while the store's answer about the standby's mark was on its way.
- **Cause.** The mark was read before the tickets were taken, so `forget` did not void the grant that recorded the standby again.
- **Fix.** All that a grant says is read after its ticket.
- **Cost.** Three more HEAD requests in each round.
- **Test.** `a_follower_that_has_just_seen_the_standbys_mark_does_not_undo_forget`.
