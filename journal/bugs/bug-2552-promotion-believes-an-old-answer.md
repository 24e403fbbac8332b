# A promotion believed the old answer of a machine that was down

**It decided for good on a cut whose base was damaged, even with `--on-damage fall-back`. Neither site served.**

- **Found by** an independent test of the fix of [bug 2507](bug-2507-promotion-needs-damaged-base.md).
- **How it showed.** A planned switch timed out, and the standby's machine went down. After `promote --site-is-lost`, its `standby run` failed.
- **Cause.** A machine answered each request once, and the answer counted for every later run of `promote`.
- **Fix.** Each run empties the answers, and a machine that still has its copy answers again. One that goes down after that needs the base all the same, as does one that goes down after the decision.
- **Cost.** While a request stands, each machine reads its answers twice a second. Each run waits for new ones.
- **Test.** `a_lost_sites_promotion_believes_no_old_answer_of_a_machine_that_is_down`.
