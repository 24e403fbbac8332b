# The apply path

**Commands are read in place, in the format that they always had. A Prepare is looked at once. All that an entry will touch is prefetched together,
its intents, locks and records too. A follower is given no results.**
