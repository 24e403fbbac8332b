# An upgrade is one command, and one short pause

**Each node runs the program that the operator has installed at its own path, within the same process. If the cluster version
rises, all nodes do so together, after they have shortened their logs and read their checkpoints into the page cache. No code lets two
versions work together.**
