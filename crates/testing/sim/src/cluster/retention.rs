//! Quotas, retention and compaction, as the server's threads apply them: a host plans, asks whether its map
//! is current, and only then deletes.

use std::collections::BTreeMap;

use kore_control::QuotaShares;
use kore_model::{Instant, PartitionId, Retention, StreamId, Timestamp};
use kore_node::{Input, WorkerId};
use kore_storage::{CompactionPass, RetentionPlan, StoreTime, StreamLimits};

use super::events::SOUND;
use super::{Cluster, HostId};

/// What a process will delete once its map is known to have been current at `planned`.
pub(super) struct PlannedDeletions {
    planned: Instant,
    retentions: BTreeMap<StreamId, Retention>,
    expired: RetentionPlan,
    passes: Vec<CompactionPass>,
}

impl Cluster {
    pub(super) fn check_quotas(&mut self, host: HostId) {
        let process = self.running(host);
        let shares = QuotaShares::new(&process.map, process.node);
        let sizes = process.events.quota_sizes(|id| shares.get(id));
        let full = shares.full_streams(&sizes, 0, u64::MAX);
        full.iter().for_each(|&it| process.events.compact_soon(it));
        if std::mem::replace(&mut process.full_streams, full.clone()) != full {
            self.post(host, WorkerId::SYSTEM, Input::FullStreams(full));
        }
    }

    pub(super) fn plan_deletions(&mut self, host: HostId, date: Timestamp, age: Option<Timestamp>) {
        let instant = self.clocks(host).instant;
        let now = StoreTime { date, age: age.unwrap_or_default(), instant };
        let process = self.running(host);
        let (store, retentions) = (&process.events, process.map.catalog.retentions());
        let retention = |id| retentions.get(&id).copied();
        store.maintain().expect(SOUND);
        let shares = QuotaShares::new(&process.map, process.node);
        let limits = |id| Some(StreamLimits { share: shares.get(id), ..retention(id)?.into() });
        let leads = |id, term| process.term_led(process.map.group_of(id)) == Some(term);
        let mut expired = store.plan_retention(now, limits, leads).expect(SOUND);
        let reports = expired.take_reports();
        let passes: Vec<_> =
            store.plan_compaction(now, retention).map(|it| it.expect(SOUND)).collect();
        let peers = |id: PartitionId| {
            let holders = process
                .map
                .placement(process.map.group_of(id))
                .into_iter()
                .flat_map(|it| it.holders());
            holders.filter(|&it| it != process.node).collect()
        };
        let questions = store.agree_on_purges(now, retention, peers);
        if process.deletions.is_none() && !(expired.is_empty() && passes.is_empty()) {
            process.deletions =
                Some(PlannedDeletions { planned: instant, retentions, expired, passes });
        }
        if process.deletions.is_some() {
            self.post(host, WorkerId::SYSTEM, Input::CheckMap { asked: instant });
        }
        self.propose_for_tier(host, reports);
        for (to, progress) in questions {
            self.post(host, WorkerId::SYSTEM, Input::Compaction { to, progress });
        }
    }

    pub(super) fn carry_out_deletions(&mut self, host: HostId, as_of: Instant) {
        let process = self.running(host);
        let Some(plan) = process.deletions.take_if(|it| it.planned <= as_of) else { return };
        let (current, (now, _)) =
            (process.map.catalog.retentions(), process.time.expect("it planned at some time"));
        let is_confirmed = |id| current.get(&id) == plan.retentions.get(&id);
        let commands = plan.expired.confirmed(is_confirmed);
        process.events.maintain().expect(SOUND);
        for mut pass in plan.passes.into_iter().filter(|it| is_confirmed(it.stream())) {
            while pass.step(now).expect(SOUND).is_some() {}
        }
        self.propose_for_tier(host, commands);
    }
}
