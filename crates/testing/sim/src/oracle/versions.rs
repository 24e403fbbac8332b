//! Derives what it can of the serial order from versions, since a key's versions only rise.

use std::collections::BTreeMap;

use kore_model::{Key, Version};

use super::transaction::{Seen, Touch, Transaction};
use super::{Judgement, require};
use crate::Time;

/// Where a [`Touch`] falls in its key's history.
type Rank = (Version, Role);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Wrote,
    Saw,
    Replaced,
}

/// A touch, by the index of its transaction and its own index in that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    rank: Option<Rank>,
    transaction: usize,
    touch: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Place {
    /// The key's number.
    pub cell: usize,
    /// How many touches of the key the versions put before this one, if they place it at all.
    pub after: Option<u32>,
}

/// Cuts each span of time down to what the versions leave possible: nothing begins before what it
/// follows began, or ends after what follows it ended.
pub fn narrow(transactions: &mut [Transaction]) -> Judgement {
    let keys = by_key(transactions);
    for (key, entries) in &keys {
        for peers in placed(entries) {
            let Entry { rank, transaction, touch } = peers[0];
            let (id, touch) =
                (transactions[transaction].id, &transactions[transaction].touches[touch]);
            let rose = touch.version.is_none() || touch.version > touch.version_seen();
            require!(rose, "{id} did not raise the version of {key:?}");
            let is_alone = peers.len() == 1 || matches!(rank, Some((_, Role::Saw)));
            require!(is_alone, "{key:?} has {id} and another batch at {rank:?}");
        }
    }
    for (key, entries) in &keys {
        let (mut from, mut to) = (Time::ZERO, Time::MAX);
        for peers in placed(entries) {
            let floor = from;
            for entry in peers {
                let transaction = &mut transactions[entry.transaction];
                transaction.from = transaction.from.max(floor);
                from = from.max(transaction.from);
                let (id, rank) = (transaction.id, entry.rank);
                let is_fresh = transaction.from < transaction.to;
                require!(
                    is_fresh,
                    "{id} is at {rank:?} of {key:?}, and over before that was there"
                );
            }
        }
        for peers in placed(entries).rev() {
            let ceiling = to;
            for entry in peers {
                let transaction = &mut transactions[entry.transaction];
                transaction.to = transaction.to.min(ceiling);
                to = to.min(transaction.to);
            }
        }
    }
    Ok(())
}

/// The place of each touch of each transaction, and how many keys there are.
pub fn place(transactions: &[Transaction]) -> (Vec<Vec<Place>>, usize) {
    let keys = by_key(transactions);
    let mut places: Vec<_> =
        transactions.iter().map(|it| vec![Place::default(); it.touches.len()]).collect();
    for (cell, entries) in keys.values().enumerate() {
        let mut before = 0;
        for peers in entries.chunk_by(|a, b| a.rank == b.rank) {
            let after = peers[0].rank.map(|_| before);
            peers.iter().for_each(|it| places[it.transaction][it.touch] = Place { cell, after });
            before += after.map_or(0, |_| peers.len() as u32);
        }
    }
    (places, keys.len())
}

fn by_key<'a>(transactions: &[Transaction<'a>]) -> BTreeMap<&'a Key, Vec<Entry>> {
    let mut keys: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (transaction, Transaction { touches, .. }) in transactions.iter().enumerate() {
        for (touch, it) in touches.iter().enumerate() {
            keys.entry(it.key).or_default().push(Entry { rank: it.rank(), transaction, touch });
        }
    }
    keys.values_mut().for_each(|entries| entries.sort_unstable());
    keys
}

/// Runs of one rank, in order.
fn placed(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &[Entry]> {
    entries.chunk_by(|a, b| a.rank == b.rank).filter(|peers| peers[0].rank.is_some())
}

impl Touch<'_> {
    fn version_seen(&self) -> Option<Version> {
        self.seen
            .iter()
            .find_map(|seen| if let Seen::Version(it) = seen { Some(*it) } else { None })
    }

    fn rank(&self) -> Option<Rank> {
        let role = if self.change.is_some() { Role::Replaced } else { Role::Saw };
        self.version.zip(Some(Role::Wrote)).or(self.version_seen().zip(Some(role)))
    }
}
