# Bug 1319: a failed `commit_offsets` committed later

**`commit_offsets` marks offsets as committed only once they are, and never queues them.**

**Who found it.** An independent test of the clients.

**How it showed.** A member committed before it acted. That was not attempted, so it rewound. No event came again, and `leave` moved the group past them.

**Cause.** The offsets went into the automatic commits' queue first, and stayed there.

**Fix.** They are sent beside the queue.

**Cost.** After a failure, the program must call it again.

**Test.** The conformance case "a failed commit of offsets can be rewound".
