//! The Kafka protocol, request by request. Real clients are in `crates/testing/kafka-clients/conformance`.

pub mod admin;
mod admin_errors;
mod broken_links;
mod exactly_once;
mod fetching;
mod greedy_users;
mod groups;
mod hostility;
mod key_placement;
pub mod kip848;
mod memory;
mod patterns;
pub mod producing;
mod refusals;
pub mod security;
mod starts;
pub mod topics;
pub mod transactions;
mod unnamed_offsets;
pub mod wire;
