//! Consumer groups: a member of one, and their administration. See `journal/groups.md`.

mod admin;
mod builder;
mod committer;
mod consumer;
mod coordinator;
mod dead_letter;
mod letter_owners;
mod position;
mod processor;
mod read_ahead;
mod rebalance;
mod replay;
mod session;
mod settings;
mod verdict;

pub use admin::{GroupPartitionStatus, GroupStatus};
pub use builder::ConsumerBuilder;
pub use consumer::Consumer;
pub use dead_letter::DeadLetter;
pub use processor::{
    Attempt, AttemptError, EventError, EventFailure, Processor, Progress, RetryPolicy,
};
pub use rebalance::Polled;
pub use settings::UnnamedOffsets;
pub use verdict::Verdict;
