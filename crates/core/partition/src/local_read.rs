//! Reads that are served from the applied state, without a log entry.
//!
//! An intent here may belong to a batch that has committed and is already visible on another
//! Raft group. So a read waits for the intents that existed when it began. It need not wait for
//! later ones: they voted after it began, so it can be ordered before them.
//!
//! A read never shows a row whose TTL has passed. Nor does it hide one, because a batch that has
//! voted on the row may still commit. It waits until a command has deleted the row.

use kore_model::{EventLogId, Offset, Row, TableId, Timestamp, Version};

use crate::locks::{Lock, LockMode, LockTarget};
use crate::table::RowRef;
use crate::time::{has_ended, may_have_expired};
use crate::{
    ApplyPosition, Collection, Duplicate, KeyRef, RaftGroupState, RequestIdPart, RowKey, TimeBasis,
};

/// The result of trying to serve a read from the applied state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LocalRead<T> {
    Found(T),
    /// An earlier intent is unresolved, or an expired row is not yet deleted. Try again after the
    /// next entry.
    Wait,
    /// The key has pending adds, and must be read by a batch that locks it. Adds that share a lock
    /// are resolved in any order, so the stored sum may include a later add and lack an earlier
    /// one. Or its row has expired, and such a batch deletes it.
    Lock,
    /// The table or stream has been dropped.
    Dropped(Collection),
}

/// The leader's time, by which a read judges TTLs. The log may not have it yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadTime {
    pub now: Timestamp,
    pub basis: TimeBasis,
}

impl ReadTime {
    /// The time of a leader that has a leap to log. Any row with a TTL may have expired, or be about to move.
    pub fn unsettled() -> Self {
        Self { now: Timestamp(u64::MAX), basis: TimeBasis::default() }
    }

    pub fn is_settled(&self) -> bool {
        self.now != Timestamp(u64::MAX)
    }

    pub(crate) fn is_overdue(&self, row: RowRef) -> bool {
        may_have_expired(&self.basis, row, self.now)
    }

    /// No row that expires later than this is overdue.
    pub(crate) fn latest(&self) -> Timestamp {
        self.basis.latest(self.now)
    }
}

impl RaftGroupState {
    /// Reads a row. `began` is a position that the Raft group had after the read arrived, at a time
    /// when this replica was confirmed as leader.
    pub fn get(
        &self,
        key: &RowKey,
        began: ApplyPosition,
        time: ReadTime,
    ) -> LocalRead<Option<Row>> {
        let key = KeyRef::from(key);
        if self.dropped.contains(&Collection::Table(key.table))
            || self.dropped_stream_of(key).is_some()
        {
            return LocalRead::Dropped(Collection::Table(key.table));
        }
        for (position, mode) in self.pending_writes(LockTarget::row(key)) {
            if mode.is_shared_add() {
                return LocalRead::Lock;
            } else if position <= began {
                return LocalRead::Wait;
            }
        }
        let row = self.read(key);
        let expires = row.as_ref().and_then(|row| row.expires).filter(|&it| it <= time.latest());
        let has_expired = expires.is_some_and(|it| it <= time.now);
        let is_in_doubt = || {
            self.doubts_of(key.table).is_some()
                && self.row(key).is_some_and(|it| time.is_overdue(it))
        };
        if has_expired || expires.is_some() && is_in_doubt() {
            let may_go = time.is_settled()
                && self.intents.is_free(key)
                && self.row(key).is_some_and(|it| has_ended(key.table, it, &self.delays, time.now));
            return if may_go { LocalRead::Lock } else { LocalRead::Wait };
        }
        LocalRead::Found(row)
    }

    /// The version of the applied row, whatever is pending on its key.
    pub fn version_of(&self, key: &RowKey) -> Option<Version> {
        self.read(key.into()).map(|row| row.version)
    }

    /// Whether a get waits because the row may have expired in a doubt.
    pub fn is_in_doubt(&self, key: &RowKey, time: ReadTime) -> bool {
        self.row(key.into()).is_some_and(|row| match row.expires {
            Some(expires) if expires <= time.now => {
                !has_ended(key.table, row, &self.delays, time.now)
            }
            _ => self.doubts_of(key.table).is_some() && time.is_overdue(row),
        })
    }

    /// Reads the offset that the stream's next event will get. `began` is as for [`Self::get`].
    pub fn end_offset(&self, log: EventLogId, began: ApplyPosition) -> LocalRead<Offset> {
        let (stream, lock) = (log.stream, LockTarget::event_log(log, self.layout));
        if self.dropped.contains(&Collection::Stream(stream)) {
            LocalRead::Dropped(Collection::Stream(stream))
        } else if self.pending_writes(lock).any(|(staged, _)| staged <= began) {
            LocalRead::Wait
        } else if self.is_publishing(log) {
            // A Kafka transaction that began after the read would be cut in two.
            LocalRead::Wait
        } else if stream.changed_table().is_some_and(|it| self.is_writing(it, began, |_| true)) {
            // A change is published when its write is applied, which may be after the batch has
            // been acknowledged.
            LocalRead::Wait
        } else {
            LocalRead::Found(self.next_offset(log))
        }
    }

    /// Like [`Self::end_offset`], but it leaves out the events of batches that are not yet resolved.
    pub fn published_end(&self, log: EventLogId) -> LocalRead<Offset> {
        if self.dropped.contains(&Collection::Stream(log.stream)) {
            return LocalRead::Dropped(Collection::Stream(log.stream));
        }
        LocalRead::Found(self.next_offset(log))
    }

    /// Looks up what is stored under a request ID. `began` is as for [`Self::get`].
    pub fn outcome(&self, id: RequestIdPart, began: ApplyPosition) -> LocalRead<Option<Duplicate>> {
        let stored = self.stored_duplicate(&id);
        // "Too old" says that the batch will not commit now, so it waits for later intents as well.
        let began = if stored == Some(Duplicate::TooOld) { self.position } else { began };
        // A batch holds its ID's lock from its vote until its outcome is stored here, and may have
        // committed in between.
        let mut holders = self.intents.holders(Lock::of_id(id).target);
        let is_locked = holders.any(|(intent, _)| intent.position <= began);
        if is_locked && !matches!(stored, Some(Duplicate::Final(_))) {
            return LocalRead::Wait;
        }
        LocalRead::Found(stored)
    }

    /// Whether an intent made at or before `began` has voted to write a wanted key of the table, and
    /// is not yet applied.
    pub(crate) fn is_writing(
        &self,
        table: TableId,
        began: ApplyPosition,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> bool {
        self.writers_of(table, is_wanted).any(|position| position <= began)
    }

    /// The writes to `target` that have been voted for, and not yet applied.
    fn pending_writes(
        &self,
        target: LockTarget,
    ) -> impl Iterator<Item = (ApplyPosition, LockMode)> {
        (self.intents.holders(target))
            .filter(|(intent, mode)| !mode.is_read() && intent.pending_vote().is_some())
            .map(|(intent, mode)| (intent.position, mode))
    }
}

impl<T> LocalRead<T> {
    pub fn map<U>(self, f: impl FnOnce(T) -> U) -> LocalRead<U> {
        match self {
            Self::Found(found) => LocalRead::Found(f(found)),
            Self::Wait => LocalRead::Wait,
            Self::Lock => LocalRead::Lock,
            Self::Dropped(it) => LocalRead::Dropped(it),
        }
    }
}
