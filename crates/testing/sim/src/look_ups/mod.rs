//! Drives [`model`]: batches of orders, and look-ups whose pages must each see one instant of them.
//!
//! It stands in for the node that merges a look-up, and runs the real [`LookUp`] and [`SnapshotCut`]. The
//! requests of one round go out at different times, to any host that believes it leads. One of the two
//! indexes is dropped and defined anew again and again.

mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{
    IndexDefinition, IndexStamps, Invalid, LookUp, LookUpProgress, Name, NotAttempted, Request,
    RequestId, Response, Scan, ScannedRow, SnapshotId, limits,
};
use kore_node::{CutProgress, SnapshotCut};
use kore_partition::rare;

use self::model::{BY_MERCHANT, BY_STATUS, Orders, Place, Question, TABLE};
use crate::aside::AsideCalls;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::snapshot_scans::step_answer;
use crate::{CALL_TIMEOUT, Time, World};

const READERS: usize = 2;
const ID_KEEP: Duration = Duration::from_secs(3600);
/// A reader gives up on a page after this, as a node does.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
const ROUND_TIMEOUT: Duration = Duration::from_millis(500);
/// Once the faults are over, the pages that are due must come within this.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct LookUps {
    rng: SimRng,
    orders: Orders,
    calls: AsideCalls<Purpose>,
    readers: [Reader; READERS],
    stamps: BTreeMap<Option<Name>, IndexStamps>,
    next_batch: Time,
    next_definition: Time,
    /// Set once nothing is written. Each reader then reads a whole index, which must have all that was
    /// acknowledged before this time.
    quiet_since: Option<Time>,
    pub pages: u64,
}

#[derive(Clone, Copy)]
enum Purpose {
    Batch(Option<usize>),
    /// A reader, the number of its round, and which of the round's requests this is.
    Read(usize, u64, usize),
}

#[derive(Default)]
struct Reader {
    page: Option<OpenPage>,
    round: u64,
    answers: Vec<Option<Response>>,
    /// When the round ends, even if some answers are missing.
    deadline: Time,
    has_finished: bool,
}

struct OpenPage {
    question: Question,
    definition: IndexDefinition,
    /// The last row of the page before.
    after: Option<Place>,
    /// The earlier pages' rows, if nothing is written.
    rows: Vec<ScannedRow>,
    began: Time,
    look_up: LookUp,
    cut: Option<SnapshotCut>,
}

impl LookUps {
    pub fn new(seed: u64, world: &mut World) -> Judgement<Self> {
        let index = MetadataChange::CreateIndex {
            table: TABLE,
            name: BY_MERCHANT,
            definition: model::by_merchant(),
        };
        for create in [MetadataChange::CreateTable { name: TABLE }, index] {
            let response = world.alter_cluster(create, CALL_TIMEOUT)?;
            require!(matches!(response, Response::Changed { .. }), "no index: {response:?}");
        }
        world
            .expect("the index is in the map", |it| !it.cluster.map().catalog.indexes.is_empty())?;
        Ok(Self::of(Orders::default(), SimRng::new(seed.rotate_left(44) ^ 13)))
    }

    fn of(orders: Orders, rng: SimRng) -> Self {
        let (calls, readers, stamps, next_batch, next_definition) = Default::default();
        Self {
            rng,
            orders,
            calls,
            readers,
            stamps,
            next_batch,
            next_definition,
            quiet_since: None,
            pages: 0,
        }
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) -> Judgement {
        for (purpose, response) in self.calls.take_answers(world) {
            match (purpose, response) {
                (Purpose::Batch(number), Response::Final(Ok(_))) => {
                    let number = number.ok_or(Violation("a failed condition committed".into()))?;
                    self.orders.acknowledge(number, world.now());
                }
                (Purpose::Read(reader, round, nth), it) if self.readers[reader].round == round => {
                    self.readers[reader].answers[nth] = Some(it);
                }
                _ => {}
            }
        }
        if self.quiet_since.is_none() {
            self.write(world);
        }
        for number in 0..READERS {
            let Reader { page, answers, deadline, .. } = &self.readers[number];
            if world.now() >= *deadline || (page.is_some() && answers.iter().all(Option::is_some)) {
                let is_refused =
                    answers.iter().any(|it| matches!(it, Some(Response::NotAttempted(_))));
                self.readers[number].page = self.end_round(number, world)?;
                self.begin_round(number, is_refused, world);
            }
        }
        self.calls.send_due(world, &mut self.rng);
        Ok(())
    }

    /// Every fault is over, so each reader must get a page while the batches go on. Once those have
    /// stopped, each index must have exactly its rows.
    pub fn judge(&mut self, world: &mut World) -> Judgement {
        self.next_definition = Time::MAX;
        self.finish_readers(world)?;
        // A batch that is still on its way commits or fails within its timeout.
        world.run_for(CALL_TIMEOUT)?;
        world.recover()?;
        self.judge_copy(world.now(), world)
    }

    /// Reads each index whole, in a cluster at rest that must have all that was acknowledged before `since`.
    pub fn judge_copy(&mut self, since: Time, world: &mut World) -> Judgement {
        let mut quiet = Self::of(self.orders.clone(), self.rng.fork());
        quiet.quiet_since = Some(since);
        quiet.finish_readers(world)
    }

    fn finish_readers(&mut self, world: &mut World) -> Judgement {
        self.readers.iter_mut().for_each(|reader| reader.has_finished = false);
        let deadline = world.now() + SETTLE_TIMEOUT;
        while !self.readers.iter().all(|reader| reader.has_finished) {
            require!(world.now() < deadline, "a reader can finish no look-up");
            world.step()?;
            self.act(world)?;
        }
        Ok(())
    }

    /// Batches come in spells, some dense enough that a look-up needs a snapshot.
    fn write(&mut self, world: &mut World) {
        let now = world.now();
        if now >= self.next_batch {
            let (number, batch) = self.orders.draw(now, &mut self.rng);
            let id = RequestId::undated(format!("order {}", self.rng.bits()).into(), ID_KEEP);
            self.calls.send_at(
                now,
                Request::Batch(batch.with_id(id)),
                Purpose::Batch(number),
                world,
            );
            let is_dense = now.as_secs().is_multiple_of(3);
            self.next_batch =
                now + self.rng.micros(if is_dense { 100..20_000 } else { 1000..200_000 });
            world.set_timer(self.next_batch);
        }
        if now >= self.next_definition {
            let (table, name) = (TABLE, BY_STATUS);
            let (change, rest) = match world.cluster.map().catalog.index(&table, &name) {
                Ok(_) => (MetadataChange::DropIndex { table, name }, 1..200),
                Err(_) => {
                    let definition = model::by_status(self.rng.percent(50));
                    (MetadataChange::CreateIndex { table, name, definition }, 500..6000)
                }
            };
            world.begin_alter_cluster(0, change, ROUND_TIMEOUT);
            self.next_definition = now + self.rng.millis(rest);
        }
    }

    /// Returns the page that the reader goes on with.
    fn end_round(&mut self, number: usize, world: &World) -> Judgement<Option<OpenPage>> {
        let reader = &mut self.readers[number];
        let (answers, now) = (std::mem::take(&mut reader.answers), world.now());
        let Some(mut page) = reader.page.take() else { return Ok(Some(self.ask(number, world)?)) };
        let expired = Some(Response::NotAttempted(Invalid::SnapshotExpired.into()));
        if now > page.began + PAGE_TIMEOUT || answers.contains(&expired) {
            return Ok(None);
        }
        if let Some(cut) = page.cut.take() {
            match cut.advance(&Vec::from_iter(answers.into_iter().map(step_answer))) {
                CutProgress::Next(cut) => page.cut = Some(cut),
                CutProgress::Ended { snapshot: Some(id), .. } => {
                    rare!("a look-up read a snapshot");
                    page.look_up.read_snapshot(id);
                }
                CutProgress::Ended { snapshot: None, .. } => return Ok(None),
            }
            return Ok(Some(page));
        }
        let asked = Vec::from_iter(page.look_up.requests().map(|it| it.partition));
        for (partition, answer) in asked.into_iter().zip(answers) {
            match answer {
                Some(Response::Scanned(part))
                    if page.look_up.add(partition, *part.clone()).is_err() =>
                {
                    rare!("a look-up met another definition of its index");
                    return Ok(None);
                }
                Some(Response::NotAttempted(NotAttempted::IndexBuilding { .. })) => {
                    rare!("a look-up met an index that was not whole");
                }
                _ => {}
            }
        }
        match page.look_up.end_round(self.rng.percent(10)) {
            LookUpProgress::NextRound => {}
            LookUpProgress::NeedsSnapshot => {
                let (id, layout) = (SnapshotId(self.rng.bits()), world.cluster.map().layout());
                let tables = vec![(TABLE, limits::SNAPSHOT_LEASE_MIN)];
                page.cut = Some(SnapshotCut::new(id, tables, layout, self.rng.millis(1..100)));
            }
            LookUpProgress::Complete => return self.check(number, page, world),
        }
        Ok(Some(page))
    }

    /// Begins a new look-up.
    fn ask(&mut self, number: usize, world: &World) -> Judgement<OpenPage> {
        let catalog = &world.cluster.map().catalog;
        let first = catalog.index(&TABLE, &BY_MERCHANT).map_err(|it| Violation(it.to_string()))?;
        let second = catalog.index(&TABLE, &BY_STATUS).ok().filter(|_| number == 0);
        let is_paid = second.map(|it| *it == model::by_status(true));
        let question = match self.quiet_since {
            Some(_) => Question::all(is_paid, self.rng.pick(&[7, 1000])),
            None => Question::draw(is_paid, &mut self.rng),
        };
        let definition = second.unwrap_or(first).clone();
        let (look_up, began) = (self.look_up(question.scan(), &definition, world), world.now());
        Ok(OpenPage {
            question,
            definition,
            after: None,
            rows: Vec::new(),
            began,
            look_up,
            cut: None,
        })
    }

    fn look_up(&self, scan: Scan, definition: &IndexDefinition, world: &World) -> LookUp {
        let stamps = self.stamps.get(&scan.query.index).cloned().unwrap_or_default();
        LookUp::new(scan, definition, world.cluster.map().layout(), stamps).expect("it is valid")
    }

    /// Checks a complete page, and returns the next one, if the reader goes on.
    fn check(
        &mut self,
        number: usize,
        mut open: OpenPage,
        world: &World,
    ) -> Judgement<Option<OpenPage>> {
        let (scan, now) = (open.question.scan(), world.now());
        self.stamps.insert(scan.query.index.clone(), open.look_up.stamps().clone());
        let page = open.look_up.finish();
        require!(page.rows.len() <= scan.rows_max(), "a page is over its limit");
        // After any other page, the model does not know where the cursor is.
        let mut goes_on = page.rows.len() == scan.rows_max() && self.rng.percent(60);
        open.rows.extend(page.rows);
        if self.quiet_since.is_none() || page.is_done {
            let (asked, times) =
                ((&open.question, open.after), self.quiet_since.unwrap_or(open.began)..now);
            open.after =
                self.orders.check(asked, (&std::mem::take(&mut open.rows), page.is_done), times)?;
            self.readers[number].has_finished = true;
            self.pages += 1;
        } else {
            goes_on = true;
        }
        let look_up = self.look_up(Scan { cursor: page.cursor, ..scan }, &open.definition, world);
        Ok((goes_on && !page.is_done).then_some(OpenPage { look_up, began: now, ..open }))
    }

    fn begin_round(&mut self, number: usize, was_refused: bool, world: &mut World) {
        let reader = &mut self.readers[number];
        let (requests, timeout): (Vec<_>, _) = match &reader.page {
            None => (Vec::new(), self.rng.millis(1..300)),
            Some(OpenPage { cut: Some(cut), .. }) => {
                let steps = cut.round().iter().map(|it| Request::Snapshot(it.clone().into()));
                (steps.collect(), cut.timeout().min(ROUND_TIMEOUT))
            }
            Some(OpenPage { look_up, .. }) => (
                look_up.requests().map(|it| Request::Scan(it.clone().into())).collect(),
                ROUND_TIMEOUT,
            ),
        };
        let start = world.now() + if was_refused { self.rng.millis(5..50) } else { Duration::ZERO };
        let spread = self.rng.pick(&[100, 1000, 10_000, 30_000]);
        (reader.round, reader.answers) = (reader.round + 1, vec![None; requests.len()]);
        reader.deadline = start + timeout + Duration::from_micros(spread);
        world.set_timer(reader.deadline);
        for (nth, request) in requests.into_iter().enumerate() {
            let due = start + self.rng.micros(10..spread);
            self.calls.send_at(due, request, Purpose::Read(number, reader.round, nth), world);
        }
    }
}
