//! What the tests of the client libraries share. `sdk/README.md` describes them.

pub mod messages;
mod translation;
