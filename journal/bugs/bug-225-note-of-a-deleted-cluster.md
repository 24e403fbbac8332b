# Bug 225: a new cluster waited for a member of one that had been deleted

**Empty seeds do not wait for a remembered member whose directory was on their own machine, and has been deleted.**

**How it showed.** A script started three nodes, and added a fourth once they were healthy. Its directories were deleted, and it was run again. The three waited for
the fourth for ever.

**Cause.** The fix of [bug 180](bug-180-all-seeds-emptied.md) makes empty seeds ask the members that their machines remember. Its note outlived the cluster, unless the parent of the
directories was deleted too.

**Fix.** A member that is no founder notes the path of its directory in the runtime directory. If there is no identity at that path, the member could only answer that it is empty,
so it is not asked. A member that is down with its directory intact is still waited for.

**Test.** `new_seeds_do_not_wait_for_a_deleted_member_of_their_own_machine`, in `cli/tests/cluster/joining.rs`.

**Cost.** One more small file in the runtime directory. A deleted cluster that had several machines still needs all its nodes, or `kore cluster init`, to start again.
