//! What all executors share. Each lock covers one executor or one partition, and a few
//! instructions.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use hashbrown::HashSet;
use kore_model::{Catalog, Instant, NodeId, Offset, PartitionId};
use parking_lot::Mutex;

use super::caller::Caller;
use super::clock::Clock;
use super::plant::Saboteur;
use crate::Error;
use crate::job::{GroupLayout, Label, Merchants, Payloads, RunId, Waiting};
use crate::measure::WritePauses;
use crate::plan::Plan;
use crate::team::Team;
use crate::verify::Verifier;

#[derive(Debug)]
pub struct Shared {
    pub clock: Clock,
    pub measured: Range<Instant>,
    pub merchants: Merchants,
    pub group_layout: GroupLayout,
    pub burst: u32,
    /// When the rate falls, and by what factor.
    pub fall: Option<(Instant, f64)>,
    pub caller: Caller,
    pub payloads: Payloads,
    pub verifier: Verifier,
    pub saboteur: Saboteur,
    /// By gateway: the orders that it will move on next.
    pub waiting: Vec<Mutex<Waiting>>,
    /// Ends the arrivals early.
    pub stopped: AtomicBool,
    /// Sendings of batches that ended refused or unknown.
    pub undecided: AtomicU64,
    /// Events that replays have been given, and replays that have come to their end.
    pub replayed: AtomicU64,
    pub replays: AtomicU64,
    pub exports: Mutex<super::Exports>,
    /// Kept only if there is to be a fault.
    pub pauses: Option<WritePauses>,
    /// The partitions that the failed node led.
    pub struck: OnceLock<HashSet<PartitionId>>,
    /// By partition, as they were before any recent fault. Kept only for faults from outside.
    pub leaders: Mutex<Arc<[Option<NodeId>]>>,
    /// By generator: what this one's clock has gained on that one's since the run started.
    pub gains_us: Vec<AtomicI64>,
}

impl Shared {
    /// Starts the clock, once the whole team is ready.
    pub async fn new(
        plan: &Plan,
        team: &mut Team,
        catalog: Catalog,
        group_layout: GroupLayout,
        starts: &[Offset],
        gateways: usize,
    ) -> Result<Self, Error> {
        let run = RunId(team.adopt(rand::random()).await?).for_generator(team.share.index);
        Ok(Self {
            measured: Instant(0) + plan.warm_up..Instant(0) + plan.length(),
            merchants: if plan.uniform {
                Merchants::Uniform
            } else {
                Merchants::skewed(plan.hot_share, plan.hot_moves)
            },
            burst: plan.burst,
            fall: plan.fall.map(|(after, to)| {
                (Instant(0) + plan.warm_up + after, plan.rate as f64 / to as f64)
            }),
            caller: plan.impatient.map_or(Caller::Patient, Caller::Impatient),
            verifier: Verifier::new(starts, group_layout, plan.replay).sharing(team.share),
            group_layout,
            saboteur: Saboteur::new(plan.plant),
            waiting: (0..gateways).map(|_| Mutex::default()).collect(),
            stopped: AtomicBool::new(false),
            undecided: AtomicU64::new(0),
            replayed: AtomicU64::new(0),
            replays: AtomicU64::new(0),
            exports: Mutex::default(),
            pauses: (plan.fault.is_some() || plan.expects_faults)
                .then(|| WritePauses::new(catalog.partitions)),
            struck: OnceLock::new(),
            leaders: Mutex::default(),
            gains_us: (0..team.share.of).map(|_| AtomicI64::new(0)).collect(),
            payloads: Payloads {
                run,
                catalog,
                event_bytes: plan.event_bytes,
                with_balance: plan.hot_balance,
            },
            clock: team.start_clock().await?,
        })
    }

    /// When an update of this run should have begun, by this generator's clock.
    pub fn intended(&self, label: &Label) -> Instant {
        let gain = self.gains_us.get(label.run.generator());
        let gain = gain.map_or(0, |gain| gain.load(Ordering::Relaxed));
        Instant(label.intended.0.saturating_add_signed(gain))
    }
}
