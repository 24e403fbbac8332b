# Bug 3516: a dead process's late join stopped a sound static member

**A member is told that it was replaced only once its successor has sent a heartbeat after joining.**

**Who found it.** A lead from an independent test of the libraries.

**How it showed.** A killed process's join arrived late, while its successor was paused and had been removed. The successor woke, got `instance_replaced`, and stopped for good.

**Cause.** The instance was free, so the late join took it, and passed for a newer process.

**Fix.** Until the holder is confirmed, the other member gets a retryable refusal. A dead holder's session ends, and the member then joins.

**Cost.** A removed member hears of a true successor one heartbeat later.

**Test.** `a_dead_process_s_late_join_stops_no_removed_member`.
