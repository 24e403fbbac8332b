//! From what a run saw to its report.

use std::time::Duration;

use kore_model::Instant;

use super::{Readings, Run};
use crate::job::{ACKNOWLEDGED_WITHIN, DELIVERED_WITHIN};
use crate::load::Shared;
use crate::measure::Latencies;
use crate::plan::{Place, cores};
use crate::report::{Limit, Millis, Report, Setting};

impl Run<'_> {
    pub(super) fn report(
        &self,
        readings: Readings,
        cut_short: Option<Limit>,
        ended: Instant,
    ) -> Report {
        let Shared { measured, verifier, pauses, .. } = &*self.load.shared;
        let (tally, findings) = (self.load.tally(), verifier.findings());
        let quantile = |of: &Latencies, quantile| of.quantile_ms(quantile).map(Millis);
        let commits = (tally.commits > 0).then_some(tally.commits as f64);
        let per_update = |amount: Option<f64>| Some(round(amount? / commits?, 1));
        let micros = |cpu: Option<Duration>| cpu.map(|cpu| cpu.as_secs_f64() * 1e6);
        let (p99, consumer_p99) =
            (quantile(&tally.updates, 0.99), quantile(&tally.deliveries, 0.99));
        let ran_in_full = cut_short.is_none() && !self.plan.duration.is_zero();
        let strike = readings.strike;
        Report {
            updates_per_s: ran_in_full
                .then(|| round(tally.commits as f64 / self.plan.duration.as_secs_f64(), 1)),
            p50_ms: quantile(&tally.updates, 0.5),
            p99_ms: p99,
            p999_ms: quantile(&tally.updates, 0.999),
            max_ms: quantile(&tally.updates, 1.0),
            failed: tally.updates.infinite(),
            consumer_p50_ms: quantile(&tally.deliveries, 0.5),
            consumer_p99_ms: consumer_p99,
            lateness_p50_ms: quantile(&tally.lateness, 0.5),
            lateness_p99_ms: quantile(&tally.lateness, 0.99),
            server_cpu_us_per_update: per_update(micros(readings.server_cpu)),
            generator_cpu_us_per_update: per_update(micros(readings.generator_cpu)),
            disk_bytes_per_update: per_update(readings.disk_bytes.map(|bytes| bytes as f64)),
            peak_rss_mb: readings.peak_rss_bytes.map(|bytes| bytes >> 20),
            attempts_per_commit: readings.attempts_per_commit.map(|ratio| round(ratio, 4)),
            write_pause_ms: strike.and(pauses.as_ref()).map(|pauses| pauses.take_longest().into()),
            bystander_consumer_pause_ms: tally.slowest_bystander.map(Millis::from),
            recovery_s: strike
                .and_then(|strike| tally.timeline.recovery(strike.at))
                .map(|span| round(span.as_secs_f64(), 1)),
            attempts_per_commit_after_fault: strike
                .and_then(|strike| strike.attempts_per_commit)
                .map(|ratio| round(ratio, 4)),
            catch_up_s: None,
            verified: findings.is_verified(),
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
            setting: self.setting(),
            seconds: tally.timeline.by_second(measured.start..measured.end.min(ended)),
        }
    }

    fn setting(&self) -> Setting {
        let (plan, map) = (self.plan, self.client.map());
        let fsync_delay = match &plan.place {
            Place::Local(local) => Some(local.fsync_delay.unwrap_or_default()),
            Place::Servers(_) => None,
        };
        Setting {
            rate: plan.rate,
            warm_up_s: plan.warm_up.as_secs_f64(),
            duration_s: plan.duration.as_secs_f64(),
            nodes: map.nodes().count(),
            partitions: map.catalog.partitions,
            clients: plan.clients,
            groups: plan.groups,
            preload: plan.preload,
            uniform: plan.uniform,
            hot_balance: plan.hot_balance,
            event_bytes: plan.event_bytes,
            fault: plan.fault,
            seed: plan.seed,
            cores: cores(),
            fsync_ms: self.testbed.map(|testbed| testbed.sync_time.into()),
            fsync_delay_ms: fsync_delay.map(Millis::from),
        }
    }
}

fn round(figure: f64, decimals: i32) -> f64 {
    let scale = 10_f64.powi(decimals);
    (figure * scale).round() / scale
}
