# A secured cluster's restores and standby served with no token

**A cluster that was secured during a continuous backup was restored as an unsecured one.**

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Until the next base, `restore --at` gave a node that served anyone. A running standby stayed so for ever.
- **Cause:** Only a base recorded whether its cluster was secured.
- **Fix:** Each point's metadata records it. A point that does not is taken for secured.
- **Cost:** A restore to a point of release 0.2.0 needs `--certs` or `--insecure`.
- **Test:** `a_point_from_after_its_cluster_was_secured_is_not_served_without_security`.
