# A restore forgot the revoked keys

**A removed node's key had every right in a restored cluster or a standby with the same authority.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** A client with that node's certificate was served.
- **Cause:** A backup did not have the revocations.
- **Fix:** Each manifest and each point has them, and the restored map begins with them.
- **Cost:** A machine that was removed needs a new certificate for a restored cluster too.
- **Test:** `a_removed_nodes_key_has_no_rights_in_a_restored_cluster`.
