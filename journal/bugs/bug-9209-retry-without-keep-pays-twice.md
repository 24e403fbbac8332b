# A retry that left out `Idempotency-Keep` paid twice

**A batch with no time to keep is refused, with 400, if an ID with its first send may have been forgotten.**

- **Found by** an independent test of the known issues.
- **It showed** when the first send had asked for 8 s, and a later retry got the default of a day.
- **Cause.** The default prolonged an ID whose row had gone.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Tests.** `no_id_runs_again_or_is_refused_without_cause`, and `a_forgotten_id_is_too_old_for_a_retry_a_cancel_and_an_inspection_on_every_interface`.
- **Cost.** A first copy with no such header is refused too, if it comes later than the shortest time that others keep their IDs, or was first sent before the upgrade. The error says to add the header.
