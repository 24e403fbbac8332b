# The final point did not wait for change events

**A change event could get another offset on the standby than at the first site.**

- **Found by** a reading of the code, in an independent test of the second site.
- **How it showed.** It was not seen in 16 switches under load.
- **Cause.** The point waited only for the events that receipts name.
- **Fix.** It waits until no group has an unfinished write.
- **Cost.** A switch may need one more point.
- **Test.** `the_final_point_waits_for_a_put_that_has_voted_since_its_change_has_no_offset_yet`.
