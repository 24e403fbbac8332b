//! `kore cluster upgrade`. See `journal/upgrade-by-one-command.md`.
//!
//! The command keeps no state. It inspects the nodes, takes the one step that is due, and inspects them
//! again. So it goes on from wherever a kill has left it, or any node.

mod inspection;

use std::fmt;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kore_client::Client;
use kore_control::{ClusterMap, ClusterVersion};
use kore_health::{ProblemCause, nodes};
use kore_model::NodeId;
use kore_progress::Progress;
use kore_server::Release;
use kore_wire::pb::{UpgradeRequest, UpgradeStatus, UpgradeStep};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use self::inspection::{ASKED_AT_ONCE, Inspection, Obstacle, Remainder, describe};
use super::version::Versions;
use crate::confirm::confirm;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

const POLL: Duration = Duration::from_millis(100);
/// A node that is told to switch transfers its leaderships and records its stop within this time.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// A node's check of its program may take ten seconds.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(12);
const WARNING: &str = "Take a backup first. It is the only way back to a lower cluster version.";

#[derive(clap::Args)]
pub struct Upgrade {
    /// Only check the nodes, and show the plan and the expected pause
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Do not ask before raising the cluster version, which cannot be undone
    #[arg(long)]
    yes: bool,
    /// Switch nothing if requests are expected to pause for longer. A library's call waits for 5 s
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = kore_wire::json::duration::parse)]
    max_pause: Duration,
    /// How long to wait for each step
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = kore_wire::json::duration::parse)]
    wait: Duration,
    /// The lowest cluster version that will do [default: this program's]
    #[arg(long, value_name = "VERSION")]
    to: Option<u32>,
}

/// What the command is about to do.
#[derive(Serialize)]
struct Plan {
    release: Release,
    nodes: Vec<NodeId>,
    /// It is `None` if the nodes restart in turn.
    pause_ms: Option<u64>,
}

/// One run of the command.
struct Run<'a> {
    flags: &'a Upgrade,
    connection: &'a Connection,
    client: Client,
    progress: Progress,
    /// When the last step ended.
    stepped: Instant,
    has_switched: bool,
}

impl Upgrade {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        // An earlier run may have left all nodes starting.
        let wait = if self.dry_run { Duration::ZERO } else { self.wait };
        let client = match timeout(wait, connection.open_once_up()).await {
            Ok(client) => client?,
            Err(_) => connection.open().await?,
        };
        let current = client.map().cluster_version;
        if current < ClusterVersion::SWITCHING && self.wanted() > current {
            return Err(
                self.too_low(current, "Stop all nodes, and start them with the new release.")
            );
        }
        let (progress, stepped) = (Progress::new(), Instant::now());
        let mut run =
            Run { flags: &self, connection, client, progress, stepped, has_switched: false };
        let done = match current < ClusterVersion::SWITCHING {
            true => Ok(None),
            false => run.finish().await,
        };
        let plan = done.map_err(|failure| match run.has_switched {
            true => failure.advise("The upgrade has begun. Run this again to finish it."),
            false => failure.advise("Nothing was switched."),
        })?;
        let Run { client, progress, .. } = run;
        drop(progress);
        if let Some(plan) = plan {
            return Ok(output.print(&plan)?);
        }
        // A leader of the control group raises the version before it logs anything else.
        let map = client.latest_map().await?;
        self.check_version(map.cluster_version)?;
        Ok(output.print(&Versions::of(&map))?)
    }

    fn wanted(&self) -> ClusterVersion {
        self.to.map_or_else(ClusterVersion::latest, ClusterVersion)
    }

    fn check_version(&self, found: ClusterVersion) -> Result<(), Failure> {
        let advice = "Install the new release on every node, over the program that it runs.";
        if found < self.wanted() { Err(self.too_low(found, advice)) } else { Ok(()) }
    }

    fn too_low(&self, found: ClusterVersion, advice: &str) -> Failure {
        let wanted = self.wanted();
        let why = format!("the nodes have a release with cluster version {found}, not {wanted}");
        Failure::new(Kind::NotAttempted, why).advise(advice)
    }

    fn check_pause(&self, pause: Duration) -> Result<(), Failure> {
        if pause <= self.max_pause {
            return Ok(());
        }
        let why = format!("requests would pause for about {pause:.1?}, which is over --max-pause");
        Err(Failure::new(Kind::NotAttempted, why).advise(
            "Calls fail if the pause outlasts their timeout. Raise --max-pause to accept that.",
        ))
    }
}

impl Run<'_> {
    /// Takes steps until none is left. A dry run returns its plan instead.
    async fn finish(&mut self) -> Result<Option<Plan>, Failure> {
        let (mut planned, mut is_prepared, mut paused_at) = (None, false, None);
        let (connector, inspector) =
            (self.connection.connector(), self.client.with_timeout(INSPECTION_TIMEOUT));
        loop {
            let map = self.client.map();
            let left = match Inspection::take(&inspector, &connector, &map).await?.remainder() {
                Ok(left) => left,
                Err(Obstacle::Lasting(failure)) => return Err(failure),
                Err(Obstacle::Passing(why)) => {
                    is_prepared = false;
                    self.wait(&why).await?;
                    continue;
                }
            };
            if let Some(began) = paused_at.take_if(|_| left.is_none()) {
                let took = Instant::elapsed(&began);
                self.progress.say(format!("all nodes serve again, {took:.1?} after the switch"));
            }
            if left.is_none() && !self.has_switched {
                return Ok(None);
            }
            let status = super::status(&self.client).await?;
            let health = status.health();
            let has_begun = left.as_ref().is_some_and(|it| it.has_begun);
            if !status.map.nodes().map(|it| it.0).eq(map.nodes().map(|it| it.0)) {
                self.wait("the members have changed").await?;
                continue;
            } else if let Some(it) = health.problems.iter().find(|it| it.is_fault() && !has_begun) {
                is_prepared = false;
                self.wait(&it.summary()).await?;
                continue;
            }
            let Some(left) = left else { return Ok(None) };
            self.flags.check_version(left.release.cluster_version)?;
            // Without redundancy each restart would be a pause, so one for all is better.
            let is_together = left.raises_version || !health.can_stop_any_node();
            let is_down = health
                .problems
                .iter()
                .any(|it| has_begun && matches!(it.cause, ProblemCause::NoMajority { .. }));
            if let Some(why) = left.absent.as_ref().filter(|_| !is_down && !self.has_switched) {
                is_prepared = false;
                self.wait(why).await?;
                continue;
            }
            if planned.as_ref().is_some_and(|it| *it != left.release) {
                let why = format!("{} has been installed meanwhile", describe(&left.release));
                return Err(Failure::new(Kind::Failed, why));
            }
            if planned.replace(left.release.clone()).is_none() {
                let pause_ms = is_together.then_some(left.pause.as_millis() as u64);
                let plan =
                    Plan { release: left.release.clone(), nodes: left.nodes.clone(), pause_ms };
                if self.flags.dry_run {
                    return Ok(Some(plan));
                }
                self.progress.say(plan.to_string().trim_end());
                if left.raises_version && !self.flags.yes {
                    confirm("raising the cluster version", WARNING, "upgrade")?;
                    self.stepped = Instant::now();
                    continue;
                }
            }
            if !is_together {
                self.progress.say(format!("restarting node {}", left.nodes[0]));
                self.switch(&map, &left, UpgradeStep::Restart).await?;
            } else if is_prepared || is_down || self.has_switched {
                self.progress.say(format!("switching {}", nodes(&left.nodes)));
                paused_at.get_or_insert_with(Instant::now);
                self.switch(&map, &left, UpgradeStep::Switch).await?;
            } else {
                self.flags.check_pause(left.pause)?;
                is_prepared = self.prepare(&map, &left).await?;
            }
        }
    }

    /// Returns false if a node has dropped out.
    async fn prepare(&mut self, map: &ClusterMap, left: &Remainder) -> Result<bool, Failure> {
        loop {
            let ask = |&node| self.ask(map, node, left, UpgradeStep::Prepare);
            let all = stream::iter(&left.nodes).map(ask).buffered(ASKED_AT_ONCE);
            let all = match Result::<Vec<_>, _>::from_iter(all.collect::<Vec<_>>().await) {
                Ok(all) => all,
                Err(error) => return self.wait(&error.to_string()).await.map(|()| false),
            };
            let pause = Duration::from_millis(all.iter().map(|it| it.pause_ms).max().unwrap_or(0));
            let (done, of) = (all.iter().filter(|it| it.is_prepared).count(), all.len());
            let line =
                format!("{done} of {of} nodes are prepared, for a pause of about {pause:.1?}");
            if done == of {
                self.progress.say(line);
                return self.flags.check_pause(pause).map(|()| true);
            }
            self.progress.show(done as u64, of as u64, || line.clone());
            self.sleep(&line).await?;
        }
    }

    /// Gives the first node the order, and waits until it has stopped. Whether the order has arrived
    /// shows in the next inspection, since a node may stop before it responds.
    async fn switch(
        &mut self,
        map: &ClusterMap,
        left: &Remainder,
        step: UpgradeStep,
    ) -> Result<(), Failure> {
        let (node, began) = (left.nodes[0], Instant::now());
        if let Err(kore_client::Error::NotAttempted(why)) = self.ask(map, node, left, step).await {
            return Err(Failure::not_attempted(&why, &format!("Node {node} did not switch.")));
        }
        self.has_switched = true;
        let is_old = |it: UpgradeStatus| it.other_program.is_some();
        while self.ask(map, node, left, UpgradeStep::Inspect).await.is_ok_and(is_old) {
            if began.elapsed() > STOP_TIMEOUT {
                return self.sleep(&format!("node {node} has yet to stop")).await;
            }
            sleep(POLL / 4).await;
        }
        self.stepped = Instant::now();
        Ok(())
    }

    async fn ask(
        &self,
        map: &ClusterMap,
        node: NodeId,
        left: &Remainder,
        step: UpgradeStep,
    ) -> Result<UpgradeStatus, kore_client::Error> {
        let request =
            UpgradeRequest { step: step.into(), release: Some(left.release.clone().into()) };
        self.client.upgrade_step(map, node, request).await
    }

    async fn wait(&self, why: &str) -> Result<(), Failure> {
        self.progress.show(0, 1, || format!("waiting: {why}"));
        self.sleep(why).await
    }

    /// Fails once the step has had its time.
    async fn sleep(&self, why: &str) -> Result<(), Failure> {
        if self.stepped.elapsed() > self.flags.wait || self.flags.dry_run {
            let kind = if self.has_switched { Kind::Failed } else { Kind::NotAttempted };
            let failure = Failure::new(kind, format!("the cluster is not ready: {why}"));
            return Err(failure.advise(CHECK_NODES));
        }
        sleep(POLL).await;
        Ok(())
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (release, nodes) = (describe(&self.release), nodes(&self.nodes));
        match self.pause_ms.map(Duration::from_millis) {
            None => writeln!(f, "{nodes} will restart in turn with {release}, and nothing pauses"),
            Some(pause) => writeln!(
                f,
                "{nodes} will switch together to {release}, and requests pause for about {pause:.1?}"
            ),
        }
    }
}
