//! Kore's main job, order updates, run against a real cluster with every answer checked.

pub mod job;
pub mod measure;
pub mod search;
pub mod verify;
