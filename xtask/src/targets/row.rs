//! A kind of run, and what is asked of its figures.

use std::sync::LazyLock;

use serde::Deserialize;
use serde_json::Value;

use super::Run;
use crate::figures::INFINITE;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    pub name: String,
    /// What follows `kore bench`.
    pub command: String,
    /// Of the capacity, to offer as `--rate`.
    share: Option<f64>,
    aimed_share: Option<f64>,
    pub targets: Vec<Target>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Target {
    /// Its name in the run's report.
    pub figure: String,
    /// With neither this nor an aim, the figure is only shown.
    pub must: Option<f64>,
    pub aim: Option<f64>,
    /// Otherwise less is better.
    #[serde(default)]
    pub at_least: bool,
    #[serde(default)]
    pub per_capacity: bool,
}

pub fn all() -> &'static [Row] {
    #[derive(Deserialize)]
    struct File {
        row: Vec<Row>,
    }
    static FILE: LazyLock<File> =
        LazyLock::new(|| toml::from_str(include_str!("rows.toml")).expect("a test reads it"));
    &FILE.row
}

impl Row {
    pub fn share(&self, aim: bool) -> Option<f64> {
        self.aimed_share.filter(|_| aim).or(self.share)
    }
}

impl Target {
    /// What a report lacks never came about, such as a recovery. It is as bad as can be.
    pub fn read(&self, run: &Run) -> f64 {
        let unit = if self.per_capacity { run.capacity as f64 } else { 1.0 };
        let figure = match &run.report[&self.figure] {
            Value::Bool(is_so) => Some(f64::from(*is_so)),
            other => other.as_f64().map(|figure| figure / unit),
        };
        figure.unwrap_or(if self.at_least { 0.0 } else { INFINITE })
    }

    pub fn meets(&self, figure: f64, bound: f64) -> bool {
        if self.at_least { figure >= bound } else { figure <= bound }
    }
}
