//! Gives each busy shard a core to itself. See `journal/fixed-threads.md`.
//!
//! Linux lets a thread that has taken a core keep it for milliseconds, and an update passes through
//! so many shards that each such wait delays a third of all updates. So a busy shard's thread is
//! pinned to a core ([`CorePin`]), and the node's other threads keep off the cores of all shards on the
//! machine ([`keep_others_off`]).
//!
//! A node cannot know what else runs on its machine, so each of the two gives way when it measures
//! harm. Nodes that share a network namespace see each other's claims, which are abstract sockets
//! named after the cores. Only speed depends on any of this.

use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;

use crate::os::machine::{self, IdleClock, ThreadUsage};
use crate::shared::pacing;

/// How often both choices are reviewed. The kernel counts idle time in hundredths of a second, so a
/// much shorter period would say little.
const PERIOD: Duration = Duration::from_millis(250);
/// A thread claims a core once it wants this share of one, and gives it up below `QUIET`.
const BUSY: f64 = 0.35;
const QUIET: f64 = 0.2;
/// A pinned thread that keeps waiting for this share of its time is left to the scheduler, which alone
/// can share out a full machine. An unpinned one may wait as long beside idle cores, so that says nothing.
const CONTENDED: f64 = 0.15;
/// One core in this many is never claimed.
const UNCLAIMED_RATIO: usize = 8;
/// Other threads are confined to the unclaimed cores once those are idle for this share of their
/// time, and are released if that stays under `FULL`.
const ROOMY: f64 = 0.15;
const FULL: f64 = 0.03;
/// Harm counts once it has lasted this many periods. Giving way to a burst would harm the next shard.
const HARMFUL_PERIODS: u32 = 4;
/// The bounds of the wait before a choice that did harm is tried again.
const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(128);

/// One shard thread's claim to a core. Only that thread may use it.
pub struct CorePin {
    /// The cores that the process may use.
    cores: Vec<usize>,
    claim: Option<Claim>,
    contended_periods: u32,
    backoff: Backoff,
    reviewed: Instant,
    usage: ThreadUsage,
}

struct Claim {
    core: usize,
    /// The kernel frees the socket's name however the process ends.
    _name: Option<UnixDatagram>,
}

/// A wait that grows eightfold for as long as failures follow each other closely.
struct Backoff {
    wait: Duration,
    until: Instant,
}

impl CorePin {
    pub fn new(cores: Vec<usize>) -> Self {
        let (reviewed, usage) = (Instant::now(), ThreadUsage::default());
        let backoff = Backoff::new(reviewed);
        Self { cores, claim: None, contended_periods: 0, backoff, reviewed, usage }
    }

    /// Takes the thread's usage since the last call, and pins or unpins it.
    pub fn record(&mut self, usage: ThreadUsage) {
        self.usage += usage;
        let (now, before) = (Instant::now(), self.core());
        if now - self.reviewed >= PERIOD {
            self.review(now, rustix::thread::sched_getcpu());
        }
        match self.core() {
            core if core == before => {}
            Some(core) => machine::pin_to_cores(&[core]),
            None => machine::pin_to_cores(&self.cores),
        }
    }

    pub fn release(&mut self) {
        if self.claim.take().is_some() {
            machine::pin_to_cores(&self.cores);
        }
    }

    fn core(&self) -> Option<usize> {
        self.claim.as_ref().map(|claim| claim.core)
    }

    fn review(&mut self, now: Instant, current_core: usize) {
        let span = now - std::mem::replace(&mut self.reviewed, now);
        let ThreadUsage { running, waiting } = std::mem::take(&mut self.usage);
        let wanted = (running + waiting).div_duration_f64(span);
        let is_contended = self.claim.is_some() && waiting.div_duration_f64(span) > CONTENDED;
        self.contended_periods = if is_contended { self.contended_periods + 1 } else { 0 };
        match self.claim {
            Some(_) if wanted < QUIET => self.claim = None,
            Some(_) if self.contended_periods >= HARMFUL_PERIODS => {
                self.claim = None;
                self.backoff.fail(now);
            }
            None if wanted > BUSY && now >= self.backoff.until => {
                let claimable = self.cores.len() - self.cores.len().div_ceil(UNCLAIMED_RATIO);
                let mut cores = self.cores[..claimable].to_vec();
                cores.shuffle(&mut rand::rng());
                // The scheduler's choice comes first, because it knows of other programs.
                cores.sort_by_key(|&core| core != current_core);
                self.claim = cores.into_iter().find_map(Claim::take);
            }
            _ => {}
        }
    }
}

/// Runs for ever. It confines the threads that may compute for milliseconds to the unclaimed `cores`,
/// while those have room for them.
pub fn keep_others_off(cores: &[usize]) {
    let (mut clock, mut backoff) = (IdleClock::default(), Backoff::new(Instant::now()));
    let (mut is_confined, mut full_periods) = (false, 0);
    loop {
        sleep(PERIOD);
        if pacing::load_level() == 0.0 && !is_confined {
            clock = IdleClock::default();
            continue;
        }
        let unclaimed = unclaimed(cores).unwrap_or_default();
        let (was_confined, now) = (is_confined, Instant::now());
        let idle = clock.lap(&unclaimed);
        full_periods = if idle < FULL { full_periods + 1 } else { 0 };
        let has_room = if was_confined { full_periods < HARMFUL_PERIODS } else { idle > ROOMY };
        if was_confined && !has_room {
            backoff.fail(now);
        }
        is_confined = has_room && unclaimed.len() < cores.len() && now >= backoff.until;
        // It is repeated, because a new thread takes the cores of the one that starts it.
        if is_confined || was_confined {
            let cores = if is_confined { &unclaimed } else { cores };
            machine::pin_threads(|name| !is_on_commit_path(name), cores);
        }
    }
}

/// Apart from the shards, these threads run for microseconds at a time, and must not wait behind
/// those that are confined.
fn is_on_commit_path(thread_name: &str) -> bool {
    let names = ["kore-shard", "kore-flusher", "kore-syncer", "kore-system", "kore-peers"];
    names.iter().any(|name| thread_name.starts_with(name))
}

fn unclaimed(cores: &[usize]) -> io::Result<Vec<usize>> {
    let probe = UnixDatagram::unbound()?;
    let is_free = |&core: &usize| Claim::name(core).and_then(|it| probe.connect_addr(&it)).is_err();
    Ok(cores.iter().copied().filter(is_free).collect())
}

impl Claim {
    /// Claims the core, or returns `None` if a thread of any node has it. Other failures are
    /// ignored: if the core is in use, the thread's waits will show that.
    fn take(core: usize) -> Option<Self> {
        match Self::name(core).and_then(|name| UnixDatagram::bind_addr(&name)) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => None,
            bound => Some(Self { core, _name: bound.ok() }),
        }
    }

    fn name(core: usize) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("kore-core-{core}"))
    }
}

impl Backoff {
    fn new(now: Instant) -> Self {
        Self { wait: Duration::ZERO, until: now }
    }

    fn fail(&mut self, now: Instant) {
        let is_repeat = now - self.until < 3 * HARMFUL_PERIODS * PERIOD;
        self.wait = (self.wait * if is_repeat { 8 } else { 0 }).clamp(BACKOFF_MIN, BACKOFF_MAX);
        self.until = now + self.wait;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cores whose numbers no other test or real node uses.
    fn machine(cores: usize) -> Vec<usize> {
        (8 * rand::random_range(1_000..1_000_000)..).take(cores).collect()
    }

    /// Returns the thread's core after a period in which it ran and waited for these shares.
    fn after_period(pin: &mut CorePin, running: f64, waiting: f64) -> Option<usize> {
        pin.usage =
            ThreadUsage { running: PERIOD.mul_f64(running), waiting: PERIOD.mul_f64(waiting) };
        pin.review(pin.reviewed + PERIOD, pin.cores[1]);
        pin.core()
    }

    #[test]
    fn busy_threads_take_different_cores_and_leave_one_for_the_rest() {
        let cores = machine(3);
        let mut pins = [(); 3].map(|()| CorePin::new(cores.clone()));
        let taken = pins.each_mut().map(|pin| after_period(pin, 0.8, 0.0));
        assert_eq!(taken, [Some(cores[1]), Some(cores[0]), None]);
        assert_eq!(unclaimed(&cores).unwrap(), [cores[2]]);

        assert_eq!(after_period(&mut pins[0], 0.1, 0.0), None);
        assert_eq!(after_period(&mut pins[2], 0.8, 0.0), Some(cores[1]));
    }

    #[test]
    fn a_thread_that_waits_claims_a_core_and_keeps_it_through_bursts() {
        let mut pin = CorePin::new(machine(4));
        let mut waits = [0.4, 0.4, 0.0].into_iter().cycle().take(30);
        assert!(waits.all(|waiting| after_period(&mut pin, 0.6, waiting).is_some()));
    }

    #[test]
    fn a_thread_that_waits_on_every_core_is_seldom_pinned() {
        let mut pin = CorePin::new(machine(4));
        let pinned = (0..1000).filter_map(|_| after_period(&mut pin, 0.5, 0.5)).count();
        assert!((1..40).contains(&pinned), "{pinned}");
    }
}
