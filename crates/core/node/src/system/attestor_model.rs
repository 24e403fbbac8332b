//! A model check of the real [`Attestor`]. It looks for an attestation of a disk that lacks a
//! write, given one node, one write, and one copy of its disk to put back. The node has three
//! incarnations, and may be cut off from the attestor at any moment.
//!
//! [`two_copies`] looks for a way to have two attestors attest two copies of one disk.

mod two_copies;

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::Instant;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::attestor::{Attestor, NOTICE_WAIT, WATCH_GAP_MAX, WalMark};
use crate::{Incarnation, WalPosition};

const TICK: Duration = Duration::from_millis(500);
const HORIZON: Duration = Duration::from_secs(3);
const INCARNATIONS: u64 = 3;
/// Bounds the heartbeats: the first incarnation sends two, the second one, and the last none.
const HEARTBEATS: u64 = 2;
const INBOX: usize = 2;

#[test]
fn an_attestor_attests_no_disk_that_lacks_a_write() {
    for lag in [TICK, 2 * WATCH_GAP_MAX] {
        assert_eq!(AttestorModel { lag, flaw: None }.findings(), [SOUND]);
    }
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for flaw in [Flaw::FlushUntold, Flaw::NoNoticeWait, Flaw::RefusalUndated] {
        assert!(
            AttestorModel { lag: 2 * WATCH_GAP_MAX, flaw: Some(flaw) }.findings().contains(&LOSS),
            "{flaw:?}"
        );
    }
}

const SOUND: &str = "a sound disk is trusted";
const LOSS: &str = "a write is lost";

/// The model, with or without one planted flaw.
struct AttestorModel {
    /// How long an input may wait in the attestor's inbox.
    lag: Duration,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    FlushUntold,
    NoNoticeWait,
    RefusalUndated,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    now: Instant,
    incarnations: u64,
    process: Option<Process>,
    disk: Disk,
    copy: Option<Disk>,
    has_written: bool,
    attestor: Attestor,
    inbox: VecDeque<(Instant, Observation)>,
}

/// The node's running process.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Process {
    /// Its last mark. A count of 0 means that it has written none.
    mark: WalMark,
    started: Instant,
    disk_at_start: Disk,
    /// Whether the attestor has echoed a heartbeat of it.
    is_echoed: bool,
    /// Whether its connection to the attestor has carried its last heartbeat.
    is_heard: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    mark: Option<WalMark>,
    /// How many flushes it holds.
    end: u64,
    has_write: bool,
}

/// What the attestor's driver reports about the node.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Observation {
    Heartbeat(WalMark),
    Ended { incarnation: Incarnation, flushed: u64 },
    Refused,
    Met(Incarnation),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Start,
    /// The process catches up and leaves probation, or another attestor attests its disk.
    Prove,
    Write,
    Heartbeat {
        is_heard: bool,
    },
    Kill {
        is_seen: bool,
    },
    Copy,
    PutBack,
    Dial,
    Deliver,
}

impl AttestorModel {
    fn findings(self) -> Vec<&'static str> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([LOSS].into()));
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        [SOUND, LOSS].into_iter().filter(|finding| checker.discovery(finding).is_some()).collect()
    }
}

impl Model for AttestorModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, Start, Prove, Write, Copy, PutBack, Dial, Deliver]);
        steps.extend([true, false].map(|is_heard| Heartbeat { is_heard }));
        steps.extend([true, false].map(|is_seen| Kill { is_seen }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        let State { now, incarnations, process, disk, copy, has_written, attestor, inbox } =
            &mut state;
        match (step, process.as_mut()) {
            (Step::Tick, _) => *now = *now + TICK,
            (Step::Start, None) if *incarnations < INCARNATIONS => {
                *incarnations += 1;
                let (incarnation, designation) = (Incarnation(*incarnations), Default::default());
                let mark =
                    WalMark { incarnation, count: 0, proven: *incarnations == 1, designation };
                let (started, disk_at_start) = (*now, *disk);
                *process = Some(Process {
                    mark,
                    started,
                    disk_at_start,
                    is_echoed: false,
                    is_heard: false,
                });
            }
            (Step::Prove, Some(process))
                if !process.mark.proven && *incarnations < INCARNATIONS =>
            {
                let is_noticed = process.is_echoed || *now - process.started >= NOTICE_WAIT;
                (is_noticed || self.flaw == Some(Flaw::NoNoticeWait)).then_some(())?;
                (process.mark.proven, disk.has_write) = (true, *has_written);
            }
            (Step::Write, Some(process))
                if process.mark.proven && !*has_written && copy.is_some() =>
            {
                (*has_written, disk.has_write, disk.end) = (true, true, disk.end + 1);
            }
            (Step::Heartbeat { is_heard }, Some(process))
                if process.mark.count + *incarnations <= HEARTBEATS =>
            {
                process.mark.count += 1;
                (disk.mark, disk.end, process.is_heard) =
                    (Some(process.mark), disk.end + 1, is_heard);
                inbox.extend(is_heard.then_some((*now, Observation::Heartbeat(process.mark))));
            }
            (Step::Kill { is_seen }, Some(&mut Process { mark, is_heard, .. })) => {
                let flushed =
                    if self.flaw == Some(Flaw::FlushUntold) { 0 } else { disk.end.max(1) - 1 };
                let end = Observation::Ended { incarnation: mark.incarnation, flushed };
                inbox.extend((is_seen && is_heard).then_some((*now, end)));
                *process = None;
            }
            (Step::Copy, _) if copy.is_none() => *copy = Some(*disk),
            (Step::PutBack, None) => *disk = (*copy)?,
            (Step::Dial, None) => inbox.push_back((*now, Observation::Refused)),
            (Step::Dial, Some(process)) => {
                inbox.push_back((*now, Observation::Met(process.mark.incarnation)))
            }
            (Step::Deliver, running) => match inbox.pop_front()? {
                (sent, Observation::Heartbeat(mark)) => {
                    attestor.hear(mark, Some(sent), *now);
                    if let Some(process) = running {
                        process.is_echoed |= process.mark.incarnation == mark.incarnation;
                    }
                }
                (_, Observation::Ended { incarnation, flushed }) => {
                    attestor.note_end(incarnation, WalPosition(flushed), *now)
                }
                (dialled, Observation::Refused) => {
                    let is_undated = self.flaw == Some(Flaw::RefusalUndated);
                    attestor.note_refused(if is_undated { *now } else { dialled }, *now);
                }
                (_, Observation::Met(incarnation)) => attestor.note_incarnation(incarnation, *now),
            },
            _ => return None,
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.now - Instant::default() <= HORIZON
            && state.inbox.len() <= INBOX
            && state.inbox.iter().all(|(sent, _)| state.now - *sent <= self.lag)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::sometimes(SOUND, |_, state: &State| state.finding() == Some(SOUND)),
            Property::sometimes(LOSS, |_, state: &State| state.finding() == Some(LOSS)),
        ]
    }
}

impl State {
    /// What would come of the attestation, if there is one that the node would accept.
    fn finding(&self) -> Option<&'static str> {
        let (process, attestation) =
            (self.process.filter(|process| !process.mark.proven)?, self.attestor.attestation()?);
        let Disk { mark, end, has_write } = process.disk_at_start;
        let is_accepted =
            attestation.to == process.mark.incarnation && attestation.fits(mark?, WalPosition(end));
        is_accepted.then_some(if self.has_written && !has_write { LOSS } else { SOUND })
    }
}
