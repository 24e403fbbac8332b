# A fenced cluster changed tables, streams and users

**It acknowledged changes that the standby never got, such as the revocation of a token.**

- **Found by** a review of the documented limits.
- **How it showed.** `kore table create` succeeded after a promotion.
- **Cause.** Only the Raft groups of the partitions had a fence.
- **Fix.** The map has one too, and a point is final only once that is up. One exhaustive match says which changes pass.
- **Cost.** A token cannot be revoked on the fenced cluster.
- **Test.** `a_fenced_cluster_changes_no_table_stream_or_user_until_the_fence_is_lifted`.
