# Bug 3070: a key ended early after a brief power cut of all machines

**The fix of [bug 1612](bug-1612-pause-under-a-tenth-of-a-second.md) caused it. No release had it.**

**Who found it.** Seed 94049011 with `--compaction`. It replays on `9b819568`.

**How it showed.** All machines lost power for 50 to 220 ms. Four seconds later, before NTP had answered, a key was put with a TTL of 1.5 s. It was gone about 80 ms before its time.

**Cause.** The followers believed a stop of 88 ms just before their leader did. One of them checked an entry, whose later bound was raised to that follower's time, as it is for any lead of under 100 ms.
The leader then counted the log's age from that bound, and so took 86 ms of the stop for measured. Its leap moved the keys of the doubt by 2 ms. Timers and request IDs move by the same figure.

**Fix.** The log's age counts from the earlier bound, which is always a leader's own time. That holds for a new leader too.

**Cost.** A leap that goes by the log's age can prolong a lifetime by the width of the bounds, which is about a round trip.

**Test.** `no_key_ends_early_after_brief_power_cuts_of_all_machines` is now a script, and replaces the replay of the seed.

Seed 96006751 with `--backups` ended a key 44 ms early at `7709f332`. It passes with this fix, which may only have drawn its run anew.
