//! The report of `kore bench crowd`, as JSON and as text.

use std::fmt::{self, Display};
use std::time::Duration;

use serde::Serialize;

use crate::job::DELIVERED_WITHIN;
use crate::measure::Latencies;
use crate::plan::cores;
use crate::report::{Millis, or_dash};
use crate::run::{Usage, round};
use crate::verify::{Findings, Verdict};

/// The share of a step's events that its readers must be given within it. The rest is for its ends.
const DELIVERED_MIN: f64 = 0.97;

/// What the nodes and the generator have used so far, and in what time.
pub type Readings = (Option<Usage>, Duration, Duration);

/// The figures for one number of readers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Step {
    readers: usize,
    appends_per_s: u64,
    append_p99_ms: Option<Millis>,
    deliveries_per_s: u64,
    /// Of values alone.
    mb_per_s: u64,
    delivery_p99_ms: Option<Millis>,
    server_cores: Option<f64>,
    generator_cores: f64,
    /// Beyond what was used with no readers.
    server_cpu_ns_per_delivery: Option<f64>,
    generator_cpu_ns_per_delivery: Option<f64>,
    pub kept_up: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct CrowdReport {
    /// The largest step whose readers kept up.
    best: Option<Step>,
    steps: Vec<Step>,
    verified: bool,
    pub verdict: Verdict,
    #[serde(flatten)]
    findings: Findings,
    rate: u64,
    event_bytes: usize,
    cores: usize,
}

impl Step {
    /// `alone` is the step that had no readers.
    pub fn new(
        readers: usize,
        event_bytes: usize,
        [first, last]: [Readings; 2],
        appends: &Latencies,
        deliveries: &Latencies,
        alone: Option<&Self>,
    ) -> Self {
        let seconds = (last.2 - first.2).as_secs_f64();
        let cores = |cpu: Duration| round(cpu.as_secs_f64() / seconds, 2);
        let server_cores = first.0.zip(last.0).map(|(first, last)| cores(last.cpu - first.cpu));
        let generator_cores = cores(last.1 - first.1);
        let [appended, delivered] = [appends, deliveries].map(|it| it.count() as f64 / seconds);
        let each = |now: Option<f64>, alone: Option<f64>| {
            Some(round((now? - alone?) * 1e9 / delivered, 0)).filter(|it| it.is_finite())
        };
        let delivery_p99_ms = deliveries.quantile_ms(0.99).map(Millis);
        Self {
            readers,
            appends_per_s: appended as u64,
            append_p99_ms: appends.quantile_ms(0.99).map(Millis),
            deliveries_per_s: delivered as u64,
            mb_per_s: (delivered * event_bytes as f64 / 1e6) as u64,
            delivery_p99_ms,
            server_cores,
            generator_cores,
            server_cpu_ns_per_delivery: each(server_cores, alone.and_then(|it| it.server_cores)),
            generator_cpu_ns_per_delivery: each(
                Some(generator_cores),
                alone.map(|it| it.generator_cores),
            ),
            kept_up: delivery_p99_ms.is_some_and(|p99| p99.is_within(DELIVERED_WITHIN))
                && delivered >= DELIVERED_MIN * appended * readers as f64,
        }
    }
}

impl CrowdReport {
    pub fn new(rate: u64, event_bytes: usize, steps: Vec<Step>, findings: Findings) -> Self {
        let best = steps.iter().rfind(|step| step.kept_up).copied();
        let (verified, verdict) = (findings.is_verified(), findings.verdict());
        Self { best, steps, verified, verdict, findings, rate, event_bytes, cores: cores() }
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { readers, appends_per_s, deliveries_per_s, mb_per_s, .. } = self;
        let [appends, deliveries] = [self.append_p99_ms, self.delivery_p99_ms].map(or_dash);
        let [nodes, generator] =
            [self.server_cpu_ns_per_delivery, self.generator_cpu_ns_per_delivery].map(or_dash);
        write!(
            f,
            "{readers} readers: {deliveries_per_s} events/s, {mb_per_s} MB/s, p99 {deliveries}; \
             {nodes} ns each for the nodes, {generator} for the readers; \
             {appends_per_s} appends/s, p99 {appends}"
        )
    }
}

impl Display for CrowdReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.best {
            Some(best) => writeln!(f, "The most that kept up was {best}.")?,
            None => writeln!(f, "Even the first step's readers did not keep up.")?,
        }
        self.findings.fmt(f)
    }
}
