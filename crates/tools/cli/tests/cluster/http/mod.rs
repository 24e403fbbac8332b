//! The HTTP port, and the other ways to watch a node.

mod alerts;
mod api;
mod console;
mod extremes;
mod keyed_events;
mod monitoring;
mod retries;
pub mod security;
mod traces;
