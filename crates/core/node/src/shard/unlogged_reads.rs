//! Serves a batch that only reads, with no lock and no entry in any log. See `journal/unlogged-reads.md`.
//!
//! - Each Raft group's leader reads its keys at once, after a round of ReadIndex, and only if no write to
//!   any of them has a vote. So it shows every write that has committed.
//! - If there are several groups, each first *peeks* at its keys' versions, and later reads only if they
//!   are still the same. So all the rows were current when the last peek was answered.
//! - An absent key has no version, so its group must have applied no entry in between.
//!
//! Nothing waits, and nothing is sent again. If a group declines or is silent, the batch locks its keys as
//! any other does, so a busy key cannot starve it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kore_commit::BatchPlan;
use kore_model::{
    Instant, LogIndex, NotAttempted, RaftGroupId, Receipt, Response, Row, TableId, Term, Version,
};
use kore_partition::{LocalRead, RaftGroupState, ReadTime, RowKey, rare};
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::routes::{self, Path};
use crate::Caller;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::letter::LetterSource;
use crate::record::LogId;

/// A batch that has had no answer for this long takes its locks.
const TIMEOUT: Duration = Duration::from_millis(250);
/// The most that a batch may weigh, and that its values may if it has several keys. A larger one locks,
/// and so counts against the budgets of the commit protocol.
const BYTES_MAX: usize = 64 << 10;
/// How many batches a leader may have under way, and how many questions may wait for its rounds.
const BATCHES_MAX: usize = 64;
const QUESTIONS_MAX: usize = 256;

/// The term of the leader that asks, and its count of batches.
type BatchNumber = (Term, u64);

/// What a batch's home asks of the leader of some of its keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowsQuestion {
    pub source: LetterSource,
    batch: BatchNumber,
    keys: Vec<(TableId, Bytes)>,
    step: RowsStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum RowsStep {
    Peek,
    Read { peeked: Option<PeekedRows>, bytes_max: usize },
}

/// It changes whenever one of the keys is written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PeekedRows {
    versions: Vec<Option<Version>>,
    /// The last applied entry, if a key is absent.
    entry: Option<LogId>,
}

/// The answer to a [`RowsQuestion`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowsAnswer {
    pub source: LetterSource,
    batch: BatchNumber,
    found: FoundRows,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum FoundRows {
    Peeked(PeekedRows),
    Read(Vec<Option<Row>>),
    Declined,
}

/// A client's batch, as its leader got it.
pub(super) struct ReadingBatch {
    pub caller: Caller,
    pub plan: Box<BatchPlan>,
    pub deadline: Instant,
}

struct OpenBatch {
    batch: ReadingBatch,
    gives_up_at: Instant,
    parts: BTreeMap<RaftGroupId, Part>,
}

/// The keys of one Raft group, each with its place in the batch, and that group's latest answer.
#[derive(Default)]
struct Part {
    keys: Vec<(u32, RowKey)>,
    found: Option<FoundRows>,
}

/// A question, with the round that must end and the index that must be applied before it is answered.
struct WaitingQuestion {
    round: u64,
    index: LogIndex,
    gives_up_at: Instant,
    question: RowsQuestion,
}

/// Both sides of the exchange, for one term of one leader.
#[derive(Default)]
pub(super) struct UnloggedReads {
    count: u64,
    batches: BTreeMap<BatchNumber, OpenBatch>,
    questions: VecDeque<WaitingQuestion>,
}

/// Whether the batch only reads, and may do so without the log. Its weight includes its values at home.
pub(super) fn is_small_read(plan: &BatchPlan) -> bool {
    plan.only_reads() && (plan.bytes() <= BYTES_MAX || plan.reads().nth(1).is_none())
}

impl UnloggedReads {
    /// Returns the batch if it must lock its keys.
    pub fn begin(
        &mut self,
        batch: ReadingBatch,
        term: Term,
        ours: LetterSource,
        cx: &mut Context,
    ) -> Option<ReadingBatch> {
        if !is_small_read(&batch.plan) || self.batches.len() >= BATCHES_MAX {
            return Some(batch);
        }
        let mut parts = BTreeMap::<_, Part>::new();
        for (group, place, key) in batch.plan.reads() {
            parts.entry(group).or_default().keys.push((place, key));
        }
        self.count += 1;
        let gives_up_at = batch.deadline.min(cx.now.instant + TIMEOUT);
        let open = OpenBatch { batch, gives_up_at, parts };
        open.ask((term, self.count), ours, cx);
        self.batches.insert((term, self.count), open);
        None
    }

    /// Returns the batch if it must lock its keys after all.
    pub fn receive_answer(
        &mut self,
        RowsAnswer { source, batch: number, found }: RowsAnswer,
        ours: LetterSource,
        cx: &mut Context,
    ) -> Option<ReadingBatch> {
        let open = self.batches.get_mut(&number)?;
        let part = open.parts.get_mut(&source.from)?;
        match found {
            FoundRows::Declined => {
                rare!("a batch of reads had to lock its keys");
                return self.batches.remove(&number).map(|it| it.batch);
            }
            FoundRows::Peeked(_) if part.found.is_some() => {}
            FoundRows::Peeked(_) => {
                part.found = Some(found);
                if open.parts.values().all(|it| it.found.is_some()) {
                    open.ask(number, ours, cx);
                }
            }
            FoundRows::Read(_) => {
                part.found = Some(found);
                if let Some(reads) = open.rows() {
                    rare!("a batch of reads was served without the log");
                    let receipt = Receipt { reads, ..Receipt::default() };
                    cx.reply(open.batch.caller, Response::Final(Ok(receipt)));
                    self.batches.remove(&number);
                }
            }
        }
        None
    }

    /// `round` asks for a round of ReadIndex, and `index` is the commit index.
    pub fn receive_question(
        &mut self,
        question: RowsQuestion,
        round: impl FnOnce() -> u64,
        index: LogIndex,
        state: &RaftGroupState,
        ours: LetterSource,
        cx: &mut Context,
    ) {
        if matches!(question.step, RowsStep::Peek) {
            let version = |key| state.version_of(&key);
            let peeked = PeekedRows::new(question.keys().map(version).collect(), state);
            question.answer(FoundRows::Peeked(peeked), ours, cx);
        } else if self.questions.len() < QUESTIONS_MAX {
            let gives_up_at = cx.now.instant + TIMEOUT;
            self.questions.push_back(WaitingQuestion {
                round: round(),
                index,
                gives_up_at,
                question,
            });
        } else {
            question.decline(ours, cx);
        }
    }

    /// Whether a question no longer waits for a round.
    pub fn has_confirmed(&self, round: u64) -> bool {
        self.questions.front().is_some_and(|it| it.round <= round)
    }

    /// Answers the questions whose rounds have ended.
    pub fn serve(
        &mut self,
        (round, applied): (u64, LogIndex),
        state: &RaftGroupState,
        time: ReadTime,
        ours: LetterSource,
        cx: &mut Context,
    ) {
        while self.questions.front().is_some_and(|it| it.round <= round && it.index <= applied) {
            let question = self.questions.pop_front().expect("it is there").question;
            let found = question.read(state, time).map_or(FoundRows::Declined, FoundRows::Read);
            question.answer(found, ours, cx);
        }
    }

    /// Returns the batches that have waited too long, and must lock their keys.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<ReadingBatch> {
        self.questions.retain(|it| now < it.gives_up_at);
        let overdue = self.batches.iter().filter(|(_, it)| now >= it.gives_up_at);
        let overdue = Vec::from_iter(overdue.map(|(&number, _)| number));
        overdue.iter().filter_map(|it| Some(self.batches.remove(it)?.batch)).collect()
    }

    pub fn refuse(self, refusal: &NotAttempted, cx: &mut Context) {
        self.batches.into_values().for_each(|it| cx.refuse(it.batch.caller, refusal.clone()));
    }
}

impl OpenBatch {
    /// Asks every group for its next step.
    fn ask(&self, batch: BatchNumber, source: LetterSource, cx: &mut Context) {
        let is_alone = self.parts.len() == 1;
        for (&group, Part { keys, found }) in &self.parts {
            // One key's value is no more than a get returns.
            let is_get = is_alone && keys.len() == 1;
            let bytes_max = if is_get { usize::MAX } else { BYTES_MAX / self.parts.len() };
            let step = match found {
                Some(FoundRows::Peeked(it)) => {
                    RowsStep::Read { peeked: Some(it.clone()), bytes_max }
                }
                _ if is_alone => RowsStep::Read { peeked: None, bytes_max },
                _ => RowsStep::Peek,
            };
            let keys = keys.iter().map(|(_, key)| (key.table, key.bytes.clone())).collect();
            let question = RowsQuestion { source, batch, keys, step };
            let path = routes::choose_path(source.from, group, false, cx);
            send(path, group, PeerMessage::RowsQuestion(question.into()), cx);
        }
    }

    /// The rows in the batch's order, once every group has read its own.
    fn rows(&self) -> Option<Vec<Option<Row>>> {
        let read = self.parts.values().map(|part| match &part.found {
            Some(FoundRows::Read(rows)) => Some(part.keys.iter().map(|it| it.0).zip(rows)),
            _ => None,
        });
        let by_place = BTreeMap::from_iter(read.collect::<Option<Vec<_>>>()?.into_iter().flatten());
        Some(by_place.into_values().cloned().collect())
    }
}

impl PeekedRows {
    fn new(versions: Vec<Option<Version>>, state: &RaftGroupState) -> Self {
        let entry = versions.contains(&None).then(|| Applier::last_applied_of(state));
        Self { versions, entry }
    }
}

impl RowsQuestion {
    pub fn decline(&self, ours: LetterSource, cx: &mut Context) {
        self.answer(FoundRows::Declined, ours, cx);
    }

    fn answer(&self, found: FoundRows, source: LetterSource, cx: &mut Context) {
        let answer = RowsAnswer { source, batch: self.batch, found };
        let LetterSource { from: home, origin, relayed, .. } = self.source;
        let detour = relayed.then(|| routes::choose_path(source.from, home, false, cx).1).flatten();
        send((Some(origin), detour), home, PeerMessage::RowsAnswer(answer.into()), cx);
    }

    fn keys(&self) -> impl Iterator<Item = RowKey> {
        self.keys.iter().map(|(table, bytes)| RowKey { table: *table, bytes: bytes.clone() })
    }

    fn read(&self, state: &RaftGroupState, time: ReadTime) -> Option<Vec<Option<Row>>> {
        let RowsStep::Read { peeked, bytes_max } = &self.step else { return None };
        let (mut rows, mut room) = (Vec::new(), *bytes_max);
        for key in self.keys() {
            // A get passes over later intents. Here, one of them may precede a write to another key.
            let LocalRead::Found(row) = state.get(&key, state.position(), time) else {
                return None;
            };
            room = room.checked_sub(row.as_ref().map_or(0, |it| it.value.len()))?;
            rows.push(row);
        }
        let versions = rows.iter().map(|row| row.as_ref().map(|it| it.version)).collect();
        peeked.as_ref().is_none_or(|it| *it == PeekedRows::new(versions, state)).then_some(rows)
    }
}

fn send((node, detour): Path, to: RaftGroupId, message: PeerMessage, cx: &mut Context) {
    if let Some(detour) = detour {
        cx.send(detour, to.into(), message.clone());
    }
    if let Some(node) = node {
        cx.send(node, to.into(), message);
    }
}
