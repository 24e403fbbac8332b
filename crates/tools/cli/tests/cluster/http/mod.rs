//! The HTTP port, and the other ways to watch a node.

mod alerts;
mod api;
mod console;
mod monitoring;
mod security;
