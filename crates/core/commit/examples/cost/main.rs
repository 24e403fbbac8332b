//! What an order update costs the partitions and their leaders, with nothing else in the way.
//!
//! ```sh
//! cargo run --release -p kore-commit --example cost
//! ```
//!
//! One thread plays 512 partitions of three replicas, in simulated time. Messages and entries are
//! encoded and decoded, rows and request IDs expire, and checkpoints are made. There is no
//! consensus, network or disk. Hopping between so many partitions keeps the caches cold, as a
//! shard's are.

mod cluster;
mod orders;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::cluster::Cluster;
use crate::orders::Orders;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITIONS: u32 = 512;
/// 150,000 updates a second.
const ROUND: Duration = Duration::from_micros(400);
const UPDATES_PER_ROUND: u32 = 60;
/// Of rows and request IDs. It is short, so that they are soon expiring as fast as they come.
const LIFETIME: Duration = Duration::from_secs(1);
const WARM_UP_ROUNDS: u32 = 3_072;
const ROUNDS: u32 = 1_024;

/// Where the time goes. The hot partition's leader is apart, since one thread must do all its work.
#[derive(Clone, Copy, Debug)]
enum Account {
    Planning,
    HotLeader,
    OtherLeaders,
    Followers,
    Checkpoints,
}

#[derive(Default)]
struct Accounts([Duration; 5]);

impl Accounts {
    fn charge<T>(&mut self, account: Account, work: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is past");
        let (began, result) = (now(), work());
        self.0[account as usize] += now() - began;
        result
    }
}

fn main() {
    // As a node does.
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).expect("any process may");
    let (mut cluster, mut orders) = (Cluster::new(), Orders::new());
    let mut run = |rounds| {
        let mut accounts = Accounts::default();
        for _ in 0..rounds {
            let batches = (0..UPDATES_PER_ROUND).map(|_| orders.next(cluster.time())).collect();
            cluster.round(batches, &mut accounts);
        }
        accounts.0.map(|spent| spent.as_secs_f64() * 1e6 / f64::from(rounds * UPDATES_PER_ROUND))
    };
    run(WARM_UP_ROUNDS);
    println!("µs of CPU per update; `hot batch` is per batch at home on the hot partition");
    println!("planning  hot leader  other leaders  followers  checkpoints  shards  hot batch");
    for _ in 0..3 {
        let [planning, hot, leaders, followers, checkpoints] = run(ROUNDS);
        let (shards, hot_batch) = (hot + leaders + followers + checkpoints, hot / orders::HOT);
        println!(
            "{planning:8.2}{hot:12.2}{leaders:15.2}{followers:11.2}{checkpoints:13.2}\
             {shards:8.2}{hot_batch:11.2}"
        );
    }
}
