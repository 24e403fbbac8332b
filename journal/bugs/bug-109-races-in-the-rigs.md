# Three races in the test rigs failed runs by chance

**`kore dev` takes another port if it loses one, corrected routes drop stale translations, and a line that a kill cut short is not read.**

All three were found in [the unreleased work](../runs/unreleased-work.md), and their fixes come from it.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two runs of `kore dev` raced for one port, and one failed. | A port can be taken after it was found free. | The first node starts again on a port of its own. A resumed cluster reserves its ports. | None, as the race cannot be scripted. |
| A long fault run stopped, because a status call for node 1 reached node 3. | For ten seconds after a reset, the kernel applies a connection's translation to a new one from the same port. | Corrected routes drop a SYN that would still be translated. The suite also checks that the node which answers has the address that was called. | `local/tests/routes.rs` |
| A Kafka client's last line could not be parsed. | The suite had killed it in the middle of that line. | Such a line is dropped, but only if a signal ended the program. | `a_line_that_a_kill_cut_short_is_not_heard` |

A fourth showed later, when a test's frozen node seems to have answered a call. SIGSTOP takes effect only once one thread has been scheduled to take it, so
`Cluster::freeze` now waits until the process has stopped.
