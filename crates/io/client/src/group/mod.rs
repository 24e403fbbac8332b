//! Consumer groups: being a member of one, and looking after them.

mod admin;
mod coordinator;
mod consumer;
mod builder;
mod committer;
mod session;

pub use admin::{GroupStatus, GroupPartitionStatus};
pub use consumer::Consumer;
pub use builder::ConsumerBuilder;
