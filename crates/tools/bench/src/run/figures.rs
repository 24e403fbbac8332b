//! Builds a run's report from its measurements.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kore_model::Instant;

use super::file_writes::ByKind;
use super::{FaultImpact, Readings, Run};
use crate::job::{ACKNOWLEDGED_WITHIN, DELIVERED_WITHIN};
use crate::load::Shared;
use crate::measure::{Latencies, Tally};
use crate::plan::{Place, cores};
use crate::report::{Limit, Millis, Report, Setting};
use crate::team::Team;
use crate::verify::Findings;

/// What all generators saw, added up.
pub struct Account {
    pub readings: Readings,
    pub tally: Tally,
    pub findings: Findings,
    pub cut_short: Option<Limit>,
    pub ended: Instant,
}

impl Run<'_> {
    pub(super) fn report(&self, account: Account, team: &Team) -> Report {
        let Account { readings, tally, findings, cut_short, ended } = account;
        let Shared { measured, pauses, replayed, replays, .. } = &*self.load.shared;
        let quantile = |of: &Latencies, quantile| of.quantile_ms(quantile).map(Millis);
        let commits = (tally.commits > 0).then_some(tally.commits as f64);
        let per_update = |amount: Option<f64>| Some(round(amount? / commits?, 1));
        let by_kind = |all: &ByKind| {
            all.iter()
                .map(|(kind, &it)| Some((kind.clone(), per_update(Some(it as f64))?)))
                .collect()
        };
        let file_writes = readings.file_writes.as_ref();
        let micros = |cpu: Option<Duration>| cpu.map(|cpu| cpu.as_secs_f64() * 1e6);
        let (p99, consumer_p99) =
            (quantile(&tally.updates, 0.99), quantile(&tally.deliveries, 0.99));
        let ran_in_full = cut_short.is_none() && !self.plan.duration.is_zero();
        let strike = readings.strike;
        let of_replays =
            |count: &AtomicU64| (self.plan.replay && ran_in_full).then(|| count.load(Relaxed));
        let per_second = |count: u64| round(count as f64 / self.plan.duration.as_secs_f64(), 1);
        let report = Report {
            updates_per_s: ran_in_full.then(|| per_second(tally.commits)),
            p50_ms: quantile(&tally.updates, 0.5),
            p99_ms: p99,
            p999_ms: quantile(&tally.updates, 0.999),
            max_ms: quantile(&tally.updates, 1.0),
            failed: tally.updates.infinite(),
            others_failed: tally.others.infinite(),
            others_p99_ms: quantile(&tally.others, 0.99),
            consumer_p50_ms: quantile(&tally.deliveries, 0.5),
            consumer_p99_ms: consumer_p99,
            clock_uncertainty_ms: team.clock_uncertainty().map(Millis::from),
            replayed_per_s: of_replays(replayed).map(per_second),
            replays: of_replays(replays),
            exports: self.plan.export_every.map(|_| *self.load.shared.exports.lock()),
            lateness_p50_ms: quantile(&tally.lateness, 0.5),
            lateness_p99_ms: quantile(&tally.lateness, 0.99),
            server_cpu_us_per_update: per_update(micros(readings.server_cpu)),
            generator_cpu_us_per_update: per_update(micros(readings.generator_cpu)),
            disk_bytes_per_update: per_update(readings.disk_bytes.map(|bytes| bytes as f64)),
            device_bytes_per_update: per_update(readings.device_bytes.map(|bytes| bytes as f64)),
            file_bytes_per_update: file_writes.and_then(|it| by_kind(&it.written)),
            new_bytes_per_update: file_writes.and_then(|it| by_kind(&it.allocated)),
            disk_covered_mb: readings.covered_bytes.map(|bytes| bytes >> 20),
            peak_rss_mb: readings.peak_rss_bytes.map(|bytes| bytes >> 20),
            attempts_per_commit: readings.attempts.per_commit().map(|ratio| round(ratio, 4)),
            elections: readings.elections,
            write_pause_ms: strike.and(pauses.as_ref()).map(|pauses| pauses.take_longest().into()),
            bystander_consumer_pause_ms: tally.slowest_bystander.map(Millis::from),
            recovery_s: strike.and_then(|strike| tally.timeline.recovery(strike.at)).map(seconds),
            majority_current_s: strike.and_then(|it| Some(it.majority_at? - it.at)).map(seconds),
            recovery_after_majority_s: strike
                .and_then(|strike| tally.timeline.recovery(strike.majority_at?))
                .map(seconds),
            attempts_per_commit_after_fault: strike
                .and_then(|strike| strike.attempts_per_commit)
                .map(|ratio| round(ratio, 4)),
            catch_up_s: strike.and_then(|strike| strike.catch_up).map(seconds),
            rejoin: strike.and_then(|strike| strike.rejoin),
            verified: findings.is_verified(),
            verdict: findings.verdict(),
            passed: findings.is_verified()
                && ran_in_full
                && p99.is_some_and(|p99| p99.is_within(ACKNOWLEDGED_WITHIN))
                && consumer_p99.is_some_and(|p99| p99.is_within(DELIVERED_WITHIN)),
            updates: tally
                .timeline
                .during(Instant(0)..measured.end + Duration::from_secs(1))
                .updates,
            findings,
            cut_short,
            limited_by: None,
            setting: self.setting(team),
            timeline: self.sampler.samples(),
            seconds: tally.timeline.by_second(measured.start..measured.end.min(ended)),
            p99_ms_by_second: tally.by_second.iter().map(|it| quantile(it, 0.99)).collect(),
            commits_by_second: tally.by_second.iter().map(|it| it.finite().count()).collect(),
            commit_p99_ms_by_second: tally
                .by_second
                .iter()
                .map(|it| quantile(&it.finite(), 0.99))
                .collect(),
            around_fault: strike.map(|strike| tally.timeline.around(strike.at)),
            faults: self.fault_impacts(&readings, &tally.timeline),
        };
        if report.faults.is_empty() { report } else { with_worst_of_faults(report) }
    }

    fn setting(&self, team: &Team) -> Setting {
        let (plan, map) = (self.plan, self.client.map());
        let local = match &plan.place {
            Place::Local(local) => Some(local),
            Place::Servers(_) => None,
        };
        Setting {
            rate: plan.rate,
            warm_up_s: plan.warm_up.as_secs_f64(),
            duration_s: plan.duration.as_secs_f64(),
            nodes: map.nodes().count(),
            partitions: map.catalog.partitions,
            raft_groups: map.layout().group_count(),
            generators: team.share.of,
            clients: plan.clients,
            groups: plan.groups,
            reads: self.load.shared.group_layout.reads,
            replay: plan.replay,
            preload: plan.preload,
            uniform: plan.uniform,
            hot_share: (!plan.uniform).then_some(plan.hot_share),
            hot_moves_s: plan.hot_moves.map(|span| span.as_secs_f64()),
            burst: plan.burst,
            fall_after_s: plan.fall.map(|(after, _)| after.as_secs_f64()),
            fall_to: plan.fall.map(|(_, to)| to),
            impatient_ms: plan.impatient.map(Millis::from),
            hot_balance: plan.hot_balance,
            event_bytes: plan.event_bytes,
            fault: plan.fault,
            seed: plan.seed,
            cores: cores(),
            fsync_ms: self.testbed.map(|testbed| testbed.sync_time.into()),
            fsync_delay_ms: local.map(|it| it.fsync_delay.unwrap_or_default().into()),
            network_delay_ms: local.map(|it| it.network_delay.unwrap_or_default().into()),
        }
    }
}

fn with_worst_of_faults(report: Report) -> Report {
    let all = || report.faults.iter();
    let returned = all().filter(|fault| fault.returned_at_s.is_some());
    Report {
        write_pause_ms: worst(all(), |it| it.write_pause_ms),
        bystander_consumer_pause_ms: worst(all(), |it| it.bystander_consumer_pause_ms),
        recovery_s: worst(all(), |it| it.recovery_s),
        attempts_per_commit_after_fault: worst(all(), |it| it.attempts_per_commit_after_fault),
        catch_up_s: worst(returned, |it| it.catch_up_s),
        around_fault: all().next().map(|first| first.around_fault.clone()),
        ..report
    }
}

/// `None` if any of them lacks the figure.
fn worst<'a, T: PartialOrd>(
    faults: impl Iterator<Item = &'a FaultImpact>,
    figure: fn(&FaultImpact) -> Option<T>,
) -> Option<T> {
    let figures: Vec<_> = faults.map(figure).collect::<Option<_>>()?;
    figures.into_iter().reduce(|worst, next| if next > worst { next } else { worst })
}

pub fn seconds(span: Duration) -> f64 {
    round(span.as_secs_f64(), 1)
}

pub fn round(figure: f64, decimals: i32) -> f64 {
    let scale = 10_f64.powi(decimals);
    (figure * scale).round() / scale
}
