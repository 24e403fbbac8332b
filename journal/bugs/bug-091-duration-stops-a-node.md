# One HTTP request stopped a node

**A client's duration is given to `humantime` one term at a time, and Kore adds up the terms itself.**

## How it showed

`GET /v1/tables/t/keys/k?timeout=18446744073709551615s1000ms` ended the process. So did `wait`, the header
`Idempotency-Keep` and a put's `ttl`. The request needed no right, and on an open node no token.

## The cause

`humantime::parse_duration` panics if the seconds come to `u64::MAX` and the nanoseconds to exactly one second.
A panic stops a node.

## The fix

No single term can reach that sum. `kore_wire::json::duration` splits the text into terms, adds them with a check, and
takes at most 256 bytes. Every duration that a client writes goes through it. The mistake is answered with 400.

## The test

`http::api::a_duration_that_overflows_is_a_mistake_in_the_request` tries each place on a real node. The new fuzz target
`http` covers the queries, the headers and the JSON body. Its seeds include such sums, so it fails at once without the fix.

## The cost

None.

**Review.** With `duration::parse` calling `humantime` directly again, `every_target_passes_on_its_seeds` panics in `humantime`, as claimed.
