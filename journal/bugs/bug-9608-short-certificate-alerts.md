# Bug 9608: a new certificate of two days raised the critical alert

**A node's certificate has the time of its issue in its subject.**

**Found by** an independent test of other systems' faults in the field.

**How it showed.** The alert held from the first second.

**Cause.** The certificates are valid from 1975, so that a clock that is behind accepts them. Their life so seemed 52 years.

**Fix.** The life counts from the time in the subject, if there is one. Dating the start back by less was rejected: a machine that boots with no time could not connect.

**Test.** `a_near_expiry_shows_in_the_status_and_the_metrics_until_the_renewal`. It had required the alert of a new certificate of 29 days, and now issues them under a clock that is set back.
