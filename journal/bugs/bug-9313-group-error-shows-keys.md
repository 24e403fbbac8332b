# A group's last error showed keys of a table that the user could not read

**A retry shows only to a reader of its stream, and its error only to a reader of all tables.**

**Who found it.** An independent test that used Kore as an operator would.

**How it showed.** A processor's batch failed a condition, and a user with only `read:group` saw the card number in `kore group describe`.

**Cause.** The libraries report the error's text, and the node passed it on.

**Fix.** The node that the client called hides it. Shortening the text in the libraries would not do: a handler's own error can quote anything, and older libraries would go on as before. A dead letter's error is what its handler chose to write, like any event.

**Cost.** An operator with narrower rights must read the error in the processor's log.

**Test.** `a_groups_last_error_needs_the_right_to_read_all_that_it_may_quote`, in `crates/tools/cli/tests/cluster/security/secrets.rs`.
