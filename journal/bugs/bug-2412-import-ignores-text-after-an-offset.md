# Bug 2412: an import ignored any text after a time's offset

**Only the zone's name may follow an offset.**

**Who found it.** An independent test of imports.

**How it showed.** `10:00:00+05 30` was read as +05:00, and `10:00 +02 PM` as 10 in the morning.

**Cause.** All that followed the offset was taken for its zone's name.

**Fix.** A number, another offset, AM or PM there makes the line a bad one.

**Cost.** None.

**Test.** `only_the_name_of_its_zone_may_follow_an_offset`.
