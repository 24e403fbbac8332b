# Flat commands, and rings for intents and records

**Decision.** A Prepare, a Decide, a Resolve and a Forget have fixed layouts that are read in place, and a letter holds the same bytes. Intents and transaction records each have one store, a ring, and a lock is two words unless it is shared or waited for.
