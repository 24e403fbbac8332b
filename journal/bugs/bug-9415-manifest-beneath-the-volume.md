# A base was reported whose manifest was beneath an unmounted volume

**A backup counts only if the store lists all its objects after the manifest was written.**

- **Found by** the simulator: `--backups --promotions` seed 77034018.
- **How it showed.** The time of a reported base restored an earlier cut.
- **Cause.** The manifest was confirmed by the backup's first object. A repeated write had left that on both sides of the mount. This is read from the trace, and a script with that order shows the same.
- **Fix.** The rule above. A directory now takes no write beneath its volume at all.
- **Test.** `no_base_is_reported_whose_manifest_is_beneath_the_volume`.
- **Cost.** One more listing for each backup.
