//! Migrates a Raft group to another shard of the same node, so that a hot group can have a
//! thread nearly to itself. The replica moves as it is, in memory, and no other node can tell. See
//! `journal/ceding.md`.
//!
//! - Everything that the replica has written is synced first, so its records stay in order in the
//!   log.
//! - The source shard retains the log for the replica, and reports its status, until the target
//!   confirms that it has taken over.
//! - A replica never sees an older map than it has seen before. A target that lacks the map sends
//!   the replica back.
//! - So does a target that does not yet know cluster time. It would drop the leader state and later
//!   create another in the same term, which would reuse the IDs of the first one's attempts.

use std::fmt;

use kore_model::RaftGroupId;
use kore_partition::rare;

use super::Shard;
use super::raft_group_replica::RaftGroupReplica;
use super::replica_table::RaftGroupSlot;
use crate::context::Context;
use crate::local_message::LocalMessage;
use crate::{Effect, LocalReplicaStatus, WalPosition, WorkerId};

/// A Raft group's replica, on its way from one shard to another.
pub struct Migration {
    replica: Box<RaftGroupReplica>,
    from: WorkerId,
    map_version: u64,
    knows_time: bool,
}

/// What the source shard keeps of a replica until the target confirms the migration.
pub(super) struct MigratingReplica {
    pub needs_from: WalPosition,
    pub status: LocalReplicaStatus,
}

impl Shard {
    /// Chooses a Raft group and sends it to the shard `to`.
    ///
    /// A group that started on `to` goes first, because the other nodes have it on that shard
    /// too. Next comes the one that relieves this shard most. The busiest stays, because it would
    /// only overload its new shard.
    pub(super) fn migrate_out(&mut self, to: WorkerId, is_overloaded: bool, cx: &mut Context) {
        let weight = |replica: &RaftGroupReplica| replica.load;
        let busiest =
            self.replicas.iter().max_by_key(|replica| weight(replica)).map(RaftGroupReplica::id);
        let is_theirs = |id: RaftGroupId| WorkerId::of(id.into(), cx.state.config.shards) == to;
        let chosen = (self.replicas.iter())
            .filter(|replica| {
                is_theirs(replica.id()) || (is_overloaded && Some(replica.id()) != busiest)
            })
            .filter(|replica| replica.can_migrate(cx))
            .max_by_key(|replica| {
                (is_theirs(replica.id()), replica.raft.is_leader(), weight(replica))
            });
        let Some(id) = chosen.map(RaftGroupReplica::id).filter(|_| to != cx.state.worker) else {
            return;
        };

        rare!("a partition migrated to another shard");
        let mut replica =
            self.replicas.remove(id, RaftGroupSlot::Elsewhere(to)).expect("it was just chosen");
        let migrating =
            MigratingReplica { needs_from: replica.raft.needs_from(), status: replica.status(cx) };
        self.migrating.insert(id, migrating);
        replica.raft.make_locations_absolute(cx);
        cx.effects.push(Effect::Migrate { group: id, to, migration: Migration::new(replica, cx) });
    }

    pub(super) fn migrate_in(&mut self, migration: Migration, cx: &mut Context) {
        let (id, from) = (migration.replica.id(), migration.from);
        let lacks_time = migration.knows_time && cx.state.clock.is_none();
        if cx.state.map.version < migration.map_version || lacks_time {
            let migration = Migration { from: cx.state.worker, ..migration };
            return cx.effects.push(Effect::Migrate { group: id, to: from, migration });
        }
        let Migration { replica, .. } = migration;
        self.migrating.remove(&id);
        cx.state.wal.keep_from(replica.raft.needs_from(), cx.effects);
        cx.send_local(from, LocalMessage::MigrationDone(id));
        self.replicas.insert(replica);
        // A map may have come while it was on its way.
        self.open_or_discard(id, cx);
    }
}

impl Migration {
    fn new(replica: Box<RaftGroupReplica>, cx: &Context) -> Self {
        let (map_version, knows_time) = (cx.state.map.version, cx.state.clock.is_some());
        Self { replica, from: cx.state.worker, map_version, knows_time }
    }
}

impl RaftGroupReplica {
    fn can_migrate(&self, cx: &Context) -> bool {
        self.raft.is_proven()
            && self.departure.is_none()
            && self.transfer.is_none()
            && !self.applier.state.is_unloaded()
            && !self.checkpoints.is_busy()
            && cx.state.wal.has_synced(self.id().into())
    }
}

impl fmt::Debug for Migration {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "partition {} from {:?}", self.replica.id(), self.from)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fixture::{NOW, SHARDS, worker_state};

    /// Once the source has the confirmation, it may trim the log that the Raft group needs.
    #[test]
    fn a_shard_retains_the_log_for_a_partition_before_it_confirms_the_migration() {
        let (from, to) = (WorkerId(1), WorkerId(2));
        let (state, mut effects) = (&mut worker_state(from), Vec::new());
        let cx = &mut Context { now: NOW, state, effects: &mut effects };
        let mut shard = Shard::new(1, from, SHARDS);
        shard.follow_map(cx);
        shard.finish(cx);
        let replica = shard
            .replicas
            .remove(RaftGroupId(0), RaftGroupSlot::Elsewhere(to))
            .expect("it is hosted");
        let needed = replica.raft.needs_from();
        let migration = Migration::new(replica, cx);

        let (state, mut effects) = (&mut worker_state(to), Vec::new());
        let cx = &mut Context { now: NOW, state, effects: &mut effects };
        let mut shard = Shard::new(1, to, SHARDS);
        cx.state.wal.note_growth(4096, needed + 4096);
        shard.tick_maintenance(cx);
        shard.migrate_in(migration, cx);

        let until_confirmed =
            effects.iter().take_while(|it| !matches!(it, Effect::SendLocal { .. }));
        let trims: Vec<_> = until_confirmed
            .filter_map(|it| if let Effect::Trim { before } = it { Some(*before) } else { None })
            .collect();
        assert_eq!(trims, [needed + 4096, needed]);
    }

    /// By its own map it might discard the replica.
    #[test]
    fn a_shard_with_an_older_map_sends_a_partition_back() {
        let (from, to) = (WorkerId(1), WorkerId(2));
        let (state, mut effects) = (&mut worker_state(from), Vec::new());
        Arc::make_mut(&mut state.map).version += 1;
        let cx = &mut Context { now: NOW, state, effects: &mut effects };
        let mut shard = Shard::new(1, from, SHARDS);
        shard.follow_map(cx);
        shard.finish(cx);
        let replica = shard.replicas.remove(RaftGroupId(0), RaftGroupSlot::Elsewhere(to));
        let migration = Migration::new(replica.expect("it is hosted"), cx);

        let (state, mut effects) = (&mut worker_state(to), Vec::new());
        Shard::new(1, to, SHARDS)
            .migrate_in(migration, &mut Context { now: NOW, state, effects: &mut effects });
        assert!(matches!(effects[..], [Effect::Migrate { to, .. }] if to == from), "{effects:?}");
    }

    /// It would drop the leader state, and later create a second one in the same term.
    #[test]
    fn a_shard_that_has_not_been_told_the_time_sends_a_partition_back() {
        let (from, to) = (WorkerId(1), WorkerId(2));
        let (state, mut effects) = (&mut worker_state(from), Vec::new());
        state.clock = Some(kore_time::NodeTime::of_wall(NOW.wall, NOW.instant));
        let cx = &mut Context { now: NOW, state, effects: &mut effects };
        let mut shard = Shard::new(1, from, SHARDS);
        shard.follow_map(cx);
        shard.finish(cx);
        let replica = shard
            .replicas
            .remove(RaftGroupId(0), RaftGroupSlot::Elsewhere(to))
            .expect("it is hosted");
        let migration = Migration::new(replica, cx);

        let (state, mut effects) = (&mut worker_state(to), Vec::new());
        Shard::new(1, to, SHARDS)
            .migrate_in(migration, &mut Context { now: NOW, state, effects: &mut effects });
        assert!(matches!(effects[..], [Effect::Migrate { to, .. }] if to == from), "{effects:?}");
    }
}
