# A compacted stream lost live keys, because its count compressed them anew

**Live events count no more than their share of the size that was logged for their range.**

**Found by** two independent tests of the fix of [bug 1050](bug-1050-limit-freed-no-full-disk.md).

**How it showed.** 60,000 keys took 87% of the limit, as their producer had compressed them. Some were rewritten, and 5,165 others were deleted.
After a restart with `--compress-events=false`, 46,390 went from a stream at half its limit.

**Cause.** The count took what this leader would now store. The logged sizes were no guard, since they include replaced events.

**Fix.** A count and a pass divide each range's logged size in proportion to uncompressed bytes. A cap at the whole range's size would not do, where most of a range is replaced.
A share is too small if the live events compress worse than the replaced ones. So a node that compresses counts at least half of what they take there, up to the range's size.
[Two narrow cases](bug-2215-restart-forgets-a-pass.md) were fixed later.

**Cost.** Such live keys may take up to twice the limit.

**Test.** `live_keys_that_fit_as_first_stored_stay_under_a_leader_that_compresses_less`.
