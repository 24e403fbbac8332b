//! How bytes and batches are spelt in JSON, by the HTTP API and the `kore` command alike.

pub mod data;
pub mod document;
