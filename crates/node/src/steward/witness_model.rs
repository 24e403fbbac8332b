//! Finds every way to fool the real [`Witness`], given one node, one write, and one copy of its
//! disk to put back. The node runs three times, and may be cut off from the witness at any moment.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::Instant;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::witness::{BLINK, EXPOSURE, Mark, Witness};
use crate::Incarnation;

const TICK: Duration = Duration::from_millis(500);
const HORIZON: Duration = Duration::from_secs(3);
const RUNS: u64 = 3;
/// The first run has two, the second one and the last none.
const BEATS: u64 = 2;
const INBOX: usize = 2;

#[test]
fn a_fellow_replica_misses_only_what_followed_the_last_heartbeat() {
    assert_eq!(Trial { is_replica: true, lag: TICK }.findings(), [SOUND, AFTER_LAST_BEAT]);
}

/// Probation does not poll it, so a run need not show itself to get to work.
#[test]
fn another_node_can_also_miss_a_whole_run_as_it_blinks() {
    let findings = Trial { is_replica: false, lag: TICK }.findings();
    assert_eq!(findings, [SOUND, AFTER_LAST_BEAT, IN_A_BLINK]);
}

#[test]
fn a_witness_that_is_far_behind_with_its_inbox_can_miss_a_longer_run() {
    assert!(Trial { is_replica: true, lag: 2 * BLINK }.findings().contains(&OTHERWISE));
}

const SOUND: &str = "a sound disk is trusted";
const AFTER_LAST_BEAT: &str = "a write that no heartbeat followed is lost";
const IN_A_BLINK: &str = "a write of a run that was too short to be seen is lost";
const OTHERWISE: &str = "some other write is lost";

struct Trial {
    /// Whether the witness holds a replica of the write's group.
    is_replica: bool,
    /// How long an input may wait in its inbox.
    lag: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    now: Instant,
    runs: u64,
    run: Option<Run>,
    disk: Disk,
    copy: Option<Disk>,
    write: Option<Write>,
    witness: Witness,
    inbox: VecDeque<(Instant, Sign)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Run {
    /// Its last. A count of 0 has not been written.
    mark: Mark,
    started: Instant,
    inherited: Option<Mark>,
    /// Whether its connection to the witness has carried its last heartbeat.
    is_heard: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    mark: Option<Mark>,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Write {
    by: Incarnation,
    is_told: bool,
    is_brief: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Sign {
    Heartbeat(Mark),
    Ended(Incarnation),
    Refused,
    Met(Incarnation),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Start,
    /// The run catches up and leaves probation, or another witness vouches for it.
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
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([OTHERWISE].into()));
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        let all = [SOUND, AFTER_LAST_BEAT, IN_A_BLINK, OTHERWISE].into_iter();
        all.filter(|finding| checker.discovery(finding).is_some()).collect()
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
        let State { now, runs, run, disk, copy, write, witness, inbox } = &mut state;
        match (step, run.as_mut()) {
            (Step::Tick, _) => *now = *now + TICK,
            (Step::Start, None) if *runs < RUNS => {
                *runs += 1;
                let mark = Mark { incarnation: Incarnation(*runs), count: 0, proven: *runs == 1 };
                *run = Some(Run { mark, started: *now, inherited: disk.mark, is_heard: false });
            }
            (Step::Prove, Some(run)) if !run.mark.proven && *runs < RUNS => {
                if self.is_replica && *now - run.started < EXPOSURE {
                    inbox.push_back((*now, Sign::Met(run.mark.incarnation)));
                }
                (run.mark.proven, disk.has_write) = (true, write.is_some());
            }
            (Step::Write, Some(run)) if run.mark.proven && write.is_none() && copy.is_some() => {
                *write = Some(Write { by: run.mark.incarnation, is_told: false, is_brief: false });
                disk.has_write = true;
            }
            (Step::Beat { is_heard }, Some(run)) if run.mark.count + *runs <= BEATS => {
                run.mark.count += 1;
                (disk.mark, run.is_heard) = (Some(run.mark), is_heard);
                inbox.extend(is_heard.then_some((*now, Sign::Heartbeat(run.mark))));
                write.iter_mut().for_each(|it| it.is_told |= it.by == run.mark.incarnation);
            }
            (Step::Kill { is_seen }, Some(&mut Run { mark, started, is_heard, .. })) => {
                inbox
                    .extend((is_seen && is_heard).then_some((*now, Sign::Ended(mark.incarnation))));
                if let Some(write) = write.as_mut().filter(|it| it.by == mark.incarnation) {
                    write.is_brief = !is_heard && *now - started <= BLINK + self.lag.min(TICK);
                }
                *run = None;
            }
            (Step::Copy, _) if copy.is_none() => *copy = Some(*disk),
            (Step::PutBack, None) => *disk = (*copy)?,
            (Step::Dial, None) => inbox.push_back((*now, Sign::Refused)),
            (Step::Dial, Some(run)) => inbox.push_back((*now, Sign::Met(run.mark.incarnation))),
            (Step::Notice, _) => match inbox.pop_front()? {
                (sent, Sign::Heartbeat(mark)) => witness.hear(mark, Some(sent), *now),
                (_, Sign::Ended(run)) => witness.see_end(run, *now),
                (_, Sign::Refused) => witness.see_nothing_listening(*now),
                (_, Sign::Met(run)) => witness.meet(run, *now),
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
            Property::sometimes(AFTER_LAST_BEAT, |_, it: &State| {
                it.finding() == Some(AFTER_LAST_BEAT)
            }),
            Property::sometimes(IN_A_BLINK, |_, it: &State| it.finding() == Some(IN_A_BLINK)),
            Property::sometimes(OTHERWISE, |_, it: &State| it.finding() == Some(OTHERWISE)),
        ]
    }
}

impl State {
    /// What would come of the witness's testimony, if it has any that convinces the node.
    fn finding(&self) -> Option<&'static str> {
        let (run, testimony) =
            (self.run.filter(|run| !run.mark.proven)?, self.witness.testimony()?);
        let convinces =
            testimony.to == run.mark.incarnation && run.inherited?.reaches(testimony.mark);
        convinces.then_some(match self.write.filter(|_| !self.disk.has_write) {
            None => SOUND,
            Some(Write { is_told: false, .. }) => AFTER_LAST_BEAT,
            Some(Write { is_brief: true, .. }) => IN_A_BLINK,
            Some(_) => OTHERWISE,
        })
    }
}
