//! What the harness says of a system. `compare/study/study.go` writes it.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::System;

#[derive(Deserialize)]
pub struct Sitting {
    pub system: System,
    pub version: String,
    pub cores: f64,
    pub fsync_ms: Option<f64>,
    pub trial_s: f64,
    /// Zero if no rate met the limits.
    pub capacity: f64,
    pub peak: f64,
    pub hot_capacity: Option<f64>,
    pub fault_rate: f64,
    pub write_pause_ms: Option<f64>,
    pub consumer_pause_ms: Option<f64>,
    pub curve: Vec<Trial>,
    #[serde(default)]
    pub on_time_percent: Vec<f64>,
    #[serde(default)]
    pub slowest_ms: Vec<f64>,
    #[serde(default)]
    pub troubles: Vec<String>,
}

#[derive(Deserialize)]
pub struct Trial {
    pub rate: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub consumer_p99_ms: f64,
}

/// Of each system that has any.
pub struct Sittings(pub BTreeMap<System, Vec<Sitting>>);

impl Sittings {
    pub fn of(all: Vec<Sitting>) -> Self {
        let mut by_system = BTreeMap::<_, Vec<_>>::new();
        for sitting in all {
            by_system.entry(sitting.system).or_default().push(sitting);
        }
        Self(by_system)
    }

    pub fn all(&self) -> impl Iterator<Item = &Sitting> {
        self.0.values().flatten()
    }

    /// Of each system, the sitting in which the figure had its median.
    pub fn typical(&self, figure: fn(&Sitting) -> f64) -> impl Iterator<Item = &Sitting> {
        self.0.values().map(move |sittings| {
            let mut sorted: Vec<_> = sittings.iter().collect();
            sorted.sort_by(|a, b| figure(a).total_cmp(&figure(b)));
            sorted[sorted.len() / 2]
        })
    }
}
