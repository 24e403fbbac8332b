# Many partitions to a Raft group

**The partition stays what users see, and the Raft group becomes the unit of state. A new cluster's 512 partitions share 48 groups.**
