//! Strict serializability: finds one order of all transactions that respects real time and in
//! which a plain table, in one thread, gives every answer that the cluster gave.
//!
//! Versions fix most of the order, so the search seldom has a choice. It branches only where a
//! change overlaps something that no version places: an unbounded add, a key seen absent, a
//! batch whose receipt nobody got. Unbounded adds that overlap only each other need no branch.
//! No add is tried where it would leave a read with a count that the remaining adds cannot make.
//!
//! Such rules only choose which orders to try. A history passes only once a whole order has run.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt::Write as _;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use kore_model::{Mutation, Version};

use super::transaction::{Seen, Touch, Transaction, allows};
use super::versions::{Place, narrow, place};
use super::{History, Judgement, Violation};
use crate::Time;

/// Five times the most that a sound history has needed. An unsound one may go on for ever.
const BRANCHES_MAX: usize = 200_000;
/// The most adds whose sums are listed, to see whether a read can still be explained.
const ADDS_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Value<'a> {
    Counter(i64),
    Other(&'a Bytes),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell<'a> {
    value: Option<Value<'a>>,
    /// `None` if the writer was not told.
    version: Option<Version>,
    /// From then on the value may be gone.
    mortal_from: Option<Time>,
}

struct Search<'a> {
    history: &'a History,
    /// By start.
    transactions: Vec<Transaction<'a>>,
    places: Vec<Vec<Place>>,
}

/// A prefix of a serial order.
#[derive(Clone, Hash)]
struct Prefix<'a> {
    /// With each key, how many of its placed touches are in the prefix.
    table: Vec<(Cell<'a>, u32)>,
    /// The transactions that may come next, by end: none left out ended before these began.
    open: Vec<usize>,
    /// Those from here on are neither in the prefix nor open.
    unopened: usize,
}

pub fn find_order<'a>(history: &'a History, mut transactions: Vec<Transaction<'a>>) -> Judgement {
    narrow(&mut transactions)?;
    transactions.sort_by_key(|transaction| transaction.from);
    let (places, keys) = place(&transactions);
    let search = Search { history, transactions, places };
    let empty = Prefix { table: vec![Default::default(); keys], open: Vec::new(), unopened: 0 };
    let mut longest = empty.clone();
    // Each with the transaction that it chose to go on with.
    let mut untried: Vec<(usize, Prefix)> = Vec::new();
    let mut tried = HashSet::new();
    let mut prefix = empty;
    while tried.len() < BRANCHES_MAX {
        search.extend_without_choice(&mut prefix);
        if prefix.open.is_empty() {
            return Ok(());
        }
        let known = untried.len();
        if tried.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(&prefix)) {
            untried.extend(search.branches(&prefix).rev());
        }
        if prefix.len() >= longest.len() {
            longest = prefix;
        }
        // From a dead end, go back first to a choice that bears on what is stuck.
        let is_dead_end = untried.len() == known;
        let bears = |(chosen, _): &(usize, Prefix)| search.bears_on(*chosen, longest.open[0]);
        let related = if is_dead_end { untried.iter().rposition(bears) } else { None };
        let Some(next) = related.or(untried.len().checked_sub(1)) else { break };
        (_, prefix) = untried.remove(next);
    }
    Err(search.explain(&longest, tried.len() < BRANCHES_MAX))
}

impl Prefix<'_> {
    fn len(&self) -> usize {
        self.unopened - self.open.len()
    }
}

impl<'a> Search<'a> {
    fn extend_without_choice(&self, prefix: &mut Prefix<'a>) {
        loop {
            self.open_more(prefix);
            let harmless = prefix.open.iter().find_map(|&next| {
                let cells = self.run(prefix, next)?;
                (!self.has_rival(prefix, next, &cells)).then_some((next, cells))
            });
            let Some((next, cells)) = harmless else { return };
            self.append(prefix, next, &cells);
        }
    }

    fn open_more(&self, prefix: &mut Prefix) {
        let end = |&index: &usize| self.transactions[index].to;
        while let Some(next) = self.transactions.get(prefix.unopened)
            && prefix.open.first().is_none_or(|first| next.from < end(first))
        {
            let at = prefix.open.partition_point(|open| end(open) <= next.to);
            prefix.open.insert(at, prefix.unopened);
            prefix.unopened += 1;
        }
    }

    /// The ways to go on, the likeliest first.
    fn branches(
        &self,
        prefix: &Prefix<'a>,
    ) -> impl DoubleEndedIterator<Item = (usize, Prefix<'a>)> {
        self.entangled(prefix).into_iter().filter_map(move |next| {
            let (cells, mut longer) = (self.run(prefix, next)?, prefix.clone());
            self.append(&mut longer, next, &cells);
            (!self.strands_a_read(&longer, next)).then_some((next, longer))
        })
    }

    /// The transactions that are not in the prefix, and began before `end`.
    fn left_before(&self, prefix: &Prefix, end: Time) -> impl Iterator<Item = usize> + Clone {
        let began = move |&index: &usize| self.transactions[index].from < end;
        let later = (prefix.unopened..self.transactions.len()).take_while(began);
        prefix.open.iter().copied().filter(began).chain(later)
    }

    fn touches(&self, index: usize) -> impl Iterator<Item = (&Place, &Touch<'a>)> + Clone {
        self.places[index].iter().zip(&self.transactions[index].touches)
    }

    /// Whether, after `last`, somebody saw a count that no choice of the adds that are left gives.
    fn strands_a_read(&self, prefix: &Prefix, last: usize) -> bool {
        let is_changed = |cell| {
            self.touches(last).any(|(place, touch)| place.cell == cell && touch.change.is_some())
        };
        self.left_before(prefix, self.transactions[last].to).any(|reader| {
            let mut shared = self.touches(reader).filter(|(place, _)| is_changed(place.cell));
            shared.any(|(place, touch)| self.can_see(prefix, reader, place, touch) == Some(false))
        })
    }

    /// Whether the counter can still come to what `reader` saw, if only adds can change it meanwhile.
    fn can_see(&self, prefix: &Prefix, reader: usize, ours: &Place, saw: &Touch) -> Option<bool> {
        let Transaction { from, to, .. } = self.transactions[reader];
        let (cell, _) = prefix.table[ours.cell];
        if cell.mortal_from.is_some() || self.history.is_drop_requested(&saw.key.table, to) {
            return None;
        }
        let mut lacking = i128::from(count_seen(saw)?) - i128::from(cell.counter()?);
        let mut optional = Vec::new();
        for other in self.left_before(prefix, to).filter(|&other| other != reader) {
            for (theirs, touch) in self.touches(other).filter(|(it, _)| it.cell == ours.cell) {
                let order = theirs.after.zip(ours.after).map(|(theirs, ours)| theirs.cmp(&ours));
                let delta = match touch.change.filter(|_| order != Some(Ordering::Greater)) {
                    None => continue,
                    Some(Mutation::Add(add) | Mutation::Escrow(add)) => i128::from(add.delta),
                    Some(_) => return None,
                };
                match order == Some(Ordering::Less) || self.transactions[other].to <= from {
                    true => lacking -= delta,
                    false => optional.push(delta),
                }
            }
        }
        (optional.len() <= ADDS_MAX).then(|| has_subset_with_sum(&optional, lacking))
    }

    fn bears_on(&self, chosen: usize, stuck: usize) -> bool {
        let is_shared = |ours: &Place| self.places[stuck].iter().any(|it| it.cell == ours.cell);
        self.transactions[chosen].to > self.transactions[stuck].from
            && self.places[chosen].iter().any(is_shared)
    }

    /// The open transaction that ends first, and those that shared keys tie to it. Some order goes
    /// on with one of these, if any does: the rest can as well come after it.
    fn entangled(&self, prefix: &Prefix) -> Vec<usize> {
        let cells = |index: usize| self.places[index].iter().map(|place| place.cell);
        let mut tied: HashSet<usize> = cells(prefix.open[0]).collect();
        loop {
            let is_tied = |&index: &usize| cells(index).any(|cell| tied.contains(&cell));
            let entangled: Vec<usize> = prefix.open.iter().copied().filter(is_tied).collect();
            let known = tied.len();
            tied.extend(entangled.iter().flat_map(|&index| cells(index)));
            if tied.len() == known {
                return entangled;
            }
        }
    }

    /// Whether something that might have to come first cares about a key that `next` changes.
    fn has_rival(&self, prefix: &Prefix, next: usize, cells: &[Cell]) -> bool {
        let others = self.left_before(prefix, self.transactions[next].to);
        let others = others.filter(|&index| index != next);
        let touches = |index| self.touches(index);
        touches(next).zip(cells).any(|((ours, touch), after)| {
            let (before, _) = prefix.table[ours.cell];
            let is_unordered =
                |theirs: &Place| theirs.cell == ours.cell && theirs.after.and(ours.after).is_none();
            let theirs = others.clone().flat_map(touches).filter(|(it, _)| is_unordered(it));
            let rivals = theirs.map(|(_, touch)| touch);
            // A write counts even if it changes nothing now: it might, after its rival.
            (touch.change.is_some() || before != *after)
                && rivals.clone().next().is_some()
                && !before.is_same_in_any_order(rivals.chain([touch]))
        })
    }

    /// What `next` would leave in its keys, if it can come next.
    fn run(&self, prefix: &Prefix<'a>, next: usize) -> Option<Vec<Cell<'a>>> {
        let transaction = &self.transactions[next];
        let touches = transaction.touches.iter().zip(&self.places[next]);
        touches
            .map(|(touch, place)| {
                let (cell, placed) = prefix.table[place.cell];
                if place.after.is_some_and(|after| placed < after) {
                    return None;
                }
                let mortal = cell.mortal_from.is_some_and(|from| from <= transaction.to)
                    || self.history.is_drop_requested(&touch.key.table, transaction.to);
                let born = transaction.began.saturating_sub(super::SKEW);
                let expired = || mortal.then(|| Cell::default().after(touch, born))?;
                cell.after(touch, born).or_else(expired)
            })
            .collect()
    }

    fn append(&self, prefix: &mut Prefix<'a>, next: usize, cells: &[Cell<'a>]) {
        prefix.open.retain(|&open| open != next);
        for (place, &cell) in self.places[next].iter().zip(cells) {
            let placed = prefix.table[place.cell].1 + u32::from(place.after.is_some());
            prefix.table[place.cell] = (cell, placed);
        }
    }

    fn explain(&self, prefix: &Prefix, exhausted: bool) -> Violation {
        let final_outcome = if exhausted { "there is no" } else { "the search gave up on a" };
        let mut text =
            format!("{final_outcome} serial order. The longest stops short of the first of:");
        for &open in prefix.open.iter().take(3) {
            let Transaction { id, from, to, touches, .. } = &self.transactions[open];
            let _ = write!(text, "\n  {id}, from {from:?} to {to:?}");
            for (touch, place) in touches.iter().zip(&self.places[open]) {
                let (cell, _) = prefix.table[place.cell];
                let _ = write!(text, "\n    {touch:?}\n      meets {cell:?}");
            }
        }
        Violation(text)
    }
}

fn count_seen(touch: &Touch) -> Option<i64> {
    touch.seen.iter().find_map(|seen| match *seen {
        Seen::Counter(count) => Some(count),
        Seen::Value(value) => Cell { value: Some(Value::of(value)), ..Cell::default() }.counter(),
        _ => None,
    })
}

/// Meets in the middle.
fn has_subset_with_sum(terms: &[i128], sum: i128) -> bool {
    let sums = |terms: &[i128]| {
        terms.iter().fold(vec![0], |mut sums: Vec<i128>, term| {
            (0..sums.len()).for_each(|index| sums.push(sums[index] + term));
            sums
        })
    };
    let (left, right) = terms.split_at(terms.len() / 2);
    let mut left = sums(left);
    left.sort_unstable();
    sums(right).iter().any(|right| left.binary_search(&(sum - right)).is_ok())
}

impl<'a> Value<'a> {
    fn of(bytes: &'a Bytes) -> Self {
        let number = str::from_utf8(bytes).ok().and_then(|text| text.parse().ok());
        number.map_or(Self::Other(bytes), Self::Counter)
    }
}

impl<'a> Cell<'a> {
    /// The whole meaning of the table. `born` is the earliest that a TTL can be counted from.
    fn after(self, touch: &Touch<'a>, born: Time) -> Option<Self> {
        if !touch.seen.iter().all(|&seen| self.shows(seen)) {
            return None;
        }
        let version = touch.version;
        Some(match touch.change {
            None => self,
            Some(Mutation::Delete) => Self::default(),
            Some(Mutation::Put { value, ttl }) => {
                Self { value: Some(Value::of(value)), version, mortal_from: ttl.map(|t| born + t) }
            }
            Some(Mutation::Add(add) | Mutation::Escrow(add)) => {
                let sum = self.counter()?.checked_add(add.delta)?;
                let value = Some(Value::Counter(sum));
                allows(*add, sum.into()).then_some(Self { value, version, ..self })?
            }
        })
    }

    /// Whether these are all unbounded adds that saw nothing, and no order of them can overflow.
    fn is_same_in_any_order<'t>(self, mut touches: impl Iterator<Item = &'t Touch<'t>>) -> bool {
        let widen = |reach: i64, touch: &Touch| match touch.change {
            Some(Mutation::Add(add)) if !add.is_bounded() && touch.seen.is_empty() => {
                reach.checked_add(add.delta.checked_abs()?)
            }
            _ => None,
        };
        let start = self.counter().and_then(i64::checked_abs);
        start.and_then(|start| touches.try_fold(start, widen)).is_some()
    }

    fn shows(self, seen: Seen) -> bool {
        match seen {
            Seen::Absent => self.value.is_none(),
            Seen::Present => self.value.is_some(),
            Seen::Version(seen) => self.value.is_some() && self.version.is_none_or(|v| v == seen),
            Seen::Value(seen) => self.value == Some(Value::of(seen)),
            Seen::OtherThan(other) => self.value != Some(Value::of(other)),
            Seen::Counter(seen) => self.counter() == Some(seen),
            Seen::AtMost(most) => self.counter().is_some_and(|it| it <= most),
            Seen::AtLeast(least) => self.counter().is_some_and(|it| it >= least),
            Seen::NotACounter => self.counter().is_none(),
        }
    }

    fn counter(self) -> Option<i64> {
        match self.value {
            None => Some(0),
            Some(Value::Counter(count)) => Some(count),
            Some(Value::Other(_)) => None,
        }
    }
}
