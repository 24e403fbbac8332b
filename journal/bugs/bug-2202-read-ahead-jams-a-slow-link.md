# Reading ahead jammed a slow link to the tier

**The number of requests at once halves at each slow one, and grows with quick ones.**

**Found by** an independent test of stores.

**How it showed.** On a link of 4 MB/s, a consumer got 12 of 80 MB in 75 s, for which the nodes fetched 300 MB.

**Cause.** 32 requests shared the link and timed out together. One quick answer then allowed 32 more. Many readers' own requests could do the same.

**Fix.** One window limits reads ahead, and another all requests that run. A request's time begins with its turn.

**Cost.** A node's first replay starts with four requests at once, and doubles that each round trip.

**Test.** `reading_ahead_makes_no_request_time_out_on_a_slow_link` and `many_readers_that_share_a_slow_link_do_not_all_time_out_again`.
