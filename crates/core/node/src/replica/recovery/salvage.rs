//! A group's entries from beyond the damage in this node's WAL.
//!
//! They are not part of the replica's log, which ends at the damage. But each unbroken run of them
//! is a piece of some leader's log. By Raft's Log Matching property, it continues any log that has
//! one of its entries, on this node or another. Only a [rebuild](super::rebuild) uses that.

use crate::record::{LogEntry, LogId};
use crate::wal::WalRecord;

/// About how many bytes of entries are handed out at a time.
const PAGE_BYTES: usize = 1 << 20;

/// The salvaged entries of one group.
#[derive(Debug, Default)]
pub(crate) struct Salvage {
    /// Runs of entries that were consecutive in the log. None is empty.
    runs: Vec<Vec<LogEntry>>,
    /// How many holes in the WAL came before the last entry.
    holes: usize,
}

impl Salvage {
    /// Takes the group's next record, which comes after this many `holes` in the WAL.
    pub fn add(&mut self, record: WalRecord, holes: usize) {
        let entry = match record {
            WalRecord::Entry(entry) if entry.index > 0 => entry,
            WalRecord::Discard | WalRecord::Diverged(_) => return self.runs.clear(),
            // A snapshot has replaced the log, so the next entry need not follow the last.
            WalRecord::TruncationPoint(point) if point.discards_suffix => {
                return self.holes = usize::MAX;
            }
            _ => return,
        };
        let is_unbroken = std::mem::replace(&mut self.holes, holes) == holes;
        if let Some(run) = self.runs.last_mut()
            && let Some(kept) = entry.index.checked_sub(run[0].index).map(|it| it as usize)
            && let Some(previous) = kept.checked_sub(1).and_then(|at| run.get(at))
            // The hole may have held entries that overwrote these. One leader overwrites none.
            && (is_unbroken || previous.term == entry.term)
        {
            if run.get(kept).is_none_or(|same| same.term != entry.term) {
                run.truncate(kept);
                run.push(entry);
            }
        } else {
            self.runs.push(vec![entry]);
        }
    }

    /// The next entries for a log that ends with `last`, if we have any that make it more up to
    /// date, and the entry that they follow. That is `committed` if its later entries were
    /// overwritten.
    pub(super) fn continuation(
        &self,
        committed: LogId,
        last: LogId,
    ) -> Option<(LogId, Vec<LogEntry>)> {
        let end = |run: &&Vec<LogEntry>| run.last().map(LogEntry::log_id);
        let mut runs: Vec<_> = self.runs.iter().filter(|run| end(run) > Some(last)).collect();
        runs.sort_by_key(end);
        let (base, entries) = runs.into_iter().rev().find_map(|run| {
            [last, committed].into_iter().find_map(|base| Some((base, entries_after(run, base)?)))
        })?;
        let mut bytes = 0;
        let page = entries.iter().take_while(|entry| {
            let fits = bytes < PAGE_BYTES;
            bytes += size_of::<LogEntry>() + entry.payload.len();
            fits
        });
        Some((base, page.cloned().collect()))
    }
}

/// The part of the run that is known to follow `base`.
fn entries_after(run: &[LogEntry], base: LogId) -> Option<&[LogEntry]> {
    let skipped = (base.index + 1).checked_sub(run[0].index)? as usize;
    // If the run begins just after `base`, only their sharing a leader shows that it follows.
    let neighbour = run.get(skipped.saturating_sub(1))?;
    (neighbour.term == base.term || base.index == 0).then(|| &run[skipped..])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is a term, an index, and the number of holes before it.
    fn salvage(entries: &[(u64, u64, usize)]) -> Salvage {
        let mut salvage = Salvage::default();
        for &(term, index, holes) in entries {
            let entry = LogEntry { term, index, is_membership: false, payload: Default::default() };
            salvage.add(WalRecord::Entry(entry), holes);
        }
        salvage
    }

    fn after(salvage: &Salvage, committed: (u64, u64), last: (u64, u64)) -> Vec<(u64, u64)> {
        let [committed, last] = [committed, last].map(|(term, index)| LogId { term, index });
        let entries = salvage.continuation(committed, last).map(|it| it.1).unwrap_or_default();
        entries.iter().map(|entry| (entry.term, entry.index)).collect()
    }

    #[test]
    fn a_run_continues_only_a_log_that_it_is_known_to_follow() {
        let run = salvage(&[(2, 5, 1), (2, 6, 1), (3, 7, 1)]);
        assert_eq!(after(&run, (1, 1), (2, 4)), [(2, 5), (2, 6), (3, 7)]);
        assert_eq!(after(&run, (1, 1), (2, 6)), [(3, 7)]);
        for last in [(1, 4), (2, 3), (1, 6), (3, 7), (4, 6)] {
            assert_eq!(after(&run, (1, 1), last), [], "{last:?}");
        }
    }

    #[test]
    fn a_run_replaces_entries_that_never_committed() {
        let run = salvage(&[(2, 5, 1), (2, 6, 1), (2, 7, 1), (3, 6, 1)]);
        assert_eq!(after(&run, (2, 5), (2, 7)), [(3, 6)]);
    }

    #[test]
    fn a_hole_breaks_a_run_only_where_the_term_changes() {
        let run = salvage(&[(2, 5, 1), (2, 6, 2), (4, 7, 3)]);
        assert_eq!(after(&run, (2, 4), (2, 4)), [(2, 5), (2, 6)]);
        assert_eq!(after(&run, (2, 4), (2, 6)), []);
    }
}
