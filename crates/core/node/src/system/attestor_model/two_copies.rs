//! A node writes a few marks and is killed. Two copies of its disk then start, and each of two
//! attestors meets one of them. The attestors run the real [`Attestor`] and [`Designations`]. They
//! may miss any heartbeat, and either may be killed in sight of the other.

use std::time::Duration;

use kore_model::{Instant, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::system::attestor::{Attestation, Attestor, WalMark};
use crate::system::designation::{AttestorId, Designations};
use crate::{Incarnation, WalPosition};

const TICK: Duration = Duration::from_millis(600);
const HORIZON: Duration = Duration::from_millis(2400);
const MARKS: usize = 3;
const NODE: NodeId = NodeId(1);
const INCARNATION: Incarnation = Incarnation(1);
const ATTESTORS: [NodeId; 2] = [NodeId(2), NodeId(3)];

const PRIMARY: &str = "a copy is trusted on the primary's word";
const BACKUP: &str = "a copy is trusted on the backup's word";
const BOTH: &str = "both copies are trusted";

#[test]
fn at_most_one_copy_is_attested() {
    assert_eq!(TwoCopies(None).findings(), [PRIMARY, BACKUP]);
}

#[test]
fn each_part_of_the_designation_is_needed() {
    use Flaw::*;
    for flaw in [AnyAttestor, DiskUnchecked, CountUnreported, NotHeld, EndUndated] {
        assert!(TwoCopies(Some(flaw)).findings().contains(&BOTH), "{flaw:?}");
    }
}

struct TwoCopies(Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    AnyAttestor,
    DiskUnchecked,
    CountUnreported,
    NotHeld,
    EndUndated,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    now: Instant,
    /// The node's own designations, until it is killed.
    designations: Designations,
    /// Every mark that it has synced, each in a flush of its own.
    marks: Vec<WalMark>,
    is_killed: bool,
    peers: [Peer; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Peer {
    attestor: Attestor,
    designations: Designations,
    is_killed: bool,
    /// Whether the copy that it met has accepted its attestation.
    has_attested: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The node hears some of the attestors, and syncs a mark. Before that, its last mark reached
    /// some of them in a heartbeat.
    WalMark {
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
    Heartbeat {
        from: usize,
        is_heard: bool,
    },
    KillAttestor(usize),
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

    /// Whether any prefix of the node's WAL would accept the attestation.
    fn is_accepted(&self, marks: &[WalMark], from: AttestorId, attestation: Attestation) -> bool {
        marks.iter().any(|mark| {
            let is_admitted = mark.designation.admits(from, attestation.designation())
                || self.has(Flaw::AnyAttestor)
                || self.has(Flaw::DiskUnchecked);
            attestation.fits(*mark, WalPosition(mark.count + 1)) && is_admitted
        })
    }

    fn send_heartbeats(&self, state: &mut State, from: usize, is_heard: bool) {
        let (now, us) = (state.now, state.attestor_id(from));
        let peer = &mut state.peers[from];
        if let Some(attestation) = peer.attestor.attestation() {
            peer.designations.count(us, NODE, attestation, now);
            let then = if self.has(Flaw::NotHeld) { now + HORIZON } else { now };
            let is_given = peer.designations.may_attest(us, NODE, attestation, then)
                || self.has(Flaw::AnyAttestor);
            peer.has_attested |= is_given && self.is_accepted(&state.marks, us, attestation);
        }
        if is_heard {
            let mut us = state.attestor_id(from);
            if self.has(Flaw::CountUnreported) {
                us.attestations = 0;
            }
            let sent_after = if self.has(Flaw::EndUndated) { now + HORIZON } else { now };
            state.peers[1 - from].designations.hear(us, sent_after, now);
        }
    }
}

impl State {
    fn attestor_id(&self, peer: usize) -> AttestorId {
        let attestations = self.peers[peer].designations.attestations();
        AttestorId {
            node: ATTESTORS[peer],
            incarnation: Incarnation(20 + peer as u64),
            attestations,
        }
    }

    fn send_last_mark(&mut self, reached: [bool; 2]) {
        let Some(&mark) = self.marks.last() else { return };
        for (peer, _) in self.peers.iter_mut().zip(reached).filter(|&(_, reached)| reached) {
            peer.attestor.hear(mark, Some(self.now), self.now);
        }
    }

    /// With both attestors named, the second is the primary and the first the backup.
    fn has_attested_beside_another(&self, peer: usize) -> bool {
        let mut both = Designations::default();
        for node in [0, 1] {
            both.hear(AttestorId { attestations: 0, ..self.attestor_id(node) }, self.now, self.now);
        }
        let both = both.designate(&ATTESTORS.into(), self.now);
        self.peers[peer].has_attested && self.marks.iter().all(|mark| mark.designation == both)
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
                steps.extend([Step::Meet(from), Step::KillAttestor(from)]);
                steps.extend([true, false].map(|is_heard| Step::Heartbeat { from, is_heard }));
            }
            return;
        }
        steps.push(Step::Kill { has_told: false, last_reached: [false; 2] });
        for last_reached in SUBSETS {
            steps.push(Step::Kill { has_told: true, last_reached });
            if state.marks.len() < MARKS {
                steps.extend(
                    SUBSETS[1..].iter().map(|&hears| Step::WalMark { hears, last_reached }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        let now = state.now;
        match step {
            Step::WalMark { hears, last_reached } => {
                state.send_last_mark(last_reached);
                let count = state.marks.len() as u64 + 1;
                // By the node's own clock.
                let now = now + TICK * count as u32;
                for peer in (0..2).filter(|&peer| hears[peer]) {
                    state.designations.hear(state.attestor_id(peer), now, now);
                }
                let designation = state.designations.designate(&ATTESTORS.into(), now);
                state.marks.push(WalMark {
                    incarnation: INCARNATION,
                    count,
                    proven: true,
                    designation,
                });
            }
            Step::Kill { has_told, last_reached } => {
                state.send_last_mark(last_reached);
                let flushed = state.marks.last()?.count - u64::from(!has_told);
                for peer in &mut state.peers {
                    peer.attestor.note_end(INCARNATION, WalPosition(flushed), now);
                }
                (state.is_killed, state.designations) = (true, Designations::default());
                state.marks.retain(|mark| mark.count >= flushed);
            }
            Step::Tick => {
                state.now = now + TICK;
                for peer in &mut state.peers {
                    peer.attestor.note_refused(state.now, state.now);
                }
            }
            Step::Meet(peer) => {
                state.peers[peer].attestor.note_incarnation(Incarnation(10 + peer as u64), now)
            }
            Step::Heartbeat { from, is_heard } => self.send_heartbeats(&mut state, from, is_heard),
            Step::KillAttestor(peer) => {
                let AttestorId { node, incarnation, .. } = state.attestor_id(peer);
                let has_attested = state.peers[peer].has_attested;
                state.peers[peer] = Peer { is_killed: true, has_attested, ..Peer::default() };
                state.peers[1 - peer].designations.note_end(node, incarnation, now);
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.now - Instant::default() <= HORIZON
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::sometimes(PRIMARY, |_, state: &State| state.has_attested_beside_another(1)),
            Property::sometimes(BACKUP, |_, state: &State| state.has_attested_beside_another(0)),
            Property::sometimes(BOTH, |_, state: &State| {
                state.peers.iter().all(|peer| peer.has_attested)
            }),
        ]
    }
}
