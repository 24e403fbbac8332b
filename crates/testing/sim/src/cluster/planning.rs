//! Runs the real placement planner on every process that believes it leads the control group.
//!
//! It polls one node at a time, with delays, so that its reports come from different moments as
//! real ones do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    ClusterMap, GroupId, MetadataChange, MetadataProposal, Planner, ReplicaReport, ReplicaReports,
};
use kore_model::NodeId;
use kore_node::{Job, LocalReplicaStatus};
use tracing::info;

use super::{Cluster, Due, HostId};

const PERIOD: Duration = Duration::from_millis(250);
/// The longest time between two polls, and that of all the polls of a round.
const GAP_MICROS_MAX: u64 = 100_000;
const ROUND_MICROS_MAX: u64 = 10_000_000;
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Planning {
    planner: Planner,
    round: Option<PlanningRound>,
}

struct PlanningRound {
    map: Arc<ClusterMap>,
    unasked: Vec<NodeId>,
    reports: ReplicaReports,
}

impl Cluster {
    /// Proposes a metadata change at the host's process, which must be running. The answer is
    /// ignored.
    pub fn alter_cluster(&mut self, host: HostId, token: u64, change: MetadataChange) {
        let caller = self.submit(
            host,
            Job::alter_cluster(MetadataProposal::new(token, change)),
            PROPOSAL_TIMEOUT,
        );
        self.running(host).unawaited.insert(caller);
    }

    pub(super) fn plan(&mut self, host: HostId) {
        let process = self.running(host);
        let next = Due::Plan(host, process.incarnation);
        if process.is_paused {
            return self.schedule.after(PERIOD, next);
        }
        let Some(mut round) = process.planning.round.take() else {
            if process.term_led(GroupId::Control).is_none() {
                process.planning = Planning::default();
            } else {
                let map = process.map.clone();
                let unasked = map.nodes().map(|(node, _)| node).collect();
                process.planning.round =
                    Some(PlanningRound { map, unasked, reports: ReplicaReports::new() });
            }
            return self.schedule.after(PERIOD, next);
        };
        if let Some(node) = round.unasked.pop() {
            round.reports.extend(self.ask(host, node).map(|reports| (node, reports)));
            self.running(host).planning.round = Some(round);
        } else {
            let now = self.clocks(host);
            let known = self.running(host).time;
            let time = known.map_or(now.wall, |(time, at)| time + (self.now() - at));
            let planner = &mut self.running(host).planning.planner;
            for change in planner.plan(now.instant, time, &round.map, &round.reports) {
                info!("plans {change:?}");
                let token = self.rng.bits();
                self.alter_cluster(host, token, change);
            }
        }
        let gap_max = GAP_MICROS_MAX.min(ROUND_MICROS_MAX / self.map.ring.len() as u64);
        self.schedule.after(self.rng.micros(100..gap_max), next);
    }

    pub(super) fn ask(
        &mut self,
        asker: HostId,
        node: NodeId,
    ) -> Option<BTreeMap<GroupId, ReplicaReport>> {
        let host = self.reached(asker, node);
        let answers = self[host].process().is_some_and(|it| it.node == node && !it.is_paused)
            && self.network.joins(asker.into(), host.into());
        // The server fills holes all the time, and a move has to wait for it.
        if answers && self.rng.percent(20) {
            self.fill_holes(host);
        }
        let short = self.partitions_missing_events(host).into_iter();
        let short: Vec<_> = short.map(|it| self.map().group_of(it)).collect();
        let is_demoted = self.slowness(host).is_some();
        let report = |replica: LocalReplicaStatus| ReplicaReport {
            is_demoted,
            leads: replica.leader == Some(node),
            moves: replica.moves,
            has_learners: !replica.learners.is_empty(),
            is_complete: replica.waiting_for.is_empty()
                && !replica.restoring
                && !short.contains(&replica.group),
            // As if the load were heavy enough to be worth balancing.
            requests: replica.requests * 1000,
            voters: replica.voters,
            incoming_voters: replica.recovery.incoming_voters,
            promotable_learners: replica.promotable_learners,
        };
        answers.then(|| self.status(host).into_iter().map(|it| (it.group, report(it))).collect())
    }
}
