# A recovery waited for the time, and did not say so

**`recover` says that it waits for the time, and goes on once the clocks are accepted.**

- **Found by** a second reader, on real processes with no NTP: a power cut of three machines, of which one came back.
- **How it showed.** `accept-clocks` refused, since one clock of three is no majority. `recover` then rebuilt every group, printed nothing more until `--wait` ran out, and failed with "the recovery has not finished". It had not listed the torn batches.
- **Cause.** The command waits for the rebuilt groups to serve, and [none does until the time is known](../no-time-no-service.md). The clocks can be accepted only once the lost nodes are fenced.
- **Fix.** The command says at once what it waits for, and goes on when the clocks are accepted. Its error names the time too.
- **Test.** `a_recovery_that_waits_for_the_time_says_so_and_then_goes_on`.
