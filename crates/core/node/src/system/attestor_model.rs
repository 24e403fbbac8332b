//! Looks for a way to fool the real [`Attestor`], given one node, one write, and one copy of its
//! disk to put back. The node runs three times, and may be cut off from the attestor at any moment.
//!
//! [`two_copies`] looks for a way to have two attestors vouch for two copies of one disk.

mod two_copies;

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::Instant;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::attestor::{WATCH_GAP_MAX, NOTICE_WAIT, WalMark, Attestor};
use crate::Incarnation;

const TICK: Duration = Duration::from_millis(500);
const HORIZON: Duration = Duration::from_secs(3);
const RUNS: u64 = 3;
/// The first run has two, the second one and the last none.
const BEATS: u64 = 2;
const INBOX: usize = 2;

#[test]
fn an_attestor_attests_no_disk_that_lacks_a_write() {
    for lag in [TICK, 2 * WATCH_GAP_MAX] {
        assert_eq!(Trial { lag, flaw: None }.findings(), [SOUND]);
    }
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for flaw in [Flaw::FlushUntold, Flaw::NoNoticeWait, Flaw::RefusalUndated] {
        assert!(
            Trial { lag: 2 * WATCH_GAP_MAX, flaw: Some(flaw) }.findings().contains(&LOSS),
            "{flaw:?}"
        );
    }
}

const SOUND: &str = "a sound disk is trusted";
const LOSS: &str = "a write is lost";

struct Trial {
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
    runs: u64,
    run: Option<Run>,
    disk: Disk,
    copy: Option<Disk>,
    has_written: bool,
    attestor: Attestor,
    inbox: VecDeque<(Instant, Sign)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Run {
    /// Its last. A count of 0 has not been written.
    mark: WalMark,
    started: Instant,
    inherited: Disk,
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

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Sign {
    Heartbeat(WalMark),
    Ended { run: Incarnation, flushed: u64 },
    Refused,
    Met(Incarnation),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Start,
    /// The run catches up and leaves probation, or another attestor vouches for it.
    Prove,
    Write,
    Beat {
        is_heard: bool,
    },
    Kill {
        is_seen: bool,
    },
    Copy,
    PutBack,
    Dial,
    Notice,
}

impl Trial {
    fn findings(self) -> Vec<&'static str> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([LOSS].into()));
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        [SOUND, LOSS].into_iter().filter(|finding| checker.discovery(finding).is_some()).collect()
    }
}

impl Model for Trial {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Tick, Start, Prove, Write, Copy, PutBack, Dial, Notice]);
        steps.extend([true, false].map(|is_heard| Beat { is_heard }));
        steps.extend([true, false].map(|is_seen| Kill { is_seen }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        let State { now, runs, run, disk, copy, has_written, attestor, inbox } = &mut state;
        match (step, run.as_mut()) {
            (Step::Tick, _) => *now = *now + TICK,
            (Step::Start, None) if *runs < RUNS => {
                *runs += 1;
                let (incarnation, designation) = (Incarnation(*runs), Default::default());
                let mark = WalMark { incarnation, count: 0, proven: *runs == 1, designation };
                let (started, inherited) = (*now, *disk);
                *run = Some(Run { mark, started, inherited, is_echoed: false, is_heard: false });
            }
            (Step::Prove, Some(run)) if !run.mark.proven && *runs < RUNS => {
                let is_noticed = run.is_echoed || *now - run.started >= NOTICE_WAIT;
                (is_noticed || self.flaw == Some(Flaw::NoNoticeWait)).then_some(())?;
                (run.mark.proven, disk.has_write) = (true, *has_written);
            }
            (Step::Write, Some(run)) if run.mark.proven && !*has_written && copy.is_some() => {
                (*has_written, disk.has_write, disk.end) = (true, true, disk.end + 1);
            }
            (Step::Beat { is_heard }, Some(run)) if run.mark.count + *runs <= BEATS => {
                run.mark.count += 1;
                (disk.mark, disk.end, run.is_heard) = (Some(run.mark), disk.end + 1, is_heard);
                inbox.extend(is_heard.then_some((*now, Sign::Heartbeat(run.mark))));
            }
            (Step::Kill { is_seen }, Some(&mut Run { mark, is_heard, .. })) => {
                let flushed =
                    if self.flaw == Some(Flaw::FlushUntold) { 0 } else { disk.end.max(1) - 1 };
                let end = Sign::Ended { run: mark.incarnation, flushed };
                inbox.extend((is_seen && is_heard).then_some((*now, end)));
                *run = None;
            }
            (Step::Copy, _) if copy.is_none() => *copy = Some(*disk),
            (Step::PutBack, None) => *disk = (*copy)?,
            (Step::Dial, None) => inbox.push_back((*now, Sign::Refused)),
            (Step::Dial, Some(run)) => inbox.push_back((*now, Sign::Met(run.mark.incarnation))),
            (Step::Notice, running) => match inbox.pop_front()? {
                (sent, Sign::Heartbeat(mark)) => {
                    attestor.hear(mark, Some(sent), *now);
                    running
                        .into_iter()
                        .for_each(|it| it.is_echoed |= it.mark.incarnation == mark.incarnation);
                }
                (_, Sign::Ended { run, flushed }) => attestor.note_end(run, flushed, *now),
                (dialled, Sign::Refused) => {
                    let is_undated = self.flaw == Some(Flaw::RefusalUndated);
                    attestor.note_refused(if is_undated { *now } else { dialled }, *now);
                }
                (_, Sign::Met(run)) => attestor.note_incarnation(run, *now),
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
    /// What would come of the attestor's testimony, if it has any that convinces the node.
    fn finding(&self) -> Option<&'static str> {
        let (run, attestation) =
            (self.run.filter(|run| !run.mark.proven)?, self.attestor.attestation()?);
        let Disk { mark, end, has_write } = run.inherited;
        let convinces = attestation.to == run.mark.incarnation && attestation.fits(mark?, end);
        convinces.then_some(if self.has_written && !has_write { LOSS } else { SOUND })
    }
}
