# The new `backup follow` could not follow 0.3.0, as the manual required

**Back up a cluster with its own release. Start the new `backup follow` after the switch.**

- **Found by:** an independent test of backups across an upgrade.
- **How it showed:** `kore backup follow` and `create` of 0.4.0 exited with 4 against 0.3.0: "node 1 runs another version of Kore". So the manual's order left no restore points until the upgrade.
- **Cause:** By reading: the backup protocol sends the map with no field names, and 0.4.0 has added fields. The tests' next release is the same program with another stamp.
- **Fix:** None in the code. The manual has the other order, in which a standby crossed the upgrade and was promoted with every batch.
- **Cost:** No restore points are made between the switch and the new `follow`'s start.
- **Test:** None yet. It needs a node of 0.3.0, or its recorded answer.
