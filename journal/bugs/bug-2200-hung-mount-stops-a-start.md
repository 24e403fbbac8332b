# No node started while the tier's mount hung

**A member opens its tier without looking at the path.**

**Found by** an independent test of stores.

**How it showed.** With the directory on a mount whose server was away, nodes logged nothing and answered nobody.

**Cause.** Opening the store resolved the path's links.

**Fix.** Only the part up to a last `..` is resolved. A founder still checks that the directory exists, and so does the node that turns the tier on, but on another thread and for at most 5 s.

**Cost.** None.

**Test.** `a_directory_that_may_be_missing_is_opened_without_a_look_at_its_path`.
