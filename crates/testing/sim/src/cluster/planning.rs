//! Runs the real planner on every process that believes it leads the control group.
//!
//! It asks one node at a time, and takes a while over it, so a survey mixes moments as real ones do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    MetadataChange, ClusterMap, ReplicaReport, GroupId, Planner, MetadataProposal, ReplicaReports,
};
use kore_model::NodeId;
use kore_node::{Job, LocalReplicaStatus};
use tracing::info;

use super::{Cluster, Due, HostId};

const PERIOD: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Planning {
    planner: Planner,
    round: Option<Round>,
}

struct Round {
    map: Arc<ClusterMap>,
    unasked: Vec<NodeId>,
    survey: ReplicaReports,
}

impl Cluster {
    /// Gives an amendment to the host's process, which must be running. Nobody hears the answer.
    pub fn amend(&mut self, host: HostId, token: u64, change: MetadataChange) {
        let caller =
            self.submit(host, Job::alter_cluster(MetadataProposal { token, change }), PATIENCE);
        self.running(host).unheeded.insert(caller);
    }

    pub(super) fn plan(&mut self, host: HostId) {
        let process = self.running(host);
        let next = Due::Plan(host, process.incarnation);
        if process.is_paused {
            return self.agenda.after(PERIOD, next);
        }
        let Some(mut round) = process.planning.round.take() else {
            if process.term_led(GroupId::Control).is_none() {
                process.planning = Planning::default();
            } else {
                let map = process.map.clone();
                let unasked = map.nodes().map(|(node, _)| node).collect();
                process.planning.round =
                    Some(Round { map, unasked, survey: ReplicaReports::new() });
            }
            return self.agenda.after(PERIOD, next);
        };
        if let Some(node) = round.unasked.pop() {
            round.survey.extend(self.ask(host, node).map(|conditions| (node, conditions)));
            self.running(host).planning.round = Some(round);
        } else {
            let now = self.clocks(host);
            let known = self.running(host).time;
            let time = known.map_or(now.wall, |(time, at)| time + (self.now() - at));
            let planner = &mut self.running(host).planning.planner;
            for change in planner.plan(now.instant, time, &round.map, &round.survey) {
                info!("plans {change:?}");
                let token = self.chance.bits();
                self.amend(host, token, change);
            }
        }
        self.agenda.after(self.chance.micros(100..100_000), next);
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
        if answers && self.chance.percent(20) {
            self.mend(host);
        }
        let short = self.short_of_history(host);
        let is_demoted = self.slowness(host).is_some();
        let condition = |replica: LocalReplicaStatus| ReplicaReport {
            is_demoted,
            leads: replica.leader == Some(node),
            moves: replica.moves,
            has_learners: !replica.learners.is_empty(),
            is_complete: replica.waiting_for.is_empty()
                && !replica.restoring
                && !replica.group.partition().is_some_and(|it| short.contains(&it)),
            // As if the load were heavy enough to be worth balancing.
            requests: replica.requests * 1000,
            voters: replica.voters,
        };
        answers.then(|| self.status(host).into_iter().map(|it| (it.group, condition(it))).collect())
    }
}
