//! Whether the disk holds all that the node's previous incarnation acted on.
//!
//! Only the node's own machine can show that, because a closed connection or a refused one may be
//! the work of a proxy or a firewall. The one proof is that the WAL reaches the position in the
//! machine's [`crate::FlushRecord`]. A clean stop leaves none on the disk, since whatever it writes
//! there goes back in time with the disk.
//!
//! The proof holds only for the groups in which some process of the same [series](crate::Epochs) was
//! past probation. It does not show that no later incarnation has run on another machine. That is for
//! the peers to show: see `replica/recovery/complete_disk.rs`.
//!
//! See `journal/flush-record.md`.

use std::collections::BTreeSet;

use kore_control::{ClusterMap, GroupId};
use kore_model::NodeId;
use kore_partition::rare;

use crate::local_message::DiskEvidence;
use crate::record::{MarkScope, WalMark};
use crate::state::{gained_groups, returned_groups};
use crate::{DiskState, FlushRecord, NodeConfig, WalPosition};

/// What replay has found of the last incarnation that wrote to the WAL.
#[derive(Debug, Default)]
pub(super) struct PreviousIncarnation {
    mark: Option<(WalMark, Option<MarkScope>)>,
    next_scope: Option<MarkScope>,
    /// The groups that maps have given the node since that mark, which does not speak for them.
    gained: Vec<GroupId>,
    returned: Vec<GroupId>,
}

impl PreviousIncarnation {
    pub fn replay_scope(&mut self, scope: MarkScope) {
        self.next_scope = Some(scope);
    }

    pub fn replay_mark(&mut self, mark: WalMark) {
        *self = Self { mark: Some((mark, self.next_scope.take())), ..Self::default() };
    }

    pub fn replay_map(&mut self, node: NodeId, old: &ClusterMap, new: &ClusterMap) {
        self.gained.extend(gained_groups(node, Some(old), new).map(|(group, _)| group));
        self.returned.extend(returned_groups(node, old, new));
    }

    /// Weighs the evidence, given the replayed `map` and the position at which the WAL `end`s.
    pub fn judge(self, config: &NodeConfig, map: &ClusterMap, end: WalPosition) -> DiskEvidence {
        let writer = self.mark.as_ref().map(|(mark, _)| mark.incarnation);
        let is_proven = self.mark.as_ref().is_some_and(|(it, _)| it.proven);
        let scope = self.mark.and_then(|(_, scope)| scope);
        let held = || map.groups().filter(|(_, placement)| placement.is_held_by(config.id));
        let MarkScope { incomplete, is_old: was_old, inherited, returned, caught_up } = scope
            .unwrap_or_else(|| {
                let incomplete: Vec<_> =
                    held().map(|(group, _)| group).filter(|_| !is_proven).collect();
                // A mark is written before anything else, so a sound WAL with none has discarded no log.
                let is_new = writer.is_none() && config.disk != DiskState::Damaged;
                let returned = if is_new { Vec::new() } else { incomplete.clone() };
                MarkScope { returned, incomplete, ..MarkScope::default() }
            });
        let returned = returned.into_iter().chain(self.returned).collect();
        let unproven: BTreeSet<_> = incomplete.into_iter().chain(self.gained).collect();

        // The record of an earlier incarnation says nothing, because the disk has run elsewhere
        // since. A writer that ended before it heard of a flush has left the record as it found it.
        let is_writers = |it: &FlushRecord| writer.is_some_and(|w| w.follows(it.epoch.incarnation));
        let record =
            config.last_flush.filter(|it| is_writers(it) || Some(it.epoch) >= config.previous);
        let has_last_flush = record.and_then(|it| Some(it.flushed? < end && is_writers(&it)));
        let has_missed_one =
            record.is_some_and(|it| !is_writers(&it) && Some(it.epoch) > config.previous);
        let ended_series =
            record.map(|it| it.epoch).filter(|it| !config.incarnation.follows(it.incarnation));
        let has_gone_back = has_missed_one || has_last_flush == Some(false);
        let is_old = was_old || has_gone_back;
        let proven = held().map(|(group, _)| group).filter(|it| !unproven.contains(it));
        let caught_up = proven.chain(caught_up).filter(|_| was_old && !has_gone_back).collect();

        let is_sound = config.disk == DiskState::Intact && config.previous.is_some() && !is_old;
        // An earlier release began a series at each start, so what it inherited may predate a clone.
        let is_one_series = ended_series.is_none() && inherited.is_none();
        let is_shown = is_sound && has_last_flush == Some(true) && is_one_series;
        let complete = held().filter(|(group, _)| is_shown && !unproven.contains(group));
        let complete: BTreeSet<_> = complete.map(|(group, _)| group).collect();
        if is_old {
            rare!("a disk was known to be old");
        } else if has_last_flush == Some(true) {
            rare!("a disk had its last flush");
        }
        DiskEvidence { writer, ended_series, complete, unproven, returned, is_old, caught_up }
    }
}
