//! Decides what one node asks of the store for one stream partition, one request at a time.
//!
//! - The leader uploads objects, and deletes those that are not listed and never can be.
//! - Every replica looks in the store for the listed objects, and deletes its old segments only just
//!   after it has read theirs back. If one is lost or damaged and it has the events, it uploads that again.
//!
//! A request may be carried out at any later time, whatever has become of its node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{
    EventLogId, Instant, Offset, Term, TierChange, TierCommand, TierObject, Timestamp,
};
use kore_storage::{Evictable, ObjectList, Result};

use crate::scrub::ObjectScrub;
use crate::uploader::{Uploader, cut_again};
use crate::{ChunkIndex, LogContext, NewObject, ObjectName};

/// How long a kind of work waits after it has failed. The other kinds go on, so that objects expire in
/// a store that is too full to take new ones.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long an object may take to be listed before it is uploaded and proposed again.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that misses an object lists the directory this often. The leader also does when objects
/// have been unlisted. That costs in proportion to the objects, and so does the pause.
const INVENTORY_PERIOD_WITH_ABSENT: Duration = Duration::from_secs(5);
const INVENTORY_PAUSE_PER_OBJECT: Duration = Duration::from_millis(10);
/// With more unseen objects than this, one listing is cheaper than a request for each.
const HEADS_MAX: usize = 8;
/// The most that S3 deletes in one request.
const DELETES_MAX: usize = 1000;

/// The size of each object that a request found.
pub type Found = BTreeMap<ObjectName, u64>;

/// A request of the store, about one stream partition's directory. What an answer has or lacks
/// counts only if the store then still has the [marker](crate::TierRoot::marker).
#[derive(Clone, Debug)]
pub enum Request {
    Put(NewObject),
    Head(Vec<ObjectName>),
    /// Finds each of `unread` only if all its bytes match their checksums, and looks for the others.
    ReadBack {
        unread: Vec<TierObject>,
        others: Vec<ObjectName>,
    },
    List,
    Delete(Vec<ObjectName>),
}

/// One node's work on the tier for one stream partition.
#[derive(Debug, Default)]
pub struct LogKeeper {
    /// The term that the next four fields belong to.
    term: Option<Term>,
    uploader: Uploader,
    /// The object that is stored and proposed, and how long to wait for it to be listed.
    proposed: Option<(TierObject, Instant)>,
    behind_since: Option<Instant>,
    /// The result of [`kept_from`] when this leader last looked for garbage.
    swept_at: Option<Offset>,
    garbage: Vec<ObjectName>,
    /// This leader's uploads that may yet be listed. A second try may have more events than the first, and
    /// only one of the two is listed.
    unlisted: BTreeSet<ObjectName>,
    inventoried: Option<Instant>,
    /// This replica cannot make the absent objects before this offset, as of the last inventory.
    unrepairable_to: Offset,
    /// The objects that the last eviction found intact. The next segment often begins in one of them.
    read_back: Found,
    scrub: ObjectScrub,
    retry_at: BTreeMap<Work, Instant>,
    awaited: Option<(Work, Awaited)>,
}

/// The kinds of work, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Inventory,
    Verify,
    ReadBack,
    Evict,
    Repair,
    Delete,
    Upload,
    Scrub,
}

/// What to do with the answer to the request that is under way.
#[derive(Debug)]
enum Awaited {
    /// The objects that were listed before the request. Any other may be newer than the answer.
    Inventory {
        objects: Vec<TierObject>,
        start: Offset,
    },
    Verify(Vec<TierObject>),
    ReadBack(TierObject),
    Evict(Evictable),
    Repair(TierObject),
    Delete,
    Upload(TierObject, Term),
}

impl Work {
    const ALL: [Self; 8] = [
        Self::Inventory,
        Self::Verify,
        Self::ReadBack,
        Self::Evict,
        Self::Repair,
        Self::Delete,
        Self::Upload,
        Self::Scrub,
    ];
}

impl LogKeeper {
    /// Whether [`Self::begin`] may have a request. It reads no file.
    pub fn has_work(&mut self, cx: &LogContext) -> bool {
        self.next_work(cx).is_some()
    }

    /// Whether that request would be an upload, which holds an object in memory.
    pub fn would_upload(&mut self, cx: &LogContext) -> bool {
        matches!(self.next_work(cx), Some(Work::Upload | Work::Repair))
    }

    /// Whether the next upload waits only for the last one to be listed.
    pub fn awaits_listing(&self, cx: &LogContext) -> bool {
        self.proposed.is_some_and(|(object, until)| {
            cx.now < until && cx.with_objects(|list| may_be_listed(list, &(&object).into()))
        })
    }

    /// Since when the leader has always had an object due.
    pub fn behind_since(&self) -> Option<Instant> {
        self.behind_since
    }

    /// Returns the next request, which must be [finished](Self::finish) before another begins. It
    /// reads files only for an upload, and begins none unless it `may_upload`.
    pub fn begin(&mut self, cx: &LogContext, may_upload: bool) -> Result<Option<Request>> {
        let Some(work) = self.next_work(cx) else { return Ok(None) };
        let names = |objects: &[TierObject]| objects.iter().map(Into::into).collect();
        let read_back = |it| {
            (Request::ReadBack { unread: vec![it], others: Vec::new() }, Awaited::ReadBack(it))
        };
        let next = match work {
            Work::Inventory => {
                let start = kept_from(cx);
                let objects = cx.with_objects(|list| list.from(Offset(0)).copied().collect());
                Some((Request::List, Awaited::Inventory { objects, start }))
            }
            Work::ReadBack => cx.with_objects(|list| list.unread().next().copied()).map(read_back),
            Work::Scrub => self.scrub.due(cx).inspect(|it| self.scrub.pass(it, cx)).map(read_back),
            Work::Verify => {
                let unseen: Vec<_> =
                    cx.with_objects(|it| it.unseen().take(HEADS_MAX).copied().collect());
                Some((Request::Head(names(&unseen)), Awaited::Verify(unseen)))
            }
            Work::Evict => evictable(cx).map(|due| {
                let (read, unread) = self.split_by_read(&due);
                (Request::ReadBack { unread, others: names(&read) }, Awaited::Evict(due))
            }),
            Work::Delete => {
                let names = self.garbage.iter().take(DELETES_MAX).copied().collect();
                Some((Request::Delete(names), Awaited::Delete))
            }
            Work::Repair | Work::Upload if !may_upload => None,
            Work::Repair | Work::Upload => {
                let cut = if work == Work::Repair { self.repair(cx) } else { self.upload(cx) };
                cut.inspect_err(|_| _ = self.retry_at.insert(work, cx.now + RETRY_PAUSE))?
            }
        };
        Ok(next.map(|(request, awaited)| {
            self.awaited = Some((work, awaited));
            request
        }))
    }

    /// Takes the answer, which is `None` if the request failed or its outcome is unknown. It may
    /// delete segments. Returns a command that must be proposed in its term, or not at all.
    pub fn finish(
        &mut self,
        cx: &LogContext,
        answer: Option<Found>,
    ) -> Result<Option<(Term, TierCommand)>> {
        let (work, awaited) = self.awaited.take().expect("a request is under way");
        let (stream, partition) = (cx.log.stream, cx.log.partition);
        if let Awaited::Upload(object, _) = &awaited
            && self.unlisted.len() < DELETES_MAX
        {
            self.unlisted.insert(object.into());
        }
        let Some(found) = answer else {
            self.retry_at.insert(work, cx.now + RETRY_PAUSE);
            return Ok(None);
        };
        let is_found =
            |it: &TierObject| found.get(&it.into()) == Some(&ChunkIndex::position(it).end);
        let note = |all: &[TierObject]| cx.events.set_found(stream, partition, all, is_found);
        let note_read = |it: &TierObject| cx.events.set_intact(stream, partition, it, is_found(it));
        match awaited {
            Awaited::Inventory { objects, start } => {
                note(&objects);
                (self.inventoried, self.unrepairable_to) = (Some(cx.now), Offset(0));
                if let Some(term) = self.term {
                    (self.swept_at, self.garbage) =
                        (Some(start), garbage(cx, term, found.into_keys()));
                }
            }
            Awaited::Verify(objects) => note(&objects),
            Awaited::ReadBack(object) => note_read(&object),
            Awaited::Evict(due) => {
                let (read, unread) = self.split_by_read(&due);
                note(&read);
                unread.iter().for_each(note_read);
                self.read_back = found;
                cx.events.evict(stream, partition, &due)?;
            }
            Awaited::Repair(object) => cx.events.set_intact(stream, partition, &object, true),
            Awaited::Delete => drop(self.garbage.drain(..self.garbage.len().min(DELETES_MAX))),
            Awaited::Upload(object, term) => {
                self.proposed = Some((object, cx.now + LISTING_TIMEOUT));
                let (log, change) = (EventLogId { stream, partition }, TierChange::Add(object));
                return Ok(Some((term, TierCommand { log, change })));
            }
        }
        Ok(None)
    }

    /// The objects that the last eviction has read back already, and the rest.
    fn split_by_read(&self, due: &Evictable) -> (Vec<TierObject>, Vec<TierObject>) {
        due.objects.iter().partition(|it| self.read_back.contains_key(&(*it).into()))
    }

    fn next_work(&mut self, cx: &LogContext) -> Option<Work> {
        if self.term != cx.term {
            *self = Self { term: cx.term, inventoried: self.inventoried, ..Self::default() };
        }
        if let Some(term) = self.term.filter(|_| !self.unlisted.is_empty()) {
            self.garbage.extend(garbage(cx, term, self.unlisted.iter().copied()));
            cx.with_objects(|list| self.unlisted.retain(|it| may_be_listed(list, it)));
        }
        let since_inventory = cx.now - *self.inventoried.get_or_insert(cx.now);
        let is_behind = self.uploader.may_be_due(cx);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(cx.now));
        self.retry_at.retain(|_, at| cx.now < *at);
        let may_scrub = self.scrub.due(cx).is_some();
        let is_due = |work: &Work| match work {
            Work::Inventory => {
                let may_sweep = self.term.is_some() && self.swept_at < Some(kept_from(cx));
                cx.with_objects(|list| Self::is_inventory_due(cx, list, may_sweep, since_inventory))
            }
            Work::Verify => cx.with_objects(|list| list.unseen().next().is_some()),
            Work::ReadBack => cx.with_objects(|list| list.unread().next().is_some()),
            Work::Evict => evictable(cx).is_some(),
            Work::Repair => self.next_absent(cx).is_some(),
            Work::Delete => !self.garbage.is_empty(),
            Work::Upload => is_behind && !self.awaits_listing(cx),
            Work::Scrub => may_scrub,
        };
        Work::ALL.into_iter().filter(|work| !self.retry_at.contains_key(work)).find(is_due)
    }

    fn is_inventory_due(
        cx: &LogContext,
        list: &ObjectList,
        may_sweep: bool,
        since_last: Duration,
    ) -> bool {
        let pause = INVENTORY_PAUSE_PER_OBJECT * list.count() as u32;
        let period = if may_sweep {
            Duration::ZERO
        } else if list.absent().next().is_some() {
            INVENTORY_PERIOD_WITH_ABSENT
        } else {
            cx.settings.inventory_period
        };
        let may_have_objects = list.count() > 0 || list.start() > Offset(0);
        list.unseen().nth(HEADS_MAX).is_some() || (may_have_objects && since_last >= period + pause)
    }

    fn next_absent(&self, cx: &LogContext) -> Option<TierObject> {
        cx.with_objects(|list| list.absent().find(|it| it.first >= self.unrepairable_to).copied())
    }

    fn repair(&mut self, cx: &LogContext) -> Result<Option<(Request, Awaited)>> {
        while let Some(object) = self.next_absent(cx) {
            if let Some(new) = cut_again(cx, &object)? {
                return Ok(Some((Request::Put(new), Awaited::Repair(object))));
            }
            self.unrepairable_to = object.end;
        }
        Ok(None)
    }

    fn upload(&mut self, cx: &LogContext) -> Result<Option<(Request, Awaited)>> {
        let cut = self.uploader.cut(cx)?.zip(cx.term);
        Ok(cut.map(|(new @ NewObject { object, .. }, term)| {
            (Request::Put(new), Awaited::Upload(object, term))
        }))
    }
}

fn evictable(cx: &LogContext) -> Option<Evictable> {
    let age = cx.settings.local_age.as_millis() as u64;
    let before = if cx.is_short_of_disk { u64::MAX } else { cx.date.0.saturating_sub(age) };
    cx.events.evictable(cx.log.stream, cx.log.partition, Timestamp(before))
}

/// No object that ends by this offset is listed, or kept for a backup.
fn kept_from(cx: &LogContext) -> Offset {
    let held_from = cx.events.objects_held_from(cx.log.stream, cx.log.partition);
    cx.with_objects(ObjectList::kept_from).min(held_from)
}

/// Whether the partition's log would accept the object now. One that it would not, it never will.
fn may_be_listed(list: &ObjectList, name: &ObjectName) -> bool {
    name.first >= list.start() && list.overlapping(name.first..name.end).next().is_none()
}

/// Those of the objects that the leader of `term` may delete.
///
/// An object of a later epoch is of a history that this replica has not heard of, and may have any
/// offsets. One of an earlier epoch stays until it has expired, because an operator may yet go back
/// to the history that lists it. So does any with events that are neither here nor in a listed object.
fn garbage(
    cx: &LogContext,
    term: Term,
    names: impl Iterator<Item = ObjectName>,
) -> Vec<ObjectName> {
    let ours = cx.events.first_term(cx.log.partition);
    // A hold that is taken after this begins no earlier than this start offset.
    let start = cx.with_objects(ObjectList::start);
    let held_from = cx.events.objects_held_from(cx.log.stream, cx.log.partition);
    let lost = cx.events.lost(cx.log.stream, cx.log.partition);
    let is_garbage = |name: &ObjectName| {
        cx.with_objects(|list| {
            let is_kept = list.from(name.first).next().is_some_and(|it| *name == it.into());
            let may_be_last_copy = lost.iter().any(|it| it.start < name.end && name.first < it.end);
            let is_rival =
                name.first_term == ours && !may_be_listed(list, name) && !may_be_last_copy;
            let is_needless = match name.end <= list.start() {
                true => name.end <= start.min(held_from),
                false => is_rival,
            };
            !is_kept && name.first_term <= term.0 && is_needless
        })
    };
    names.filter(is_garbage).collect()
}
