//! The docs' Rust snippets compile with `kore-client` alone. An error names a function, whose name
//! has the snippet's page and line.

#![allow(unused, unreachable_code, redundant_semicolons, clippy::all, clippy::pedantic)]

use std::time::Duration;

use kore_client::*;

type SnippetResult = Result<(), Box<dyn std::error::Error>>;

include!(concat!(env!("OUT_DIR"), "/snippets.rs"));

#[test]
fn every_json_block_in_the_docs_parses() {
    for block in kore_docs::blocks().iter().filter(|block| block.language == "json") {
        for value in
            serde_json::Deserializer::from_str(&block.code).into_iter::<serde_json::Value>()
        {
            value.unwrap_or_else(|error| panic!("{block}: {error}"));
        }
    }
}
