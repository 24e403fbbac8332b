# Bug 9105: a deferred replay panicked on an entry that it could not decode

**An entry is checked as replay meets it, even if it is applied later.**

- **Found by** an independent reading of the code. It needs a malformed entry with a good checksum, in the log of a replica that has once diverged.
- **How it would show.** The node panicked as it started. Any other replica's node ends with an error that names the place in the log.
- **Cause.** Such a replica's entries are applied only as it opens, which can return no error.
- **Fix.** `check_entry` decodes each one first.
- **Test:** `a_deferred_entry_that_cannot_be_decoded_fails_the_replay_and_does_not_panic`.
- **Cost.** Those replicas decode their entries twice at a start.
