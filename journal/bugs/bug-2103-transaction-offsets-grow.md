# TxnOffsetCommit passed the memory limit

**An open transaction's row could grow without bound near the memory limit.**

- **Found by:** an independent test of the limits, on three secured nodes.
- **How it showed:** 1,500 open transactions sent offsets with 4 KB of metadata each, until the nodes held twice their limit.
- **Cause:** Offsets of an open transaction were always written, so that it could finish.
- **Fix:** The row's growth counts against the allowance for new offsets. Beyond that it is refused like any new data.
- **Cost:** Such a transaction must wait for room, or abort.
- **Test:** `near_the_limit_open_transactions_get_only_so_much_for_their_offsets`.
