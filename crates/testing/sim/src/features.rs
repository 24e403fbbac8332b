//! What a run adds to the usual workload. Each feature makes the seed's run a different one.

use crate::rng::SimRng;

/// The share of mixed runs that have each feature.
const MIXED_PERCENT: u32 = 45;

#[derive(clap::Args, Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features {
    /// Add timers, a change stream, scans and inspections to the workload
    #[arg(long)]
    pub timers: bool,
    /// Begin the timers with a long stop of most machines, which NTP does not end at once
    #[arg(long, requires = "timers")]
    pub doubt: bool,
    /// Add a compacted stream
    #[arg(long)]
    pub compaction: bool,
    /// Add transfers, and scans that must each see one instant of them
    #[arg(long)]
    pub snapshots: bool,
    /// Add indexes, and look-ups whose pages must each see one instant of the batches
    #[arg(long)]
    pub indexes: bool,
    /// Add Kafka's transactions, whose requests are delayed, repeated and reordered
    #[arg(long)]
    pub transactions: bool,
    /// Log many batches as bundles, as for a Kafka producer's large record batches
    #[arg(long)]
    pub bundles: bool,
    /// Give events random bytes and longer extents, so that they are stored as runs of deltas. No mixed run does
    #[arg(long)]
    pub deltas: bool,
    /// Keep old events in an object store that has faults. With no other feature, some runs take backups, or end with a recovery
    #[arg(long)]
    pub tier: bool,
    /// Add readers that leaders send to relays
    #[arg(long)]
    pub relays: bool,
    /// Have all nodes prepare for a quick start again and again, and usually restart together
    #[arg(long)]
    pub upgrades: bool,
    /// Add churn, and every other change of the map that operators and nodes ask for. No mixed run does
    #[arg(long)]
    pub administration: bool,
    /// Have fewer faults, and end every run with `trust-disk` or `recover`
    #[arg(long, conflicts_with = "timers")]
    pub recovery: bool,
    /// The same, on machines that keep running out of memory
    #[arg(long, conflicts_with = "timers")]
    pub memory: bool,
}

impl Features {
    pub fn draw(seed: u64) -> Self {
        let mut rng = SimRng::new(seed.rotate_left(24) ^ 11);
        let mut draw = || rng.percent(MIXED_PERCENT);
        let timers = draw();
        // The timers' checker allows for no lost write.
        let recovery = draw() && !timers;
        Self {
            timers,
            doubt: draw() && timers,
            compaction: draw(),
            snapshots: draw(),
            transactions: draw(),
            bundles: draw(),
            tier: draw(),
            recovery,
            memory: draw() && recovery,
            relays: draw(),
            upgrades: draw(),
            indexes: draw(),
            deltas: false,
            administration: false,
        }
    }
}
