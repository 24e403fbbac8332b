//! Tells a zombie by its offsets, where its transaction names no member of the group.
//!
//! A zombie processes events that the partition's new owner has processed too. So an offset is suspect if
//! another has committed it, or a later one. An owner that seeks back goes back from an offset that it
//! committed itself, so the ID's row remembers those. A zombie that is ahead of the owner cannot be told.

use std::cmp::Ordering::{self, Equal, Greater, Less};
use std::collections::BTreeMap;

use kore_model::group::{GroupRequest, GroupResponse};
use kore_model::{CommittedOffset, Generation, Name, Offset};
use serde::{Deserialize, Serialize};

use crate::host::Result;
use crate::offsets::{GroupRows, OffsetRow};
use crate::{Transaction, TransactionCoordinator, TransactionHost, TransactionOffset};

/// The most committed offsets that a row remembers.
const COMMITTED_MAX: usize = 1024;

/// The part of the ID's row that is about offsets which name no member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Whether the open transaction has any such offset.
    pub names_no_member: bool,
    /// Whether it has no other, and each had been reached by another.
    pub stands_still: bool,
    committed: BTreeMap<OffsetRow, OwnOffset>,
}

/// The last offset that the ID committed for a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OwnOffset {
    offset: Offset,
    /// The client that had the ID then.
    instance: i64,
}

impl Progress {
    /// Notes new offsets. `compared` is [`TransactionCoordinator::compare_offsets`] if they name no member.
    pub fn note(&mut self, compared: Option<Ordering>) {
        self.names_no_member |= compared.is_some();
        self.stands_still = compared == Some(Equal);
    }

    pub fn after(&self, ended: &Transaction, commits: bool) -> Self {
        let mut committed = self.committed.clone();
        if commits && self.names_no_member {
            for (row, it) in &ended.offsets {
                let offset = CommittedOffset::decode(&it.value).offset;
                let instance = ended.senders.instance;
                committed.insert(row.clone(), OwnOffset { offset, instance });
            }
            let excess = committed.len().saturating_sub(COMMITTED_MAX);
            let mut rows = Vec::from_iter(committed.keys().filter(|_| excess > 0).cloned());
            rows.sort_by_key(|it| ended.offsets.contains_key(it));
            rows.iter().take(excess).for_each(|it| _ = committed.remove(it));
        }
        Self { committed, ..Self::default() }
    }
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Compares offsets that name no member with those that others have committed. A group that has never
    /// had a member has no zombie, so its offsets count as greater.
    pub(crate) async fn compare_offsets(
        &self,
        open: &Transaction,
        group: &Name,
        found: &[GroupRows],
        offsets: &[TransactionOffset],
    ) -> Result<Ordering> {
        let compared = open.compare_offsets(found, offsets);
        if compared == Greater || found.iter().any(|it| it.owner.is_some()) {
            return Ok(compared);
        }
        Ok(if has_had_members(self.host, group).await? { compared } else { Greater })
    }
}

pub(crate) async fn has_had_members(host: &impl TransactionHost, group: &Name) -> Result<bool> {
    let described = host.call_group(group.clone(), GroupRequest::Describe).await?;
    Ok(!matches!(described, GroupResponse::Described(it) if it.generation == Generation(0)))
}

impl Transaction {
    fn compare_offsets(&self, found: &[GroupRows], offsets: &[TransactionOffset]) -> Ordering {
        let compare = |(rows, it): (&GroupRows, &TransactionOffset)| {
            let committed = CommittedOffset::decode(&rows.offset.as_ref()?.value).valid_offset();
            let committed = committed.filter(|&it| !self.has_committed(rows, it))?;
            Some(it.offset.valid_offset()?.cmp(&committed))
        };
        let each = Vec::from_iter(found.iter().zip(offsets).map(compare));
        let is_first = self.offsets.is_empty() && !each.is_empty();
        overall(&each, self.progress.stands_still || is_first)
    }

    /// An earlier client of the ID does not count, because a zombie may have taken the ID from it.
    fn has_committed(&self, rows: &GroupRows, offset: Offset) -> bool {
        let own = OwnOffset { offset, instance: self.senders.instance };
        self.progress.committed.get(&rows.row) == Some(&own)
    }
}

/// How a transaction's offsets compare as a whole. `each` is `None` for one that no other has committed.
pub(crate) fn overall(each: &[Option<Ordering>], may_stand_still: bool) -> Ordering {
    if each.contains(&Some(Less)) {
        Less
    } else if may_stand_still && each.iter().all(|it| *it == Some(Equal)) {
        Equal
    } else {
        Greater
    }
}
