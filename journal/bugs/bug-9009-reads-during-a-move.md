# During a move, trimmed events were served, and reads from a time failed

**A leaving replica answers only for the holes of a new one. The new one's start and events complete the answer.**

- **Found by:** an independent test of administration beside running work.
- **How it showed:** While every new replica still copied old events, `from=oldest` began at offset 0 after a trim, and `group reset --to-oldest` committed that. A read from a time after the last old event failed for as long as the move took.
- **Cause:** A leaving replica gets no entries. Its page was passed on though it began before the start offset, and its empty page was rejected because it ended before the new replica's end.
- **Fix:** No page from a peer begins before the logged start offset, whether a trim or retention set that. An empty page that reaches past the holes shows that they have no such event, and the search goes on locally.
- **Test:** `a_move_hides_no_trim_and_fails_no_read_from_a_time`.
