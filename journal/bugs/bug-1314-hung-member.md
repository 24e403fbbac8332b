# Bug 1314: a hung member took its partitions back

**A removed member joins again only at its next poll. One that has not polled for ten release timeouts is removed, if there is another.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** A hung member was removed after 30 seconds, joined at once, and stalled half the partitions for ever.

**Cause.** The heartbeats joined again whatever the application was doing, and did not say whether it polled.

**Fix.** They wait for a poll, and carry `idle_ms`. The limit is five minutes by default, like Kafka's. A group's only member is spared, since nobody would gain.

**Cost.** A handler that takes longer than that is fenced, until [its member has raised its release timeout](bug-1352-slow-members-fence-each-other.md).

**Test.** The conformance cases "a hung member does not join again" and "a hung member keeps no partition".
