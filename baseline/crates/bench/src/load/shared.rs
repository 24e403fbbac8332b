//! What all lanes share. Each lock covers one lane or one partition, and a few instructions.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hashbrown::HashSet;
use kore_model::{Catalog, Instant, Offset, PartitionId};
use parking_lot::Mutex;

use super::clock::Clock;
use super::plant::Saboteur;
use crate::job::{Merchants, Payloads, RunId, Waiting};
use crate::measure::WritePauses;
use crate::plan::Plan;
use crate::verify::Verifier;

#[derive(Debug)]
pub struct Shared {
    pub clock: Clock,
    pub measured: Range<Instant>,
    pub merchants: Merchants,
    pub payloads: Payloads,
    pub verifier: Verifier,
    pub saboteur: Saboteur,
    /// By gateway: the orders that it will move on next.
    pub waiting: Vec<Mutex<Waiting>>,
    /// Ends the arrivals early.
    pub stopped: AtomicBool,
    /// Sendings of batches that ended refused or unknown.
    pub undecided: AtomicU64,
    /// Kept only if there is to be a fault.
    pub pauses: Option<WritePauses>,
    /// The partitions that the failed node led.
    pub struck: OnceLock<HashSet<PartitionId>>,
}

impl Shared {
    /// Starts the clock.
    pub fn new(plan: &Plan, catalog: Catalog, starts: &[Offset], gateways: usize) -> Self {
        Self {
            measured: Instant(0) + plan.warm_up..Instant(0) + plan.length(),
            merchants: if plan.uniform { Merchants::Uniform } else { Merchants::skewed() },
            verifier: Verifier::new(starts, plan.groups),
            saboteur: Saboteur::new(plan.plant),
            waiting: (0..gateways).map(|_| Mutex::default()).collect(),
            stopped: AtomicBool::new(false),
            undecided: AtomicU64::new(0),
            pauses: plan.fault.map(|_| WritePauses::new(catalog.partitions)),
            struck: OnceLock::new(),
            payloads: Payloads {
                run: RunId(rand::random()),
                catalog,
                event_bytes: plan.event_bytes,
                with_balance: plan.hot_balance,
            },
            clock: Clock::start(),
        }
    }
}
