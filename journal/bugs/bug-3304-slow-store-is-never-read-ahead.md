# A store that took over a second was never read ahead

**A request counts as slow only if it also takes twice the store's latency.**

- **Found by** a test of the tier, in which replays took minutes. Its records are gone, so it may have had another cause.
- **How it showed.** With 1.2 s for each request, 60 objects of 4 KiB were not read before the test's time ran out, after over two minutes. With 0.2 s they took 2 s.
- **Cause.** Each request of over a second halved the window, as on a [jammed link](bug-2202-read-ahead-jams-a-slow-link.md). So every index and chunk waited for the one before.
- **Fix.** A request that ran alone gives the latency. Four seconds are always slow.
- **Cost.** On a slow link, a reader may wait twice as long behind reads ahead.
- **Test.** `a_store_that_takes_over_a_second_for_any_request_is_still_read_ahead`.
