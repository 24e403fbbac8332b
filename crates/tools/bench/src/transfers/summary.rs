//! The result of a run of transfers, as JSON and as text.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::Serialize;

use super::Mix;
use crate::measure::Latencies;
use crate::report::{Millis, or_dash};
use crate::run::Usage;
use crate::verify::{Findings, Verdict};

/// One client's transfers and reads that began in the measured span.
#[derive(Debug, Default)]
pub struct Score {
    pub transfers: Latencies,
    pub reads: Latencies,
    pub lost: u64,
    pub failed: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    transfers_per_s: u64,
    p50_ms: Option<Millis>,
    p99_ms: Option<Millis>,
    max_ms: Option<Millis>,
    /// Transfers that were rejected, as another came first or the payer had too little.
    lost_per_s: u64,
    /// Transfers and reads that were refused or timed out.
    failed: u64,
    /// Of the loop that made the fewest, which shows starvation.
    fewest_transfers: u64,
    reads_per_s: u64,
    read_p50_ms: Option<Millis>,
    read_p99_ms: Option<Millis>,
    /// For each transfer that committed, and each read.
    server_cpu_us_per_turn: Option<u64>,
    peak_rss_mb: Option<u64>,
    verified: bool,
    pub verdict: Verdict,
    #[serde(flatten)]
    findings: Findings,
    #[serde(flatten)]
    mix: Mix,
}

impl Summary {
    pub(super) fn new(
        mix: Mix,
        duration: Duration,
        scores: &[Score],
        usage: Option<(Usage, Usage)>,
        findings: Findings,
    ) -> Self {
        let (mut transfers, mut reads) = (Latencies::default(), Latencies::default());
        for score in scores {
            transfers.absorb(&score.transfers);
            reads.absorb(&score.reads);
        }
        let per_second = |count: u64| (count as f64 / duration.as_secs_f64()) as u64;
        let quantile = |of: &Latencies, quantile| of.quantile_ms(quantile).map(Millis);
        let cpu_us = usage.map(|(first, last)| (last.cpu - first.cpu).as_micros() as u64);
        let turns = transfers.count() + reads.count();
        Self {
            transfers_per_s: per_second(transfers.count()),
            p50_ms: quantile(&transfers, 0.5),
            p99_ms: quantile(&transfers, 0.99),
            max_ms: quantile(&transfers, 1.0),
            lost_per_s: per_second(scores.iter().map(|score| score.lost).sum()),
            failed: scores.iter().map(|score| score.failed).sum(),
            fewest_transfers: scores.iter().map(|it| it.transfers.count()).min().unwrap_or(0),
            reads_per_s: per_second(reads.count()),
            read_p50_ms: quantile(&reads, 0.5),
            read_p99_ms: quantile(&reads, 0.99),
            server_cpu_us_per_turn: cpu_us.and_then(|cpu| cpu.checked_div(turns)),
            peak_rss_mb: usage.map(|(_, last)| last.peak_rss_bytes >> 20),
            verified: findings.is_verified(),
            verdict: findings.verdict(),
            findings,
            mix,
        }
    }
}

impl Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfers_per_s, lost_per_s, failed, fewest_transfers, reads_per_s, .. } = self;
        let [p50, p99, max] = [self.p50_ms, self.p99_ms, self.max_ms].map(or_dash);
        writeln!(f, "transfers   {transfers_per_s}/s; p50 {p50}, p99 {p99}, max {max}")?;
        writeln!(
            f,
            "            {lost_per_s}/s lost; {failed} failed; every client made {fewest_transfers} or more"
        )?;
        if self.mix.read_percent > 0 {
            let [p50, p99] = [self.read_p50_ms, self.read_p99_ms].map(or_dash);
            writeln!(f, "reads       {reads_per_s}/s; p50 {p50}, p99 {p99}")?;
        }
        let [cpu, memory] = [self.server_cpu_us_per_turn, self.peak_rss_mb].map(or_dash);
        writeln!(f, "nodes       {cpu} µs of CPU for each; the largest took {memory} MB")?;
        self.findings.fmt(f)
    }
}
