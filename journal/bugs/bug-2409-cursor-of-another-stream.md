# Bug 2409: a search by key took another stream's cursor

**The cursor's checksum covers the stream's ID.**

**Who found it.** A review of the fix of bug 1102.

**How it showed.** The search answered 200, from the other stream's offset on.

**Cause.** The checksum had only the key and the position.

**Fix.** The ID also tells a stream from a later one of the same name.

**Cost.** None.

**Test.** `a_search_for_events_refuses_the_cursor_of_another_stream`.
