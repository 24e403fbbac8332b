//! What consumer groups cost, on three fresh nodes with 512 partitions.
//!
//! ```sh
//! cargo run --release -p kore-bench --example groups -- target/release/kore
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use kore_client::{Client, Consumer, Error, outcome_of};
use kore_local::{Cluster, Options};
use kore_model::{
    Add, Batch, Event, Generation, Key, Offset, OffsetCommit, Outcome, PartitionCommit, Request,
    Response, Retention, StreamPartition,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

const TIMEOUT: Duration = Duration::from_secs(20);
const STREAM: &str = "payments";
const PARTITIONS: u32 = 512;
const GROUPS: u32 = 300;
const SECONDS: u32 = 4;
const BACKLOG: u64 = 2_000_000;

/// Where a group's positions are.
#[derive(Clone, Copy, Debug)]
enum Layout {
    Together,
    /// As if each were with the events that it counts. Plain puts stand for that, with no fence.
    Apart,
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let binary = std::env::args().nth(1).ok_or("name the `kore` binary")?;
    let cluster = Cluster::start(Options::new(binary))?;
    let client = Client::builder().timeout(TIMEOUT).connect(cluster.addresses()).await?;
    client.create_table("balances").await?;
    client.create_stream(STREAM, None, Retention::default()).await?;
    sleep(Duration::from_secs(2)).await;
    let before = cpu(&client).await;
    sleep(Duration::from_secs(2)).await;
    println!("no groups: {:.2} cores", (cpu(&client).await - before).as_secs_f64() / 2.0);
    for positions in [0, 17, PARTITIONS] {
        save_each_second(&client, Layout::Together, positions).await?;
    }
    rebalance(&client).await?;
    fill(&client).await;
    for members in [1, 8, 64] {
        drain(&client, members).await?;
    }
    for positions in [17, PARTITIONS] {
        save_each_second(&client, Layout::Apart, positions).await?;
    }
    Ok(())
}

impl Layout {
    fn batch(self, group: &str, member: &Consumer, positions: u32, offset: Offset) -> Batch {
        let partitions = (0..positions).map(StreamPartition);
        match self {
            Self::Together => {
                let advance = |partition| PartitionCommit {
                    partition,
                    generation: Generation(1),
                    expected: None,
                    offset,
                };
                let (member, advances) =
                    (member.member().clone(), partitions.map(advance).collect());
                Batch::new().commit_offsets(OffsetCommit {
                    group: group.into(),
                    member,
                    stream: STREAM.into(),
                    partitions: advances,
                })
            }
            Self::Apart => partitions.fold(Batch::new(), |batch, partition| {
                batch.put(Key::new("balances", format!("{group}/{partition}")), offset.to_string())
            }),
        }
    }
}

async fn cpu(client: &Client) -> Duration {
    client.status().await.members.into_iter().flat_map(|it| it.status).map(|it| it.cpu).sum()
}

/// Each group has one member, which reads nothing.
async fn save_each_second(client: &Client, layout: Layout, positions: u32) -> Result<(), Error> {
    let names: Vec<_> =
        (0..GROUPS).map(|number| format!("{layout:?}-{positions}-{number}")).collect();
    let began = Instant::now();
    let members = try_join_all(names.iter().map(|it| client.consumer(it, STREAM).join())).await?;
    let (joining, before, began) =
        (began.elapsed(), cpu(client).await, tokio::time::Instant::now());
    let save = async |(number, (group, member)): (u32, (&String, &Consumer))| {
        let mut latencies = Vec::new();
        for second in 0..SECONDS {
            let due = began + Duration::from_secs(1) * (second * GROUPS + number) / GROUPS;
            sleep_until(due).await;
            let batch = layout.batch(group, member, positions, Offset(second.into()));
            // Like a consumer's own commit, it is not checked against the ends.
            let request = Request::Batch(Batch { id: Some(client.generate_id(&batch)), ..batch });
            if positions > 0
                && !matches!(
                    client.forward(request, TIMEOUT).await.ignoring_replay(),
                    Response::Final(Ok(_))
                )
            {
                break;
            }
            latencies.push(due.elapsed());
        }
        latencies
    };
    let mut latencies = join_all((0..).zip(names.iter().zip(&members)).map(save)).await.concat();
    latencies.sort_unstable();
    let cores = (cpu(client).await - before).as_secs_f64() / began.elapsed().as_secs_f64();
    let (p50, p99) = (latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);
    print!("{GROUPS} groups joined in {joining:.0?}; {positions} positions each, {layout:?}: ");
    println!("{} saves, {cores:.2} cores, p50 {p50:.1?}, p99 {p99:.1?}", latencies.len());
    try_join_all(members.into_iter().map(Consumer::leave)).await.map(drop)
}

/// How long each newcomer takes to be reading, while the others poll.
async fn rebalance(client: &Client) -> Result<(), Error> {
    let (mut times, mut members) = (Vec::new(), JoinSet::new());
    for _ in 0..16 {
        let began = Instant::now();
        let mut consumer = client.consumer("growing", STREAM).join().await?;
        while consumer.partitions().is_empty() {
            consumer.poll().await?;
        }
        times.push(began.elapsed());
        members.spawn(async move { while consumer.poll().await.is_ok() {} });
    }
    times.sort_unstable();
    println!("a newcomer has partitions in {:.1?}, and at worst {:.1?}", times[8], times[15]);
    Ok(())
}

/// Ten merchants to a batch, of ten thousand.
async fn fill(client: &Client) {
    let writer = async |writer: u64| {
        for batch in (writer..BACKLOG / 1000).step_by(16) {
            let event = |number: u64| {
                Event::new(format!("merchant/{}", (batch * 10 + number % 10) % 10_000), "1")
            };
            let batch =
                (0..1000).map(event).fold(Batch::new(), |batch, it| batch.append(STREAM, it));
            assert!(matches!(client.commit_outcome(batch).await, Outcome::Committed(_)));
        }
    };
    join_all((0..16).map(writer)).await;
}

/// The ledger's loop, on a backlog.
async fn drain(client: &Client, members: usize) -> Result<(), Error> {
    let (done, mut tasks) = (Arc::new([const { AtomicU64::new(0) }; 3]), JoinSet::new());
    let joining = || client.consumer(format!("ledger-{members}"), STREAM).join();
    let (consumers, began) = (try_join_all((0..members).map(|_| joining())).await?, Instant::now());
    for mut consumer in consumers {
        let done = done.clone();
        tasks.spawn(async move {
            while let Ok(payments) = consumer.poll().await {
                let mut sums = BTreeMap::<_, i64>::new();
                payments
                    .iter()
                    .for_each(|it| *sums.entry(it.record.event.key.clone()).or_default() += 1);
                let add = |batch: Batch, (key, sum): (Option<_>, _)| {
                    batch.add(
                        Key::new("balances", key.unwrap_or(bytes::Bytes::new())),
                        Add::unbounded(sum),
                    )
                };
                match outcome_of(consumer.commit(sums.into_iter().fold(Batch::new(), add)).await) {
                    Outcome::Committed(_) => {
                        done[0].fetch_add(payments.len() as u64, Relaxed)
                            + done[1].fetch_add(1, Relaxed)
                    }
                    _ => done[2].fetch_add(1, Relaxed),
                };
            }
        });
    }
    while done[0].load(Relaxed) < BACKLOG && began.elapsed().as_secs() < SECONDS.into() {
        sleep(Duration::from_millis(10)).await;
    }
    let [events, batches, failed] = [0, 1, 2].map(|it| done[it].load(Relaxed));
    let rate = |count| count as f64 / began.elapsed().as_secs_f64();
    println!(
        "{members} members: {:.0} events/s in {:.0} batches/s, {failed} not committed",
        rate(events),
        rate(batches)
    );
    Ok(())
}
