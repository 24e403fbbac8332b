# After `forget ids`, an exact retry paid twice

**An ID that is given up is refused by the dates that its row has answered.**

- **Found by** an independent test of the known issues.
- **It showed** three minutes after the order, if a replay had asked for 90 days, or a leap had moved the row.
- **Cause.** The order chose rows by their ends, and refused retries by their own time to keep.
- **Fix.** [A deleted row leaves its dates](../forgotten-ids.md), which also has the costs.
- **Tests.** `no_id_runs_again_or_is_refused_without_cause`, and `no_payment_runs_twice_whatever_becomes_of_its_id` in the simulator.
