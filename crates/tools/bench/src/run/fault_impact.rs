//! Works out what each externally injected fault cost.
//!
//! Faults are noticed late, and by one generator. So all keep a trace of every quarter of a second,
//! and the figures are worked out from those when the run is over.

use std::fmt::{self, Display};
use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

use super::fault::IMPACT_WINDOW;
use super::fault_watcher::Outage;
use super::figures::{round, seconds};
use super::{Readings, Run};
use crate::load::{Attempts, Shared};
use crate::measure::{Bystanders, Moment, Timeline, WritePauses};
use crate::report::{Millis, or_dash};

const STEP: Duration = Duration::from_millis(250);
/// In a large cluster, nodes that are found to have failed within this time make one fault. It is
/// longer than a round of the watcher's questions.
const TOGETHER: Duration = Duration::from_secs(10);

/// One generator's figures for a quarter of a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// From the start of the run to the end of this step.
    attempts: Attempts,
    /// Of those that ended in it, as are the deliveries.
    write_pause: Duration,
    bystanders: Bystanders,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultImpact {
    /// That of the first node, if several failed together.
    address: String,
    nodes: usize,
    at_s: f64,
    partitions_led: usize,
    led_hot_partition: bool,
    pub write_pause_ms: Option<Millis>,
    pub bystander_consumer_pause_ms: Option<Millis>,
    pub recovery_s: Option<f64>,
    pub consumer_recovery_s: f64,
    pub attempts_per_commit_after_fault: Option<f64>,
    pub returned_at_s: Option<f64>,
    pub catch_up_s: Option<f64>,
    transferred_mb: Option<u64>,
    one_pass: Option<bool>,
    pub around_fault: Vec<Moment>,
}

impl Trace {
    pub fn absorb(&mut self, other: &Self) {
        self.attempts = self.attempts + other.attempts;
        self.write_pause = self.write_pause.max(other.write_pause);
        self.bystanders.absorb(&other.bystanders);
    }
}

impl Run<'_> {
    /// Returns at the end of the measured span.
    pub(super) async fn keep_traces(&self) -> Vec<Trace> {
        let Shared { clock, measured, .. } = &*self.load.shared;
        let mut traces = Vec::new();
        for step in 1..=step_of(measured.end) {
            clock.sleep_until(Instant(0) + STEP * step as u32).await;
            traces.push(self.trace());
        }
        traces
    }

    pub(super) fn trace(&self) -> Trace {
        let pauses = self.load.shared.pauses.as_ref();
        Trace {
            attempts: self.load.attempts(),
            write_pause: pauses.map(WritePauses::take_longest).unwrap_or_default(),
            bystanders: self.load.take_bystanders(),
        }
    }

    /// A fault answers for all that happens until the next, and for ten seconds at least.
    pub(super) fn fault_impacts(
        &self,
        readings: &Readings,
        timeline: &Timeline,
    ) -> Vec<FaultImpact> {
        let Readings { outages, traces, .. } = readings;
        let (hot, end) = (self.load.shared.payloads.hot_partition(), self.load.shared.measured.end);
        let attempts_before = |at: Instant| {
            traces.iter().take(step_of(at)).next_back().map(|it| it.attempts).unwrap_or_default()
        };
        let since_start = |at: Instant| seconds(at - Instant(0));
        let is_large = self.client.map().is_large();
        let faults: Vec<_> = outages.chunk_by(|a, b| is_large && b.at - a.at < TOGETHER).collect();
        let fault_impact = |(number, fault): (usize, &&[Outage])| {
            let &Outage { node, at, ref address, .. } = &fault[0];
            let next = faults.get(number + 1).map(|next| next[0].at.max(at + IMPACT_WINDOW));
            let steps = traces.iter().take(next.map_or(usize::MAX, step_of)).skip(step_of(at));
            let bystanders = steps.clone().filter_map(|it| it.bystanders.slowest_sparing(node));
            let bystanders = bystanders.max().filter(|_| fault.len() == 1);
            let attempts = attempts_before(at + IMPACT_WINDOW) - attempts_before(at);
            let returned = last_of_all(fault, |it| it.returned);
            let caught_up = last_of_all(fault, |it| Some(it.caught_up?.at));
            let rejoins = || fault.iter().map(|it| it.caught_up);
            let bytes: Option<u64> = rejoins().map(|it| Some(it?.transferred_bytes)).sum();
            FaultImpact {
                address: address.clone(),
                nodes: fault.len(),
                at_s: since_start(at),
                partitions_led: fault.iter().map(|it| it.led.len()).sum(),
                led_hot_partition: fault.iter().any(|it| it.led.contains(&hot)),
                write_pause_ms: steps.map(|it| it.write_pause).max().map(Millis::from),
                bystander_consumer_pause_ms: bystanders.map(Millis::from),
                recovery_s: timeline.recovery(at).map(seconds),
                consumer_recovery_s: seconds(timeline.consumer_recovery(at..next.unwrap_or(end))),
                attempts_per_commit_after_fault: attempts.per_commit().map(|it| round(it, 4)),
                returned_at_s: returned.map(since_start),
                catch_up_s: caught_up.zip(returned).map(|(to, from)| seconds(to - from)),
                transferred_mb: bytes.map(|bytes| bytes >> 20),
                one_pass: caught_up.map(|_| rejoins().flatten().all(|it| it.is_one_pass)),
                around_fault: timeline.around(at),
            }
        };
        faults.iter().enumerate().map(fault_impact).collect()
    }
}

/// The longest write pause that ended in each second from `start`.
pub(super) fn pauses_by_second(traces: &[Trace], start: Instant) -> Vec<Millis> {
    let seconds =
        traces.get(step_of(start)..).unwrap_or_default().chunks(step_of(Instant(1_000_000)));
    seconds.filter_map(|steps| Some(steps.iter().map(|it| it.write_pause).max()?.into())).collect()
}

/// When something happened to the last of a fault's nodes, if it has happened to all.
fn last_of_all(fault: &[Outage], when: impl Fn(&Outage) -> Option<Instant>) -> Option<Instant> {
    fault.iter().try_fold(Instant(0), |last, outage| Some(last.max(when(outage)?)))
}

fn step_of(at: Instant) -> usize {
    (at.0 / STEP.as_micros() as u64) as usize
}

impl Display for FaultImpact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, at_s, partitions_led, .. } = self;
        let others =
            if self.nodes > 1 { format!(" and {} more", self.nodes - 1) } else { "".into() };
        let hot = if self.led_hot_partition { ", the hot one among them" } else { "" };
        writeln!(
            f,
            "fault       {address}{others} at {at_s} s, leading {partitions_led} partitions{hot}"
        )?;
        let [writes, bystanders] =
            [self.write_pause_ms, self.bystander_consumer_pause_ms].map(or_dash);
        writeln!(
            f,
            "            writes paused {writes}; bystanders' events took up to {bystanders}"
        )?;
        let recovery = self.recovery_s.map_or("never".into(), |span| format!("in {span} s"));
        let attempts = or_dash(self.attempts_per_commit_after_fault);
        writeln!(f, "            p99 recovered {recovery}; {attempts} attempts per commit")?;
        let Some(returned) = self.returned_at_s else { return Ok(()) };
        let took = self.catch_up_s.map_or("longer than the run".into(), |s| format!("{s} s"));
        writeln!(f, "            it was back at {returned} s, and catching up took {took}")
    }
}
