//! What a node counts about itself, for Prometheus and the console. See `journal/metrics.md`.
//!
//! - Each thread counts in memory of its own, with plain loads and stores. A request takes no lock
//!   and writes no cache line that another thread writes.
//! - No thread or timer runs for the sake of metrics. A reader adds up the threads' counts.

mod counter;
pub mod exposition;
pub mod hot_keys;
pub mod process;
mod threads;

use std::time::Duration;

use kore_model::{Instant, NotAttempted, Resource, Response};
use kore_node::JobKind;

pub use self::counter::{BUCKET_BOUNDS_MICROS, Counter, Distribution, Histogram};
pub use self::threads::{ThreadMetrics, all_threads, local, total, total_distribution};

/// The values of metric labels. This one is indexed by [`JobKind`].
pub const OUTCOMES: [&str; 4] = ["ok", "aborted", "not_attempted", "unknown"];
pub const KINDS: [&str; 8] =
    ["batch", "get", "end_offset", "admin", "coordinator", "term", "inspect", "scan"];
pub const REASONS: [&str; 10] = [
    "not_leader",
    "busy",
    "contended",
    "unavailable",
    "disk_full",
    "near_memory_limit",
    "near_disk_limit",
    "invalid",
    "clocks_in_doubt",
    "stream_full",
];
pub const SOCKET_KINDS: [&str; 3] = ["peer", "client", "tail"];

/// How a request ended. It indexes [`OUTCOMES`].
#[derive(Clone, Copy)]
pub enum RequestOutcome {
    Ok,
    Aborted,
    NotAttempted,
    Unknown,
}

/// Who is at the other end of a socket. It indexes [`SOCKET_KINDS`].
#[derive(Clone, Copy)]
pub enum SocketKind {
    Peer,
    /// A framed pipeline.
    Client,
    /// A framed subscription.
    Tail,
}

/// The traffic in one direction of one kind of [`SocketKind`].
#[derive(Default)]
pub struct Traffic {
    /// System calls that moved any bytes.
    pub calls: Counter,
    pub bytes: Counter,
}

impl Traffic {
    fn add(&self, bytes: usize) {
        self.calls.add((bytes > 0).into());
        self.bytes.add(bytes as u64);
    }
}

/// The reason's name in metrics and in the HTTP API.
pub fn reason(why: &NotAttempted) -> &'static str {
    REASONS[reason_index(why)]
}

fn reason_index(why: &NotAttempted) -> usize {
    match why {
        NotAttempted::NotLeader { .. } => 0,
        NotAttempted::Busy { .. } => 1,
        NotAttempted::Contended => 2,
        NotAttempted::Unavailable { .. }
        | NotAttempted::EventsMissing { .. }
        | NotAttempted::IndexBuilding { .. }
        | NotAttempted::TierUnreadable { .. } => 3,
        NotAttempted::DiskFull => 4,
        NotAttempted::NearLimit { resource: Resource::Memory, .. } => 5,
        NotAttempted::NearLimit { resource: Resource::Disk, .. } => 6,
        NotAttempted::Invalid(_) => 7,
        NotAttempted::ClocksInDoubt { .. } => 8,
        NotAttempted::StreamFull { .. } => 9,
    }
}

/// Records that a worker has answered a request, which was queued for it `took` ago.
pub fn answered(kind: JobKind, response: &Response, took: Duration) {
    let outcome = match response {
        Response::Final(Err(_)) => RequestOutcome::Aborted,
        Response::Replayed(Err(_)) if kind == JobKind::Batch => RequestOutcome::Aborted,
        Response::NotAttempted(_) => RequestOutcome::NotAttempted,
        Response::Unknown(_) => RequestOutcome::Unknown,
        _ => RequestOutcome::Ok,
    };
    local(|it| {
        it.requests[kind as usize][outcome as usize].add(1);
        match response {
            // These get no latency: they are mostly instant, and would make an overloaded node look
            // fast.
            Response::NotAttempted(why) => it.not_attempted[reason_index(why)].add(1),
            _ => it.latency[kind as usize].record(took),
        }
    });
}

/// Records a request that was refused before it reached a worker.
pub fn not_attempted(why: &NotAttempted) {
    local(|it| it.not_attempted[reason_index(why)].add(1));
}

pub fn received(kind: SocketKind, bytes: usize) {
    local(|it| it.received[kind as usize].add(bytes));
}

pub fn sent(kind: SocketKind, bytes: usize) {
    local(|it| it.sent[kind as usize].add(bytes));
}

/// Records one iteration of a worker thread's event loop, which ended at about `now`.
pub fn record_iteration(now: Instant, inputs: usize, took: Duration) {
    local(|it| {
        it.last_loop.set(now.0);
        it.loop_inputs.add(inputs as u64);
        it.loops.record(took);
    });
}
