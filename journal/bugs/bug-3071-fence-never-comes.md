# Bug 3071: the fence of a simulated switch came too late

**The simulator was at fault. It now waits for the control group before it requires a final cut.**

- **Found by** sweeps of fresh seeds: 94055374, 94072383 and 96136379 with `--backups --switch`, which all fail at `ed822585`.
- **How it showed.** After the faults the run took four more points, and none was final.
- **Cause.** A point is final only once the map is fenced, and the control group had no leader. A message that was delayed during the faults holds up its connection for up to three seconds after them, so the elections came 2.9 to 3.4 seconds
  after the faults, and the run had given up by 3.0. A real node gives out the map only after a barrier, so a real backup takes no point meanwhile. A simulated one gives it out at once.
- **Fix.** The run requires that the control group commits, within the 30 seconds that any recovery has. It then requires a final cut within the same four points as before. The three seeds pass.
- **Test.** `a_cut_is_final_once_a_late_control_group_has_the_fence` delays those connections by script. It also requires that no cut is final before the map is fenced. It failed without the wait.
- **Not changed.** The simulated node still gives out the map with no control group, so backups there meet more faults than real ones can.
