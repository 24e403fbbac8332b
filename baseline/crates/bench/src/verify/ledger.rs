//! Matches one stream partition's events with the acknowledgements that name them.
//!
//! - Each group is given every offset once, in order.
//! - Each offset is named by exactly one acknowledgement, and holds that update's bytes for every
//!   group. So a second copy of an event, or the event of a batch that did not commit, shows as an
//!   offset that nobody names.
//!
//! Either side may come first. An offset is forgotten once all have been heard.

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use kore_model::{Instant, Offset, StreamPartition};

use super::{Delivery, Violation};

#[derive(Debug)]
pub struct Ledger {
    partition: StreamPartition,
    /// By group: the offset that it should be given next.
    next: Vec<Offset>,
    open: HashMap<Offset, Line>,
    /// The fingerprints of updates whose outcome stayed unknown.
    excused: HashSet<u64>,
}

#[derive(Debug)]
struct Line {
    /// According to whoever spoke first.
    fingerprint: u64,
    since: Instant,
    acknowledged: bool,
    deliveries: usize,
}

impl Ledger {
    pub fn new(partition: StreamPartition, start: Offset, groups: usize) -> Self {
        Self { partition, next: vec![start; groups], open: HashMap::new(), excused: HashSet::new() }
    }

    pub fn acknowledged(
        &mut self,
        offset: Offset,
        fingerprint: u64,
        now: Instant,
    ) -> Result<(), Violation> {
        if self.open.get(&offset).map_or(offset < self.read_to(), |line| line.acknowledged) {
            return Err(Violation::OffsetTaken { partition: self.partition, offset });
        }
        self.enter(offset, fingerprint, now, |line| line.acknowledged = true)
    }

    pub fn delivered(
        &mut self,
        group: usize,
        Delivery { offset, fingerprint }: Delivery,
        now: Instant,
    ) -> Result<(), Violation> {
        let expected = std::mem::replace(&mut self.next[group], Offset(offset.0 + 1));
        let entered = fingerprint.map_or(Ok(()), |fingerprint| {
            self.enter(offset, fingerprint, now, |line| line.deliveries += 1)
        });
        if offset != expected {
            return Err(Violation::NotDense { group, partition: self.partition, offset, expected });
        }
        entered
    }

    pub fn excuse(&mut self, fingerprint: u64) {
        self.excused.insert(fingerprint);
    }

    /// Every group has been given all offsets below this.
    pub fn read_to(&self) -> Offset {
        self.next.iter().copied().min().unwrap_or_default()
    }

    /// Gives up on the offsets whose time has come.
    pub fn judge(&mut self, is_due: impl Fn(Instant) -> bool) -> impl Iterator<Item = Violation> {
        let (partition, groups, excused) = (self.partition, self.next.len(), &mut self.excused);
        self.open.extract_if(move |_, line| is_due(line.since)).filter_map(move |(offset, line)| {
            if line.acknowledged {
                let missed_by = groups.saturating_sub(line.deliveries);
                return Some(Violation::LostEvent { partition, offset, missed_by });
            }
            let stray = Violation::StrayEvent { partition, offset };
            (!excused.remove(&line.fingerprint)).then_some(stray)
        })
    }

    fn enter(
        &mut self,
        offset: Offset,
        fingerprint: u64,
        now: Instant,
        note: impl FnOnce(&mut Line),
    ) -> Result<(), Violation> {
        let mut entry = match self.open.entry(offset) {
            Entry::Occupied(entry) => entry,
            vacant => {
                vacant.insert(Line { fingerprint, since: now, acknowledged: false, deliveries: 0 })
            }
        };
        let line = entry.get_mut();
        note(line);
        let agrees = line.fingerprint == fingerprint;
        if line.acknowledged && line.deliveries == self.next.len() {
            entry.remove();
        }
        agrees.then_some(()).ok_or(Violation::WrongEvent { partition: self.partition, offset })
    }

    #[cfg(test)]
    pub fn open_lines(&self) -> usize {
        self.open.len()
    }
}
