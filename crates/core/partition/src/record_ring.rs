//! A home's transaction records, in a ring for each session, in the order of their sequence numbers.
//!
//! A coordinator's attempts are decided nearly in that order, and are forgotten in runs. So a record joins its ring near
//! the back, and leaves near the front. A ring has no gaps, so a record that lingers keeps only its own place.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use crate::{Attempt, ForgetCommand, TxnRecord};

/// A ring never shrinks below this, so that it does not with every round of batches.
const SPARE_RECORDS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct Records {
    /// They are in the order of their sessions. Some may be empty.
    rings: Vec<Ring>,
    /// The key of each ring, apart from the rings so that a search reads little.
    sessions: Vec<u128>,
    /// The ring that last took a record. It is only a guess at the next.
    latest: usize,
}

#[derive(Clone, Debug)]
struct Ring {
    /// What its attempts have in common.
    session: Attempt,
    records: VecDeque<(u64, TxnRecord)>,
}

impl Records {
    pub fn len(&self) -> usize {
        self.rings.iter().map(|ring| ring.records.len()).sum()
    }

    #[inline]
    pub fn get(&self, attempt: Attempt) -> Option<&TxnRecord> {
        let ring = &self.rings[self.ring_of(attempt).ok()?];
        Some(&ring.records[ring.place(attempt.sequence).ok()?].1)
    }

    pub fn get_mut(&mut self, attempt: Attempt) -> Option<&mut TxnRecord> {
        let at = self.ring_of(attempt).ok()?;
        let place = self.rings[at].place(attempt.sequence).ok()?;
        Some(&mut self.rings[at].records[place].1)
    }

    /// Returns whether the attempt had no record. If it had, this replaces it.
    #[inline(always)]
    pub fn insert(&mut self, attempt: Attempt, record: TxnRecord) -> bool {
        let at = self.ring_of(attempt).unwrap_or_else(|_| self.add_ring(attempt));
        self.latest = at;
        let ring = &mut self.rings[at];
        match ring.place(attempt.sequence) {
            Err(place) if place == ring.records.len() => {
                ring.records.push_back((attempt.sequence, record))
            }
            Err(place) => ring.records.insert(place, (attempt.sequence, record)),
            Ok(place) => {
                ring.records[place].1 = record;
                return false;
            }
        }
        true
    }

    pub fn forget(&mut self, ForgetCommand { first, below }: ForgetCommand) {
        let Ok(at) = self.ring_of(first) else { return };
        let records = &mut self.rings[at].records;
        let is_kept = |(sequence, _): &(u64, _)| *sequence < first.sequence;
        let start =
            if records.front().is_some_and(is_kept) { records.partition_point(is_kept) } else { 0 };
        let is_due = |(sequence, _): &(u64, _)| *sequence < below;
        if start == 0 {
            while records.front().is_some_and(is_due) {
                records.pop_front();
            }
        } else {
            let count = records.range(start..).take_while(|it| is_due(it)).count();
            records.drain(start..start + count);
        }
        if 16 * records.len() + SPARE_RECORDS < records.capacity() {
            records.shrink_to(2 * records.len());
        }
    }

    /// The records in the order of their attempts.
    pub fn iter(&self) -> impl Iterator<Item = (Attempt, &TxnRecord)> {
        self.rings.iter().flat_map(|Ring { session, records }| {
            records.iter().map(|(sequence, it)| (Attempt { sequence: *sequence, ..*session }, it))
        })
    }

    #[inline(always)]
    fn ring_of(&self, attempt: Attempt) -> Result<usize, usize> {
        let key = key_of(attempt);
        if self.sessions.get(self.latest) == Some(&key) {
            return Ok(self.latest);
        }
        self.sessions.binary_search(&key)
    }

    /// Also drops the empty rings of the sessions that the attempt's has ended.
    #[cold]
    fn add_ring(&mut self, attempt: Attempt) -> usize {
        let has_ended =
            |it: Attempt| it.term != attempt.term || it.coordinator() == attempt.coordinator();
        self.rings.retain(|ring| !(ring.records.is_empty() && has_ended(ring.session)));
        let at = self.rings.partition_point(|ring| key_of(ring.session) < key_of(attempt));
        let session = Attempt { sequence: 0, ..attempt };
        self.rings.insert(at, Ring { session, records: VecDeque::new() });
        self.sessions = self.rings.iter().map(|ring| key_of(ring.session)).collect();
        at
    }
}

impl Ring {
    /// Where the record with this sequence number is, or else where it would go.
    #[inline(always)]
    fn place(&self, sequence: u64) -> Result<usize, usize> {
        match self.records.back() {
            Some((last, _)) if *last == sequence => Ok(self.records.len() - 1),
            Some((last, _)) if *last > sequence => {
                self.records.binary_search_by_key(&sequence, |(sequence, _)| *sequence)
            }
            _ => Err(self.records.len()),
        }
    }
}

/// It is in the order of the attempts' sessions.
#[inline(always)]
fn key_of(Attempt { home, term, session, .. }: Attempt) -> u128 {
    u128::from(home.0) << 96 | u128::from(term.0) << 32 | u128::from(session.0)
}

impl Hash for Records {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|it| it.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kore_model::{RaftGroupId, Term, Timestamp};
    use proptest::prelude::*;

    use super::*;
    use crate::{CommitTime, SessionId};

    fn any_attempt() -> impl Strategy<Value = Attempt> {
        let remote = SessionId::first(RaftGroupId(1));
        let sessions = prop::sample::select(vec![SessionId::HOME, remote, remote.next().unwrap()]);
        (1..3u64, sessions, 0..12u64).prop_map(|(term, session, sequence)| Attempt {
            home: RaftGroupId(0),
            term: Term(term),
            session,
            sequence,
        })
    }

    proptest! {
        #[test]
        fn a_range_forgets_only_its_own_sessions_records_within_its_bounds(
            steps in prop::collection::vec((any_attempt(), prop::option::weighted(0.3, 0..13u64)), 0..99),
        ) {
            let (mut rings, mut map) = (Records::default(), BTreeMap::new());
            for (time, (first, below)) in (0..).zip(steps) {
                if let Some(below) = below {
                    rings.forget(ForgetCommand { first, below });
                    map.retain(|it, _| !(first..Attempt { sequence: below, ..first }).contains(it));
                } else {
                    let (outcome, time) = (Ok(Default::default()), CommitTime(Timestamp(time)));
                    let record = TxnRecord::resolving(Default::default(), &outcome, Some(time));
                    let is_new = map.insert(first, record.clone()).is_none();
                    prop_assert_eq!(rings.insert(first, record), is_new);
                }
                prop_assert!(rings.iter().eq(map.iter().map(|(attempt, it)| (*attempt, it))));
                prop_assert!(map.iter().all(|(attempt, it)| rings.get(*attempt) == Some(it)));
            }
        }
    }
}
