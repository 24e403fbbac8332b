//! The Kafka protocol, request by request. Real clients are in `crates/testing/kafka-clients/conformance`.

mod admin;
mod exactly_once;
mod fetching;
mod greedy_users;
mod groups;
mod hostility;
mod key_placement;
mod kip848;
mod memory;
mod patterns;
mod producing;
mod rights;
mod security;
mod starts;
mod topics;
mod transactions;
pub mod wire;
mod zombies;
