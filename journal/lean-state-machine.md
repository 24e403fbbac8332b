# A leaner state machine

**Rows and request IDs are found by an index of our own that splits a part at a time. An entry's rows are prefetched together, and the commonest
parts are decoded by hand. The log's format is unchanged.**
