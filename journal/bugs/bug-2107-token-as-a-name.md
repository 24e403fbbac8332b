# A token that was given as a name was audited and printed

**A token in place of a name reached the audit log, and the command's errors.**

- **Found by:** an independent test of the clients, on a secured cluster.
- **How it showed:** `kore user revoke-token TOKEN ID` left the valid token in `admin.log`. A token as a spare argument was printed.
- **Cause:** An action is audited before its names are checked, and errors repeat names.
- **Fix:** The secret of any token is left out of every audit entry, and of the command's errors.
- **Test:** `a_token_that_is_given_as_a_name_is_neither_printed_nor_audited`.
