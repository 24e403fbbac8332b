# Bug 9902: after a trim of replayed letters, every replay failed

**The common group of a shared stream stands at the first letter that its owner has not replayed, and each replay starts no earlier.**

- **Found by** an independent test of the fix of bug 9316.
- **How it showed.** Two groups' letters were replayed and trimmed. The next replay said `offset 1 is no longer kept`. The common group also counted as stalled for ever.
- **Cause.** Each run moved only one of the groups that hold the progress, and the trim passed the others.
- **Fix.** A replay ends by moving the common group past what all owners have replayed, and begins by moving its own group up to that. Both are a member's commits, so neither can move an offset back.
- **Not chosen.** Starting at the oldest letter would hide a trim of letters that were never replayed.
- **Cost.** If that last step is killed, or may not read the other owners' groups, a trim before the next replay still needs a `kore group reset`.
- **Test.** `a_trim_of_replayed_letters_stops_no_replay_but_one_of_others_does`.
