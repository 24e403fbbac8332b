//! The HTTP port, and the other ways to watch a node.

mod monitoring;
