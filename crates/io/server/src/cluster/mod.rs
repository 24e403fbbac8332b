//! What this node knows of the cluster.

pub mod hot_partitions;
pub mod node_info;
pub mod view;
