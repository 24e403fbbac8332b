# An upgraded secured directory was served with no token

**A secured directory of release 0.1.0 started without `--certs` once its audit log had been moved.**

- **Found by:** a review, and then an independent test of upgrades.
- **How it showed:** A get with no token returned a row, on loopback.
- **Cause:** That release left no mark, so the audit log was the only sign.
- **Fix:** Every directory from before cluster version 4 needs `--certs` or `--insecure`.
- **Cost:** An unsecured cluster of 0.1.0 on loopback needs `--insecure` for one start.
- **Test:** `an_earlier_releases_secured_directory_needs_a_flag_wherever_its_audit_log_is`.
