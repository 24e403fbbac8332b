# A failed listing passed for nothing to salvage

**A passing error at a node's start could make `recover` give up writes that were still on the disk.**

- **Found by** a review of the code.
- **How it showed.** It was not seen in a cluster.
- **Cause.** Salvage passed over every error, and not only over damage.
- **Fix.** Any other error stops the node, as it does during replay.
- **Cost.** None.
- **Test.** `a_listing_or_an_open_that_fails_does_not_pass_for_nothing_to_salvage`.
