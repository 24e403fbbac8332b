//! One run, from an empty directory to its report.

pub mod disk;
mod fault;
mod fault_impact;
mod fault_watcher;
mod figures;
mod file_writes;
mod live_totals;
mod meter;
mod readings;
mod rejoin;
pub mod sampler;
mod testbed;
mod two_kills;

use std::pin::pin;

use kore_client::Client;

pub use self::fault::Fault;
pub use self::fault_impact::FaultImpact;
use self::figures::Account;
pub use self::figures::round;
pub use self::meter::{Meter, Usage, own_cpu};
use self::readings::Readings;
pub use self::rejoin::Rejoin;
use self::sampler::Sampler;
pub use self::testbed::Testbed;
use crate::Error;
use crate::load::{Load, audit, setup};
use crate::measure::Tally;
use crate::plan::{GiveUp, Place, Plan};
use crate::report::{Limit, Report};
use crate::seeds::Seeds;
use crate::team::Team;
use kore_progress::Progress;

struct Run<'a> {
    plan: &'a Plan,
    testbed: Option<&'a Testbed>,
    client: &'a Client,
    load: &'a Load,
    progress: &'a Progress,
    sampler: Sampler,
}

/// Cleans up after itself, on Ctrl-C too. Every generator of the team gets the same report.
pub async fn run(plan: &Plan, team: &mut Team) -> Result<Report, Error> {
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => Err(Error::Interrupted),
        report = run_to_end(plan, team) => report,
    }
}

async fn run_to_end(plan: &Plan, team: &mut Team) -> Result<Report, Error> {
    if plan.clients < team.share.of {
        return Err(Error::TooFewClients);
    }
    let progress = &Progress::new();
    match &plan.place {
        Place::Servers(addresses) => {
            let settings = Client::builder().with_env().map_err(std::io::Error::other)?;
            let seeds = Seeds { addresses: addresses.clone(), settings };
            run_on(&seeds, None, plan, team, progress).await
        }
        Place::Local(local) => {
            let keep_for = testbed::fit(local, plan, progress)?;
            let testbed = Testbed::start(local, Load::gateways(plan), plan.fault)?;
            let plan = &Plan { keep_for, ..plan.clone() };
            if plan.give_up == GiveUp::Never {
                testbed.point_to_console(progress);
            }
            let seeds = testbed.seeds().await?;
            let report = run_on(&seeds, Some(&testbed), plan, team, progress).await;
            // A node's death explains more than whatever followed from it.
            testbed.cluster.lock().check()?;
            report
        }
    }
}

async fn run_on(
    seeds: &Seeds,
    testbed: Option<&Testbed>,
    plan: &Plan,
    team: &mut Team,
    progress: &Progress,
) -> Result<Report, Error> {
    let client = &seeds.connect().await.map_err(Error::cannot("reach the cluster"))?;
    setup::create_names(client, plan).await?;
    if !plan.is_preloaded {
        setup::preload(client, team.share.slice(plan.preload), progress).await?;
    }
    team.meet().await?;
    let mut meter = Meter::new(client.clone());
    match testbed {
        Some(testbed) if plan.preload > 0 => testbed.settle(progress).await,
        None if team.share.is_first() => meter.follow(&client.status().await),
        _ => {}
    }
    let core_allocation =
        testbed.map(|testbed| testbed.core_allocation.clone()).unwrap_or_default();
    let (load, offering) = Load::start(plan, client, &core_allocation, team).await?;
    let run = Run { plan, testbed, client, load: &load, progress, sampler: Sampler::default() };
    let (mut readings, cut_short) = tokio::select! {
        ending = run.see_through(meter, team) => ending?,
        never = run.take_samples(), if plan.takes_samples => never,
    };
    let ended = load.shared.clock.now();
    if cut_short.is_some() {
        load.stop();
    }
    progress.show(1, 1, || "verifying what is left".into());
    load.finish(offering, client, team).await?;
    if team.share.is_first() {
        audit::preloaded(&load.shared.verifier, client, plan.preload).await;
    }
    readings.traces.extend(plan.expects_faults.then(|| run.trace()));
    let account = Account {
        readings: team.sum(readings, Readings::absorb).await?,
        tally: team.sum(load.tally(), Tally::absorb).await?,
        findings: team.adopt(load.shared.verifier.findings()).await?,
        cut_short,
        ended,
    };
    Ok(run.report(account, team))
}

impl Run<'_> {
    /// Watching is never broken off, as that could leave the team in the middle of an exchange.
    async fn see_through(
        &self,
        meter: Meter,
        team: &mut Team,
    ) -> Result<(Readings, Option<Limit>), Error> {
        let mut measuring = pin!(self.measure(team.share.is_first().then_some(meter)));
        let mut watching = pin!(self.watch(team));
        let (readings, limit) = tokio::select! {
            readings = &mut measuring => (Some(readings?), watching.await?),
            limit = &mut watching => (None, limit?),
        };
        match (readings, limit) {
            (_, Some(_)) => Ok((Readings::default(), limit)),
            (Some(readings), None) => Ok((readings, None)),
            (None, None) => Ok((measuring.await?, None)),
        }
    }
}
