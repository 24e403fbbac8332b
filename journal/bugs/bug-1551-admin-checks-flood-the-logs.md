# The admin of one stream could flood a node's log

**A user's requests kept others' entries out of the audit log, and made the node's own log grow without bound.**

- **Found by:** an independent test of [the fix that caused it](bug-1504-admin-calls-not-audited.md).
- **How it showed:** DeleteRecords named 1,000 topics and no partition, for 5 s. The node logged 154 MiB, and `admin.log` lacked 14 of root's 20 listings of the users.
- **Cause:** Each check of `admin` took a place in the one queue, or else went to the node's log.
- **Fix:** Such entries have their own room, in which each user has a share. Beyond it they are counted in that user's next entry.
- **Cost:** A user who floods loses the details of its own entries with the outcome `allowed`. Its actions still have theirs.
- **Test:** `one_users_flood_of_admin_checks_keeps_no_other_out_of_the_audit_log`.
