//! The JSON forms of bytes and batches that the `kore` command uses. It starts in `main.rs`.

pub use kore_wire::json::{data, document};
