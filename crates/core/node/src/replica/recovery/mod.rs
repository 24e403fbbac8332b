//! What a replica may do while its disk is in doubt. [`Recovery`] has that state, and answers whether
//! the replica may count towards a quorum, vote and lead. Only the files in here change it:
//!
//! - Disks that may have lost data: `probation`, `recovery_round`, `complete_disk` and `replacement`.
//! - An operator's trust in such a disk: `trust`, `later_voters`, `divergence` and `forgetful_leader`.
//! - A majority that is gone for good: `rebuild` and `salvage`.

mod complete_disk;
mod divergence;
mod forgetful_leader;
mod later_voters;
mod probation;
mod rebuild;
mod recovery_round;
mod replacement;
mod salvage;
mod trust;

use kore_control::{GroupId, Placement};
use kore_partition::EpochStart;

use self::probation::Probation;
use self::rebuild::Rebuild;
pub(crate) use self::salvage::Salvage;
pub(crate) use self::trust::AWAY_TICKS;
use super::{LogStorage, RaftGroup};
use crate::context::Context;
use crate::record::{EpochGap, LogId, TermHistory, epoch};

/// How far a replica has shown that it keeps its promises.
pub(super) struct Recovery {
    /// `None` once the replica has shown that its disk lost nothing that matters.
    probation: Option<Probation>,
    /// The group's count of moves when the system worker was last told that probation has ended.
    reported_proven: Option<u32>,
    /// The number of the group's last move that is known to be finished.
    arrival: Option<u32>,
    /// The end of our log when voters were last removed. We have sent them nothing later.
    last_before_removal: LogId,
    epoch_starts: Vec<EpochStart>,
    /// Set once our committed entries are found to differ from a leader's log, which has these terms.
    diverged: Option<(EpochGap, TermHistory)>,
    /// The term of the last leader that lacked an entry which we have committed in its epoch.
    forgetful_leader: Option<u64>,
    /// See [`LogStorage::is_restored`]. This is as of the start.
    is_restored: bool,
    rebuild: Option<Rebuild>,
    /// What lay beyond damage in the WAL. It is kept until probation ends.
    salvage: Salvage,
    /// See [`RaftGroup::set_departed`].
    has_departed: bool,
}

impl Recovery {
    /// A replica starts on [`probation`].
    pub fn new(
        group: GroupId,
        is_newcomer: bool,
        log: &LogStorage,
        placement: &Placement,
        cx: &Context,
    ) -> Self {
        Self {
            probation: Some(Probation::new(group, is_newcomer, log, placement, cx)),
            reported_proven: None,
            arrival: None,
            last_before_removal: LogId::default(),
            epoch_starts: Vec::new(),
            diverged: None,
            forgetful_leader: None,
            is_restored: group != GroupId::Control && log.is_restored(),
            rebuild: None,
            salvage: Salvage::default(),
            has_departed: false,
        }
    }

    /// Whether our term is at least any that we forgot, so that we count towards a read's quorum.
    pub fn knows_its_term(&self) -> bool {
        self.probation.as_ref().is_none_or(|it| it.floor.is_some())
    }

    /// Whether we may take part in Raft, and so count towards a commit.
    pub fn may_count(&self) -> bool {
        self.knows_its_term() && self.rebuild.is_none()
    }

    /// Whether we may vote for a log with this `end`.
    pub fn may_vote_for(&self, end: LogId) -> bool {
        self.may_count() && self.probation.as_ref().is_none_or(|it| it.floor <= Some(end))
    }

    /// Whether we are past probation, and have not diverged or begun a rebuild since.
    pub fn may_lead(&self) -> bool {
        self.probation.is_none() && self.diverged.is_none() && self.rebuild.is_none()
    }

    pub fn has_departed(&self) -> bool {
        self.has_departed
    }

    /// Records that voters have been removed while our log had this `end`.
    pub fn note_removal(&mut self, end: LogId) {
        self.last_before_removal = end;
    }
}

impl RaftGroup {
    /// A replica that the map no longer places here neither leads, nor ends a probation or a rebuild.
    pub fn set_departed(&mut self, has_departed: bool) {
        self.recovery.has_departed = has_departed;
        if has_departed {
            self.recovery.rebuild = None;
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    /// Whether our disk has this committed entry, or else an operator has had the group go on without it.
    pub fn supersedes(&self, entry: LogId) -> bool {
        let history = &self.raft.store().term_history;
        let ours = epoch(self.committed_log_id(self.applied_index()).term);
        !self.is_restoring()
            && !self.has_diverged()
            && (history.contains(entry) || ours >= epoch(entry.term).max(1))
    }
}
