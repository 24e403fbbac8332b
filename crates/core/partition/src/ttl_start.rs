//! When the TTLs of a participant's puts begin: at the batch's commit, however late its Resolve comes.
//!
//! - Their lifetimes begin with the vote, which gives the rows their versions. So a leap or a doubt
//!   treats them as it treats the rows that were written then. The leader must have that entry's time
//!   checked before it sends the vote.
//! - The Resolve brings the time of home's Decide, which puts that start later. It never puts it
//!   earlier, or past the Resolve's own time, because the two logs may have had different leaps.
//!
//! See `journal/bugs/bug-1101-outage-restarts-a-ttl.md`.

use std::time::Duration;

use kore_model::{Timestamp, Version, WriteResult};
use kore_time::Moves;
use serde::{Deserialize, Serialize};

use crate::intent::{Intent, IntentState};
use crate::table::Expiry;
use crate::time::is_of_producers;
use crate::{Attempt, BatchPart, ChangeRef, Kinds, RaftGroupState, ResolveCommand, Vote};

/// When home decided a batch. It is an elapsed time, which no setting of the clocks changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitTime(pub(crate) Timestamp);

/// Whether the TTLs of the table's rows count from their commits.
#[inline]
pub(crate) fn counts_from_commit(table: kore_model::TableId) -> bool {
    !is_of_producers(table)
}

impl crate::SubBatchRef<'_> {
    /// Whether it puts a row whose TTL counts from the commit.
    #[inline]
    pub fn begins_ttl(&self) -> bool {
        let begins = |op: crate::Op| op.is(Kinds::TTL_PUT) && counts_from_commit(op.key().table);
        self.kinds().contains(Kinds::TTL_PUT) && self.ops().any(begins)
    }
}

impl RaftGroupState {
    /// Whether the attempt has an intent whose vote begins a TTL.
    pub fn begins_ttl(&self, attempt: Attempt) -> bool {
        self.intents.get(attempt).is_some_and(|intent| intent.ttl_start.is_some())
    }

    /// The time of a Decide in the entry that is being applied.
    #[inline]
    pub fn commit_time(&self) -> CommitTime {
        CommitTime(self.time_bounds.latest.moved(-self.spares.basis.set_ms))
    }

    /// Lets an intent's TTLs begin at the commit.
    #[inline(always)]
    pub(crate) fn start_ttls_at(
        &self,
        resolve: &ResolveCommand,
        ttl_start: &mut Option<Timestamp>,
    ) {
        if let (Some(start), Some(CommitTime(elapsed)), Some(_)) =
            (ttl_start, resolve.committed, resolve.position)
        {
            let committed = elapsed.moved(self.spares.basis.set_ms).min(self.time_bounds.latest);
            *start = committed.max(*start);
        }
    }

    /// Moves the lifetimes of the puts that have voted, as the leap would have moved their rows.
    pub(crate) fn move_ttl_starts(&mut self, moves: &Moves) {
        for intent in self.intents.values_mut() {
            let by = intent.pending_ttls().map(|(_, version)| moves.of_row(version)).max();
            intent.ttl_start = intent.ttl_start.map(|start| start.moved(by.unwrap_or(0)));
        }
    }

    /// The expiry and the version of each row with a TTL. A put that has only voted counts with the
    /// latest expiry that it can have if it has committed.
    pub(crate) fn all_expiries(&self) -> impl Iterator<Item = Expiry> {
        let pending = self.intents.values().flat_map(|intent| {
            let start = intent.ttl_start.unwrap_or_default().max(self.time_bounds.latest);
            intent.pending_ttls().map(move |(ttl, version)| (start + ttl, version))
        });
        self.tables.values().flat_map(|it| it.expiries_through(Timestamp(u64::MAX))).chain(pending)
    }
}

impl Intent {
    /// The TTLs that have begun with its vote, each with the version that its row will have.
    fn pending_ttls(&self) -> impl Iterator<Item = (Duration, Version)> {
        let results = match &self.state {
            IntentState::Voted(Vote::Yes { results, .. }) => self.ttl_start.and(Some(results)),
            _ => None,
        };
        results.into_iter().flat_map(|results| {
            let parts = self.sub_batch.open().parts().map(|(_, part)| part);
            let writes = parts.filter(|part| matches!(part, BatchPart::Write(..)));
            writes.zip(results.writes()).filter_map(|(part, written)| match written {
                WriteResult::Version(version) => Some((ttl_of(&part)?, version)),
                WriteResult::Counter { .. } | WriteResult::Added => None,
            })
        })
    }
}

/// The part's TTL, if that counts from the commit. No outage ages the row of a Kafka producer, so
/// its TTL counts from the write.
fn ttl_of(part: &BatchPart) -> Option<Duration> {
    match *part {
        BatchPart::Write(key, ChangeRef::Put { ttl, .. }) => {
            ttl.filter(|_| !is_of_producers(key.table))
        }
        _ => None,
    }
}
