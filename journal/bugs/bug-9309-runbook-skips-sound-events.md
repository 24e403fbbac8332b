# The runbook for a stalled group skipped sound events

**`kore group reset --skip` passes exactly one event or nothing, and every reset says how many it passes.**

**Who found it.** An independent test that followed the runbooks.

**How it showed.** A ledger crashed at one event, and the operator reset the group to the offset after it. Five sound payments before it were never posted.

**Cause.** A crash loses the whole poll, so the group usually stands before the bad event. The step assumed that it stands at it.

**Fix.** `--skip OFFSET` is refused unless that event is the group's next. The runbook first has a consumer take one event at a time until it crashes. Appending the passed events again was the other option, but that reorders them, and doubles them for every other group.

**Test.** `the_runbook_skips_exactly_one_event`, which runs the runbook's own commands, and `a_reset_says_how_many_events_it_passes`, in `crates/tools/cli/tests/cluster/stalled_groups.rs`.
