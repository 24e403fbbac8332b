# Bug 9604: renewing a certificate turned root on again

**A hash from `kore certs issue` only keeps root on.**

**Found by** an independent test that ran Kore as a payments network would.

**How it showed.** Root was turned off and a certificate renewed, both by the manual. Root's old token then created an admin.

**Cause.** `certs issue` wrote root's hash into the directory that the operator copies.

**Fix.** See [the design](../root-stays-off.md). Each change of root's token is audited. `certs issue` also refuses a `ca.crt` whose first authority is not that of its key.

**Test.** `a_renewal_leaves_root_as_it_was_and_each_change_is_audited`, and `a_new_node_takes_roots_token_only_if_root_is_the_only_admin`.

**Cost.** Where another admin exists, a new disk needs the authority's own `root.hash` if root is to work there.
