# Bug 239: scans that waited for one key held up all others

**A scan that has met an expired row tries again less and less often, and such scans get half of a partition's places.**

**How it showed.** A key's end was [in doubt](bug-230-two-stops-in-doubt.md), and 40 scans waited for it. A scan of other keys was refused as busy for as long as they did.

**Cause.** Those scans held all 32 places. Each also read its page again at every turn, so a few of them spent the whole budget of their shard. A sweep usually
ends such a wait in 100 ms, but this one can last for as long as a stop.

**Test.** `requests_that_wait_for_such_a_key_hold_up_no_others`, in `sim/tests/sim/clocks_in_doubt.rs`.

**Cost.** A scan waits for an expired row up to a quarter longer, and at most half a second.
