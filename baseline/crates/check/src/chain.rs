//! Lays a key's states out in order, each with its writer and its readers.
//!
//! Versions give the order, so no search is needed. Two things have no version. A write that was
//! never answered nor read is *adrift*, unless its compare-and-set says what it followed. And
//! "absent" may be any of several states, so [`crate::timing`] places those reads by their times.

use std::collections::BTreeMap;

use hashbrown::HashMap;

use crate::keys::{Key, Write};
use crate::operations::{OpId, Operations, Saw};
use crate::record::{Answer, Change, Condition, Micros, Rejection, Terms};
use crate::report::{Findings, found};
use crate::timing;

pub struct Chain<'k, 'h> {
    pub key: &'k Key<'h>,
    /// Oldest first, from the absence before the first write.
    pub links: Vec<Link<'h>>,
    pub adrift: Vec<Write<'h>>,
}

pub struct Link<'h> {
    pub state: State<'h>,
    pub version: Option<u64>,
    pub writer: Option<OpId>,
    pub readers: Vec<OpId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State<'h> {
    /// Not yet written, or deleted.
    Absent,
    /// Follows each value that has a TTL, whether or not the key got this far.
    Expired {
        not_before: Micros,
    },
    Value(&'h str),
    Sum(i64),
    /// Only its version was seen.
    Unread,
}

/// A version, and `true` for the write with no known version that came right after it.
type Rank = (u64, bool);

impl State<'_> {
    pub fn is_absent(self) -> bool {
        matches!(self, Self::Absent | Self::Expired { .. })
    }
}

impl<'h> Link<'h> {
    fn new(state: State<'h>, version: Option<u64>, writer: Option<OpId>) -> Self {
        Self { state, version, writer, readers: Vec::new() }
    }
}

impl<'k, 'h> Chain<'k, 'h> {
    pub fn build(
        key: &'k Key<'h>,
        operations: &Operations<'h>,
        terms: &Terms,
        findings: &Findings,
    ) -> Self {
        let mut builder = Builder {
            key,
            operations,
            findings,
            links: BTreeMap::new(),
            versions: HashMap::new(),
            adrift: Vec::new(),
        };
        builder.learn_versions();
        key.writes.iter().for_each(|write| builder.place_write(write));
        let is_counter = key.is_counter();
        key.sights.iter().for_each(|&(op, saw)| builder.place_sight(op, saw, is_counter));

        let expiry = |write: &Write| Some((write.op, timing::expiry(write, operations, terms)?));
        let expiries: HashMap<OpId, Micros> = key.writes.iter().filter_map(expiry).collect();
        let mut links = vec![Link::new(State::Absent, None, None)];
        for link in builder.links.into_values() {
            let expiry = link.writer.and_then(|writer| expiries.get(&writer));
            links.push(link);
            links.extend(
                expiry.map(|&not_before| Link::new(State::Expired { not_before }, None, None)),
            );
        }
        let mut chain = Self { key, links, adrift: builder.adrift };
        timing::check(&mut chain, operations, terms, findings);
        chain.check_successors(operations, findings);
        chain
    }

    /// Where each operation's write stands among the links.
    pub fn places(&self) -> HashMap<OpId, usize> {
        self.links.iter().enumerate().filter_map(|(n, link)| Some((link.writer?, n))).collect()
    }

    /// A batch that reads a key and writes it must have read the state just before its own.
    fn check_successors(&self, operations: &Operations, findings: &Findings) {
        let places = self.places();
        for (read, link) in self.links.iter().enumerate() {
            for (op, &wrote) in link.readers.iter().filter_map(|op| Some((op, places.get(op)?))) {
                let between = self.links.get(read + 1..wrote);
                let is_direct = |links: &[Link]| links.iter().all(|link| link.writer.is_none());
                if !between.is_some_and(is_direct) {
                    let (key, op, version) = (self.key.name, &operations[*op], link.version);
                    found!(
                        findings,
                        TwoWinners,
                        "{op} was not the next to write {key} after {version:?}"
                    );
                }
            }
        }
    }
}

struct Builder<'a, 'h> {
    key: &'a Key<'h>,
    operations: &'a Operations<'h>,
    findings: &'a Findings,
    links: BTreeMap<Rank, Link<'h>>,
    /// Of each value that was put, where known.
    versions: HashMap<&'h str, Option<u64>>,
    adrift: Vec<Write<'h>>,
}

impl<'h> Builder<'_, 'h> {
    /// From receipts, and from reads for the batches that got no receipt.
    fn learn_versions(&mut self) {
        for write in &self.key.writes {
            if let Change::Put { value, .. } = write.change {
                self.versions.insert(value, write.written.version);
            }
        }
        for (_, saw) in &self.key.sights {
            if let Saw::Present { version: Some(version), value: Some(value) } = *saw
                && let Some(known) = self.versions.get_mut(value)
                && let first = *known.get_or_insert(version)
                && first != version
            {
                let key = self.key.name;
                found!(self.findings, AppliedTwice, "{key} = {value} at {first} and at {version}");
            }
        }
    }

    fn place_write(&mut self, write: &Write<'h>) {
        let (key, op) = (self.key.name, &self.operations[write.op]);
        let (state, version) = match write.change {
            Change::Put { value, .. } => (State::Value(value), self.versions[&**value]),
            Change::Delete => (State::Absent, write.written.version),
            Change::Add { .. } => {
                (write.written.sum.map_or(State::Unread, State::Sum), write.written.version)
            }
        };
        let follows = || {
            op.sights().into_iter().find_map(|sight| match sight {
                (name, Saw::Present { version, .. }) if name == key => Some((version?, true)),
                _ => None,
            })
        };
        let Some(rank) = version.map(|version| (version, false)).or_else(follows) else {
            return self.adrift.push(*write);
        };
        let rival = self.links.insert(rank, Link::new(state, version, Some(write.op)));
        match (rival.and_then(|link| link.writer).map(|rival| &self.operations[rival]), rank) {
            (Some(rival), (version, false)) => {
                found!(
                    self.findings,
                    VersionReused,
                    "{op} and {rival} both wrote {key} at {version}"
                );
            }
            (Some(rival), (version, true)) => {
                found!(
                    self.findings,
                    TwoWinners,
                    "{op} and {rival} both replaced {key} at {version}"
                );
            }
            (None, _) => {}
        }
    }

    fn place_sight(&mut self, id: OpId, saw: Saw<'h>, is_counter: bool) {
        let Saw::Present { version, value } = saw else { return };
        let Some(version) = version.or_else(|| *self.versions.get(value?)?) else { return };
        let (key, op) = (self.key.name, &self.operations[id]);
        let rank = (version, false);
        let could_be_unplaced = || {
            !self.adrift.is_empty() || self.links.range(..rank).any(|(&(_, unplaced), _)| unplaced)
        };
        if !self.links.contains_key(&rank) && !could_be_unplaced() {
            return found!(
                self.findings,
                Invented,
                "{op} saw {key} at {version}, which no one wrote"
            );
        }
        let link = self.links.entry(rank).or_insert(Link::new(State::Unread, Some(version), None));
        link.readers.push(id);

        let sum = value.filter(|_| is_counter).and_then(|value| value.parse().ok());
        match (link.state, sum) {
            (State::Absent, _) => {
                found!(self.findings, VersionReused, "{op} saw {key} at {version}, a deletion");
            }
            (State::Unread, Some(sum)) => link.state = State::Sum(sum),
            (State::Sum(first), Some(sum)) if first != sum => {
                found!(self.findings, WrongSum, "{key} at {version} was both {first} and {sum}");
            }
            _ => {}
        }
        if let Some(Answer::Rejected(Rejection::Present { condition, .. })) = op.answer()
            && let Some(Condition::Value(_, wanted)) = op.batch().map(|b| &b.conditions[*condition])
            && link.state == State::Value(wanted)
        {
            found!(self.findings, FalseRejection, "{op} wanted {key} = {wanted}, and it was");
        }
    }
}
