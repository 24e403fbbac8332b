//! What an order update costs the Raft groups and their leaders, with nothing else in the way.
//!
//! ```sh
//! cargo run --release -p kore-commit --example cost [GROUPS [LIFETIME_SECONDS [STEADY_ROWS]]]
//! ```
//!
//! One thread plays a quarter of the main job in simulated time: 60,000 updates a second on 12 Raft groups
//! of three replicas. So entries and tables have their real sizes. Messages and entries are encoded and decoded,
//! rows and request IDs expire, and checkpoints are made. There is no consensus, network or disk.

mod cluster;
mod orders;

use std::sync::LazyLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::cluster::Cluster;
use crate::orders::Orders;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static GROUPS: LazyLock<u32> = LazyLock::new(|| argument(1).unwrap_or(12));
/// Of rows and request IDs.
static LIFETIME: LazyLock<Duration> =
    LazyLock::new(|| Duration::from_secs(argument(2).unwrap_or(30).into()));
const ROUND: Duration = Duration::from_millis(1);
const UPDATES_PER_ROUND: u32 = 60;
/// A node's log grows enough for a checkpoint in about this many rounds.
const ROUNDS_PER_CHECKPOINT: u32 = 2_000;

/// Where the time goes. The hot Raft group's leader is apart, since one thread must do all its
/// work.
#[derive(Clone, Copy, Debug)]
enum Account {
    Planning,
    Gets,
    HotLeader,
    OtherLeaders,
    Followers,
    Checkpoints,
}

#[derive(Default)]
struct Accounts {
    spent: [Duration; 6],
    /// The most that one follower of every group has spent on one round.
    longest_round: Duration,
}

impl Accounts {
    fn charge<T>(&mut self, account: Account, work: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is past");
        let (began, result) = (now(), work());
        let spent = now() - began;
        self.spent[account as usize] += spent;
        if matches!(account, Account::Followers) {
            self.longest_round = self.longest_round.max(spent);
        }
        result
    }
}

#[expect(clippy::disallowed_methods, reason = "this is a program, and no part of the crate")]
fn argument(number: usize) -> Option<u32> {
    std::env::args().nth(number).map(|it| it.parse().expect("the arguments are numbers"))
}

fn main() {
    let (mut cluster, mut orders) = (Cluster::new(), Orders::new());
    let mut run = |rounds| {
        let mut accounts = Accounts::default();
        for _ in 0..rounds {
            let batches = (0..UPDATES_PER_ROUND).map(|_| orders.next(cluster.time())).collect();
            cluster.round(batches, &mut accounts);
        }
        let per_update =
            |spent: Duration| spent.as_secs_f64() * 1e6 / f64::from(rounds * UPDATES_PER_ROUND);
        let [planning, gets, hot, leaders, followers, checkpoints] = accounts.spent.map(per_update);
        let shards = gets + hot + leaders + followers + checkpoints;
        let (hot_batch, longest) = (hot / orders::HOT, accounts.longest_round);
        println!(
            "{planning:8.2}{gets:6.2}{hot:12.2}{leaders:15.2}{followers:11.2}{checkpoints:13.2}\
             {shards:8.2}{hot_batch:11.2}{longest:15.1?}"
        );
    };
    println!("µs of CPU per update; `hot batch` is per batch at home in the hot group.");
    println!("The state grows during the first row, and is steady in the rest.");
    println!(
        "planning  gets  hot leader  other leaders  followers  checkpoints  shards  hot batch  longest round"
    );
    run(LIFETIME.div_duration_f64(ROUND) as u32);
    (0..argument(3).unwrap_or(3)).for_each(|_| run(ROUNDS_PER_CHECKPOINT));
}
