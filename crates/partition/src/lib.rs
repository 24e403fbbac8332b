//! What a partition's log means.
