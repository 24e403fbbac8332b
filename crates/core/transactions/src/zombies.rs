//! Stops a zombie whose transaction names no member of the group.
//!
//! Such a transaction is refused only if another producer's transaction has reached its offset, and
//! one of the two producers is *suspect*: it may have read its events under an earlier owner.
//!
//! - A producer works for the member that owned the partition at its last commit there, and is suspect
//!   once that is no longer the owner. If that member has got the partition back, the producer must still
//!   pass what was committed meanwhile.
//! - Before its first commit there, it is suspect if a [`Departure`] can have left it behind, unless it
//!   already works for the owner in another partition.
//! - Two transactional IDs that once worked for one member are a pool, and do not stop each other,
//!   unless a new client has taken just one of them since.
//! - An OffsetCommit publishes nothing, so it stops nobody.
//!
//! See `journal/bugs/bug-2352-owner-taken-for-a-zombie.md`.

use std::cmp::Ordering::{Equal, Less};
use std::collections::{BTreeMap, BTreeSet};

use kore_model::transaction::Departure;
use kore_model::{GroupTable, Name, Offset, Row, Timestamp};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::host::{Result, get_all};
use crate::offsets::{GroupRows, OffsetRow, valid_offset};
use crate::{Transaction, TransactionHost, limits};

/// The most partitions for which an ID's row remembers its last commit.
const COMMITS_MAX: usize = 1024;

/// The part of the ID's row that tells which members it has worked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitHistory {
    /// When the present client took the ID.
    pub client_began: Timestamp,
    last: BTreeMap<OffsetRow, OffsetWriter>,
}

/// The hash of a member's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MemberHash(u64);

/// A client that commits a partition's offset, and the members that its ID has worked for there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OffsetWriter {
    producer: i64,
    instance: i64,
    member: Option<MemberHash>,
    earlier_member: Option<MemberHash>,
    /// Whether the ID kept its client when it went from the earlier member to this one.
    kept_client: bool,
}

/// The value of the row that says how far transactions have got in a group's partition. It is written
/// only together with the offset's row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reached {
    by_any: Option<Offset>,
    /// This counts only commits under the present owner.
    by_suspects: Option<Offset>,
    /// It is `None` if the last transaction named its member.
    last: Option<OffsetWriter>,
    /// The member that the last transaction named.
    named: Option<MemberHash>,
}

/// What is known of a pending offset that names no member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnnamedOffset {
    writer: OffsetWriter,
    is_suspect: bool,
    /// Whether this client has committed the partition for some member.
    has_committed: bool,
    pub found: Reached,
}

impl MemberHash {
    pub fn of(member: &[u8]) -> Self {
        Self(xxh3_64(member))
    }
}

impl CommitHistory {
    pub fn after(&self, ended: &Transaction, commits: bool) -> Self {
        let mut last = self.last.clone();
        let committed = ended.offsets.iter().filter(|_| commits);
        last.extend(committed.filter_map(|(row, it)| Some((row.clone(), it.unnamed?.writer))));
        let excess = last.len().saturating_sub(COMMITS_MAX);
        let mut rows = Vec::from_iter(last.keys().filter(|_| excess > 0).cloned());
        rows.sort_by_key(|it| ended.offsets.contains_key(it));
        rows.iter().take(excess).for_each(|it| _ = last.remove(it));
        Self { last, ..*self }
    }
}

impl OffsetWriter {
    /// Two clients of one ID are no pool, because a zombie may have taken the ID from the owner.
    fn works_with(&self, other: &Self) -> bool {
        if self.producer == other.producer {
            return self.instance == other.instance;
        }
        // A successor that has taken only some of a zombie's IDs has not fenced the others.
        let moved_together =
            (self.earlier_member, self.kept_client) == (other.earlier_member, other.kept_client);
        self.earlier_member.is_some() && (moved_together || other.member == self.earlier_member)
    }
}

impl Reached {
    /// Decodes the row, which must be read after the `committed` offset. Events from that offset on are
    /// to be processed again, so they do not count as reached.
    pub fn decode(row: Option<Row>, committed: Option<Offset>) -> Self {
        let it: Self = row.and_then(|it| postcard::from_bytes(&it.value).ok()).unwrap_or_default();
        Self { by_any: it.by_any.min(committed), by_suspects: it.by_suspects.min(committed), ..it }
    }

    /// The row after a transaction has committed this offset.
    pub fn after(
        offset: Option<Offset>,
        named: Option<MemberHash>,
        unnamed: Option<UnnamedOffset>,
    ) -> Self {
        let Some(it) = unnamed else { return Self { by_any: offset, named, ..Self::default() } };
        Self {
            by_any: it.found.by_any.max(offset),
            by_suspects: it.reached_by_suspects().max(offset.filter(|_| it.is_suspect)),
            last: Some(it.writer),
            named: None,
        }
    }
}

impl UnnamedOffset {
    /// Whether this offset shows neither progress nor a zombie. The group's committed offset does not tell,
    /// because an auto-commit may have run ahead of the transaction.
    fn is_idle_at(&self, offset: Option<Offset>) -> bool {
        let has_moved = offset > Some(Offset(0)) && offset != self.found.by_any;
        !has_moved && self.reached_by_others().is_none()
    }

    fn reached_by_suspects(&self) -> Option<Offset> {
        self.found.last.filter(|it| it.member == self.writer.member).and(self.found.by_suspects)
    }

    /// The offset up to which another member may have published the results of the same events.
    fn reached_by_others(&self) -> Option<Offset> {
        let last_member = self.found.last.map(|it| it.member).or(self.found.named.map(Some));
        let was_away = self.has_committed && last_member.is_some_and(|it| it != self.writer.member);
        if self.found.last.is_some_and(|it| self.writer.works_with(&it)) {
            None
        } else if self.is_suspect || was_away {
            self.found.by_any
        } else {
            self.reached_by_suspects()
        }
    }
}

impl Transaction {
    /// Finds out about offsets that name no member. `found` has their other rows.
    pub(crate) async fn read_unnamed(
        &self,
        host: &impl TransactionHost,
        group: &Name,
        found: &[GroupRows],
    ) -> Result<Vec<UnnamedOffset>> {
        let keys = Departure::ALL.map(|it| it.key(group)).into_iter();
        let keys = keys.chain(found.iter().map(|it| it.row.reached_key()));
        let mut departures = get_all(host, keys.collect()).await?;
        let reached = departures.split_off(Departure::ALL.len());
        let mut departures = Departure::ALL.into_iter().zip(departures);
        let may_be_left = departures.any(|(how, row)| self.may_be_left_by(how, row));

        let (producer, instance) = (self.producer.id, self.senders.instance);
        let own = self.history.last.values().filter(|it| it.instance == instance);
        let members = BTreeSet::from_iter(own.filter_map(|it| it.member));
        let judge = |(rows, reached): (&GroupRows, _)| {
            let owner = rows.owner.as_ref();
            let owner = owner.map(|it| MemberHash::of(GroupTable::split_owner(&it.value).0));
            let last = self.history.last.get(&rows.row).filter(|it| it.producer == producer);
            let worked_for = last.filter(|it| it.instance == instance).and_then(|it| it.member);
            let is_suspect = match worked_for {
                Some(member) => Some(member) != owner,
                None => may_be_left && owner.is_none_or(|it| !members.contains(&it)),
            };
            let mut known = last.iter().flat_map(|it| [it.member, it.earlier_member]).flatten();
            let member = owner.or_else(|| known.next());
            let earlier_member = known.find(|&it| Some(it) != member);
            let kept_client = last.is_some_and(|it| {
                if it.member == member { it.kept_client } else { it.instance == instance }
            });
            let committed = rows.offset.as_ref().and_then(|it| valid_offset(&it.value));
            UnnamedOffset {
                writer: OffsetWriter { producer, instance, member, earlier_member, kept_client },
                is_suspect,
                has_committed: worked_for.is_some(),
                found: Reached::decode(reached, committed),
            }
        };
        Ok(found.iter().zip(reached).map(judge).collect())
    }

    /// Whether this can be the transaction of the member whose departure is in `row`.
    fn may_be_left_by(&self, how: Departure, row: Option<Row>) -> bool {
        let since = match how {
            Departure::Released => self.began,
            Departure::Left => self.history.client_began,
            // KafkaJS takes its ID only at its first transaction.
            Departure::Removed => Timestamp(0),
        };
        row.and_then(|it| it.expires) > Some(since + limits::ID_LIFETIME)
    }

    /// Whether others have passed one of its offsets, or have reached them all and it has records.
    pub(crate) fn is_overtaken(
        &self,
        offsets: impl Iterator<Item = (Option<Offset>, Option<UnnamedOffset>)>,
    ) -> bool {
        // Some programs send their position in every partition, whether it has moved or not.
        let each = offsets
            .filter(|(offset, it)| !it.is_some_and(|it| it.is_idle_at(*offset)))
            .map(|(offset, it)| Some(offset?.cmp(&it?.reached_by_others()?)));
        let each = BTreeSet::from_iter(each);
        each.contains(&Some(Less)) || (each == [Some(Equal)].into() && !self.partitions.is_empty())
    }
}
