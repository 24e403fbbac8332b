//! A secondary index, as the command and HTTP list it.

use kore_model::{IndexSize, IndexStatus, Name};
use serde::Serialize;

#[derive(Serialize)]
pub struct JsonIndex {
    pub table: Name,
    pub name: Name,
    pub on: Vec<String>,
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// `ready`, `building`, or `unknown` if it has no size.
    pub state: &'static str,
    #[serde(flatten)]
    pub size: Option<IndexSize>,
}

impl From<IndexStatus> for JsonIndex {
    fn from(index: IndexStatus) -> Self {
        let state = match index.size {
            _ if index.is_ready() => "ready",
            Some(_) => "building",
            None => "unknown",
        };
        let IndexStatus { table, name, definition, size } = index;
        Self { table, name, filter: definition.filter_text(), on: definition.fields, state, size }
    }
}
