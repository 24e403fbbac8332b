//! An abstract model of which responses let a restarted replica vote again: the rule in
//! `journal/flush-record.md`. It has moves, stale maps, late volumes, copies of a disk, and trust.
//!
//! `probation_model.rs` covers terms, rounds and the latest leader. Here an election and a commit are
//! one step, and so is a round, so every log is a prefix of one history. Any message may be lost, and
//! the rule is told nothing of ports.
//!
//! Node A restarts, in any of three places, from its disk or from a copy. The volume of any other node
//! may be late at any time, and the node then runs on an empty directory. An operator trusts only a disk
//! that has forgotten nothing, and never orders such a node to found a cluster or to replace its member.

use stateright::{Checker, HasDiscoveries, Model, Property};

#[test]
fn restarts_copies_and_late_volumes_lose_nothing() {
    assert!(Group::at_rest().holds());
    assert!(Group::restarting_often().holds());
}

#[test]
fn restarts_copies_and_late_volumes_lose_nothing_during_a_move() {
    assert!(Group::moving().holds());
    assert!(Group::moving_with_a_clone().holds());
}

#[test]
fn a_move_back_to_a_founder_loses_nothing() {
    assert!(Group::moving_back().holds());
}

#[test]
fn a_lost_log_loses_nothing_where_disks_are_always_trusted() {
    assert!(Group::always_trusted().holds());
}

#[test]
fn an_emptied_seed_of_a_group_that_has_grown_loses_nothing() {
    assert!(Group::growing().holds());
}

#[test]
fn each_bug_is_found_when_its_fix_is_taken_out() {
    for (group, flaw) in [
        (Group::at_rest(), Flaw::CleanStopIsProof),
        (Group::moving_back(), Flaw::BlankFounderIsComplete),
        (Group::moving(), Flaw::AsksByTheMapAlone),
        (Group::at_rest(), Flaw::RefusedPortIsProof),
        (Group::always_trusted(), Flaw::LostLogIsIntact),
        (Group::growing(), Flaw::EmptySeedsFoundACluster),
        (Group::at_rest(), Flaw::CopyLeavesTheRecord),
        (Group::at_rest(), Flaw::MovedDiskIsTrusted),
        (Group::at_rest(), Flaw::EmptyDirectoryIsPassedOver),
        (Group::at_rest(), Flaw::EpochsAreIgnored),
        (Group::moving_with_a_clone(), Flaw::EpochsAreNotPassedOn),
        (Group::restarting_often(), Flaw::EachStartBeginsASeries),
    ] {
        assert!(!Group { flaw: Some(flaw), ..group }.holds(), "{flaw:?} was not found");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    CleanStopIsProof,
    BlankFounderIsComplete,
    AsksByTheMapAlone,
    RefusedPortIsProof,
    LostLogIsIntact,
    EmptySeedsFoundACluster,
    CopyLeavesTheRecord,
    MovedDiskIsTrusted,
    EmptyDirectoryIsPassedOver,
    EpochsAreIgnored,
    EpochsAreNotPassedOn,
    EachStartBeginsASeries,
}

/// One bit for each node.
type Set = u8;
/// The length of a log.
type Log = u8;
/// The number of one of A's processes.
type Epoch = u8;

const A: usize = 0;
const NODES: usize = 4;
/// The places are two paths on one machine, and then another machine.
const OTHER_MACHINE: usize = 2;

struct Group {
    /// The voters in turn, the founders first. Each move takes two maps, to start and to finish it.
    plan: &'static [Set],
    seeds: Set,
    starts: u8,
    late_volumes: u8,
    /// Where A may start. With none, it restarts in place and its disk is never copied.
    places: &'static [usize],
    has_stale_maps: bool,
    loses_logs: bool,
    trusts_disks: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    nodes: [Node; NODES],
    history: Log,
    /// The length of the history with each change of voters, once that has committed.
    changes: [Option<Log>; 2],
    map: u8,
    copy: Option<Disk>,
    /// The flush record in each place.
    records: [Option<(Epoch, Log)>; 3],
    place: usize,
    epoch: Epoch,
    /// The most that any of A's processes has had.
    promised: (Epoch, Log),
    has_written: bool,
    late_volumes: u8,
    /// The empty nodes that have founded a cluster of their own.
    second_cluster: Set,
    has_lost_a_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Node {
    disk: Disk,
    /// `None` in the first stage of probation. The replica is proven once its log reaches this.
    floor: Option<Log>,
    is_late: bool,
    is_complete: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    log: Log,
    map: u8,
    /// A's last series that has met a peer, as far as this disk knows.
    epoch: Epoch,
    /// The series of the writer, by the number of its first process.
    series: Epoch,
    /// A's last process that has written to this disk.
    writer: Epoch,
    was_proven: bool,
    is_newcomer: bool,
    is_old: bool,
    is_damaged: bool,
    is_on_the_other_machine: bool,
    has_moved: bool,
    has_stop_record: bool,
    /// The truth, which the rule is not told.
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit {
        leader: usize,
        quorum: Set,
        changes_voters: bool,
    },
    CatchUp {
        leader: usize,
        follower: usize,
    },
    NextMap,
    LearnMap(usize),
    Round {
        node: usize,
        heard: Set,
    },
    /// A peer accepts A, and its answer is lost.
    Greet(usize),
    CopyDisk,
    Start {
        place: usize,
        from_copy: bool,
        reboots: bool,
    },
    LoseLog,
    Trust {
        original_is_gone: bool,
    },
    Unmount(usize),
    Mount(usize),
    Found,
    CommitInSecondCluster,
}

fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| set & 1 << node != 0)
}

fn is_quorum(voters: Set, nodes: Set) -> bool {
    2 * (voters & nodes).count_ones() > voters.count_ones()
}

impl Group {
    fn at_rest() -> Self {
        Self {
            plan: &[0b0111],
            seeds: 0b0111,
            starts: 2,
            late_volumes: 1,
            places: &[0, 1, OTHER_MACHINE],
            has_stale_maps: true,
            loses_logs: true,
            trusts_disks: false,
            flaw: None,
        }
    }

    fn moving() -> Self {
        Self { plan: &[0b0111, 0b1011], starts: 1, places: &[0], ..Self::at_rest() }
    }

    fn moving_with_a_clone() -> Self {
        Self {
            plan: Self::moving().plan,
            starts: 2,
            has_stale_maps: false,
            loses_logs: false,
            ..Self::restarting_often()
        }
    }

    fn restarting_often() -> Self {
        Self { starts: 3, late_volumes: 0, places: &[0, OTHER_MACHINE], ..Self::at_rest() }
    }

    fn moving_back() -> Self {
        Self { plan: &[0b01, 0b10, 0b01], places: &[], loses_logs: false, ..Self::at_rest() }
    }

    fn growing() -> Self {
        Self { plan: &[0b010, 0b111], seeds: 0b010, starts: 1, places: &[0], ..Self::at_rest() }
    }

    fn always_trusted() -> Self {
        Self { trusts_disks: true, places: &[], ..Self::at_rest() }
    }

    fn holds(self) -> bool {
        #[expect(clippy::disallowed_methods, reason = "this sizes the search, not the model")]
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let flaw = self.flaw;
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let loss = checker.discovery("safe").map(|path| path.into_actions());
        println!("{flaw:?}: {} states, and a loss by: {loss:?}", checker.unique_state_count());
        loss.is_none()
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn holders(&self, map: u8) -> Set {
        self.plan[usize::from(map / 2)] | self.plan[usize::from(map.div_ceil(2))]
    }

    fn voters(&self, state: &State, log: Log) -> Set {
        self.plan[state.moves_in(log)]
    }

    /// The nodes that run a replica, each by its own map.
    fn running(&self, state: &State) -> Set {
        state.those(|node, it| !it.is_late && self.holders(it.disk.map) & 1 << node != 0)
    }

    /// Whether the replica's log is known to lack what it once held.
    fn is_incomplete(&self, node: usize, replica: &Node) -> bool {
        let is_blank = replica.disk.log == 0
            && replica.disk.is_newcomer
            && !(self.plan[0] & 1 << node != 0 && self.has(Flaw::BlankFounderIsComplete));
        !replica.is_proven() && (is_blank || replica.disk.is_old || replica.disk.is_damaged)
    }

    /// The rule: whether these responses give the node a floor.
    fn is_enough(&self, state: &State, node: usize, heard: Set) -> bool {
        let (ours, us) = (state.nodes[node], 1 << node);
        let voters = self.voters(state, state.longest(heard | us));
        let passed_over =
            state.those(|_, it| it.is_late && self.has(Flaw::EmptyDirectoryIsPassedOver));
        let incomplete = state.those(|node, it| self.is_incomplete(node, it));

        let holders = self.holders(ours.disk.map);
        let has_heard_all = holders & !(us | passed_over | heard) == 0
            && (voters & !holders == 0 || self.has(Flaw::AsksByTheMapAlone));

        let leaders = state.those(|_, it| it.is_proven() && it.disk.log == state.history);
        let has_found_latest_leader = heard & leaders & voters != 0
            && if voters & us == 0 {
                is_quorum(voters, heard)
            } else {
                voters & !(us | heard) == 0
            };

        let is_excused = self.is_excused(state, node, voters, heard & !incomplete);
        let has_lost_majority = is_quorum(voters, passed_over | (incomplete & (heard | us)));
        has_found_latest_leader || ((has_heard_all || is_excused) && !has_lost_majority)
    }

    fn is_excused(&self, state: &State, node: usize, voters: Set, heard: Set) -> bool {
        let (ours, us) = (state.nodes[node], 1 << node);
        if ours.disk.is_newcomer || ours.disk.is_old {
            return false;
        }
        if self.trusts_disks && !ours.disk.is_damaged {
            return is_quorum(voters, heard | us);
        }
        // A stop record required the third node. An attestor had heard of nothing later.
        let attestors = state.those(|_, it| it.disk.log <= ours.disk.log);
        let is_complete = ours.is_complete
            || (ours.disk.has_stop_record && heard & 0b100 != 0)
            || (self.has(Flaw::RefusedPortIsProof) && heard & attestors != 0);
        is_complete && is_quorum(voters, heard | us)
    }

    /// A handshake, in which a peer saves A's series and reports the one that it had. Returns false if that
    /// is later, and so fences A.
    fn meet(&self, state: &mut State, one: usize, other: usize) -> bool {
        if one == other || one.min(other) != A {
            return true;
        }
        let Disk { epoch, series, .. } = state.nodes[A].disk;
        let before = std::mem::replace(&mut state.nodes[one.max(other)].disk.epoch, series);
        let is_heeded = !self.has(Flaw::EpochsAreIgnored);
        state.nodes[A].disk.is_old |= before > epoch && before != series && is_heeded;
        !(before > series && is_heeded)
    }

    /// A change of voters and a response carry the epochs that their sender has saved.
    fn pass_on(&self, state: &mut State, from: usize, to: usize) {
        if from != A && to != A && !self.has(Flaw::EpochsAreNotPassedOn) {
            state.nodes[to].disk.epoch =
                state.nodes[to].disk.epoch.max(state.nodes[from].disk.epoch);
        }
    }

    fn start(&self, state: &mut State, place: usize, from_copy: bool, reboots: bool) {
        let mut disk = state.nodes[A].disk;
        state.records[state.place] = Some((disk.writer, disk.log));
        if let Some(copy) = &mut state.copy {
            copy.has_stop_record |=
                self.has(Flaw::CleanStopIsProof) && *copy == disk && !disk.is_damaged;
            if from_copy {
                std::mem::swap(copy, &mut disk);
            }
        }
        let record = state.records[place].take().filter(|_| !reboots);
        if place != OTHER_MACHINE && (reboots || !self.has(Flaw::CopyLeavesTheRecord)) {
            state.records[1 - place] = None;
        }
        disk.has_forgotten = state.lacks(disk);
        disk.is_old |= record > Some((disk.writer, disk.log));
        disk.has_moved |= disk.is_on_the_other_machine != (place == OTHER_MACHINE);
        disk.is_on_the_other_machine = place == OTHER_MACHINE;
        let is_complete = disk.was_proven && record == Some((disk.writer, disk.log));
        let continues = record.is_some_and(|(writer, _)| writer == disk.writer);
        if !continues || self.has(Flaw::EachStartBeginsASeries) {
            disk.series = state.epoch + 1;
        }
        (disk.was_proven, disk.writer) = (is_complete, state.epoch + 1);
        state.nodes[A] = Node { disk, is_complete, ..Node::default() };
        (state.place, state.epoch) = (place, state.epoch + 1);
    }

    /// A node discards its log when it leaves the group, and is a newcomer when it is given it.
    fn learn_map(&self, state: &mut State, node: usize) {
        let it = &mut state.nodes[node];
        it.disk.map += 1;
        if self.holders(it.disk.map) & self.holders(it.disk.map - 1) & 1 << node == 0 {
            it.disk = Disk { log: 0, is_newcomer: true, was_proven: false, ..it.disk };
            (it.floor, it.is_complete) = (None, false);
            state.promised.1 *= u8::from(node != A);
        }
    }

    fn commits(&self, state: &State, leader: usize, steps: &mut Vec<Step>) {
        let Disk { log, map, .. } = state.nodes[leader].disk;
        let willing =
            state.those(|_, it| it.floor.is_some_and(|floor| floor.max(it.disk.log) <= log));
        let (willing, voters) = (willing & self.running(state), self.voters(state, log));
        let moves = state.moves_in(log);
        let next = self.plan.get(moves + 1).filter(|_| usize::from(map) > 2 * moves);
        for quorum in
            (0..1 << NODES).filter(|&it| it & !willing == 0 && it & voters & 1 << leader != 0)
        {
            let commit = |changes_voters| Step::Commit { leader, quorum, changes_voters };
            if is_quorum(voters, quorum) {
                steps.extend((!state.has_written || log < state.history).then(|| commit(false)));
                steps.extend(next.filter(|&&next| is_quorum(next, quorum)).map(|_| commit(true)));
            }
        }
        let behind = members(willing).filter(|&it| state.nodes[it].disk.log < log);
        steps.extend(behind.map(|follower| Step::CatchUp { leader, follower }));
    }

    fn foundings(&self, state: &State, steps: &mut Vec<Step>) {
        if state.second_cluster != 0 {
            steps.push(Step::CommitInSecondCluster);
        } else if members(self.seeds).all(|seed| state.nodes[seed].is_late) {
            steps.extend(self.has(Flaw::EmptySeedsFoundACluster).then_some(Step::Found));
        }
    }

    fn faults(&self, state: &State, steps: &mut Vec<Step>) {
        let a = state.nodes[A];
        let has_forgotten = state.lacks(a.disk);
        for node in members(self.running(state) & !(1 << A)) {
            let may = state.late_volumes < self.late_volumes;
            steps.extend(may.then_some(Step::Unmount(node)));
            let is_newer = a.is_complete && a.disk.series > state.nodes[node].disk.epoch;
            steps.extend(is_newer.then_some(Step::Greet(node)));
        }
        if state.epoch < self.starts {
            let has_copy = state.copy.is_some();
            for &place in if self.places.is_empty() { &[0] } else { self.places } {
                for from_copy in [false, true].into_iter().filter(|&it| has_copy || !it) {
                    steps.extend([false, true].map(|reboots| Step::Start {
                        place,
                        from_copy,
                        reboots,
                    }));
                }
            }
            steps.extend(
                (!self.places.is_empty() && state.copy.is_none()).then_some(Step::CopyDisk),
            );
            steps.extend(self.loses_logs.then_some(Step::LoseLog));
        }
        if a.floor.is_none() && !a.disk.is_newcomer && !has_forgotten {
            let original_is_gone = a.disk.has_moved && !self.has(Flaw::MovedDiskIsTrusted);
            steps.push(Step::Trust { original_is_gone });
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { history: 1, promised: (0, 1), ..State::default() };
        for founder in members(self.plan[0]) {
            let disk = Disk { log: 1, was_proven: true, ..Disk::default() };
            state.nodes[founder] = Node { disk, floor: Some(0), ..Node::default() };
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let running = self.running(state);
        for (node, it) in state.nodes.iter().enumerate() {
            if it.is_late {
                steps.push(Step::Mount(node));
                continue;
            }
            steps.extend((it.disk.map < state.map).then_some(Step::LearnMap(node)));
            if running & 1 << node == 0 {
                continue;
            }
            if it.is_proven() {
                self.commits(state, node, steps);
            } else if it.floor.is_none() {
                // A response with a newer map does not count.
                let peers =
                    state.those(|other, peer| other != node && peer.disk.map <= it.disk.map);
                let peers = peers & running & self.holders(it.disk.map);
                let subsets = (0..1 << NODES).filter(|heard| heard & !peers == 0);
                steps.extend(subsets.map(|heard| Step::Round { node, heard }));
            }
        }
        // A move is finished only once every new voter has it.
        let (target, is_moving) = (usize::from(state.map / 2) + 1, state.map % 2 == 1);
        if let Some(&voters) = self.plan.get(target) {
            let has_it = |it: usize| state.moves_in(state.nodes[it].disk.log) == target;
            steps.extend((!is_moving || members(voters).all(has_it)).then_some(Step::NextMap));
        }
        self.foundings(state, steps);
        self.faults(state, steps);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let mut contacts = (A, 0);
        match step {
            Step::Commit { leader, quorum, changes_voters } => {
                state.has_lost_a_write |= state.longest(quorum) < state.history;
                state.history += 1;
                state.has_written |= !changes_voters;
                if changes_voters {
                    state.changes[before.moves_in(before.nodes[leader].disk.log)] =
                        Some(state.history);
                }
                members(quorum).for_each(|it| state.nodes[it].disk.log = state.history);
                contacts = (leader, quorum);
            }
            Step::CatchUp { leader, follower } => {
                state.nodes[follower].disk.log = state.nodes[leader].disk.log;
                contacts = (leader, 1 << follower);
            }
            Step::NextMap => {
                state.map += 1;
                (0..NODES)
                    .filter(|_| !self.has_stale_maps)
                    .for_each(|it| self.learn_map(&mut state, it));
            }
            Step::LearnMap(node) => self.learn_map(&mut state, node),
            Step::Round { node, heard } => contacts = (node, heard),
            Step::Greet(node) => {
                let series = state.nodes[A].disk.series;
                (state.nodes[node].disk.epoch, state.nodes[A].disk.epoch) = (series, series);
            }
            Step::CopyDisk => state.copy = Some(state.nodes[A].disk),
            Step::Start { place, from_copy, reboots } => {
                self.start(&mut state, place, from_copy, reboots)
            }
            Step::LoseLog => {
                let disk = &mut state.nodes[A].disk;
                (disk.log, disk.is_damaged) = (0, !self.has(Flaw::LostLogIsIntact));
                disk.has_stop_record = false;
                self.start(&mut state, before.place, false, true);
            }
            Step::Trust { original_is_gone } => {
                state.nodes[A].floor = Some(0);
                state.copy.take_if(|_| original_is_gone);
            }
            Step::Unmount(node) => {
                let disk = state.nodes[node].disk;
                state.nodes[node] = Node { disk, is_late: true, ..Node::default() };
                state.late_volumes += 1;
            }
            // Its machine has stayed up, which is the harder case.
            Step::Mount(node) => {
                let it = &mut state.nodes[node];
                (it.is_late, it.is_complete) = (false, it.disk.was_proven);
                state.second_cluster &= !(1 << node);
            }
            Step::Found => state.second_cluster = self.seeds,
            // It takes an offset that is taken. That counts only if a majority has kept its disks.
            Step::CommitInSecondCluster => {
                let kept = state.those(|_, it| !it.is_late && it.disk.log > 0);
                state.has_lost_a_write |= is_quorum(self.voters(&state, state.history), kept);
            }
        }
        let (node, others) = contacts;
        if !members(others).all(|other| self.meet(&mut state, node, other)) {
            // The step does not happen, and A starts again in a new series.
            let mut fenced = before.clone();
            let disk = Disk { series: before.epoch, was_proven: false, ..before.nodes[A].disk };
            fenced.nodes[A] = Node { disk, ..Node::default() };
            return Some(fenced);
        }
        for other in members(others) {
            let moves = |it: &State| it.moves_in(it.nodes[other].disk.log);
            if matches!(step, Step::Round { .. }) {
                self.pass_on(&mut state, other, node);
            } else if moves(&state) > moves(before) {
                self.pass_on(&mut state, node, other);
            }
        }
        if matches!(step, Step::Round { .. }) && self.is_enough(&state, node, others) {
            state.nodes[node].floor = Some(state.longest(others));
        }
        let series = state.nodes[A].disk.series;
        if (1..NODES).any(|peer| state.nodes[peer].disk.epoch == series) {
            state.nodes[A].disk.epoch = series;
        }
        state.nodes.iter_mut().for_each(Node::end_probation);
        // Forget what can no longer matter, so that fewer states differ.
        if state.epoch == self.starts {
            (state.copy, state.records, state.place) = Default::default();
        }
        let Disk { epoch, log, .. } = state.nodes[A].disk;
        state.promised = (state.promised.0.max(epoch), state.promised.1.max(log));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("safe", |_, state: &State| !state.has_lost_a_write)]
    }
}

impl State {
    fn those(&self, test: impl Fn(usize, &Node) -> bool) -> Set {
        (0..NODES).filter(|&node| test(node, &self.nodes[node])).map(|node| 1 << node).sum()
    }

    fn longest(&self, nodes: Set) -> Log {
        members(nodes).map(|node| self.nodes[node].disk.log).max().unwrap_or(0)
    }

    /// How many changes of voters a log has.
    fn moves_in(&self, log: Log) -> usize {
        self.changes.iter().flatten().filter(|&&at| at <= log).count()
    }

    /// Whether a disk of A lacks something that one of its processes had.
    fn lacks(&self, disk: Disk) -> bool {
        disk.has_forgotten || disk.epoch < self.promised.0 || disk.log < self.promised.1
    }
}

impl Node {
    fn is_proven(&self) -> bool {
        self.floor.is_some_and(|floor| self.disk.log >= floor)
    }

    fn end_probation(&mut self) {
        if self.is_proven() {
            let Disk { log, map, epoch, series, writer, is_on_the_other_machine, .. } = self.disk;
            let disk = Disk {
                log,
                map,
                epoch,
                series,
                writer,
                is_on_the_other_machine,
                ..Disk::default()
            };
            self.disk = Disk { was_proven: true, ..disk };
            (self.floor, self.is_complete) = (Some(0), false);
        }
    }
}
