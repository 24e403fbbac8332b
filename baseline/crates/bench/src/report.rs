//! The result of a run, as JSON and as text. `docs/benchmark.md` defines each figure.
//!
//! A figure that was not measured is `None`, never zero.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::measure::Moment;
use crate::run::Fault;
use crate::verify::Findings;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub(crate) updates_per_s: Option<f64>,
    pub(crate) p50_ms: Option<Millis>,
    pub(crate) p99_ms: Option<Millis>,
    pub(crate) p999_ms: Option<Millis>,
    pub(crate) max_ms: Option<Millis>,
    pub(crate) failed: u64,
    pub(crate) consumer_p50_ms: Option<Millis>,
    pub(crate) consumer_p99_ms: Option<Millis>,
    pub(crate) lateness_p50_ms: Option<Millis>,
    pub(crate) lateness_p99_ms: Option<Millis>,
    pub(crate) server_cpu_us_per_update: Option<f64>,
    pub(crate) generator_cpu_us_per_update: Option<f64>,
    pub(crate) disk_bytes_per_update: Option<f64>,
    pub(crate) peak_rss_mb: Option<u64>,
    pub(crate) attempts_per_commit: Option<f64>,

    pub(crate) write_pause_ms: Option<Millis>,
    pub(crate) bystander_consumer_pause_ms: Option<Millis>,
    pub(crate) recovery_s: Option<f64>,
    pub(crate) attempts_per_commit_after_fault: Option<f64>,
    pub(crate) catch_up_s: Option<f64>,

    /// Every check was made, and every answer was right.
    pub verified: bool,
    /// Verified, run in full, and within both limits on latency.
    pub(crate) passed: bool,
    /// Warm-up included.
    pub(crate) updates: u64,
    #[serde(flatten)]
    pub(crate) findings: Findings,
    pub(crate) cut_short: Option<Limit>,
    /// Why a search for capacity went no higher.
    pub(crate) limited_by: Option<Limit>,
    #[serde(flatten)]
    pub(crate) setting: Setting,
    pub(crate) seconds: Vec<Moment>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Setting {
    pub rate: u64,
    pub warm_up_s: f64,
    pub duration_s: f64,
    pub nodes: usize,
    pub partitions: u32,
    pub clients: usize,
    pub groups: usize,
    pub preload: u64,
    pub uniform: bool,
    pub hot_balance: bool,
    pub event_bytes: usize,
    pub fault: Option<Fault>,
    pub seed: u64,
    pub cores: usize,
    pub fsync_ms: Option<Millis>,
    pub fsync_delay_ms: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Limit {
    Latency,
    Disk,
}

/// May be infinite.
#[derive(Clone, Copy, Debug)]
pub struct Millis(pub f64);

impl Millis {
    pub fn is_within(self, limit: Duration) -> bool {
        self.0 <= Self::from(limit).0
    }
}

impl From<Duration> for Millis {
    fn from(span: Duration) -> Self {
        Self(span.as_micros() as f64 / 1000.0)
    }
}

/// JSON has no infinity, and null would read as "not measured", or compare as small.
impl Serialize for Millis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0.min(1e308))
    }
}

impl Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            f64::INFINITY => f.write_str("infinite"),
            ms if ms < 10.0 => write!(f, "{ms:.2} ms"),
            ms if ms < 100.0 => write!(f, "{ms:.1} ms"),
            ms => write!(f, "{ms:.0} ms"),
        }
    }
}

impl Report {
    pub(crate) fn gist(&self) -> String {
        let [p50, p99, consumers] = [self.p50_ms, self.p99_ms, self.consumer_p99_ms].map(or_dash);
        let remark = match self.cut_short {
            Some(Limit::Latency) => ", given up early",
            Some(Limit::Disk) => ", the disk filled",
            None if !self.verified => ", not verified",
            None => "",
        };
        format!("p50 {p50}, p99 {p99}, consumers' p99 {consumers}{remark}")
    }

    pub(crate) fn write_findings(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { violations, examples, unchecked } = &self.findings;
        writeln!(f, "NOT VERIFIED: {violations} wrong answer(s), {unchecked} check(s) not made.")?;
        examples.iter().try_for_each(|example| writeln!(f, "  {example}"))
    }

    fn write_fault(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [writes, bystanders] =
            [self.write_pause_ms, self.bystander_consumer_pause_ms].map(or_dash);
        let recovery = self.recovery_s.map_or("never".into(), |span| format!("in {span} s"));
        let attempts = or_dash(self.attempts_per_commit_after_fault);
        writeln!(
            f,
            "fault       writes paused {writes}; bystanders' events took up to {bystanders}"
        )?;
        writeln!(f, "            p99 recovered {recovery}; {attempts} attempts per commit")
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.verified {
            return self.write_findings(f);
        }
        let limits = if self.passed { "met" } else { "NOT met" };
        writeln!(f, "Verified {} updates. The limits on latency were {limits}.", self.updates)?;
        if self.cut_short == Some(Limit::Disk) {
            writeln!(f, "The run was cut short, as the disk was nearly full.")?;
        }
        if self.limited_by == Some(Limit::Disk) {
            writeln!(f, "Disk space, not speed, set this rate: a faster run would not have fit.")?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting { rate, nodes, partitions, clients, cores, seed, fsync_ms, .. } = self.setting;
        let (commits, attempts) = (or_dash(self.updates_per_s), or_dash(self.attempts_per_commit));
        let failed = self.failed;
        writeln!(
            f,
            "updates     {commits}/s of {rate} offered; {failed} failed; {attempts} attempts per commit"
        )?;
        let [p50, p99, p999, max] =
            [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms].map(or_dash);
        writeln!(f, "latency     p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")?;
        let [p50, p99] = [self.consumer_p50_ms, self.consumer_p99_ms].map(or_dash);
        writeln!(f, "consumers   p50 {p50}, p99 {p99}")?;
        let (cpu, memory) = (or_dash(self.server_cpu_us_per_update), or_dash(self.peak_rss_mb));
        writeln!(f, "nodes       {cpu} µs of CPU per update; the largest took {memory} MB")?;
        let [p50, p99] = [self.lateness_p50_ms, self.lateness_p99_ms].map(or_dash);
        let cpu = or_dash(self.generator_cpu_us_per_update);
        writeln!(f, "generator   {cpu} µs of CPU per update; late by p50 {p50}, p99 {p99}")?;
        if self.setting.fault.is_some() {
            self.write_fault(f)?;
        }
        writeln!(
            f,
            "setting     {nodes} node(s), {partitions} partitions, {clients} clients, seed {seed}"
        )?;
        writeln!(f, "machine     {cores} cores, fsync {}", or_dash(fsync_ms))?;
        self.write_verdict(f)
    }
}

pub fn or_dash(figure: Option<impl Display>) -> String {
    figure.map_or("-".into(), |figure| figure.to_string())
}
