//! What this node knows of the cluster. The workers write it, and every other layer reads it.

pub mod addresses;
pub mod hot_partitions;
pub mod node_info;
pub mod shares;
pub mod view;
