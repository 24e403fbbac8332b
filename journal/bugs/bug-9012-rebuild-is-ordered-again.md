# `recover` rebuilt one group again and again

**A survivor saves its fetched state before it ends its rebuild.**

- **Found by:** a seed of the simulator.
- **How it showed:** One rebuild was ordered about 90 times, and the recovery did not end within a minute.
- **Cause:** The survivor had fetched a snapshot, and had yet to save it. It became the only voter, and could not lead. The plan then found no usable voter, and each new order began another epoch.
- **Fix:** The rebuild stays under way, and makes that checkpoint urgent. An order for a rebuild that is under way does nothing.
- **Test:** `a_survivor_with_an_unsaved_snapshot_is_rebuilt_once`.
- **What the fix does not do:** It makes the checkpoint no faster. `--mixed --seed 9010531` has a slow disk and slices of 200 bytes. At `42b4994d` with only this fix, the group is rebuilt once, and serves after 64 s. The simulator still gives up at 60 s, which was not changed.
