# Bug 9901: a member that had left moved its group's offset back

**A commit with a member ID and a negative generation is a reset only in a group that has never had a member.**

- **Found by** an independent test of the fix of bug 9501.
- **How it showed.** A slow Java consumer left its group. Its successor committed 100 and closed. The slow one then committed 10, so 90 payments ran again.
- **Cause.** It sends what a consumer that assigns itself partitions sends, and any empty group took that for a reset.
- **Fix.** The group must also be in generation 0, as for a transaction's unnamed offsets.
- **Cost.** With KIP-848, a consumer that assigns itself partitions cannot commit to a group that others have joined, as in 0.3.0. The history of a deleted group is not consulted here.
- **Test.** `a_member_id_with_a_negative_generation_commits_only_if_none_has_joined`.
