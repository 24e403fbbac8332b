//! Drives [`kore_bank`]: transfers, and scans that must each see one instant of them.
//!
//! It stands in for the node that takes cuts, and runs the real [`SnapshotCut`]. Unlike that node it
//! takes several at once, probes nothing first, and delays some steps until their pauses have ended.

use std::time::Duration;

use kore_bank::{BalancesFrom, Bank, TransferId};
use kore_control::MetadataChange;
use kore_model::{
    Catalog, Invalid, Name, PageMerge, PartitionId, Request, RequestId, Response, Retention, Scan,
    ScanDetail, ScanPage, ScanView, ScannedRow, SnapshotAnswer, SnapshotId, TotalsMerge, limits,
};
use kore_node::{CutProgress, SnapshotCut};

use crate::aside::AsideCalls;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, Time, World};

const TABLE: Name = Name::new_static("bank");
const STREAM: Name = Name::new_static("postings");
/// The bank of each reader.
const READERS: [usize; 3] = [0, 0, 1];
const ID_KEEP: Duration = Duration::from_secs(3600);
const TIMEOUT: Duration = Duration::from_secs(1);
/// Once the faults are over, every reader must finish a scan within this.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct SnapshotScans {
    rng: SimRng,
    banks: [Bank; 2],
    next_transfer: Time,
    readers: [Reader; READERS.len()],
    calls: AsideCalls<Purpose>,
    pub completed: u64,
    acknowledged: u64,
}

#[derive(Clone, Copy)]
enum Purpose {
    Transfer(usize, TransferId),
    /// A reader, the number of its round, and which of the round's requests this is.
    Read(usize, u64, usize),
}

#[derive(Default)]
struct Reader {
    stage: Stage,
    began: Time,
    rows: Vec<ScannedRow>,
    round: u64,
    answers: Vec<Option<Response>>,
    /// When the round ends, even if some answers are missing.
    deadline: Time,
    completed: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Cutting(SnapshotCut),
    Reading(Scan),
    /// It reads one bank in key order, and has this much of the scan's next page.
    Merging(Scan, Box<PageMerge>),
    /// The two banks' rows together must be as many as the snapshot's count says.
    Counting(SnapshotId),
    /// The rows of a snapshot have been checked, and its sum must agree with them.
    Adding(BalancesFrom, Scan, Box<TotalsMerge>),
    /// So must a filtered scan, which has found these rows so far.
    Filtering(BalancesFrom, Scan, Vec<ScannedRow>),
}

impl SnapshotScans {
    pub fn new(seed: u64, world: &mut World) -> Judgement<Self> {
        let partitions = world.cluster.map().settings.partitions;
        let (name, retention) = (STREAM, Retention::default());
        let stream = MetadataChange::CreateStream { name, partitions: None, retention };
        let table = match seed % 2 {
            0 => MetadataChange::CreateTable { name: TABLE },
            _ => MetadataChange::CreateOrderedTable { table: TABLE, changes: None },
        };
        for create in [table, stream] {
            let response = world.alter_cluster(create, CALL_TIMEOUT)?;
            require!(matches!(response, Response::Changed { .. }), "no bank: {response:?}");
        }
        world.expect("the bank is in the map", |it| {
            it.cluster.map().catalog.stream(&STREAM).is_ok()
        })?;
        world.changes.other_streams.push(world.cluster.map().catalog.streams[&STREAM].id);
        Ok(Self {
            rng: SimRng::new(seed.rotate_left(40) ^ 7),
            banks: Bank::pair(&TABLE, &STREAM, partitions),
            next_transfer: Time::ZERO,
            readers: Default::default(),
            calls: AsideCalls::default(),
            completed: 0,
            acknowledged: 0,
        })
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) -> Judgement {
        self.take_answers(world);
        if world.now() >= self.next_transfer {
            self.transfer(world);
        }
        for number in 0..READERS.len() {
            let Reader { answers, deadline, stage, .. } = &self.readers[number];
            let is_answered =
                !matches!(stage, Stage::Resting) && answers.iter().all(Option::is_some);
            if is_answered || world.now() >= *deadline {
                self.end_round(number, world)?;
            }
        }
        self.calls.send_due(world, &mut self.rng);
        Ok(())
    }

    /// Every fault is over, so each reader must finish another scan while the transfers go on.
    pub fn judge(&mut self, world: &mut World) -> Judgement {
        let deadline = world.now() + SETTLE_TIMEOUT;
        // The faults may have let none commit, and scans would then show nothing.
        while self.acknowledged == 0 {
            require!(world.now() < deadline, "no transfer commits");
            world.step()?;
            self.act(world)?;
        }
        self.readers.iter_mut().for_each(|reader| reader.completed = 0);
        while let Some(late) = self.readers.iter().position(|reader| reader.completed == 0) {
            require!(world.now() < deadline, "reader {late} can finish no scan");
            world.step()?;
            self.act(world)?;
        }
        Ok(())
    }

    /// Transfers are dense while a snapshot is being taken, because only those can race with it.
    fn transfer(&mut self, world: &mut World) {
        let is_taking = |reader: &Reader| match &reader.stage {
            Stage::Cutting(_) => true,
            Stage::Reading(scan) => scan.view == ScanView::NewSnapshot,
            Stage::Resting => reader.deadline < world.now() + Duration::from_millis(60),
            // Rows that move between the pages of a sum must count once.
            Stage::Adding(..) => true,
            Stage::Merging(..) | Stage::Counting(_) | Stage::Filtering(..) => false,
        };
        let is_dense = self.readers.iter().any(is_taking);
        let bank = self.rng.within(0..self.banks.len());
        let (id, batch) = self.banks[bank].draw(world.now(), self.rng.inner());
        let batch =
            batch.with_id(RequestId::undated(format!("transfer {bank} {id:?}").into(), ID_KEEP));
        self.calls.send_at(world.now(), Request::Batch(batch), Purpose::Transfer(bank, id), world);
        let gap = if is_dense { 50..20_000 } else { 1000..60_000 };
        self.next_transfer = world.now() + self.rng.micros(gap);
        world.set_timer(self.next_transfer);
    }

    fn take_answers(&mut self, world: &World) {
        for answer in self.calls.take_answers(world) {
            match answer {
                (Purpose::Transfer(bank, id), Response::Final(Ok(_))) => {
                    self.banks[bank].acknowledge(id, world.now());
                    self.acknowledged += 1;
                }
                (Purpose::Read(reader, round, nth), response)
                    if self.readers[reader].round == round =>
                {
                    self.readers[reader].answers[nth] = Some(response)
                }
                _ => {}
            }
        }
    }

    fn end_round(&mut self, number: usize, world: &mut World) -> Judgement {
        let (reader, bank) = (&mut self.readers[number], &self.banks[READERS[number]]);
        let catalog = &world.cluster.map().catalog;
        let mut answers = std::mem::take(&mut reader.answers);
        let limit = self.rng.pick(&[20, 200, 0]);
        let selection = match reader.began.as_millis() % 4 {
            turn @ (0 | 1) => bank.range(turn == 0),
            _ => bank.scan(),
        };
        let first_page = Scan { limit, lease: limits::SNAPSHOT_LEASE_MIN, ..selection };
        let merging =
            |it: Scan| Stage::Merging(it.clone(), PageMerge::new(it, catalog.layout()).into());
        let is_expired =
            answers.contains(&Some(Response::NotAttempted(Invalid::SnapshotExpired.into())));
        reader.stage = match std::mem::take(&mut reader.stage) {
            _ if is_expired => Stage::Resting,
            Stage::Resting => {
                (reader.began, reader.rows) = (world.now(), Vec::new());
                match &first_page.routing_key {
                    Some(key) => Stage::Reading(Scan {
                        partition: catalog.partition_of_key(key),
                        ..first_page
                    }),
                    None => {
                        let (id, tables) =
                            (SnapshotId(self.rng.bits()), vec![(TABLE, first_page.lease)]);
                        let round_trip = self.rng.millis(1..100);
                        Stage::Cutting(SnapshotCut::new(id, tables, catalog.layout(), round_trip))
                    }
                }
            }
            Stage::Cutting(cut) => {
                match cut.advance(&Vec::from_iter(answers.into_iter().map(step_answer))) {
                    CutProgress::Next(cut) => Stage::Cutting(cut),
                    CutProgress::Ended { snapshot: Some(id), .. } if first_page.to.is_some() => {
                        merging(Scan { view: ScanView::Snapshot(id), ..first_page })
                    }
                    // The other bank's rows are read too, for the count.
                    CutProgress::Ended { snapshot: Some(id), .. } => Stage::Reading(Scan {
                        view: ScanView::Snapshot(id),
                        prefix: "".into(),
                        ..first_page
                    }),
                    CutProgress::Ended { snapshot: None, .. } => Stage::Resting,
                }
            }
            Stage::Reading(scan) => match answers.pop().and_then(page) {
                Some(page) => {
                    let view = page.snapshot.map_or(scan.view, ScanView::Snapshot);
                    let next = PartitionId(scan.partition.0 + 1);
                    reader.rows.extend(page.rows);
                    match (page.is_done, view) {
                        (false, _) => Stage::Reading(Scan { view, cursor: page.cursor, ..scan }),
                        _ if scan.routing_key.is_some() => {
                            self.completed += 1;
                            reader.finish(bank, &scan)?
                        }
                        (true, ScanView::Snapshot(id)) if next.0 == catalog.partitions => {
                            Stage::Counting(id)
                        }
                        (true, _) => {
                            Stage::Reading(Scan { partition: next, cursor: "".into(), ..scan })
                        }
                    }
                }
                None => Stage::Reading(scan),
            },
            Stage::Merging(scan, mut merge) => {
                let asked: Vec<_> = merge.requests().map(|it| it.partition).collect();
                for (partition, answer) in asked.into_iter().zip(answers) {
                    page(answer).into_iter().for_each(|it| merge.add(partition, it));
                }
                // A node ends a page early if its caller's time runs short.
                let is_late = merge.requests().next().is_some() && !self.rng.percent(75);
                merge.end_round(is_late);
                if merge.requests().next().is_some() {
                    Stage::Merging(scan, merge)
                } else {
                    let page = merge.finish();
                    reader.rows.extend(page.rows);
                    self.completed += u64::from(page.is_done);
                    match page.is_done {
                        true => reader.finish(bank, &scan)?,
                        false => merging(Scan { cursor: page.cursor, ..scan }),
                    }
                }
            }
            Stage::Counting(id) => {
                match answers.into_iter().map(page).collect::<Option<Vec<_>>>() {
                    Some(pages) => {
                        let (count, rows) =
                            (pages.iter().map(|it| it.count).sum::<u64>(), reader.rows.len());
                        require!(
                            count == rows as u64,
                            "a snapshot has {rows} rows, and counts {count}"
                        );
                        for bank in &self.banks {
                            let own = reader
                                .rows
                                .iter()
                                .filter(|it| it.key.starts_with(&bank.scan().prefix));
                            bank.check(reader.began, &Vec::from_iter(own.cloned()))
                                .map_err(Violation)?;
                        }
                        (reader.completed, self.completed) =
                            (reader.completed + 1, self.completed + 1);
                        let least = self.rng.pick(&[None, None, Some(-500), Some(1)]);
                        let (query, view) = (BalancesFrom(least), ScanView::Snapshot(id));
                        let limit = rows as u32 / catalog.layout().group_count() / 3 + 1;
                        let mut scan = query.filter(Scan { view, limit, ..Scan::new(TABLE) });
                        match self.rng.within(0..4) {
                            0 => Stage::Filtering(query, scan, Vec::new()),
                            1 => Stage::Resting,
                            _ => {
                                (scan.detail, scan.query.sums) =
                                    (ScanDetail::Totals, vec!["".into()]);
                                Stage::adding(query, scan, catalog)
                            }
                        }
                    }
                    None => Stage::Counting(id),
                }
            }
            // Each round is a page, so all that has been added up passes through a cursor.
            Stage::Adding(query, scan, mut merge) => {
                let asked: Vec<_> = merge.requests().map(|it| it.partition).collect();
                for (partition, answer) in asked.into_iter().zip(answers) {
                    page(answer).map(|it| merge.add(partition, it));
                }
                match merge.finish() {
                    ScanPage { totals: Some(totals), .. } => {
                        query.check_totals(&reader.rows, &totals).map_err(Violation)?;
                        tracing::debug!(target: "rare", "a sum was checked");
                        Stage::Resting
                    }
                    ScanPage { cursor, .. } => {
                        Stage::adding(query, Scan { cursor, ..scan }, catalog)
                    }
                }
            }
            Stage::Filtering(query, mut scan, mut found) => {
                if let Some(page) = answers.pop().and_then(page) {
                    found.extend(page.rows);
                    scan.partition.0 += u32::from(page.is_done);
                    scan.cursor = if page.is_done { "".into() } else { page.cursor };
                }
                if scan.partition.0 < catalog.partitions {
                    Stage::Filtering(query, scan, found)
                } else {
                    query.check_rows(&reader.rows, &found).map_err(Violation)?;
                    tracing::debug!(target: "rare", "a filter was checked");
                    Stage::Resting
                }
            }
        };
        self.begin_round(number, world);
        Ok(())
    }

    fn begin_round(&mut self, number: usize, world: &mut World) {
        let partitions = (0..world.cluster.map().settings.partitions).map(PartitionId);
        let (requests, timeout): (Vec<_>, _) = match &self.readers[number].stage {
            Stage::Resting => (Vec::new(), self.rng.millis(100..1500)),
            Stage::Cutting(cut) => {
                let steps = cut.round().iter().map(|it| Request::Snapshot(it.clone().into()));
                (steps.collect(), cut.timeout().min(TIMEOUT))
            }
            Stage::Reading(scan) | Stage::Filtering(_, scan, _) => {
                (vec![Request::Scan(scan.clone().into())], TIMEOUT)
            }
            Stage::Adding(.., merge) => {
                (merge.requests().map(|it| Request::Scan(it.into())).collect(), TIMEOUT)
            }
            Stage::Merging(_, merge) => {
                (merge.requests().map(|it| Request::Scan(it.clone().into())).collect(), TIMEOUT)
            }
            &Stage::Counting(id) => {
                let count = Scan {
                    view: ScanView::Snapshot(id),
                    ..Scan::new(TABLE).with_detail(ScanDetail::Count)
                };
                let counts = partitions.map(|partition| Scan { partition, ..count.clone() });
                (counts.map(|it| Request::Scan(it.into())).collect(), TIMEOUT)
            }
        };
        let spread = self.rng.pick(&[100, 100, 1000, 1000, 10_000, 10_000, 30_000, 500_000]);
        let reader = &mut self.readers[number];
        (reader.round, reader.answers) = (reader.round + 1, vec![None; requests.len()]);
        reader.deadline = world.now() + timeout + Duration::from_micros(spread);
        world.set_timer(reader.deadline);
        for (nth, request) in requests.into_iter().enumerate() {
            let purpose = Purpose::Read(number, self.readers[number].round, nth);
            let due = world.now() + self.rng.micros(10..spread);
            self.calls.send_at(due, request, purpose, world);
        }
    }
}

impl Stage {
    fn adding(query: BalancesFrom, scan: Scan, catalog: &Catalog) -> Self {
        let merge = TotalsMerge::new(scan.clone(), catalog.layout()).expect("the cursor is ours");
        Self::Adding(query, scan, merge.into())
    }
}

impl Reader {
    /// Checks a scan of one bank in one order.
    fn finish(&mut self, bank: &Bank, scan: &Scan) -> Judgement<Stage> {
        kore_bank::check_order(scan, &self.rows).map_err(Violation)?;
        bank.check(self.began, &self.rows).map_err(Violation)?;
        self.completed += 1;
        Ok(Stage::Resting)
    }
}

pub fn step_answer(response: Option<Response>) -> Option<SnapshotAnswer> {
    if let Response::Snapshot(answer) = response? { Some(*answer) } else { None }
}

fn page(response: Option<Response>) -> Option<ScanPage> {
    if let Response::Scanned(page) = response? { Some(*page) } else { None }
}
