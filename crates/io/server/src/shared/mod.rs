//! What the threads of a running node share: the [`node::Node`], the workers' inboxes, and the
//! types that those carry.

pub mod bulk;
pub mod client_connection;
pub mod flush_record;
pub mod inbox;
pub mod load;
pub mod network_delay;
pub mod node;
pub mod pacing;
pub mod peer_connection;
pub mod peer_frames;
pub mod response_queue;
pub mod responses;
pub mod staging_limit;
pub mod upgrade;
pub mod withheld;
