# After a reboot, Kore guessed the time

**While the length of a stop is in doubt, whatever depends on it waits, and no stop of over 30 s is believed without an operator.**

After a power cut of two hours, an ID from before it was run, and a batch found a key an hour after its TTL. With clocks that were 50 minutes
fast, cluster time leapt by that much after five minutes.

Nodes judged keys and IDs by the time that they had saved, as if the stop had taken none, and then believed steady clocks.

The log now records what the wall clocks say of the stop. A get, a scan or a batch waits if it depends on an older row that may have expired in it.
A generated ID with no outcome is not run if a majority of the clocks says that it is too old. It is not called too old either, because the clocks
may be wrong. Nodes tell clients to date new IDs by those clocks, so writes go on.

The tests are `an_id_from_before_a_long_power_cut_is_not_run`, `after_a_long_power_cut_writes_go_on_and_an_operator_confirms_the_time` and
`clocks_that_stay_fast_after_a_reboot_are_never_believed`.

After every power cut of all machines that lasts over 30 s, the status is unhealthy until an operator accepts the clocks. Until then a key
waits for at most the length of the stop, and each partition logs an entry a second.
