//! `kore cluster recover`: the way back when groups have lost their majority for good.
//!
//! It shows a plan, asks, and then plans again after every step until nothing is left to do. It
//! never rebuilds a group that was not in the plan that it showed. See `journal/lost-majority.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use kore_client::{Client, ClusterStatus, Error};
use kore_control::{GroupId, RecoveryBlocked, RecoveryPlan, RecoveryStep, SurvivorReports};
use kore_model::{NodeId, RaftGroupId, UnsettledBatch, UnsettledPart};
use tokio::time::sleep;

use super::members::find;
use super::recovery_report::{Outcome, PlanReport};
use crate::confirm::confirm;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, note};

pub const WARNING: &str = "\
This cannot be undone. Writes that only the lost or damaged disks had are lost, even if they were \
acknowledged, and a batch may be torn. If a lost node can be started with its disk, do that instead.";

const AWAITS_TIME: &str = "\
Waiting, because the nodes do not know the time. Leave this running, so that it can list torn batches. \
Check the clocks, and run `kore cluster accept-clocks` in another terminal.";

const POLL: Duration = Duration::from_millis(500);
const SILENCE_DELAY: Duration = Duration::from_secs(4);
/// A group that was not in the plan may only be between two leaders while its replicas catch up. It
/// is reported once it has had no majority for this long.
const UNPLANNED_GRACE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Recover {
    /// The nodes that are gone for good, by number or address [default: all that do not answer]
    #[arg(value_name = "NODE,...", value_delimiter = ',')]
    lost: Vec<String>,
    /// Only show the plan
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Do not ask. The lost nodes must then be named
    #[arg(long)]
    yes: bool,
    /// How long to wait for the rebuilt groups to serve
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = kore_wire::json::duration::parse)]
    wait: Duration,
}

/// A recovery that the operator has agreed to.
struct Recovery<'a> {
    client: &'a Client,
    lost: BTreeSet<NodeId>,
    groups: BTreeSet<GroupId>,
    partitions: BTreeSet<RaftGroupId>,
    /// What the other partitions held before any was rebuilt. They settle it as soon as one is.
    unsettled_elsewhere: Option<Vec<UnsettledPart>>,
    /// Since when groups that were not in the plan have needed a rebuild, if any do.
    unplanned: Option<Instant>,
    deadline: Instant,
    last_note: String,
}

impl Recover {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let mut status = super::status(client).await?;
        // Peers take a moment to miss a node that has only just stopped.
        let missed_by = Instant::now() + SILENCE_DELAY;
        while heard_nodes(&status).next().is_some() && Instant::now() < missed_by {
            sleep(POLL).await;
            status = client.status().await;
        }
        let named = self.lost.iter().map(|name| find_lost(&status, name));
        let mut lost = named.collect::<Result<BTreeSet<_>, _>>()?;
        if lost.is_empty() && !self.yes {
            lost = silent_nodes(client, &status).await;
        }
        let plan = plan(&status, &lost).map_err(|why| {
            Failure::new(Kind::NotAttempted, why)
                .advise("Nothing was changed.")
                .advise("Start every node that can be started, and name the others as lost.")
        })?;
        if plan.next_step().is_none() {
            check_that_nothing_is_hidden(&status, &lost)?;
        }
        output.print(&PlanReport::new(&plan, &status))?;
        if plan.next_step().is_none() || self.dry_run {
            return Ok(());
        } else if !self.yes {
            confirm("a recovery", WARNING, "recover")?;
        }

        let groups: BTreeSet<_> = plan.rebuilds.into_keys().collect();
        let raft_groups = groups.iter().filter_map(|group| group.data_group()).collect();
        let mut recovery = Recovery {
            client,
            lost,
            groups,
            partitions: raft_groups,
            unsettled_elsewhere: None,
            unplanned: None,
            deadline: Instant::now() + self.wait,
            last_note: String::new(),
        };
        loop {
            match recovery.advance().await {
                Ok(Some(outcome)) => {
                    output.print(&outcome)?;
                    if recovery.groups.contains(&GroupId::Control) {
                        match client.users().await {
                            Ok(users) => crate::tokens::note_recovered(&users),
                            Err(_) => note(
                                "A token that was revoked lately may work again. Check `kore user list`.",
                            ),
                        }
                    }
                    let why = "groups that were not in the plan have lost their majority too";
                    let failure = Failure::new(Kind::Failed, why).advise("Run the command again.");
                    return if recovery.unplanned.is_none() { Ok(()) } else { Err(failure) };
                }
                unfinished if Instant::now() > recovery.deadline + 2 * POLL => {
                    let failure = Failure::new(Kind::Unknown, "the recovery has not finished")
                        .advise("Some of it may have been done. It is safe to run it again.")
                        .advise(CHECK_NODES);
                    return Err(unfinished.err().into_iter().fold(failure, Failure::with_cause));
                }
                _ => sleep(POLL).await,
            }
        }
    }
}

impl Recovery<'_> {
    /// Takes one step. Returns the outcome once every rebuilt group serves, or why it must try again.
    async fn advance(&mut self) -> Result<Option<Outcome>, String> {
        let (client, text) = (self.client, |error: Error| error.to_string());
        let status = client.status().await;
        let mut plan = plan(&status, &self.lost).map_err(|why| why.to_string())?;
        let has_unplanned = plan.rebuilds.keys().any(|group| !self.groups.contains(group));
        self.unplanned = self.unplanned.or(Some(Instant::now())).filter(|_| has_unplanned);
        let grace = self.unplanned.map(|since| self.deadline.min(since + UNPLANNED_GRACE));
        plan.rebuilds.retain(|group, _| self.groups.contains(group));
        match plan.next_step() {
            Some(RecoveryStep::Fence(nodes)) => {
                self.note("Fencing the lost nodes.");
                client.declare_lost(nodes).await.map_err(text)?;
            }
            Some(RecoveryStep::Rebuild(orders)) => {
                if plan.rebuilds.contains_key(&GroupId::Control) {
                    self.note("Rebuilding the control group.");
                } else {
                    let rebuilt = plan.rebuilds.keys().flat_map(|&it| status.map.partitions_of(it));
                    self.note(&format!("Rebuilding {} of the partitions.", rebuilt.count()));
                    if self.unsettled_elsewhere.is_none() {
                        self.unsettled_elsewhere =
                            Some(self.unsettled(&status, false).await.map_err(text)?);
                    }
                }
                let sent =
                    orders.into_iter().map(|(node, it)| client.rebuild(&status.map, node, it));
                try_join_all(sent).await.map_err(text)?;
            }
            None if grace.is_some_and(|end| Instant::now() < end) => {}
            None if self.groups.is_subset(&serving(&status)) => {
                let mut parts = self.unsettled(&status, true).await.map_err(text)?;
                parts.extend(self.unsettled_elsewhere.take().unwrap_or_default());
                let batches = UnsettledBatch::gather(&parts, &self.partitions);
                return Ok(Some(Outcome::new(&self.lost, &self.groups, batches, &status.map)));
            }
            None if is_time_in_doubt(&status) => {
                self.note(AWAITS_TIME);
                return Err("the nodes do not know the time".into());
            }
            None => {}
        }
        Ok(None)
    }

    /// A step is taken again until it has had its effect, but is announced once.
    fn note(&mut self, step: &str) {
        if std::mem::replace(&mut self.last_note, step.into()) != step {
            note(step);
        }
    }

    /// The unsettled parts on the rebuilt partitions, or else on all the others.
    async fn unsettled(
        &self,
        status: &ClusterStatus,
        on_rebuilt: bool,
    ) -> Result<Vec<UnsettledPart>, Error> {
        let up = status.members.iter().filter(|member| member.status.is_ok());
        let asked = up.map(|it| self.client.list_unsettled(&status.map, it.node, &self.partitions));
        let mut parts = try_join_all(asked).await?.concat();
        parts.retain(|part| self.partitions.contains(&part.group) == on_rebuilt);
        Ok(parts)
    }
}

/// An empty plan counts on the members that gave no status, and that were not named as lost.
fn check_that_nothing_is_hidden(
    status: &ClusterStatus,
    lost: &BTreeSet<NodeId>,
) -> Result<(), Failure> {
    let absent = status.members.iter().filter(|it| it.status.is_err() && !lost.contains(&it.node));
    let (unknown, errors): (Vec<_>, Vec<_>) =
        absent.filter_map(|it| Some((it.node, it.status.as_ref().err()?))).unzip();
    let without = lost.iter().chain(&unknown).copied().collect();
    let Some(error) = errors.first() else { return Ok(()) };
    if RecoveryPlan::new(&status.map, &reports(status), &without)
        .is_ok_and(|it| it.rebuilds.is_empty())
    {
        return Ok(());
    }
    let why =
        format!("some groups need {}, from which no status came", kore_health::nodes(&unknown));
    Err(Failure::new(Kind::NotAttempted, why)
        .with_cause(error.to_string())
        .advise("Nothing was changed.")
        .advise("Name the nodes that are gone for good. One that runs and refuses you is not."))
}

/// The members that gave no status, though a peer hears them. Each comes with that peer.
fn heard_nodes(status: &ClusterStatus) -> impl Iterator<Item = (NodeId, NodeId)> {
    let answers = || status.members.iter().flat_map(|it| &it.status);
    let absent = status.members.iter().filter(|it| it.status.is_err());
    absent.filter_map(move |it| {
        Some((it.node, kore_health::hearer(&status.map, answers(), it.node)?))
    })
}

/// Whether a node has answered, only to refuse the caller.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::NotAttempted(why) if !why.is_retryable())
}

/// The nodes that no peer hears, and that do not answer a second, longer call either. One that has restarted
/// takes longer to refuse a user than the status waits, and it may have the only copy of some writes.
async fn silent_nodes(client: &Client, status: &ClusterStatus) -> BTreeSet<NodeId> {
    let ask = async |node| match client.member_status(&status.map, node).await {
        Ok(_) | Err(Error::NotAttempted(_)) => None,
        Err(_) => Some(node),
    };
    let heard = BTreeMap::from_iter(heard_nodes(status));
    let absent =
        status.members.iter().filter(|it| it.status.is_err() && !heard.contains_key(&it.node));
    join_all(absent.map(|it| ask(it.node))).await.into_iter().flatten().collect()
}

/// An earlier run may have fenced the node, and a new one may have joined at its address since.
fn find_lost(status: &ClusterStatus, name: &str) -> Result<NodeId, Failure> {
    let (map, mut members) = (&status.map, status.members.iter());
    let is_silent = members.any(|it| it.address == name && it.status.is_err());
    let fenced = map.lost.iter().rfind(|node| map.members[node].address == name);
    fenced.filter(|_| !is_silent).map_or_else(|| find(map, name), |&node| Ok(node))
}

fn plan(status: &ClusterStatus, lost: &BTreeSet<NodeId>) -> Result<RecoveryPlan, RecoveryBlocked> {
    let mut refusing = status.members.iter().filter(|it| it.status.as_ref().is_err_and(is_refusal));
    if let Some(member) = refusing.find(|it| lost.contains(&it.node)) {
        return Err(RecoveryBlocked::StillAnswers(member.node));
    }
    if let Some((node, by)) = heard_nodes(status).find(|(node, _)| lost.contains(node)) {
        return Err(RecoveryBlocked::StillHeard { node, by });
    }
    RecoveryPlan::new(&status.map, &reports(status), lost)
}

fn reports(status: &ClusterStatus) -> SurvivorReports {
    let members = status.members.iter();
    members.filter_map(|it| Some((it.node, it.status.clone().ok()?.survivor_reports()))).collect()
}

fn is_time_in_doubt(status: &ClusterStatus) -> bool {
    status.members.iter().flat_map(|it| &it.status).any(|it| it.clocks.state.is_in_doubt())
}

fn serving(status: &ClusterStatus) -> BTreeSet<GroupId> {
    let replicas = status.members.iter().flat_map(|it| &it.status).flat_map(|it| &it.replicas);
    replicas.filter(|replica| replica.serving).map(|replica| replica.group).collect()
}
