//! What the threads of a running node share.

pub mod batching_delay;
pub mod inbox;
pub mod load;
pub mod network_delay;
pub mod node;
pub mod response_queue;
pub mod responses;
