//! An abstract model of planned reboots beside a dead voter: the rule in `journal/planned-reboots.md`.
//!
//! `probation_model.rs` covers its terms and votes. Here, as in `restart_model.rs`, an election and a commit
//! are one step, and so is a round. Any message may be lost, so Z may be dead at any time.
//!
//! X and Y stop, and start from their disks or from copies. Y has two machines, and a start on one leaves
//! the other's process running. **Both may have forgotten at once.** The one step that is left out is a
//! round that hears Z while both have, because that loses writes with or without this rule.

use stateright::{Checker, HasDiscoveries, Model, Property};

#[test]
fn old_copies_and_clones_lose_nothing_in_a_reduced_membership() {
    assert!(Group::reduced().holds());
    assert!(Group::moved().holds());
}

#[test]
fn nothing_is_lost_as_a_voter_is_dropped_and_taken_back() {
    assert!(Group::whole().holds());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (group, flaw) in [
        (Group::whole(), Flaw::NoVoterIsDropped),
        (Group::reduced(), Flaw::AnyPeerIsAGuarantor),
        (Group::reduced(), Flaw::StoppingPeerIsAGuarantor),
        (Group { commits: 3, ..Group::reduced() }, Flaw::UnprovenNodeGivesNotice),
        (Group::reduced(), Flaw::CloneGoesOn),
        (Group::moved(), Flaw::OriginalGoesOn),
        (Group::moved(), Flaw::RestartHidesTheClone),
    ] {
        assert!(!Group { flaw: Some(flaw), ..group }.holds(), "{flaw:?} was not found");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoVoterIsDropped,
    AnyPeerIsAGuarantor,
    StoppingPeerIsAGuarantor,
    UnprovenNodeGivesNotice,
    CloneGoesOn,
    OriginalGoesOn,
    RestartHidesTheClone,
}

/// The length of a log.
type Log = u8;
/// The number of a series, and of a process in it.
type Epoch = (u8, u8);
/// A node, and one of its machines.
type Place = (usize, usize);

struct Group {
    /// Whether Z has been dropped at the start.
    is_reduced: bool,
    /// Whether Y then runs on its second machine, and its first has the disk from before that.
    has_moved: bool,
    /// How often each node starts.
    starts: u8,
    /// The length at which the history ends.
    commits: Log,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    processes: [[Option<Process>; 2]; 2],
    copies: [Option<Disk>; 2],
    z: Disk,
    history: Log,
    /// The length of the history once Z had been dropped, and once it had been taken back.
    changes: [Option<Log>; 2],
    /// The most that each node's processes have had on their disks.
    promised: [Disk; 2],
    starts: [u8; 2],
    has_lost_a_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Process {
    disk: Disk,
    epoch: Epoch,
    /// The last process that had started on its disk, and whether that one was never proven.
    previous: Epoch,
    has_started_in_vain: bool,
    /// `None` in the first stage of probation. The process is proven once its log reaches this.
    floor: Option<Log>,
    is_complete: bool,
    is_stopping: bool,
    has_halted: bool,
    is_guarantor: bool,
    has_committed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    log: Log,
    /// The last process of X and of Y that this disk knows of.
    epochs: [Epoch; 2],
    machine: usize,
    has_moved: bool,
    is_old: bool,
    has_stop_record: bool,
    /// Whether its last process has been proven.
    was_proven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit { one: Place, other: Option<Place>, with_z: bool, changes_voters: bool },
    Notice { from: Place, to: Place },
    Round { asker: Place, peer: Place, hears_z: bool },
    Halt(Place),
    Copy(Place),
    Start { place: Place, from_copy: bool, reboots: bool },
}

impl Group {
    fn whole() -> Self {
        Self { is_reduced: false, has_moved: false, starts: 1, commits: 4, flaw: None }
    }

    fn reduced() -> Self {
        Self { is_reduced: true, starts: 2, commits: 2, ..Self::whole() }
    }

    fn moved() -> Self {
        Self { has_moved: true, ..Self::reduced() }
    }

    fn holds(self) -> bool {
        #[expect(clippy::disallowed_methods, reason = "this sizes the search, not the model")]
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let flaw = self.flaw;
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let loss = checker.discovery("safe").map(|path| path.into_actions());
        println!("{flaw:?}: {} states, and a loss by: {loss:?}", checker.unique_state_count());
        loss.is_none()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The rule: whether the peer's response, and perhaps Z's, give the asker a floor.
    fn round(&self, state: &mut State, asker: Place, peer: Place, hears_z: bool) {
        let (ours, theirs) = (state[asker], state[peer]);
        let longest = theirs.disk.log.max(if hears_z { state.z.log } else { 0 });
        let is_reduced = state.is_reduced(longest.max(ours.disk.log));
        let may_assure = theirs.is_proven()
            && theirs.has_committed
            && (!theirs.is_stopping || self.has(Flaw::StoppingPeerIsAGuarantor));
        let saw_stop = (may_assure && theirs.is_guarantor)
            || (self.has(Flaw::AnyPeerIsAGuarantor) && is_reduced);
        state[peer].is_guarantor = false;

        let may_have_twin = (ours.disk.is_old && !self.has(Flaw::OriginalGoesOn))
            || (ours.disk.has_moved && !ours.disk.has_stop_record && !self.has(Flaw::CloneGoesOn))
            || (ours.has_started_in_vain
                && longest > ours.disk.log
                && !self.has(Flaw::RestartHidesTheClone));
        let is_cleared = saw_stop || may_assure;
        let is_excused = ours.is_complete && !ours.disk.is_old && !theirs.disk.is_old;
        if (hears_z || is_excused || saw_stop) && !(is_reduced && may_have_twin && !is_cleared) {
            state[asker].floor = Some(longest);
        }
    }

    fn add_commits(&self, state: &State, one: Place, other: Option<Place>, steps: &mut Vec<Step>) {
        for with_z in [false, true].into_iter().filter(|&it| it || other.is_some()) {
            let quorum = || [one].into_iter().chain(other).map(|it| state[it]);
            let longest = quorum().map(|it| it.disk.log).max().unwrap_or(0);
            let longest = longest.max(if with_z { state.z.log } else { 0 });
            let has_leader = (with_z && state.z.log == longest)
                || quorum().any(|it| it.is_proven() && it.disk.log == longest);
            let is_willing = quorum().all(|it| it.floor.is_some_and(|floor| floor <= longest));
            if has_leader && is_willing && (other.is_some() || !state.is_reduced(longest)) {
                let commit = |changes_voters| Step::Commit { one, other, with_z, changes_voters };
                let may_grow = state.history < self.commits;
                steps.extend((may_grow || longest < state.history).then(|| commit(false)));
                let may_change = may_grow && other.is_some() && state.changes[1].is_none();
                steps.extend(may_change.then(|| commit(true)));
            }
        }
    }

    fn start(&self, state: &mut State, (node, machine): Place, from_copy: bool, reboots: bool) {
        let last = state.processes[node][machine];
        let own = last.map(|it| it.disk);
        let mut disk = if from_copy { state.copies[node] } else { own }.expect("it has that disk");
        disk.has_moved |= std::mem::replace(&mut disk.machine, machine) != machine;
        state.starts[node] += 1;
        let continued = last.filter(|it| !from_copy && !reboots && it.is_proven());
        // A new process writes a mark, which hides the record from the next.
        disk.has_stop_record &= from_copy || last.is_some_and(|it| it.has_halted);
        let epoch = continued.map_or((state.starts[node], 0), |it| (it.epoch.0, it.epoch.1 + 1));
        let (previous, is_complete) =
            (std::mem::replace(&mut disk.epochs[node], epoch), continued.is_some());
        let has_started_in_vain = !std::mem::replace(&mut disk.was_proven, is_complete);
        let process = Process {
            disk,
            epoch,
            previous,
            has_started_in_vain,
            is_complete,
            ..Process::default()
        };
        state.processes[node][machine] = Some(process);
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (log, mut state) = (Log::from(self.is_reduced), State::default());
        let epoch = (0, u8::from(self.has_moved));
        let disk = Disk { log, epochs: [(0, 0), epoch], was_proven: true, ..Disk::default() };
        let proven = Process { disk, floor: Some(0), has_committed: true, ..Process::default() };
        state.processes = [[Some(proven), None]; 2];
        if self.has_moved {
            let disk = Disk { machine: 1, ..disk };
            let old = Disk { was_proven: true, has_stop_record: true, ..Disk::default() };
            let original = Process { disk: old, has_halted: true, ..Process::default() };
            state.processes[1] = [Some(original), Some(Process { disk, epoch, ..proven })];
        }
        (state.history, state.changes[0]) = (log, self.is_reduced.then_some(log));
        state.promised = [disk; 2];
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let places = || [(0, 0), (1, 0), (1, 1)].into_iter();
        let runs = |&(node, machine): &Place| {
            state.processes[node][machine].is_some_and(|it| !it.has_halted)
        };
        for place @ (node, machine) in places() {
            let process = state.processes[node][machine];
            if state.starts[node] < self.starts {
                let start = |from_copy, reboots| Step::Start { place, from_copy, reboots };
                steps
                    .extend(process.iter().flat_map(|_| [start(false, false), start(false, true)]));
                steps.extend(state.copies[node].map(|_| start(true, true)));
                steps.extend(
                    process.filter(|_| state.copies[node].is_none()).map(|_| Step::Copy(place)),
                );
            }
            let Some(process) = process.filter(|it| !it.has_halted) else { continue };
            // Only a disk that moves has a use for the record of a stop.
            steps.extend(
                (node == 1 && state.starts[node] < self.starts).then_some(Step::Halt(place)),
            );
            self.add_commits(state, place, None, steps);
            for peer in places().filter(runs).filter(|it| it.0 != node) {
                if node == 0 {
                    self.add_commits(state, place, Some(peer), steps);
                }
                if process.is_proven() || self.has(Flaw::UnprovenNodeGivesNotice) {
                    steps.push(Step::Notice { from: place, to: peer });
                }
                if process.floor.is_none() {
                    let round = |hears_z| Step::Round { asker: place, peer, hears_z };
                    let have_both_forgotten = state.lacks(place) && state.lacks(peer);
                    steps.extend(
                        [round(false)]
                            .into_iter()
                            .chain((!have_both_forgotten).then(|| round(true))),
                    );
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Commit { one, other, with_z, changes_voters } => {
                let quorum = || [one].into_iter().chain(other);
                other.map_or(Some(()), |other| state.meet(one, other))?;
                quorum().filter(|_| with_z).try_for_each(|it| state.meet_z(it))?;
                let logs =
                    quorum().map(|it| state[it].disk.log).chain(with_z.then_some(state.z.log));
                state.has_lost_a_write |= logs.max() < Some(state.history);
                state.history += 1;
                if changes_voters {
                    state.changes[usize::from(state.changes[0].is_some())] = Some(state.history);
                }
                for place in quorum() {
                    let (log, it) = (state.history, &mut state[place]);
                    (it.disk.log, it.has_committed) = (log, true);
                    it.is_guarantor &= !changes_voters;
                }
                if with_z {
                    // A change of voters carries the epochs that its sender has accepted.
                    if state.changes.iter().flatten().any(|&at| at > state.z.log) {
                        let known = state[one].disk.epochs;
                        state.z.epochs = [0, 1].map(|it| known[it].max(state.z.epochs[it]));
                    }
                    state.z.log = state.history;
                }
            }
            Step::Notice { from, to } => {
                state.meet(from, to)?;
                state[from].is_stopping = true;
                let is_reduced =
                    state.is_reduced(state[to].disk.log) || self.has(Flaw::NoVoterIsDropped);
                state[to].is_guarantor = is_reduced && state[to].has_committed;
            }
            Step::Round { asker, peer, hears_z } => {
                if hears_z {
                    state.meet_z(asker)?;
                    // A response carries the epochs that its sender has accepted.
                    let known = &mut state[asker].disk.epochs[peer.0];
                    *known = before.z.epochs[peer.0].max(*known);
                }
                state.meet(asker, peer)?;
                self.round(&mut state, asker, peer, hears_z);
            }
            Step::Halt(place) => {
                let is_recorded = state[place].is_proven();
                let it = &mut state[place];
                (it.has_halted, it.disk.has_stop_record) = (true, is_recorded);
                (it.is_stopping, it.is_guarantor, it.has_committed) = (false, false, false);
            }
            Step::Copy(place) => {
                let Process { disk, has_halted, .. } = state[place];
                let has_stop_record = disk.has_stop_record && has_halted;
                state.copies[place.0] = Some(Disk { has_stop_record, ..disk });
            }
            Step::Start { place, from_copy, reboots } => {
                self.start(&mut state, place, from_copy, reboots)
            }
        }
        for (processes, promised) in state.processes.iter_mut().zip(&mut state.promised) {
            for it in processes.iter_mut().flatten() {
                if it.is_proven() {
                    (it.floor, it.is_complete) = (Some(0), false);
                    (it.disk.has_moved, it.disk.is_old, it.disk.was_proven) = (false, false, true);
                    (it.previous, it.has_started_in_vain) = (it.epoch, false);
                    it.disk.has_stop_record &= it.has_halted;
                }
                promised.log = promised.log.max(it.disk.log);
                promised.epochs =
                    [0, 1].map(|node| promised.epochs[node].max(it.disk.epochs[node]));
            }
        }
        // Forget what can no longer matter, so that fewer states differ.
        for (copy, starts) in state.copies.iter_mut().zip(state.starts) {
            copy.take_if(|_| starts == self.starts);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("safe", |_, state: &State| !state.has_lost_a_write)]
    }
}

impl State {
    fn is_reduced(&self, log: Log) -> bool {
        self.changes.iter().flatten().filter(|&&at| at <= log).count() == 1
    }

    /// Whether the process lacks something that another of its node has had.
    fn lacks(&self, place: Place) -> bool {
        let (disk, promised) = (self[place].disk, self.promised[place.0]);
        disk.log < promised.log || [0, 1].iter().any(|&it| disk.epochs[it] < promised.epochs[it])
    }

    /// A handshake. It fails if either has accepted a later process of the other.
    fn meet(&mut self, one: Place, other: Place) -> Option<()> {
        for (guest, host) in [(one, other), (other, one)] {
            let known = self[host].disk.epochs[guest.0];
            self[host].disk.epochs[guest.0] = self[guest].be_accepted(known)?;
        }
        Some(())
    }

    fn meet_z(&mut self, guest: Place) -> Option<()> {
        let known = self.z.epochs[guest.0];
        self.z.epochs[guest.0] = self[guest].be_accepted(known)?;
        Some(())
    }
}

impl Process {
    fn is_proven(&self) -> bool {
        self.floor.is_some_and(|floor| self.disk.log >= floor)
    }

    /// Returns what a peer saves, if the process that it has `known` does not fence this one.
    fn be_accepted(&mut self, known: Epoch) -> Option<Epoch> {
        self.disk.is_old |= known > self.previous && known != self.epoch;
        (known <= self.epoch).then_some(self.epoch)
    }
}

impl std::ops::Index<Place> for State {
    type Output = Process;

    fn index(&self, (node, machine): Place) -> &Process {
        self.processes[node][machine].as_ref().expect("a step names only processes that exist")
    }
}

impl std::ops::IndexMut<Place> for State {
    fn index_mut(&mut self, (node, machine): Place) -> &mut Process {
        self.processes[node][machine].as_mut().expect("a step names only processes that exist")
    }
}
