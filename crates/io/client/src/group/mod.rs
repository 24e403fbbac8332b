//! Consumer groups: a member of one, and their administration. See `journal/groups.md`.

mod admin;
mod builder;
mod committer;
mod consumer;
mod coordinator;
mod session;

pub use admin::{GroupPartitionStatus, GroupStatus};
pub use builder::ConsumerBuilder;
pub use consumer::Consumer;
