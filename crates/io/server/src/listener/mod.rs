//! The ports for native clients, peers and Kafka's clients.

pub mod kafka;
pub mod native;
