# A line break in an AWS key panicked the node

**So did one in the session token or the region.**

- **Found by** an independent test of the object store.
- **How it showed.** The node stopped at its first request. A secret with `#` also failed, if it came from a profile.
- **Cause.** The signer unwraps each header. The profile's parser took `#` for a comment, and a file that was being rewritten for one with no keys.
- **Fix.** Variables are trimmed, and refused if they still have such a character. A profile keeps its last keys.
- **Cost.** None.
- **Test.** `a_line_break_is_ignored_at_the_end_of_a_variable_and_refused_inside_it` and `a_profile_may_have_a_hash_in_its_secret_and_be_rewritten_in_place`.
