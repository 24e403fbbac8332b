//! A count and its sums, as the command and HTTP show them.

use kore_model::query::{Sum, Totals};
use serde::Serialize;

/// [`Totals`] whose sums name their paths.
#[derive(Clone, Debug, Serialize)]
pub struct JsonTotals {
    pub rows: u64,
    pub left_out: u64,
    pub sums: Vec<JsonSum>,
}

#[derive(Clone, Debug, Serialize)]
pub struct JsonSum {
    pub path: String,
    /// It is a string, because most readers of JSON would round a number.
    pub total: String,
    pub left_out: u64,
}

impl JsonTotals {
    pub fn new(paths: &[String], Totals { rows, left_out, sums }: Totals) -> Self {
        let sum = |(path, Sum { total, left_out }): (&String, _)| JsonSum {
            path: path.clone(),
            total: total.to_string(),
            left_out,
        };
        Self { rows, left_out, sums: paths.iter().zip(sums).map(sum).collect() }
    }
}
