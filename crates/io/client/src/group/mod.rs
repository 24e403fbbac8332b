//! Consumer groups: a member of one, and their administration. See `journal/groups.md`.

mod admin;
mod builder;
mod committer;
mod consumer;
mod coordinator;
mod crashes;
mod dead_letter;
mod position;
mod processor;
mod read_ahead;
mod rebalance;
mod replay;
mod session;
mod settings;
mod turns;

pub use admin::{GroupPartitionStatus, GroupStatus};
pub use builder::ConsumerBuilder;
pub use consumer::Consumer;
pub use dead_letter::DeadLetter;
pub use processor::{EventError, EventFailure, Processor, Progress, RetryPolicy};
pub use rebalance::Polled;
pub use settings::UnnamedOffsets;
