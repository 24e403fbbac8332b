//! What goes wrong in a run.

use std::time::Duration;

use rand::Rng;

use crate::machine::{Ntp, Power};
use crate::world::{Verdict, World};

/// Long enough for the nodes to find each other, and to save what they have found.
pub const CALM: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Faults {
    /// Any faults of one machine, lies included, and then calm.
    OfAMinority,
    /// One machine stops, perhaps with a lying clock. Another is paused, and may be cut off meanwhile. Processes restart.
    Ties,
    /// NTP slews two machines' clocks while the third's process is down. That returns as one of them stops.
    Slews,
    /// All machines lose power, with right clocks.
    Stops,
    /// Any faults of any machines, whose kernels admit it when their clocks are wrong.
    Any,
    AnyWithLies,
}

impl Faults {
    /// Whether no key may be shown late, and NTP must end every doubt.
    pub fn are_survived_exactly(self) -> bool {
        !matches!(self, Self::Any | Self::AnyWithLies)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Set(Power),
    Isolate,
    Jump(i64),
    /// Both of its clocks gain so many milliseconds at once.
    Gain(u64),
    /// NTP moves both of its clocks by so many milliseconds, slowly.
    Slew(i64),
    /// Only its monotonic clock gains so many milliseconds.
    JumpUptime(u64),
    /// Its kernel calls its clock synchronised from now on, as with `--trust-clock`.
    Trust,
    /// An operator accepts the clocks there.
    Accept,
    LoseDisk,
    Heal,
    /// It wakes or boots, and its wall clock stays wrong.
    Wake,
}

impl World {
    pub fn inflict(&mut self, faults: Faults) -> Verdict {
        let victim = self.rng.random_range(0..3);
        match faults {
            Faults::OfAMinority => {
                let ntp = std::mem::replace(&mut self.machines[victim].ntp, Ntp::Lying);
                (0..3).try_for_each(|_| self.strike(&[victim]))?;
                self.machines[victim].ntp = ntp;
            }
            Faults::Ties => {
                let stopped = (victim + 1) % 3;
                let ntp = std::mem::replace(&mut self.machines[stopped].ntp, Ntp::Lying);
                let error_ms = self.rng.random_range(-15_000..15_000);
                let restarted = if self.rng.random() { victim } else { (victim + 2) % 3 };
                let may_strike = [
                    (Fault::Jump(error_ms), stopped, 0.5, 1000),
                    (Fault::Set(Power::Off), stopped, 1.0, 6000),
                    (Fault::Set(Power::Paused), victim, 1.0, 9000),
                    (Fault::Isolate, victim, 0.7, 9000),
                    (Fault::Wake, victim, 1.0, 600),
                    (Fault::Set(Power::Idle), restarted, 0.3, 1000),
                    (Fault::Wake, restarted, 1.0, 120),
                    (Fault::Jump(0), victim, 1.0, 1000),
                    (Fault::Set(Power::Idle), restarted, 0.3, 1000),
                    (Fault::Wake, restarted, 1.0, 120),
                ];
                for (fault, machine, chance, most_ms) in may_strike {
                    if self.rng.random_bool(chance) {
                        self.apply(fault, machine);
                        self.run_a_while(most_ms)?;
                    }
                }
                self.apply(Fault::Heal, victim);
                self.run_for(CALM)?;
                self.require_service()?;
                self.machines[stopped].ntp = ntp;
            }
            Faults::Slews => {
                self.apply(Fault::Set(Power::Idle), victim);
                for _ in 0..self.rng.random_range(0..6) {
                    let (machine, ms) =
                        (self.rng.random_range(0..3), self.rng.random_range(-20..=20));
                    for ms in [ms, -ms] {
                        self.apply(Fault::Slew(ms), machine);
                        self.run_for(CALM / 4)?;
                    }
                }
                self.apply(Fault::Set(Power::Off), (victim + 1) % 3);
                self.apply(Fault::Wake, victim);
                self.run_for(CALM)?;
                self.require_service()?;
            }
            Faults::Stops => {
                for fault in [Fault::Set(Power::Off), Fault::Heal] {
                    for machine in (0..3).map(|it| (victim + it) % 3) {
                        self.apply(fault, machine);
                        self.run_a_while(1500)?;
                    }
                    self.run_a_while(15_000)?;
                }
                if self.machines[0].ntp == Ntp::Absent && self.rng.random() {
                    self.heal()?;
                    self.end_a_doubt()?;
                }
                return Ok(());
            }
            Faults::Any | Faults::AnyWithLies => {
                let victims = [victim, (victim + 1) % 3, (victim + 2) % 3];
                let count = self.rng.random_range(1..=3);
                return self.strike(&victims[..count]);
            }
        }
        self.heal()
    }

    pub fn heal(&mut self) -> Verdict {
        (0..3).for_each(|machine| self.apply(Fault::Heal, machine));
        self.run_for(CALM)
    }

    fn strike(&mut self, victims: &[usize]) -> Verdict {
        let fault = match self.rng.random_range(0..16) {
            0..3 => Fault::Set(Power::Paused),
            3..5 => Fault::Set(Power::Off),
            5 => Fault::Set(Power::Idle),
            6 => Fault::Isolate,
            7 => Fault::Jump(self.rng.random_range(-15_000..15_000)),
            8 => Fault::Jump(self.rng.random_range(-9_000_000..9_000_000)),
            9 if victims.len() == 1 => Fault::LoseDisk,
            9..12 => Fault::Wake,
            _ => Fault::Heal,
        };
        victims.iter().for_each(|&machine| self.apply(fault, machine));
        self.run_a_while(12_000)
    }

    pub fn apply(&mut self, fault: Fault, index: usize) {
        let others = self.machines.iter().enumerate().filter(|&(at, _)| at != index);
        let is_spare =
            others.clone().all(|(_, it)| it.entries == self.entries && it.time.is_some());
        let machine = &mut self.machines[index];
        match fault {
            Fault::Set(Power::Off) => machine.power = Power::Off,
            Fault::Set(power) if machine.power == Power::Running => machine.power = power,
            Fault::LoseDisk if is_spare => machine.lose_disk(),
            Fault::Set(_) | Fault::LoseDisk => return,
            Fault::Isolate => machine.is_isolated = true,
            Fault::Jump(error_ms) => machine.wall_error_ms = error_ms,
            Fault::Gain(ms) => machine.gain(Duration::from_millis(ms)),
            Fault::Slew(ms) => machine.slew_ms += ms,
            Fault::JumpUptime(ms) => machine.jump_uptime(Duration::from_millis(ms)),
            Fault::Accept => machine.accept_clocks(false, self.now),
            Fault::Trust => machine.ntp = Ntp::Lying,
            Fault::Wake => machine.start(),
            Fault::Heal => {
                (machine.is_isolated, machine.wall_error_ms) = (false, 0);
                machine.start();
            }
        }
        self.apart_since = self.now;
        self.note(format!("{index} {fault:?}"));
    }

    /// Half the time it is brief, so that the next fault strikes before the nodes have agreed.
    fn run_a_while(&mut self, most_ms: u64) -> Verdict {
        let most_ms = if self.rng.random() { most_ms } else { most_ms / 12 };
        let span = Duration::from_millis(self.rng.random_range(0..most_ms));
        self.run_for(span)
    }
}
