# Bug 1803: `recover` listed routed keys by their stored bytes

**The report gives each key as it was written, and its routing key beside it.**

**Who found it.** An independent test of the operator's tools.

**How it shows.** A batch in doubt was listed with a key that nobody wrote, so a repair by that list looked at the wrong row.

**Cause.** The report never undid `Key::qualified`.

**Fix.** In JSON, a routed key has its routing key as a third element.

**Test.** `a_key_in_doubt_is_listed_as_it_was_written`.
