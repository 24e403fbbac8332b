//! Gives a partition to another shard of the same node, so that a hot one can have a thread nearly
//! to itself. The host goes as it is, in a moment, and no other node can tell.
//!
//! - All that it has written is synced first, so its records stay in order in the log.
//! - The shard that cedes it keeps the log for it, and answers for its status, until the other has
//!   said that it does.
//! - No host goes by an older map than it has before. A shard that lacks the map sends it back.
//! - So does one that has yet to be told the time. It would end a leader's tenure and begin another
//!   in the same term, which would name its attempts as the first had.

use std::fmt;

use kore_model::PartitionId;
use kore_partition::rare;

use super::Shard;
use super::host::Host;
use super::hosts::Place;
use crate::local_message::LocalMessage;
use crate::context::Context;
use crate::{Effect, ReplicaStatus, WorkerId};

/// A host on its way from one shard to another.
pub struct Migration {
    host: Box<Host>,
    from: WorkerId,
    map_version: u64,
    knows_time: bool,
}

/// What is kept of a host that has been ceded, and not yet adopted.
pub(super) struct Ceded {
    pub needs_from: u64,
    pub status: ReplicaStatus,
}

impl Shard {
    /// What began as `to`'s goes first, since the other nodes have it on that shard too. After that
    /// it is whichever relieves us most, but for the busiest, which would only take the trouble along.
    pub(super) fn cede(&mut self, to: WorkerId, is_overloaded: bool, cx: &mut Context) {
        let weight = |host: &Host| host.load;
        let busiest = self.hosts.iter().max_by_key(|host| weight(host)).map(Host::id);
        let is_theirs = |id: PartitionId| WorkerId::of(id.into(), cx.state.config.shards) == to;
        let chosen = (self.hosts.iter())
            .filter(|host| is_theirs(host.id()) || (is_overloaded && Some(host.id()) != busiest))
            .filter(|host| host.can_move(cx))
            .max_by_key(|host| (is_theirs(host.id()), host.replica.is_leader(), weight(host)));
        let Some(id) = chosen.map(Host::id).filter(|_| to != cx.state.worker) else { return };

        rare!("a partition went to another shard");
        let mut host = self.hosts.remove(id, Place::Elsewhere(to)).expect("it was just chosen");
        let ceded = Ceded { needs_from: host.replica.needs_from(), status: host.status(cx) };
        self.ceded.insert(id, ceded);
        host.replica.fix_locations(cx);
        cx.effects.push(Effect::Migrate { partition: id, to, migration: Migration::new(host, cx) });
    }

    pub(super) fn adopt(&mut self, migration: Migration, cx: &mut Context) {
        let (id, from) = (migration.host.id(), migration.from);
        let lacks_time = migration.knows_time && cx.state.clock.is_none();
        if cx.state.map.version < migration.map_version || lacks_time {
            let migration = Migration { from: cx.state.worker, ..migration };
            return cx.effects.push(Effect::Migrate { partition: id, to: from, migration });
        }
        let Migration { host, .. } = migration;
        self.ceded.remove(&id);
        cx.state.wal.keep_from(host.replica.needs_from(), cx.effects);
        cx.send_local(from, LocalMessage::MigrationDone(id));
        self.hosts.insert(host);
        // A map may have come while it was on its way.
        self.place(id, cx);
    }
}

impl Migration {
    fn new(host: Box<Host>, cx: &Context) -> Self {
        let (map_version, knows_time) = (cx.state.map.version, cx.state.clock.is_some());
        Self { host, from: cx.state.worker, map_version, knows_time }
    }
}

impl Host {
    fn can_move(&self, cx: &Context) -> bool {
        self.replica.is_proven()
            && self.transfer.is_none()
            && !self.saver.is_busy()
            && cx.state.wal.has_synced(self.id().into())
    }
}

impl fmt::Debug for Migration {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "partition {} from {:?}", self.host.id(), self.from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{NOW, SHARDS, worker_state};
    use crate::steward::Clocks;

    /// Once the first shard hears of the adoption, it lets go of the log that the partition needs.
    #[test]
    fn a_shard_keeps_the_log_for_a_partition_before_it_says_that_it_has_adopted_it() {
        let (from, to) = (WorkerId(1), WorkerId(2));
        let (node, mut effects) = (&mut worker_state(from), Vec::new());
        let cx = &mut Context { now: NOW, state: node, effects: &mut effects };
        let mut shard = Shard::new(1, from, SHARDS);
        shard.follow_map(cx);
        shard.finish(cx);
        let host = shard.hosts.remove(PartitionId(0), Place::Elsewhere(to)).expect("it is hosted");
        let needed = host.replica.needs_from();
        let migration = Migration::new(host, cx);

        let (node, mut effects) = (&mut worker_state(to), Vec::new());
        let cx = &mut Context { now: NOW, state: node, effects: &mut effects };
        let mut shard = Shard::new(1, to, SHARDS);
        cx.state.wal.grew(4096, needed + 4096);
        shard.review(cx);
        shard.adopt(migration, cx);

        let until_told = effects.iter().take_while(|it| !matches!(it, Effect::SendLocal { .. }));
        let trims: Vec<_> = until_told
            .filter_map(|it| if let Effect::Trim { before } = it { Some(*before) } else { None })
            .collect();
        assert_eq!(trims, [needed + 4096, needed]);
    }

    /// It would end the leader's tenure, and later begin a second in the same term.
    #[test]
    fn a_shard_that_has_not_been_told_the_time_sends_a_partition_back() {
        let (from, to) = (WorkerId(1), WorkerId(2));
        let (node, mut effects) = (&mut worker_state(from), Vec::new());
        node.clock = Some(Clocks::at(NOW));
        let cx = &mut Context { now: NOW, state: node, effects: &mut effects };
        let mut shard = Shard::new(1, from, SHARDS);
        shard.follow_map(cx);
        shard.finish(cx);
        let host = shard.hosts.remove(PartitionId(0), Place::Elsewhere(to)).expect("it is hosted");
        let migration = Migration::new(host, cx);

        let (node, mut effects) = (&mut worker_state(to), Vec::new());
        Shard::new(1, to, SHARDS)
            .adopt(migration, &mut Context { now: NOW, state: node, effects: &mut effects });
        assert!(matches!(effects[..], [Effect::Migrate { to, .. }] if to == from), "{effects:?}");
    }
}
