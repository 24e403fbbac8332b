//! A node writes a few marks and is killed. Two copies of its disk then start, and each of two
//! witnesses meets one of them. The witnesses run the real [`Witness`] and [`Designations`]. They
//! may miss any heartbeat, and either may be killed in sight of the other.

use std::time::Duration;

use kore_model::{Instant, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Incarnation;
use crate::steward::designation::{Attestor, Designations};
use crate::steward::witness::{Mark, Testimony, Witness};

const TICK: Duration = Duration::from_millis(600);
const HORIZON: Duration = Duration::from_millis(2400);
const MARKS: usize = 3;
const NODE: NodeId = NodeId(1);
const RUN: Incarnation = Incarnation(1);
const WITNESSES: [NodeId; 2] = [NodeId(2), NodeId(3)];

const PRIMARY: &str = "a copy is trusted on the primary's word";
const BACKUP: &str = "a copy is trusted on the backup's word";
const BOTH: &str = "both copies are trusted";

#[test]
fn at_most_one_copy_is_vouched_for() {
    assert_eq!(TwoCopies(None).findings(), [PRIMARY, BACKUP]);
}

#[test]
fn each_part_of_the_designation_is_needed() {
    use Flaw::*;
    for flaw in [AnyWitness, DiskUnchecked, CountUnreported, NotHeld, EndUndated] {
        assert!(TwoCopies(Some(flaw)).findings().contains(&BOTH), "{flaw:?}");
    }
}

struct TwoCopies(Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    AnyWitness,
    DiskUnchecked,
    CountUnreported,
    NotHeld,
    EndUndated,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    now: Instant,
    /// The node's, until it is killed.
    designations: Designations,
    /// Every mark that it has synced, each in a flush of its own.
    marks: Vec<Mark>,
    is_killed: bool,
    peers: [Peer; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Peer {
    witness: Witness,
    designations: Designations,
    is_killed: bool,
    /// Its copy has been convinced.
    has_vouched: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The node hears some of the witnesses, and syncs a mark. Before that, its last mark reached
    /// some of them in a heartbeat.
    Mark {
        hears: [bool; 2],
        last_reached: [bool; 2],
    },
    /// If it dies between a sync and telling of it, a copy may have that mark or not.
    Kill {
        has_told: bool,
        last_reached: [bool; 2],
    },
    Tick,
    Meet(usize),
    Beat {
        from: usize,
        is_heard: bool,
    },
    KillWitness(usize),
}

impl TwoCopies {
    fn findings(self) -> Vec<&'static str> {
        let checker = self.checker().finish_when(HasDiscoveries::AnyOf([BOTH].into()));
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        [PRIMARY, BACKUP, BOTH].into_iter().filter(|it| checker.discovery(it).is_some()).collect()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Whether any prefix of the node's log would believe it.
    fn convinces(&self, marks: &[Mark], from: Attestor, testimony: Testimony) -> bool {
        marks.iter().any(|mark| {
            let is_admitted = mark.designation.admits(from, testimony.designation())
                || self.has(Flaw::AnyWitness)
                || self.has(Flaw::DiskUnchecked);
            testimony.fits(*mark, mark.count + 1) && is_admitted
        })
    }

    fn beat(&self, state: &mut State, from: usize, is_heard: bool) {
        let (now, us) = (state.now, state.attestor(from));
        let peer = &mut state.peers[from];
        if let Some(testimony) = peer.witness.testimony() {
            peer.designations.count(us, NODE, testimony, now);
            let then = if self.has(Flaw::NotHeld) { now + HORIZON } else { now };
            let is_given =
                peer.designations.may_give(us, NODE, testimony, then) || self.has(Flaw::AnyWitness);
            peer.has_vouched |= is_given && self.convinces(&state.marks, us, testimony);
        }
        if is_heard {
            let mut us = state.attestor(from);
            if self.has(Flaw::CountUnreported) {
                us.testimonies = 0;
            }
            let sent_after = if self.has(Flaw::EndUndated) { now + HORIZON } else { now };
            state.peers[1 - from].designations.hear(us, sent_after, now);
        }
    }
}

impl State {
    fn attestor(&self, peer: usize) -> Attestor {
        let testimonies = self.peers[peer].designations.testimonies();
        Attestor { node: WITNESSES[peer], run: Incarnation(20 + peer as u64), testimonies }
    }

    fn send_last_mark(&mut self, reached: [bool; 2]) {
        let Some(&mark) = self.marks.last() else { return };
        for (peer, _) in self.peers.iter_mut().zip(reached).filter(|&(_, reached)| reached) {
            peer.witness.hear(mark, Some(self.now), self.now);
        }
    }

    /// With both witnesses named, the second is the primary and the first the backup.
    fn has_vouched_beside_another(&self, peer: usize) -> bool {
        let mut both = Designations::default();
        for node in [0, 1] {
            both.hear(Attestor { testimonies: 0, ..self.attestor(node) }, self.now, self.now);
        }
        let both = both.designate(&WITNESSES.into(), self.now);
        self.peers[peer].has_vouched && self.marks.iter().all(|mark| mark.designation == both)
    }
}

impl Model for TwoCopies {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        const SUBSETS: [[bool; 2]; 4] = [[false; 2], [true, false], [false, true], [true; 2]];
        if state.is_killed {
            steps.push(Step::Tick);
            for from in (0..2).filter(|&peer| !state.peers[peer].is_killed) {
                steps.extend([Step::Meet(from), Step::KillWitness(from)]);
                steps.extend([true, false].map(|is_heard| Step::Beat { from, is_heard }));
            }
            return;
        }
        steps.push(Step::Kill { has_told: false, last_reached: [false; 2] });
        for last_reached in SUBSETS {
            steps.push(Step::Kill { has_told: true, last_reached });
            if state.marks.len() < MARKS {
                steps.extend(SUBSETS[1..].iter().map(|&hears| Step::Mark { hears, last_reached }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        let now = state.now;
        match step {
            Step::Mark { hears, last_reached } => {
                state.send_last_mark(last_reached);
                let count = state.marks.len() as u64 + 1;
                // By the node's own clock.
                let now = now + TICK * count as u32;
                for peer in (0..2).filter(|&peer| hears[peer]) {
                    state.designations.hear(state.attestor(peer), now, now);
                }
                let designation = state.designations.designate(&WITNESSES.into(), now);
                state.marks.push(Mark { incarnation: RUN, count, proven: true, designation });
            }
            Step::Kill { has_told, last_reached } => {
                state.send_last_mark(last_reached);
                let flushed = state.marks.last()?.count - u64::from(!has_told);
                state.peers.iter_mut().for_each(|peer| peer.witness.see_end(RUN, flushed, now));
                (state.is_killed, state.designations) = (true, Designations::default());
                state.marks.retain(|mark| mark.count >= flushed);
            }
            Step::Tick => {
                state.now = now + TICK;
                for peer in &mut state.peers {
                    peer.witness.see_nothing_listening(state.now, state.now);
                }
            }
            Step::Meet(peer) => state.peers[peer].witness.meet(Incarnation(10 + peer as u64), now),
            Step::Beat { from, is_heard } => self.beat(&mut state, from, is_heard),
            Step::KillWitness(peer) => {
                let Attestor { node, run, .. } = state.attestor(peer);
                let has_vouched = state.peers[peer].has_vouched;
                state.peers[peer] = Peer { is_killed: true, has_vouched, ..Peer::default() };
                state.peers[1 - peer].designations.see_end(node, run, now);
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.now - Instant::default() <= HORIZON
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::sometimes(PRIMARY, |_, state: &State| state.has_vouched_beside_another(1)),
            Property::sometimes(BACKUP, |_, state: &State| state.has_vouched_beside_another(0)),
            Property::sometimes(BOTH, |_, state: &State| {
                state.peers.iter().all(|peer| peer.has_vouched)
            }),
        ]
    }
}
