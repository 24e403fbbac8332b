# Bug 9104: three of the simulator's checks failed with no fault in Kore

**A check waits for its premise, and judges by what was published, not by what a leader still stores.**

Found by sweeps of fresh seeds. Each seed was traced on the code that it failed on, and passes there with only the check changed.

| seeds | the check said | what happened | the check now |
|---|---|---|---|
| `--mixed` 9016879, 77022392, 77038430 | A relay gave an event of a lost epoch. | No other event ever had that offset, and the new leader was past it. But its store no longer had the event to compare. | It remembers every event that any replica published. An offset that has had two is judged as before. |
| `--backups --indexed` 9117696, 77036593 | The cluster never comes to rest. | A backup's cut kept checkpoint files from being rewritten, so one grew to 3.2 MB for a state of 68 kB. At 100 KiB a second, the transfers ended after 32 and 35 s, and the check allowed 30. | While a cut may be held, it waits until 5 s after the last chunk. |
| `--mixed` 77027017 | No transfer committed. | Faults left two nodes no majority for the whole run, and the last scans ended before the first transfer. | It waits for a transfer, and then for the scans. |

We had first blamed 9117696 on groups that kept moving between shards. The simulator moves them all the time.

The second row is a real cost: a follower that catches up during a backup fetches all that was checkpointed since the cut. `pinned_file` requires that it does so once, and at its full rate.
