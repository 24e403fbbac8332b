# Bug 4500: Kafka's search by time passed an event that committed while it ran

**The search has two parts, and each had its own end. They now share one. No release had this bug.**

**Found by.** The check of promises at `9b819568`, with `-with no-ntp -nodes 4 -shards 2`, in two of five short runs of reboots. One was `-only trust-sound-disks 210203 25`.

**How it showed.** A stop was in doubt. A search gave offset 853, though the timestamp of 852 was after the time. A consumer that sought there would never get 852. Both events committed during the search.

**Cause.** The search by timestamps found nothing up to the partition's end. The search for events that were dated early, which [bug 1652](bug-1652-kafka-search-misses-events-of-a-doubt.md) added, then took a later end. It looks only at events with no creation time, so it passed a new event that had one.

**Fix.** The end is read once, for both.

**Cost.** None.

**Test.** `kafkas_search_in_a_doubt_passes_no_event_that_commits_while_it_runs`, on real processes. Without the fix, all three nodes passed the event in its first round.
