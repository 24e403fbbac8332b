//! Measures the write-ahead log on a real disk, at a steady rate with group commit.
//!
//! `cargo run --release -p kore-storage --example flush_latency -- MB_PER_S [unprepared]`
//!
//! A chunk's latency runs from when it was due, so a stall counts for every chunk that it delays.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_storage::{RealDisk, Wal, WalConfig};

const CHUNK_BYTES: usize = 4000;
const RUN: Duration = Duration::from_secs(5);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let rate: f64 = arguments.next().ok_or("give a rate in MB/s")?.parse()?;
    let prepared = arguments.next().is_none();
    let root = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::open(root.path())?);
    let mut wal = Wal::open(disk.clone(), WalConfig::default())?;
    let preparer = wal.preparer();
    preparer.prepare()?;

    let gap = Duration::from_secs_f64(CHUNK_BYTES as f64 / 1e6 / rate);
    let mut latencies = thread::scope(|scope| {
        let flusher = scope.spawn(|| flush_steadily(&mut wal, gap));
        while prepared && !flusher.is_finished() {
            preparer.prepare()?;
            thread::sleep(Duration::from_millis(5));
        }
        flusher.join().expect("flushing does not panic")
    })?;
    latencies.sort_unstable();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|q| latencies[((latencies.len() - 1) as f64 * q) as usize]);

    let started = Instant::now();
    let wal = Wal::open(disk, WalConfig::default())?;
    let open = started.elapsed();
    assert_eq!(wal.replay().flatten().count(), latencies.len());
    let replay = started.elapsed() - open;
    println!(
        "p50 {p50:.2?} p99 {p99:.2?} p99.9 {p999:.2?} max {max:.2?} open {open:.2?} replay {replay:.2?}"
    );
    Ok(())
}

fn flush_steadily(wal: &mut Wal, gap: Duration) -> kore_storage::Result<Vec<Duration>> {
    let chunk: Bytes = (0..CHUNK_BYTES).map(|_| rand::random::<u8>()).collect();
    let (started, mut latencies) = (Instant::now(), Vec::new());
    while started.elapsed() < RUN {
        let done = latencies.len() as u32;
        thread::sleep((gap * done).saturating_sub(started.elapsed()));
        let due = done.max(started.elapsed().div_duration_f64(gap) as u32);
        wal.flush(&vec![chunk.clone(); (due - done) as usize + 1])?;
        let now = started.elapsed();
        latencies.extend((done..=due).map(|index| now.saturating_sub(gap * index)));
    }
    Ok(latencies)
}
