# Bug 1800: a time's zone was dropped

**One parser honours a time's offset, for the command and for HTTP.**

**Who found it.** An independent test of the operator's tools.

**How it shows.** `2027-01-09T10:39:08.514+02:00` was taken for 10:39 UTC. So `batch cancel` called a committed batch aborted, `group reset` skipped events, and `restore --at` took a later cut.

**Cause.** `humantime` reads only UTC, and after a fraction it checks only where the `+` stands.

**Fix.** `kore_wire::parse_time` uses `jiff`. A time with no offset is still UTC.

**Test.** `a_first_send_in_another_zone_is_not_taken_for_a_later_one`.
