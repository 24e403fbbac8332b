//! How the `kore` command spells bytes and batches. The command itself starts in `main.rs`.

pub use kore_wire::json::{data, document};
