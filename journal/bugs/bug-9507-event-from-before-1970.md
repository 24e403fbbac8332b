# Bug 9507: one event from before 1970 broke look-ups by time

**A look-up by time finds no event whose time is negative to Kafka.**

- **Found by** an independent test of odd inputs.
- **How it showed.** ListOffsets gave that event for every later time, and as the greatest.
- **Cause.** Go and Java send such a time as a negative number, and the search compared it unsigned.
- **Fix.** The search passes over it. To refuse such events would not mend the stored ones, and would stop the replay of their dead letters.
- **Cost.** The index still takes the time for a late one, so a search reads that part of the segment.
- **Tests.** `no_look_up_finds_an_event_from_before_1970`.
