# Some calls that need `admin` were not audited

**A change of a group's settings left no entry in the audit log, and nor did a listing of the users.**

- **Found by:** an independent test of guards, on three secured nodes.
- **How it showed:** IncrementalAlterConfigs set a session timeout, and no `admin.log` had it.
- **Cause:** Each handler had to remember to call `audited`.
- **Fix:** The check that grants `admin` writes an entry itself, unless it is part of `audited`. A group's settings are committed through that.
- **Cost:** `admin.log` has more entries, with the outcome `allowed`.
- **Test:** `every_call_of_every_interface_checks_rights_and_is_audited_if_it_needs_admin`.
