# Bug 9506: a committed offset of -1 hid a group's lag

**The metric counts a negative offset as none, as `kore group describe` does.**

- **Found by** an independent test of odd inputs.
- **How it showed.** A Kafka client committed -1. The lag was 10, and `kore_group_lag_events` was 0.
- **Cause.** The metric read the offset as unsigned.
- **Fix.** Such a partition counts from its oldest event. `--kafka-offsets-retention` goes by the description, and was right.
- **Tests.** `a_negative_offset_hides_no_lag`.
