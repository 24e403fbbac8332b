//! Consumer groups: being a member of one, and looking after them.

mod admin;
mod asking;
mod consumer;
mod joining;
mod saver;
mod session;

pub use admin::{GroupStatus, GroupPartitionStatus};
pub use consumer::Consumer;
pub use joining::ConsumerBuilder;
