//! One run, from an empty directory to its report.

pub mod disk;
mod fault;
mod figures;
mod meter;
mod testbed;

use std::time::Duration;

use kore_client::Client;
use kore_model::Instant;

pub use self::fault::Fault;
use self::fault::Strike;
use self::meter::{Meter, own_cpu};
use self::testbed::Testbed;
use crate::Error;
use crate::load::{Load, Shared, setup};
use crate::plan::{GiveUp, Place, Plan};
use crate::progress::Progress;
use crate::report::{Limit, Millis, Report, or_dash};

const SECOND: Duration = Duration::from_secs(1);
/// A cluster is swamped when this many seconds' worth of updates wait for it.
const SWAMPED_SECONDS: u64 = 1;

struct Run<'a> {
    plan: &'a Plan,
    testbed: Option<&'a Testbed>,
    client: &'a Client,
    load: &'a Load,
    progress: &'a Progress,
}

/// What is known only of a run that reached its end. Costs are of the measured span.
#[derive(Clone, Copy, Debug, Default)]
struct Readings {
    server_cpu: Option<Duration>,
    generator_cpu: Option<Duration>,
    peak_rss_bytes: Option<u64>,
    disk_bytes: Option<u64>,
    attempts_per_commit: Option<f64>,
    strike: Option<Strike>,
}

/// Cleans up after itself, on Ctrl-C too.
pub async fn run(plan: &Plan) -> Result<Report, Error> {
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Err(Error::Interrupted),
        report = run_to_end(plan) => report,
    }
}

async fn run_to_end(plan: &Plan) -> Result<Report, Error> {
    let progress = &Progress::new();
    match &plan.place {
        Place::Servers(seeds) => run_on(seeds, None, plan, progress).await,
        Place::Local(local) => {
            let testbed = Testbed::start(local, plan, progress)?;
            let seeds = testbed.cluster.lock().addresses();
            let report = run_on(&seeds, Some(&testbed), plan, progress).await;
            // A node's death explains more than whatever followed from it.
            testbed.cluster.lock().check()?;
            report
        }
    }
}

async fn run_on(
    seeds: &[String],
    testbed: Option<&Testbed>,
    plan: &Plan,
    progress: &Progress,
) -> Result<Report, Error> {
    let client = &Client::connect(seeds).await.map_err(Error::cannot("reach the cluster"))?;
    setup::create_names(client, plan).await?;
    setup::preload(client, plan.preload, progress).await?;
    let (load, offering) = Load::start(plan, client).await?;
    let run = Run { plan, testbed, client, load: &load, progress };
    let (readings, cut_short) = tokio::select! {
        readings = run.measure() => (readings?, None),
        limit = run.watch() => (Readings::default(), Some(limit?)),
    };
    let ended = load.shared.clock.now();
    if cut_short.is_some() {
        load.stop();
    }
    progress.show(1, 1, || "verifying what is left".into());
    load.finish(offering, client).await?;
    Ok(run.report(readings, cut_short, ended))
}

impl Run<'_> {
    /// Takes readings at both ends of the measured span, and causes the fault in between.
    async fn measure(&self) -> Result<Readings, Error> {
        let Shared { clock, measured, .. } = &*self.load.shared;
        let mut meter = Meter::new(self.client.clone());
        let disk_used = || self.testbed.map(Testbed::disk_used);
        clock.sleep_until(measured.start).await;
        let (attempts, cpu) = (self.load.attempts(), own_cpu());
        let (first, disk) = (meter.read().await, disk_used());
        let strike = match self.plan.fault.zip(self.testbed) {
            Some((fault, testbed)) => Some(self.strike(fault, testbed, &mut meter).await?),
            None => None,
        };
        clock.sleep_until(measured.end).await;
        let attempts_per_commit = self.load.attempts().per_commit_since(attempts);
        let (generator_cpu, last) = (Some(own_cpu() - cpu), meter.read().await);
        Ok(Readings {
            server_cpu: first.zip(last).map(|(first, last)| last.cpu - first.cpu),
            generator_cpu,
            peak_rss_bytes: last.map(|last| last.peak_rss_bytes),
            disk_bytes: disk.zip(disk_used()).map(|(first, last)| last.saturating_sub(first)),
            attempts_per_commit,
            strike,
        })
    }

    /// Shows progress each second. Returns only to end the run early.
    async fn watch(&self) -> Result<Limit, Error> {
        let Shared { clock, verifier, .. } = &*self.load.shared;
        let mut now = Instant(0);
        loop {
            now = now + SECOND;
            clock.sleep_until(now).await;
            verifier.sweep(now);
            self.show(now);
            if let Some(testbed) = self.testbed {
                testbed.cluster.lock().check()?;
                if testbed.is_disk_full()? {
                    return Ok(Limit::Disk);
                }
            }
            if self.is_hopeless() {
                return Ok(Limit::Latency);
            }
        }
    }

    fn is_hopeless(&self) -> bool {
        let Plan { rate, duration, give_up, .. } = *self.plan;
        let is_swamped = || self.load.in_flight() > rate * SWAMPED_SECONDS;
        let has_failed = || self.load.late() as f64 > 0.011 * rate as f64 * duration.as_secs_f64();
        match give_up {
            GiveUp::Never => false,
            GiveUp::Swamped => is_swamped(),
            GiveUp::Failed => is_swamped() || has_failed(),
        }
    }

    fn show(&self, now: Instant) {
        let Shared { measured, verifier, .. } = &*self.load.shared;
        let recent = self.load.take_recent();
        self.progress.show(now.0, measured.end.0, || {
            let phase = if now <= measured.start { "warming up" } else { "measuring" };
            let (second, failed) = ((now - Instant(0)).as_secs(), recent.infinite());
            let commits = recent.count() - failed;
            let [p50, p99] = [0.5, 0.99].map(|q| or_dash(recent.quantile_ms(q).map(Millis)));
            let wrong = verifier.findings().violations;
            format!(
                "{second:3} s {phase}: {commits}/s, p50 {p50}, p99 {p99}, {failed} failed, {wrong} wrong"
            )
        });
    }
}
