# `group consume` ignored SIGTERM behind a slow pipe

**With a reader of 200 lines a second, it took 12 s to heed SIGTERM, had lost its session, and committed nothing. With no reader, it did not end.**

- **Found by** a second reader of the change.
- **Cause.** It has one thread, and a poll with events at hand never yields. So no heartbeat, commit or signal got through. A write to a full pipe blocks that thread.
- **Fix.** It yields after each event. Another thread waits for the signal, and ends the process with code 1 if leaving takes 15 s. Uncommitted events then repeat.
- **Test.** `the_consume_command_heeds_sigterm_while_it_has_events_for_a_slow_reader`, `the_consume_command_ends_at_sigterm_though_nobody_reads_its_output`.
