# With rare restore points, a planned switch fenced the first site and then failed

**Between a fence and the final point, `follow` stores a point every two seconds.**

- **Found by** an independent test of the operator's tools, on real processes.
- **How it showed.** With `--every 1m`, the fence came after 2 s, and `promote` gave up after 60. Neither site served.
- **Cause.** A final cut needs two fenced points, and `follow` slept for its whole period between them.
- **Fix.** The rule above.
- **Test.** `a_planned_switch_does_not_wait_for_rare_restore_points`.
