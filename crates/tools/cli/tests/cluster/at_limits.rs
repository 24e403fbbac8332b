//! Three small nodes are written flat out until they refuse, a random 60% of the rows is deleted, and
//! that is repeated. No node dies or passes its memory limit, no log passes its size, and writes resume.
//!
//! A seed draws each round's size of row, its pause, its flood of reads and another program's file.
//! `KORE_TEST_SEED` sets it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_client::ScanCursor;
use kore_local::{Cluster, Options};
use kore_model::{Batch, NotAttempted, Outcome, Resource, Scan};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::support::{Kore, TABLE, TEST_TIMEOUT, committed, key, volumes};

const MIB: u64 = 1 << 20;
const NODES: usize = 3;
const LOG_BYTES: u64 = 32 * MIB;
const WRITERS: usize = 12;
const READERS: usize = 16;
const BATCH_BYTES: usize = 250_000;
const VALUE_BYTES: [usize; 5] = [300, 1000, 5000, 30_000, 250_000];
const ROUNDS: usize = 3;
/// Ten seconds of tries. A busy machine stretches them.
const TRIES: usize = 100;
const TRY_PAUSE: Duration = Duration::from_millis(100);

#[tokio::test]
async fn nodes_keep_within_their_memory_and_writes_resume_after_deletes() {
    let test = "nodes_keep_within_their_memory_and_writes_resume_after_deletes";
    run(test, 1, Resource::Memory).await
}

#[tokio::test]
async fn nodes_keep_within_their_disks_and_writes_resume_after_deletes() {
    run("nodes_keep_within_their_disks_and_writes_resume_after_deletes", 2, Resource::Disk).await
}

async fn run(test: &str, seed: u64, scarce: Resource) {
    let _room = Kore::room().await;
    let Some(()) = volumes::enclose(&format!("at_limits::{test}")) else { return };
    let (memory, disk) = match scarce {
        Resource::Memory => (256 * MIB, 1024 * MIB),
        Resource::Disk => (768 * MIB, 150 * MIB),
    };
    let mut kore = start(memory, disk).await;
    let seed = std::env::var("KORE_TEST_SEED").map_or(seed, |it| it.parse().unwrap());
    let (rng, mut sizes, rows) = (&mut StdRng::seed_from_u64(seed), VALUE_BYTES, Rows::default());
    sizes.shuffle(rng);
    let rounds = async {
        for &value_bytes in &sizes[..ROUNDS] {
            eprintln!("seed {seed}: a round with values of {value_bytes} bytes");
            round(&mut kore, &rows, value_bytes, rng).await;
        }
    };
    tokio::select!(() = rounds => {}, () = watch_logs() => {});
    for address in kore.nodes.addresses() {
        let peak = kore.client.node_status(&address).await.unwrap().peak_rss_bytes;
        assert!(peak <= memory, "a node grew to {} MiB", peak / MIB);
    }
}

fn volume(node: usize) -> PathBuf {
    format!("/run/{node}").into()
}

async fn start(memory: u64, disk: u64) -> Kore {
    let flags = vec![format!("--memory-limit={memory}"), format!("--log-size={LOG_BYTES}")];
    let options = Options { flags, partitions: 48, ..Kore::options(NODES) };
    let mut nodes = Cluster::prepare(options).unwrap();
    volumes::mount(Path::new("/run"), MIB);
    for node in 0..NODES {
        volumes::mount(&volume(node), disk);
        fs::create_dir(volume(node).join("kore")).unwrap();
        std::os::unix::fs::symlink(volume(node).join("kore"), nodes.data_dir(node)).unwrap();
        nodes.restart(node).unwrap();
    }
    nodes.init().and_then(|()| nodes.wait_ready()).unwrap();
    let kore = Kore::connect(nodes, Kore::room().await).await;
    kore.client.create_table(TABLE).await.unwrap();
    kore
}

/// The numbers of the rows that may exist, and of the next new one.
#[derive(Default)]
struct Rows {
    live: RefCell<Vec<usize>>,
    next: Cell<usize>,
}

async fn round(kore: &mut Kore, rows: &Rows, value_bytes: usize, rng: &mut StdRng) {
    let foreign = vec![1; rng.random_range(0..30 * MIB) as usize];
    fs::write(volume(rng.random_range(0..NODES)).join("foreign"), foreign).unwrap();
    let (client, is_refused) = (kore.client.clone(), Cell::new(false));
    // A batch that was interrupted, and is then refused, is sent again until its timeout.
    let hasty = client.with_timeout(30 * TRY_PAUSE);
    let last_commit = Cell::new(Instant::now());
    let write = async || {
        while !is_refused.get() {
            assert!(last_commit.get().elapsed() < TEST_TIMEOUT, "writes have stalled");
            let first = rows.next.replace(rows.next.get() + BATCH_BYTES / value_bytes);
            let numbers = first..rows.next.get();
            let put = |batch: Batch, row| batch.put(key(row), vec![7; value_bytes]);
            match hasty.commit_outcome(numbers.clone().fold(Batch::new(), put)).await {
                outcome if is_out_of_room(&outcome) => is_refused.set(true),
                Outcome::NotAttempted(_) => sleep(TRY_PAUSE).await,
                Outcome::Unknown(_) => rows.live.borrow_mut().extend(numbers),
                Outcome::Committed(_) => {
                    last_commit.set(Instant::now());
                    rows.live.borrow_mut().extend(numbers);
                }
                outcome => panic!("the batch failed: {outcome:?}"),
            }
        }
    };
    let scanners = rng.random_range(0..READERS);
    let read = async |reader: usize| {
        while !is_refused.get() {
            match reader < scanners {
                true => drop(hasty.scan_page(&Scan::new(TABLE), ScanCursor::default()).await),
                false => drop(hasty.get(key(rows.next.get() / (reader + 1))).await),
            }
            sleep(TRY_PAUSE / 2).await;
        }
    };
    let pause = async {
        let node = rng.random_range(0..NODES);
        sleep(TRY_PAUSE * rng.random_range(0..10)).await;
        kore.nodes.freeze(node);
        sleep(TRY_PAUSE * rng.random_range(5..25)).await;
        kore.nodes.thaw(node);
    };
    tokio::join!(join_all((0..WRITERS).map(|_| write())), join_all((0..READERS).map(read)), pause);

    let mut live = rows.live.take();
    live.shuffle(rng);
    for doomed in live.split_off(live.len() * 2 / 5).chunks(2000) {
        let deletes = doomed.iter().map(key).fold(Batch::new(), Batch::delete);
        committed(client.commit_outcome(deletes).await);
    }
    rows.live.replace(live);
    for _ in 0..TRIES {
        let probe = (0..100).fold(Batch::new(), |it, n| it.put(key(format!("probe/{n}")), "x"));
        match client.commit_outcome(probe).await {
            outcome if is_out_of_room(&outcome) => sleep(TRY_PAUSE).await,
            outcome => return drop(committed(outcome)),
        }
    }
    panic!("writes are still refused, ten seconds after the deletes");
}

fn is_out_of_room(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome::NotAttempted(NotAttempted::NearLimit { .. } | NotAttempted::DiskFull)
    )
}

async fn watch_logs() {
    loop {
        for node in 0..NODES {
            let files = fs::read_dir(volume(node).join("kore/wal")).unwrap().flatten();
            let size = |it: fs::DirEntry| Some((it.file_name(), it.metadata().ok()?.blocks() / 2));
            let sizes = BTreeMap::from_iter(files.filter_map(size));
            let kib: u64 = sizes.values().sum();
            assert!(kib << 10 <= LOG_BYTES, "the log of node {node} grew to {kib} KiB: {sizes:?}");
        }
        sleep(TRY_PAUSE / 5).await;
    }
}
