//! Checks the change stream against the batches' outcomes and against the table.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use kore_model::changes::{Change, ChangeKind};
use kore_model::{
    Catalog, Event, Invalid, Key, Mutation, NotAttempted, Offset, PartitionId, Response, Row,
    ScannedRow, Timestamp, Version, WriteResult,
};

use crate::history::SentBatch;
use crate::short_ids::{self, ShortId};
use crate::{History, reads};

/// A broken promise, in words.
pub type Violation = String;

/// What a run that passed has covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub commits: usize,
    pub changes: usize,
    pub timers_fired: usize,
    /// The timers that a delete or another put ended.
    pub timers_cancelled: usize,
    pub rows: usize,
    pub pages: usize,
}

/// A key's bytes and its routing key. It sorts as a scan does.
pub(crate) type RowKey = (Bytes, Option<Bytes>);

/// One event of the stream.
pub(crate) struct Entry {
    pub offset: u64,
    pub change: Change,
    /// When its batch was first acknowledged. An expiry has no such time.
    pub acknowledged: Option<Duration>,
}

/// One partition of the stream, by key.
pub(crate) type Entries = BTreeMap<RowKey, Vec<Entry>>;

/// A put or a delete of a committed batch, which the stream has yet to account for.
struct Expected<'a> {
    mutation: &'a Mutation,
    /// Whether its batch showed that the key existed, so that a delete must have an event.
    is_conditional: bool,
    span: Span,
}

/// From a batch's first copy to its first acknowledgement. The batch took effect in between.
type Span = RangeInclusive<Duration>;

/// The committed writes that the stream has yet to account for.
#[derive(Default)]
struct Unaccounted<'a> {
    by_version: BTreeMap<(RowKey, Version), Expected<'a>>,
    /// The adds, by their deltas.
    adds: BTreeMap<(RowKey, i64), Span>,
}

macro_rules! require {
    ($holds:expr, $($why:tt)+) => {
        if !$holds {
            return Err(format!($($why)+));
        }
    };
}
pub(crate) use require;

impl History {
    /// Judges a finished run. `stream` has each partition's events from offset 0, with their commit
    /// times, and `table` has every row. Both were read while nothing changed. Every timer must
    /// have ended. A leap of cluster time can move a timer, and `leap_max` says how far, given the change
    /// that set it.
    pub fn check(
        &self,
        stream: &[Vec<(Timestamp, Event)>],
        table: &[ScannedRow],
        leap_max: impl Fn(PartitionId, Offset) -> Duration,
    ) -> Result<Summary, Violation> {
        self.check_answers()?;
        self.short_ids.iter().try_for_each(ShortId::check)?;
        let (mut expected, mut last_sent) = (self.committed_writes(), BTreeMap::new());
        let (mut summary, catalog) = (Summary::default(), Catalog::new(stream.len() as u32));
        let (mut folded, mut partitions) = (BTreeMap::new(), Vec::new());
        for (partition, events) in (0..).zip(stream) {
            let mut entries = Entries::new();
            for (offset, (time, event)) in (0..).zip(events) {
                let change = Change::parse(event).ok_or(format!("{event:?} is not a change"))?;
                let key = (change.key.clone(), change.routing_key.clone());
                let placed = Key { routing_key: key.1.clone(), ..Key::new("", key.0.clone()) };
                let is_home = catalog.partition_of_row(&placed).0 == partition;
                require!(is_home, "{change:?} strayed to partition {partition}");
                let before = folded.remove(&key);
                let set_by = entries.get(&key).and_then(|it| it.last()).map(|it| Offset(it.offset));
                let leaps =
                    set_by.map_or(Duration::ZERO, |it| leap_max(PartitionId(partition), it));
                let after = fold(before.as_ref(), &change, *time, leaps, &mut summary)?;
                let span = account_for(&change, before.as_ref(), &mut expected)?;
                if let Some(span) = &span {
                    let sent = last_sent.entry(key.clone()).or_insert(Duration::ZERO);
                    require!(
                        *sent <= *span.end(),
                        "{change:?} follows a write that was sent after it"
                    );
                    *sent = (*sent).max(*span.start());
                }
                let acknowledged = span.map(|span| *span.end());
                folded.extend(after.map(|row| (key.clone(), row)));
                entries.entry(key).or_default().push(Entry { offset, change, acknowledged });
            }
            summary.changes += events.len();
            partitions.push(entries);
        }
        for (key, Expected { mutation, is_conditional, .. }) in expected.by_version {
            let may_be_absent = *mutation == Mutation::Delete && !is_conditional;
            require!(may_be_absent, "the stream lacks the committed write of {key:?}");
        }
        let lost = expected.adds.first_key_value();
        require!(lost.is_none(), "the stream lacks the committed add {lost:?}");
        check_table(folded, table)?;
        let overdue = table.iter().find(|it| it.row.expires.is_some());
        require!(overdue.is_none(), "the timer {overdue:?} never fired");
        summary.pages = reads::check(self, &partitions)?;
        let has_committed = |it: &&SentBatch| matches!(it.outcome, Some((_, Ok(_))));
        let commits = self.batches.iter().filter(has_committed).count();
        Ok(Summary { commits, rows: table.len(), ..summary })
    }

    fn check_answers(&self) -> Result<(), Violation> {
        let mut originals = vec![0; self.batches.len()];
        for call in &self.calls {
            let Some(number) = call.batch else { continue };
            let outcome = self.batches[number].outcome.as_ref();
            let (known, outcome) = outcome.ok_or(format!("batch {number} was never settled"))?;
            for answer in &call.answers {
                let agrees = match answer {
                    Response::Final(it) | Response::Replayed(it) => it == outcome,
                    Response::NoOutcome => call.sent < *known,
                    Response::NotAttempted(why) => why.is_retryable() || is_new_name(why),
                    other => matches!(other, Response::Unknown(_)),
                };
                require!(agrees, "{:?} got {answer:?}, but it has {outcome:?}", call.request);
                originals[number] += usize::from(matches!(answer, Response::Final(_)));
                require!(
                    originals[number] <= 1,
                    "batch {number} had two answers not marked replays"
                );
            }
        }
        Ok(())
    }

    fn committed_writes(&self) -> Unaccounted<'_> {
        let mut expected = Unaccounted::default();
        for sent in &self.batches {
            let Some((acknowledged, Ok(receipt))) = &sent.outcome else { continue };
            for (write, result) in sent.batch.writes.iter().zip(&receipt.writes) {
                let key = (write.key.bytes.clone(), write.key.routing_key.clone());
                let (mutation, span) = (&write.mutation, sent.sent..=*acknowledged);
                if let Mutation::Add(add) | Mutation::Escrow(add) = mutation {
                    expected.adds.insert((key, add.delta), span);
                } else if let WriteResult::Version(version) = *result {
                    let is_conditional = !sent.batch.conditions.is_empty();
                    let write = Expected { mutation, is_conditional, span };
                    expected.by_version.insert((key, version), write);
                }
            }
        }
        expected
    }
}

/// A node whose map is behind may not know a name yet.
fn is_new_name(why: &NotAttempted) -> bool {
    matches!(why, NotAttempted::Invalid(Invalid::UnknownTable(_) | Invalid::UnknownStream(_)))
}

/// Returns the row after a change, if the change could follow `before`. An expiry must name the row
/// that is there, so no timer can fire twice, or after it was cancelled.
fn fold(
    before: Option<&Row>,
    change: &Change,
    time: Timestamp,
    leaps: Duration,
    summary: &mut Summary,
) -> Result<Option<Row>, Violation> {
    let version = change.version;
    if let ChangeKind::Expire { value, expires } = &change.kind {
        let set_for =
            before.and_then(|row| row.expires).filter(|&it| (it..=it + leaps).contains(expires));
        let expires_then = set_for.or(Some(*expires));
        let expired =
            Row { value: value.clone().unwrap_or_default(), version, expires: expires_then };
        require!(before == Some(&expired), "{change:?} fired, but the row was {before:?}");
        require!(time >= *expires, "{change:?} fired early, at {time}");
        summary.timers_fired += 1;
        return Ok(None);
    }
    require!(before.is_none_or(|row| row.version < version), "{change:?} follows {before:?}");
    summary.timers_cancelled += usize::from(before.is_some_and(|row| row.expires.is_some()));
    if let ChangeKind::Put { value, expires } = &change.kind {
        return Ok(Some(Row { value: value.clone(), version, expires: *expires }));
    }
    require!(before.is_some(), "{change:?} deletes a row that was gone");
    Ok(None)
}

/// Finds the committed write that made a change, and returns when it can have taken effect.
fn account_for(
    change: &Change,
    before: Option<&Row>,
    expected: &mut Unaccounted,
) -> Result<Option<Span>, Violation> {
    let key = (change.key.clone(), change.routing_key.clone());
    let number = |value: &Bytes| str::from_utf8(value).ok()?.parse::<i64>().ok();
    let delta = |value| Some(number(value)? - before.map_or(Some(0), |row| number(&row.value))?);
    match &change.kind {
        ChangeKind::Expire { .. } => return Ok(None),
        ChangeKind::Put { value, .. } if change.key.starts_with(b"count/") => {
            let span = delta(value).and_then(|delta| expected.adds.remove(&(key, delta)));
            require!(span.is_some(), "no committed add made {change:?} of {before:?}");
            return Ok(span);
        }
        ChangeKind::Put { value, .. }
            if change.key.starts_with(short_ids::KEY_PREFIX.as_bytes()) =>
        {
            require!(delta(value) == Some(1), "{change:?} is not one more than {before:?}");
            return Ok(None);
        }
        _ => {}
    }
    let write = expected.by_version.remove(&(key, change.version));
    let write = write.ok_or(format!("no committed batch made {change:?}, or it is repeated"))?;
    let is_same = match (&change.kind, write.mutation) {
        (ChangeKind::Put { value, expires }, Mutation::Put { value: sent, ttl }) => {
            value == sent && expires.is_some() == ttl.is_some()
        }
        (kind, mutation) => (kind, mutation) == (&ChangeKind::Delete, &Mutation::Delete),
    };
    require!(is_same, "{change:?} is not {:?}", write.mutation);
    Ok(Some(write.span))
}

fn check_table(mut folded: BTreeMap<RowKey, Row>, table: &[ScannedRow]) -> Result<(), Violation> {
    for ScannedRow { key, routing_key, row, .. } in table {
        let made = folded.remove(&(key.clone(), routing_key.clone()));
        require!(made.as_ref() == Some(row), "{key:?} is {row:?}, but its changes give {made:?}");
    }
    let extra = folded.first_key_value();
    require!(extra.is_none(), "the changes give {extra:?}, which the table lacks");
    Ok(())
}
