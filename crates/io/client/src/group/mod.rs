//! Consumer groups: a member of one, and their administration. See `journal/groups.md`.

mod admin;
mod coordinator;
mod consumer;
mod builder;
mod committer;
mod session;

pub use admin::{GroupStatus, GroupPartitionStatus};
pub use consumer::Consumer;
pub use builder::ConsumerBuilder;
