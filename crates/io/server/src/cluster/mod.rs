//! What this node knows of the cluster.

pub mod hot_homes;
pub mod node_info;
pub mod view;
