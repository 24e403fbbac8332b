//! Finds where each group's log starts in a WAL, with no checkpoint and no worker.

use std::collections::BTreeMap;

use kore_control::GroupId;
use kore_model::{LogIndex, Term};

use crate::Corrupt;
use crate::wal::{WalRecord, read_chunk};

/// The committed entry after which each group's log starts. Only the group's checkpoint and its event
/// segments have what that entry and those before it did.
#[derive(Debug, Default)]
pub struct LogStarts(BTreeMap<GroupId, (Term, LogIndex)>);

impl LogStarts {
    /// Takes the WAL's next chunk.
    pub fn read(&mut self, chunk: &[u8]) -> Result<(), Corrupt> {
        for (group, record, _) in read_chunk(chunk, |_| true)? {
            match record {
                WalRecord::TruncationPoint(point) => {
                    self.0.insert(group, (Term(point.base.term), point.base.index()));
                }
                WalRecord::Discard | WalRecord::Diverged(_) => _ = self.0.remove(&group),
                _ => {}
            }
        }
        Ok(())
    }

    pub fn of(&self, group: GroupId) -> Option<(Term, LogIndex)> {
        self.0.get(&group).copied()
    }
}
