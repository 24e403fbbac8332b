//! How the `kore` command spells bytes and batches. The command itself starts in `main.rs`.

pub mod data;
pub mod document;
