# `recover` gave up nodes that refused a login

**A node is lost only if it gives no answer at all, and no peer hears it.**

- **Found by:** an independent test of the operator's tools.
- **How it showed:** After a new authority, three added nodes had another root token. The status said "No majority" while everything committed, and `recover` removed the three.
- **Cause:** Any error in place of a status counted as a dead node.
- **Fix:** `recover` takes no node for lost that refuses the caller, or that a peer hears, even if it is named. The status counts a node that a peer hears towards a majority, and says that it runs.
- **Cost:** `recover` waits up to four seconds for peers to miss a node that has just stopped.
- **Test:** `nodes_that_refuse_the_login_are_neither_missed_nor_given_up`.
