//! The result of a run, as JSON and as text. `crates/tools/bench/README.md` defines each figure.
//!
//! A figure that was not measured is `None`, never zero.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

use kore_chart::Chart;
use serde::{Deserialize, Serialize, Serializer};

use crate::load::Exports;
use crate::measure::Moment;
use crate::run::sampler::{self, Sample};
use crate::run::{Fault, FaultImpact, Rejoin};
use crate::verify::{Findings, Verdict};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub(crate) updates_per_s: Option<f64>,
    pub(crate) p50_ms: Option<Millis>,
    pub(crate) p99_ms: Option<Millis>,
    pub(crate) p999_ms: Option<Millis>,
    pub(crate) max_ms: Option<Millis>,
    pub(crate) failed: u64,
    /// Of the updates that were not the hot merchant's.
    pub(crate) others_failed: u64,
    pub(crate) others_p99_ms: Option<Millis>,
    pub(crate) consumer_p50_ms: Option<Millis>,
    pub(crate) consumer_p99_ms: Option<Millis>,
    pub(crate) clock_uncertainty_ms: Option<Millis>,
    pub(crate) replayed_per_s: Option<f64>,
    pub(crate) replays: Option<u64>,
    pub(crate) exports: Option<Exports>,
    pub(crate) lateness_p50_ms: Option<Millis>,
    pub(crate) lateness_p99_ms: Option<Millis>,
    pub(crate) server_cpu_us_per_update: Option<f64>,
    pub(crate) generator_cpu_us_per_update: Option<f64>,
    pub(crate) disk_bytes_per_update: Option<f64>,
    pub(crate) device_bytes_per_update: Option<f64>,
    pub(crate) file_bytes_per_update: Option<BTreeMap<String, f64>>,
    pub(crate) new_bytes_per_update: Option<BTreeMap<String, f64>>,
    pub(crate) disk_covered_mb: Option<u64>,
    pub(crate) peak_rss_mb: Option<u64>,
    pub(crate) attempts_per_commit: Option<f64>,
    pub(crate) elections: Option<u64>,

    pub(crate) write_pause_ms: Option<Millis>,
    pub(crate) bystander_consumer_pause_ms: Option<Millis>,
    pub(crate) recovery_s: Option<f64>,
    /// From the first of two kills until a majority was current again, and from then until p99 was
    /// back within its limit.
    pub(crate) majority_current_s: Option<f64>,
    pub(crate) recovery_after_majority_s: Option<f64>,
    pub(crate) attempts_per_commit_after_fault: Option<f64>,
    pub(crate) catch_up_s: Option<f64>,
    #[serde(flatten)]
    pub(crate) rejoin: Option<Rejoin>,

    /// Every check was made, and every answer was right.
    pub verified: bool,
    pub verdict: Verdict,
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
    pub(crate) p99_ms_by_second: Vec<Option<Millis>>,
    /// These two leave out the updates that failed.
    pub(crate) commits_by_second: Vec<u64>,
    pub(crate) commit_p99_ms_by_second: Vec<Option<Millis>>,
    pub(crate) around_fault: Option<Vec<Moment>>,
    /// Those that came from outside.
    pub(crate) faults: Vec<FaultImpact>,
    pub(crate) timeline: Vec<Sample>,
}

/// The flags of a run, as its report repeats them.
#[derive(Clone, Debug, Serialize)]
pub struct Setting {
    pub rate: u64,
    pub warm_up_s: f64,
    pub duration_s: f64,
    pub nodes: usize,
    pub partitions: u32,
    pub raft_groups: u32,
    pub generators: usize,
    pub clients: usize,
    pub groups: usize,
    pub reads: usize,
    pub replay: bool,
    pub preload: u64,
    pub uniform: bool,
    pub hot_share: Option<f64>,
    pub hot_moves_s: Option<f64>,
    pub burst: u32,
    pub fall_after_s: Option<f64>,
    pub fall_to: Option<u64>,
    pub impatient_ms: Option<Millis>,
    pub hot_balance: bool,
    pub event_bytes: usize,
    pub fault: Option<Fault>,
    pub seed: u64,
    pub cores: usize,
    pub fsync_ms: Option<Millis>,
    pub fsync_delay_ms: Option<Millis>,
    pub network_delay_ms: Option<Millis>,
}

/// What stopped a search from going higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Limit {
    Latency,
    Disk,
}

/// May be infinite.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Deserialize)]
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
            None if self.verdict == Verdict::Violated => ", WRONG ANSWERS",
            None if !self.verified => ", some checks not made",
            None => "",
        };
        format!("p50 {p50}, p99 {p99}, consumers' p99 {consumers}{remark}")
    }

    pub(crate) fn chart(&self) -> Chart {
        let Setting { rate, nodes, partitions, preload, cores, .. } = self.setting;
        let caption = format!(
            "{rate} updates a second on {nodes} nodes, with {partitions} partitions and {preload} \
             lasting records. {cores} cores in all."
        );
        sampler::draw(&self.timeline, caption)
    }

    fn write_fault(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [writes, bystanders] =
            [self.write_pause_ms, self.bystander_consumer_pause_ms].map(or_dash);
        let [recovery, after_majority] = [self.recovery_s, self.recovery_after_majority_s]
            .map(|it| it.map_or("never".into(), |span| format!("in {span} s")));
        let attempts = or_dash(self.attempts_per_commit_after_fault);
        writeln!(
            f,
            "fault       writes paused {writes}; bystanders' events took up to {bystanders}"
        )?;
        writeln!(f, "            p99 recovered {recovery}; {attempts} attempts per commit")?;
        if let Some(current) = self.majority_current_s {
            writeln!(
                f,
                "            a majority was current after {current} s; p99 then recovered {after_majority}"
            )?;
        }
        if self.setting.fault.is_some_and(Fault::has_catch_up) {
            let took = self.catch_up_s.map_or("longer than the run".into(), |s| format!("{s} s"));
            writeln!(f, "            catching up took {took}")?;
        }
        self.rejoin.map_or(Ok(()), |rejoin| rejoin.fmt(f))
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.verified {
            return self.findings.fmt(f);
        }
        let remark = match self.cut_short {
            Some(Limit::Disk) => "The run was cut short, as the disk was nearly full.",
            _ if self.passed => "The limits on latency were met.",
            _ => "The limits on latency were NOT met.",
        };
        writeln!(f, "Verified {} updates. {remark}", self.updates)?;
        if self.limited_by == Some(Limit::Disk) {
            writeln!(f, "Disk space, not speed, set this rate: a faster run would not have fit.")?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting {
            rate, nodes, partitions, raft_groups, clients, cores, seed, fsync_ms, ..
        } = self.setting;
        let (commits, attempts) = (or_dash(self.updates_per_s), or_dash(self.attempts_per_commit));
        writeln!(f, "updates     {commits}/s of {rate} offered; {} failed", self.failed)?;
        writeln!(f, "attempts    {attempts} per commit; {} elections", or_dash(self.elections))?;
        let [p50, p99, p999, max] =
            [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms].map(or_dash);
        writeln!(f, "latency     p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")?;
        if self.failed > 0 && !self.setting.uniform {
            let (failed, p99) = (self.others_failed, or_dash(self.others_p99_ms));
            writeln!(f, "            without the hot merchant: {failed} failed, p99 {p99}")?;
        }
        let [p50, p99] = [self.consumer_p50_ms, self.consumer_p99_ms].map(or_dash);
        writeln!(f, "consumers   p50 {p50}, p99 {p99}")?;
        if let Some(uncertainty) = self.clock_uncertainty_ms {
            let generators = self.setting.generators;
            writeln!(
                f,
                "            give or take {uncertainty}, between {generators} generators' clocks"
            )?;
        }
        if let Some((rate, replays)) = self.replayed_per_s.zip(self.replays) {
            writeln!(f, "replays     {rate} events/s; {replays} came to the end")?;
        }
        if let Some(Exports { completed, failed, rows, longest_ms }) = self.exports {
            writeln!(
                f,
                "exports     {completed} of {rows} rows, the longest in {longest_ms} ms; {failed} failed"
            )?;
        }
        let (cpu, memory) = (or_dash(self.server_cpu_us_per_update), or_dash(self.peak_rss_mb));
        writeln!(f, "nodes       {cpu} µs of CPU per update; the largest took {memory} MB")?;
        if let Some(bytes) = self.device_bytes_per_update {
            writeln!(f, "disk        {bytes} bytes written per update, by the device's count")?;
        }
        if let Some((all, new)) =
            self.file_bytes_per_update.as_ref().zip(self.new_bytes_per_update.as_ref())
        {
            let kinds =
                Vec::from_iter(all.iter().map(|(kind, bytes)| format!("{kind} {bytes:.0}")));
            let (new, covered) = (new.values().sum::<f64>(), or_dash(self.disk_covered_mb));
            writeln!(f, "files       bytes per update: {}", kinds.join(", "))?;
            writeln!(f, "            {new:.0} of them are new data; the run covered {covered} MB")?;
        }
        let [p50, p99] = [self.lateness_p50_ms, self.lateness_p99_ms].map(or_dash);
        let cpu = or_dash(self.generator_cpu_us_per_update);
        writeln!(f, "generator   {cpu} µs of CPU per update; late by p50 {p50}, p99 {p99}")?;
        if self.setting.fault.is_some() {
            self.write_fault(f)?;
        }
        self.faults.iter().try_for_each(|fault| fault.fmt(f))?;
        writeln!(
            f,
            "setting     {nodes} node(s), {partitions} partitions in {raft_groups} Raft groups, \
             {clients} clients, seed {seed}"
        )?;
        writeln!(f, "machine     {cores} cores, fsync {}", or_dash(fsync_ms))?;
        self.write_verdict(f)
    }
}

pub fn or_dash(figure: Option<impl Display>) -> String {
    figure.map_or("-".into(), |figure| figure.to_string())
}
