# A resumed HTTP tail skipped the events of a stream that was made again

**A reader over HTTP is told its stream's ID, and gives it back.**

- **Found by:** an independent test of administration beside running work.
- **How it showed:** The stream was dropped and made again while the reader was away. It resumed at offset 100, got 200, and never saw the first 100 new events.
- **Cause:** Neither a `start` line nor the query had an ID.
- **Fix:** `start` lines and pages have `stream_id`, and both requests take it. A tail without one is refused if an offset is past the end that the leader confirms. It cannot be told apart once the new stream has grown past its offsets.
- **Cost:** A tail that resumes with no ID may ask each partition's leader for its end.
- **Test:** `a_reader_does_not_resume_in_a_new_stream_of_the_same_name`.
