//! Checks what the processors were told against what was published.
//!
//! - A transaction is published whole or not at all. Its events in a partition are in the order sent,
//!   and are consecutive unless it is too large for one step.
//! - One that was acknowledged is published. One that was aborted, refused or never ended is not.
//! - Each offset below a committed one was processed by exactly one published transaction, and no
//!   other offset by any.
//! - Whoever has read a committed offset then finds its events within the ends of the output.
//! - So does a later generation's member find those of a transaction that has no offsets.

use std::collections::BTreeMap;
use std::ops::Range;

use kore_model::{Event, Generation, StreamPartition, limits};

/// An offset for each of some partitions of the input.
pub type Offsets = BTreeMap<StreamPartition, u64>;

#[derive(Default)]
pub struct TransactionHistory {
    transactions: Vec<Sent>,
    pub restores: Vec<Restore>,
    pub final_offsets: Option<Offsets>,
}

/// One transaction, as its producer knows it.
#[derive(Debug)]
struct Sent {
    /// The one offset that it processed in each partition of the input.
    processed: Offsets,
    generation: Generation,
    events: BTreeMap<StreamPartition, Vec<Event>>,
    told: Told,
}

/// What a producer knows of its transaction's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Aborted,
    /// It asked to commit, and has no certain answer.
    Nothing,
    Committed,
}

/// The committed offsets that a member read, and the ends of the output that it read afterwards.
#[derive(Debug)]
pub struct Restore {
    pub generation: Generation,
    pub offsets: Offsets,
    pub ends: Vec<u64>,
}

/// For each partition of the output, the offsets that a transaction spans.
type Placement = BTreeMap<usize, Range<usize>>;

impl TransactionHistory {
    pub fn begin(&mut self, processed: Offsets, generation: Generation) -> usize {
        let events = BTreeMap::new();
        self.transactions.push(Sent { processed, generation, events, told: Told::Aborted });
        self.transactions.len() - 1
    }

    /// Makes a record batch for the transaction. Each event has the transaction's number as its key.
    pub fn produce(&mut self, number: usize, partition: StreamPartition, count: u32) -> Vec<Event> {
        let sent = self.transactions[number].events.entry(partition).or_default();
        let event = |nth: usize| Event::new(number.to_string(), nth.to_string());
        let events: Vec<_> = (sent.len()..sent.len() + count as usize).map(event).collect();
        sent.extend(events.clone());
        events
    }

    pub fn tell(&mut self, number: usize, told: Told) {
        self.transactions[number].told = told;
    }

    pub fn acknowledged(&self) -> usize {
        self.transactions.iter().filter(|it| it.told == Told::Committed).count()
    }

    /// `published` has each partition of the output. Returns how many transactions committed.
    pub fn check(&self, published: &[Vec<Event>]) -> Result<u64, String> {
        let placements = self.placements(published)?;
        let mut processors: BTreeMap<StreamPartition, BTreeMap<u64, usize>> = BTreeMap::new();
        for (number, sent) in self.transactions.iter().enumerate() {
            let count = placements.get(&number).map_or(0, Placement::len);
            let is_whole = count > 0 && count == sent.events.len();
            match sent.told {
                Told::Aborted | Told::Nothing if count == 0 => continue,
                Told::Committed | Told::Nothing if is_whole => {}
                _ => {
                    return Err(format!(
                        "transaction {number} is in {count} partitions, and was told {:?}",
                        sent.told
                    ));
                }
            }
            for (&input, &offset) in &sent.processed {
                if let Some(other) = processors.entry(input).or_default().insert(offset, number) {
                    return Err(format!(
                        "transactions {other} and {number} both took {offset} of {input}"
                    ));
                }
            }
        }
        let mut offsets = self.final_offsets.clone().expect("they have been read");
        for (input, taken) in &processors {
            let committed = offsets.remove(input).unwrap_or(0);
            if !taken.keys().copied().eq(0..committed) {
                return Err(format!("{input} is committed up to {committed}, by {taken:?}"));
            }
        }
        if !offsets.is_empty() {
            return Err(format!("no published transaction committed {offsets:?}"));
        }
        for restore in &self.restores {
            let is_covered =
                |(&nth, range): (&usize, &Range<usize>)| range.end as u64 <= restore.ends[nth];
            for (&number, placement) in &placements {
                let Sent { processed, generation, .. } = &self.transactions[number];
                if processed.is_empty()
                    && *generation < restore.generation
                    && !placement.iter().all(is_covered)
                {
                    return Err(format!("transaction {number} committed after {restore:?}"));
                }
            }
            for (input, offset) in &restore.offsets {
                let number = processors.get(input).and_then(|it| it.get(&(offset - 1)));
                if !number.is_some_and(|it| placements[it].iter().all(is_covered)) {
                    return Err(format!("{restore:?} does not cover transaction {number:?}"));
                }
            }
        }
        Ok(placements.len() as u64)
    }

    fn placements(&self, published: &[Vec<Event>]) -> Result<BTreeMap<usize, Placement>, String> {
        let mut placements = BTreeMap::<_, Placement>::new();
        for (nth, events) in published.iter().enumerate() {
            let mut offsets = BTreeMap::<usize, Vec<usize>>::new();
            for (offset, event) in events.iter().enumerate() {
                let key = String::from_utf8_lossy(event.key.as_deref().unwrap_or_default());
                let number = key.parse().map_err(|_| format!("nobody sent {event:?}"))?;
                offsets.entry(number).or_default().push(offset);
            }
            for (number, offsets) in offsets {
                let (all, span) =
                    (&self.transactions[number].events, offsets[0]..offsets[offsets.len() - 1] + 1);
                let sent = all.get(&StreamPartition(nth as u32)).into_iter().flatten();
                let is_small = all.values().map(Vec::len).sum::<usize>() <= limits::BATCH_PARTS;
                if !sent.eq(offsets.iter().map(|&it| &events[it])) {
                    return Err(format!("transaction {number} did not send {span:?} of {nth}"));
                } else if is_small && span.len() != offsets.len() {
                    return Err(format!("transaction {number} is spread over {span:?} of {nth}"));
                }
                placements.entry(number).or_default().insert(nth, span);
            }
        }
        Ok(placements)
    }
}
