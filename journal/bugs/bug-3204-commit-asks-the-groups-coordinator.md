# A sound commit hung, or was denied, because it asked to describe its group

**No request of a transaction describes a group, and EndTxn calls no group's coordinator.**

- **Found by:** an independent test of clients, before any release had it.
- **How it showed:** Two producers named no member, and committed out of order. If the group's coordinator was on another node, the second EndTxn was retried until its transaction timed out. If the user lacked `read` on the group, it got `GROUP_AUTHORIZATION_FAILED`. The group's offset had passed its events.
- **Cause:** The fix of [bug 2351](bug-2351-overtaken-zombie-with-no-owner.md) asked for the group's generation, on this node and as the user.
- **Fix:** The rule of [bug 2352](bug-2352-owner-taken-for-a-zombie.md) reads only rows.
- **Cost:** None.
- **Test:** `a_commit_needs_no_answer_from_its_groups_coordinator`, in `transactions/tests/races`. Its host fails any test that describes a group.
