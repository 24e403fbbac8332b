# A move did not wait for events that had returned into an accepted gap

**During a move, an accepted gap counts as missing until every holder that is not silent has said that it lacks the gap's next event.**

- **Found by:** a review of the limits that the documents admit.
- **How it showed:** A leaving replica had a gap's events back. The new replicas counted as complete while they still copied those, so the move ended, and the rest was discarded.
- **Cause:** An accepted gap never counted as missing. Only the leader ends an acceptance, and only for the events that it has.
- **Fix:** See above.
- **Cost:** A move of a group with an accepted gap takes one more scan for holes.
- **Test:** `a_move_waits_for_events_that_have_returned_into_an_accepted_gap`.
