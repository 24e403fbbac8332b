//! The workload: payments, transfers, timers and reads, sent with every kind of retry.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_client::{
    Batch, Client, ClientBuilder, Event, Inspection, Key, RequestId, Retention, Start,
    StreamPartition, TryStreamExt,
};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::history::{
    ACCOUNTS, Answer, Cell, Delivery, Edit, EndOffset, OPENING_BALANCE, Op, SECOND, TIMEOUT, Verb,
    now,
};
use crate::kafka::{Producer, TOPIC};
use crate::raw::RawClient;
use crate::recorder::{CHANGES, Recorder, STREAM, TABLE, key, published};
use crate::side::{GROWING, Side};

const REGISTERS: u64 = 300;
const HOT_REGISTERS: u64 = 8;
const TOTALS: u64 = 8;
/// Clients that write. As many again only read, so that they are slow to hear of a new leader.
const CLIENTS: usize = 4;

pub struct Load {
    pub recorder: Arc<Recorder>,
    pub partitions: u32,
    pub side: Side,
    clients: Vec<Client>,
    raw: Option<RawClient>,
    /// A sample of earlier batches, to be sent again much later.
    earlier: Mutex<Vec<(usize, Batch)>>,
    is_over: AtomicBool,
}

pub struct Running {
    pub load: Arc<Load>,
    workers: JoinSet<()>,
    tails: JoinSet<()>,
}

pub async fn start(
    builder: &ClientBuilder,
    seeds: &[String],
    raw_addresses: &[String],
    writers: usize,
) -> Result<Running> {
    let mut clients = Vec::new();
    for _ in 0..2 * CLIENTS {
        let client = builder.clone().connect(seeds).await?;
        clients.push(client.with_timeout(Duration::from_micros(TIMEOUT)));
    }
    let admin = clients[0].with_timeout(Duration::from_secs(30));
    admin.create_table_with_changes(TABLE, CHANGES, Retention::default()).await?;
    admin.create_stream(STREAM, None, Retention::default()).await?;
    let partitions = admin.stream(&STREAM.into()).await?.partitions;
    let (recorder, earlier, is_over): (Arc<Recorder>, _, _) = Default::default();
    let raw = (!raw_addresses.is_empty()).then(|| RawClient::new(raw_addresses, recorder.clone()));
    let side = Side::new(clients[0].clone(), recorder.clone());
    side.create(GROWING, 1, Retention::default()).await?;
    let load = Arc::new(Load { recorder, partitions, side, clients, raw, earlier, is_over });

    let writes = (0..ACCOUNTS).map(|n| (Cell::Account(n), Edit::Add(OPENING_BALANCE))).collect();
    let (number, batch) = load.recorder.declare(Op { writes, events: vec![0], ..Op::default() });
    let opened = load.recorder.send(&admin, number, &batch, Verb::Commit).await;
    ensure!(opened.is_committed(), "the accounts were not opened: {opened:?}");

    let mut running = Running { load, workers: JoinSet::new(), tails: JoinSet::new() };
    for writer in 0..writers {
        running.repeat(move |load| async move { load.write(writer).await });
    }
    for reader in 0..writers / 4 {
        running.repeat(move |load| async move { load.read(CLIENTS + reader % CLIENTS).await });
    }
    running.repeat(async |load| load.send_an_earlier_batch().await);
    running.repeat(async |load| load.ask_every_node());
    running.repeat(async |load| load.side.append_to_growing().await);
    for _ in 0..4 {
        running.repeat(async |load| load.side.ask_a_replica_for_the_end().await);
    }
    running.tails.spawn(running.load.side.clone().tail_growing());
    for reader in 0..2 {
        running.tails.spawn(running.load.clone().tail(reader));
    }
    Ok(running)
}

impl Running {
    fn repeat<F: Future<Output = ()> + Send>(
        &mut self,
        step: impl Fn(Arc<Load>) -> F + Send + 'static,
    ) {
        let load = self.load.clone();
        self.workers.spawn(async move {
            while !load.is_over.load(Ordering::Relaxed) {
                step(load.clone()).await;
                sleep(Duration::from_millis(random_range(1..10))).await;
            }
        });
    }

    /// Adds a user who may append to the stream and has no other right.
    pub fn intrude(&mut self, intruder: Client) {
        self.repeat(move |load| {
            let intruder = intruder.clone();
            async move { load.intrude(&intruder).await }
        });
    }

    pub async fn add_kafka_producer(&mut self, brokers: Vec<String>) -> Result<()> {
        self.load.side.create(TOPIC, 1, Retention::default()).await?;
        let producer = Producer::new(self.load.side.clone(), brokers);
        let producer = Arc::new(tokio::sync::Mutex::new(producer));
        self.repeat(move |_| {
            let producer = producer.clone();
            async move { producer.lock().await.step().await }
        });
        Ok(())
    }

    /// Stops the workers, and waits for the last timers to fire and the tails to reach the end.
    pub async fn finish(mut self) -> Arc<Load> {
        self.load.is_over.store(true, Ordering::Relaxed);
        self.workers.join_all().await;
        sleep(Duration::from_secs(6)).await;
        self.tails.shutdown().await;
        self.load
    }
}

impl Load {
    pub fn client(&self) -> &Client {
        &self.clients[random_range(0..CLIENTS)]
    }

    /// Each writer keeps to one kind of batch, so that contention for one kind slows no other.
    async fn write(&self, writer: usize) {
        match writer % 8 {
            0..3 => self.pay().await,
            3..5 => self.overwrite().await,
            5..7 => self.transfer().await,
            _ => self.set_a_timer().await,
        }
    }

    /// An order update. Payments that begin within a millisecond race for one claim.
    async fn pay(&self) {
        let order = register();
        let Some(row) = self.recorder.get(self.client(), order).await else { return };
        let claim = Cell::Claim(now() / 1000);
        let expects = vec![(claim, None), (order, row.map(|it| it.version))];
        let total = (Cell::Total(random_range(0..TOTALS)), Edit::Add(1));
        let writes = vec![(claim, Edit::Put), (order, Edit::Put), total];
        self.submit(Op { expects, writes, events: self.events(), ..Op::default() }).await;
    }

    /// Blind writes, some with a read of a third key, which would show write skew.
    async fn overwrite(&self) {
        let mut writes = vec![(register(), Edit::Put), (register(), Edit::Put)];
        writes.dedup();
        let reads = if random_bool(0.3) { vec![register()] } else { Vec::new() };
        self.submit(Op { reads, writes, events: self.events(), ..Op::default() }).await;
    }

    async fn transfer(&self) {
        let (from, amount) = (random_range(0..ACCOUNTS), random_range(1..25));
        let to = (from + random_range(1..ACCOUNTS)) % ACCOUNTS;
        let add =
            |delta| if random_bool(0.93) { Edit::Escrow(delta) } else { Edit::Bounded(delta) };
        let writes = vec![(Cell::Account(from), add(-amount)), (Cell::Account(to), add(amount))];
        self.submit(Op { writes, events: self.events(), ..Op::default() }).await;
    }

    /// Sets a timer, and half the time tries to cancel it at about the moment when it is due.
    async fn set_a_timer(&self) {
        let (timer, is_cancelled) = (Cell::Timer(rand::random()), random_bool(0.5));
        let ttl = if is_cancelled { SECOND / 20 } else { 3 * SECOND };
        let writes = vec![(timer, Edit::PutFor(ttl))];
        let set = self.submit(Op { writes, events: self.events(), ..Op::default() }).await;
        if is_cancelled && let Answer::Committed { writes, .. } = set {
            sleep(Duration::from_micros(random_range(0..ttl))).await;
            let (expects, writes) = (vec![(timer, writes[0].version)], vec![(timer, Edit::Delete)]);
            self.submit(Op { expects, writes, events: self.events(), ..Op::default() }).await;
        }
    }

    /// The first event chooses the home. Half of all batches have the same one.
    fn events(&self) -> Vec<u32> {
        let partition = || if random_bool(0.5) { 0 } else { random_range(0..self.partitions) };
        (0..if random_bool(0.8) { 1 } else { 3 }).map(|_| partition()).collect()
    }

    async fn submit(&self, op: Op) -> Answer {
        let (number, mut batch) = self.recorder.declare(op);
        batch.id = Some(match random_bool(0.3) {
            true => RequestId::chosen(format!("op-{number}").into(), Duration::from_secs(86_400)),
            false => self.client().generate_id(&batch),
        });
        if random_bool(0.02) {
            self.earlier.lock().push((number, batch.clone()));
        }
        let send = |verb| self.recorder.send(self.client(), number, &batch, verb);
        let rival = async {
            let verb = match random_range(0..100) {
                0..8 => Verb::Commit,
                8..14 => Verb::Cancel,
                14..20 => Verb::Inspect,
                _ => return,
            };
            if random_bool(0.5) {
                sleep(Duration::from_millis(random_range(0..8))).await;
            }
            send(verb).await;
        };
        let first = async {
            match (&self.raw, random_range(0..100)) {
                (Some(raw), 0..3) => raw.commit(number, &batch, &[]).await,
                (Some(raw), 3..35) if batch.reads.is_empty() && batch.events.len() == 1 => {
                    let count = random_range(1..=2);
                    let keys = batch.keys().choose_multiple(&mut rand::rng(), count);
                    let coordinators = Vec::from_iter(keys.iter().map(|it| self.partition(it)));
                    raw.commit(number, &batch, &coordinators).await
                }
                _ => send(Verb::Commit).await,
            }
        };
        let (mut answer, ()) = tokio::join!(first, rival);
        if answer == Answer::Unknown {
            answer = send([Verb::Commit, Verb::Cancel, Verb::Inspect][random_range(0..3)]).await;
        }
        if random_bool(0.05) {
            send(Verb::Inspect).await;
        }
        if answer.is_committed() && random_bool(0.02) {
            let other = batch.clone().append(STREAM, Event::new("0", "another batch"));
            self.recorder.send(self.client(), number, &other, Verb::Reuse).await;
        }
        answer
    }

    fn partition(&self, key: &Key) -> u32 {
        self.clients[0].map().catalog.partition_of_row(key).0
    }

    /// Does not wait, so that a paused node has gets waiting for it when it resumes.
    fn ask_every_node(&self) {
        if let Some(raw) = self.raw.clone() {
            let cell = Cell::Register(random_range(0..HOT_REGISTERS));
            tokio::spawn(raw.get(cell, key(cell), self.partition(&key(cell))));
        }
    }

    async fn send_an_earlier_batch(&self) {
        let count = self.earlier.lock().len();
        if count > 0 {
            let (number, batch) = self.earlier.lock()[random_range(0..count)].clone();
            let verb = [Verb::Commit, Verb::Commit, Verb::Cancel, Verb::Inspect];
            self.recorder.send(self.client(), number, &batch, verb[random_range(0..4)]).await;
        }
    }

    async fn read(&self, client: usize) {
        let client = &self.clients[client];
        let reads: Vec<Cell> = match random_range(0..100) {
            0..76 => vec![register()],
            76 => vec![Cell::Total(random_range(0..TOTALS))],
            77 => vec![Cell::Account(random_range(0..ACCOUNTS))],
            78..84 => vec![Cell::Claim(now() / 1000 - random_range(0..30))],
            84 if random_bool(0.3) => (0..ACCOUNTS).map(Cell::Account).collect(),
            84..88 => (0..4).map(|_| register()).collect(),
            _ => return self.read_an_end_offset(client).await,
        };
        if let [cell] = reads[..] {
            self.recorder.get(client, cell).await;
        } else {
            let (number, batch) = self.recorder.declare(Op { reads, ..Op::default() });
            self.recorder.send(client, number, &batch, Verb::Commit).await;
        }
    }

    async fn read_an_end_offset(&self, client: &Client) {
        let (partition, start) = (random_range(0..self.partitions), now());
        if let Ok(offset) = client.end_offset(STREAM, StreamPartition(partition)).await {
            let read = EndOffset { partition, start, end: now(), offset: offset.0 };
            self.recorder.0.lock().end_offsets.push(read);
        }
    }

    /// A tail that ends is not started again, so the checker finds its deliveries missing.
    async fn tail(self: Arc<Self>, reader: usize) {
        let Ok(mut tail) = self.clients[reader * CLIENTS].tail(STREAM, Start::OLDEST).await else {
            return;
        };
        while let Ok(Some(it)) = tail.try_next().await {
            let (partition, event) = (it.partition.0, published(&it.record));
            let delivery = Delivery { reader, partition, at: now(), event };
            self.recorder.0.lock().deliveries.push(delivery);
        }
    }

    async fn intrude(&self, intruder: &Client) {
        let Some((_, batch)) = self.earlier.lock().last().cloned() else { return };
        let id = batch.id.clone().expect("it was sent with one");
        let (what, is_breach) = match random_range(0..5) {
            0 => ("a get", intruder.get(key(register())).await.is_ok()),
            1 => ("a write", intruder.commit(Batch { id: None, ..batch }).await.is_ok()),
            2 => ("an end offset", intruder.end_offset(CHANGES, StreamPartition(0)).await.is_ok()),
            3 => ("a cancel", matches!(intruder.cancel(id).await, Ok(Ok(_)))),
            _ => ("an inspect", matches!(intruder.inspect(id).await, Ok(Inspection::Committed(_)))),
        };
        let mut history = self.recorder.0.lock();
        history.intrusions += 1;
        history.breaches.extend(is_breach.then(|| what.to_owned()));
    }
}

/// A few registers take much of the load.
fn register() -> Cell {
    Cell::Register(random_range(0..if random_bool(0.15) { HOT_REGISTERS } else { REGISTERS }))
}
