//! An abstract model of probation (`replica/recovery/probation.rs`), over as little of Raft as it needs.
//!
//! Each leader appends one entry, so a log is named by its last term. A message takes effect at any
//! time while its sender's state lasts, or never. A replica may restart on its own disk, or on one
//! from any earlier term with any earlier log. It counts as forgetful until its probation ends.
//!
//! A group may have a *leaver*: a voter that has just been removed, and does not know that. It may
//! campaign, but is sent no entries and does not respond. Once the group has *arrived*, every voter
//! has the new membership on its disk, and the leaver is no longer waited for.

use stateright::{Checker, HasDiscoveries, Model, Property};

#[test]
fn three_replicas_lose_nothing() {
    assert!(Group::of_three().holds());
}

#[test]
fn five_replicas_elect_one_leader_in_a_term() {
    assert!(Group { elections: 2, restarts: 1, has_commit: false, ..Group::of_five() }.holds());
}

#[test]
fn five_replicas_keep_what_three_of_them_committed() {
    assert!(Group::of_five().holds());
}

#[test]
fn a_leader_can_stand_in_for_the_report_of_a_leaver() {
    assert!(Group::with_leaver().holds());
}

#[test]
fn a_leaver_need_not_be_waited_for_if_the_new_membership_denies_it_votes() {
    assert!(Group::arrived().holds());
    assert!(!Group { flaw: Some(Flaw::LeaverGetsVotes), ..Group::arrived() }.holds());
}

#[test]
fn a_forgetful_majority_goes_unnoticed() {
    assert!(!Group { forgetful_max: 2, ..Group::of_three() }.holds());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    assert!(!Group { flaw: Some(Flaw::NoFloor), ..Group::of_three() }.holds());
    assert!(!Group { flaw: Some(Flaw::VoteUnspent), ..Group::of_three() }.holds());
    assert!(!Group { flaw: Some(Flaw::ReportsFromAnyRun), ..Group::of_five() }.holds());
    assert!(!Group { flaw: Some(Flaw::AnyLeaderIsBelieved), ..Group::with_leaver() }.holds());
}

struct Group {
    size: usize,
    forgetful_max: usize,
    elections: u8,
    restarts: u8,
    /// Whether it starts with an entry that three replicas have, and the rest lack. Every restart
    /// is then one that loses it, or there would be too many states.
    has_commit: bool,
    has_leaver: bool,
    has_arrived: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoFloor,
    VoteUnspent,
    ReportsFromAnyRun,
    AnyLeaderIsBelieved,
    LeaverGetsVotes,
}

type Term = u8;
/// One bit for each replica, or for each term.
type Set = u8;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    replicas: [Replica; 5],
    /// For each term, the terms whose entries its leader had. Empty if it had no leader.
    logs: [Set; 5],
    committed: Set,
    has_two_leaders: bool,
    elections: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    is_outside: bool,
    term: Term,
    has_voted: bool,
    log_end: Term,
    is_forgetful: bool,
    /// Its disk is from before the group arrived. The end of probation need not change that.
    has_old_membership: bool,
    role: Role,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: u8,
    },
    Leader {
        acks: Set,
    },
    Probation {
        floor: Option<Term>,
        round: Round,
    },
}

/// The greatest that has been reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Round {
    term: Term,
    log_end: Term,
    heard: Set,
    /// Of a leader whose entry a majority holds, not counting the replica that asks.
    stable_leader: Term,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Stand(usize),
    Vote { voter: usize, candidate: usize },
    Win(usize),
    Append { follower: usize, leader: usize },
    Restart(usize),
    Forget { replica: usize, term: Term, log_end: Term },
    Report { from: usize, to: usize },
}

impl Group {
    fn of_three() -> Self {
        let (size, forgetful_max, elections, restarts) = (3, 1, 3, 2);
        Self {
            size,
            forgetful_max,
            elections,
            restarts,
            has_commit: false,
            has_leaver: false,
            has_arrived: false,
            flaw: None,
        }
    }

    fn with_leaver() -> Self {
        Self { has_leaver: true, restarts: 1, ..Self::of_three() }
    }

    fn arrived() -> Self {
        Self { has_arrived: true, ..Self::with_leaver() }
    }

    fn of_five() -> Self {
        Self {
            size: 5,
            forgetful_max: 2,
            elections: 1,
            restarts: 3,
            has_commit: true,
            ..Self::of_three()
        }
    }

    fn holds(self) -> bool {
        #[expect(clippy::disallowed_methods, reason = "this sizes the search, not the model")]
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let checker = self.checker().threads(threads).symmetry_fn(State::sorted);
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        let loss = checker.discovery("safe").map(|path| path.into_actions());
        println!("{} states, and a loss by: {loss:?}", checker.unique_state_count());
        loss.is_none()
    }

    fn is_majority(&self, count: u32) -> bool {
        count as usize > self.size / 2
    }

    fn restarts(&self, state: &State, replica: usize, steps: &mut Vec<Step>) {
        let ours = state.replicas[replica];
        let forgetful = state.replicas.iter().filter(|it| it.is_forgetful).count();
        let may_forget = ours.is_forgetful || forgetful < self.forgetful_max;
        if self.has_commit {
            let loses_it = may_forget && ours.log_end > 0;
            return steps.extend(loses_it.then_some(Step::Forget { replica, term: 0, log_end: 0 }));
        }
        steps.push(Step::Restart(replica));
        for log_end in (0..=ours.log_end)
            .filter(|&log_end| may_forget && state.logs[usize::from(log_end)] != 0)
        {
            steps.extend((log_end..=ours.term).map(|term| Step::Forget { replica, term, log_end }));
        }
    }

    /// What `to` could do on a message from `from`.
    fn message(&self, state: &State, from: usize, to: usize) -> [Option<Step>; 2] {
        let (theirs, ours) = (state.replicas[from], state.replicas[to]);
        let (floor, wants_report) = match ours.role {
            Role::Probation { floor, round } => {
                (floor, round.heard & 1 << from == 0 && (floor.is_none() || self.size == 3))
            }
            _ => (Some(0), false),
        };
        let is_shunned = theirs.is_outside
            && self.has_arrived
            && !ours.has_old_membership
            && self.flaw != Some(Flaw::LeaverGetsVotes);
        let raft = floor.filter(|_| theirs.term >= ours.term).and_then(|floor| match theirs.role {
            Role::Candidate { .. } if is_shunned => None,
            Role::Candidate { .. } if theirs.term > ours.term || !ours.has_voted => {
                (theirs.log_end >= ours.log_end.max(floor))
                    .then_some(Step::Vote { voter: to, candidate: from })
            }
            Role::Leader { .. } => Some(Step::Append { follower: to, leader: from }),
            _ => None,
        });
        [raft, (wants_report && !theirs.is_outside).then_some(Step::Report { from, to })]
    }

    fn restart(&self, state: &mut State, replica: usize) {
        state.restarts += 1;
        state.replicas[replica].role = Role::Probation { floor: None, round: Round::default() };
        for other in &mut state.replicas {
            // A report counts only from an incarnation that was there when the round began.
            if let Role::Probation { round, .. } = &mut other.role
                && round.heard & 1 << replica == 0
                && self.flaw != Some(Flaw::ReportsFromAnyRun)
            {
                *round = Round::default();
            }
        }
    }

    fn report(&self, from: usize, to: usize, theirs: Replica, ours: &mut Replica) {
        let Role::Probation { floor, round } = &mut ours.role else { return };
        let (term, log_end) = (round.term.max(theirs.term), round.log_end.max(theirs.log_end));
        let is_stable_leader = matches!(theirs.role, Role::Leader { acks } if self.has_leaver
            && (self.is_majority((acks & !(1 << to)).count_ones())
                || self.flaw == Some(Flaw::AnyLeaderIsBelieved)));
        let stable_leader = round.stable_leader.max(if is_stable_leader { theirs.term } else { 0 });
        *round = Round { term, log_end, heard: round.heard | 1 << from, stable_leader };
        let is_led = stable_leader > 0 && stable_leader == term;
        let is_waiting = self.has_leaver && !self.has_arrived && !is_led;
        if round.heard.count_ones() as usize == self.size - 1 && !is_waiting {
            if floor.is_none() {
                ours.has_voted = self.flaw != Some(Flaw::VoteUnspent);
                ours.term = ours.term.max(term);
            }
            let log_end = if self.flaw == Some(Flaw::NoFloor) { 0 } else { log_end };
            (*floor, *round) =
                (Some(floor.map_or(log_end, |it| it.min(log_end))), Round::default());
        }
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { logs: [1, 0, 0, 0, 0], ..State::default() };
        if self.has_commit {
            let voter = Replica { term: 1, has_voted: true, log_end: 1, ..Replica::default() };
            state.replicas[..3].fill(voter);
            state.replicas[0].role = Role::Leader { acks: Set::MAX };
            (state.logs[1], state.committed) = (0b11, 0b10);
        }
        // The leaver sorts after the voters, and seats that are not used sort last.
        let outside = Replica { is_outside: true, ..Replica::default() };
        state.replicas[self.size..].fill(Replica { term: Term::MAX, ..outside });
        if self.has_leaver {
            state.replicas[self.size] = outside;
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let seats = self.size + usize::from(self.has_leaver);
        for (number, replica) in state.replicas[..seats].iter().enumerate() {
            if state.elections < self.elections && !matches!(replica.role, Role::Probation { .. }) {
                steps.push(Step::Stand(number));
            }
            if matches!(replica.role, Role::Candidate { votes } if self.is_majority(votes.into())) {
                steps.push(Step::Win(number));
            }
            if replica.is_outside {
                continue;
            }
            if state.restarts < self.restarts {
                self.restarts(state, number, steps);
            }
            let others = (0..seats).filter(|&other| other != number);
            steps.extend(others.flat_map(|from| self.message(state, from, number)).flatten());
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, was) = (before.clone(), before.replicas);
        let replicas = &mut state.replicas;
        match step {
            Step::Stand(it) => {
                state.elections += 1;
                let (term, role) =
                    (was[it].term + 1, Role::Candidate { votes: u8::from(!was[it].is_outside) });
                replicas[it] = Replica { term, has_voted: true, role, ..was[it] };
            }
            Step::Vote { voter, candidate } => {
                replicas[voter].follow(was[candidate].term);
                replicas[voter].has_voted = true;
                let Role::Candidate { votes } = &mut replicas[candidate].role else { return None };
                *votes += 1;
            }
            Step::Win(it) => {
                let Replica { term, log_end, .. } = was[it];
                let role = Role::Leader { acks: Set::from(!was[it].is_outside) << it };
                replicas[it] = Replica { log_end: term, role, ..was[it] };
                state.has_two_leaders |= state.logs[usize::from(term)] != 0;
                state.logs[usize::from(term)] = state.logs[usize::from(log_end)] | 1 << term;
            }
            Step::Append { follower, leader } => {
                let term = was[leader].term;
                replicas[follower].follow(term);
                replicas[follower].log_end = term;
                let Role::Leader { acks } = &mut replicas[leader].role else { return None };
                *acks |= 1 << follower;
                if self.is_majority(acks.count_ones()) {
                    state.committed |= 1 << term;
                    // With no leaver, further acknowledgements change nothing.
                    *acks |= if self.has_leaver { 0 } else { Set::MAX };
                }
            }
            Step::Restart(it) => self.restart(&mut state, it),
            Step::Forget { replica, term, log_end } => {
                replicas[replica] =
                    Replica { term, log_end, is_forgetful: true, ..Replica::default() };
                replicas[replica].has_old_membership = self.has_arrived;
                self.restart(&mut state, replica);
            }
            Step::Report { from, to } => self.report(from, to, was[from], &mut replicas[to]),
        }
        state.replicas.iter_mut().for_each(Replica::end_probation);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("safe", |_, state: &State| {
            let is_whole = |(term, &log): (usize, &Set)| {
                log == 0 || state.committed & !log & ((1 << term) - 1) == 0
            };
            !state.has_two_leaders && state.logs.iter().enumerate().all(is_whole)
        })]
    }
}

impl Replica {
    fn follow(&mut self, term: Term) {
        self.has_voted &= term == self.term;
        self.term = term;
        if !matches!(self.role, Role::Probation { .. }) {
            self.role = Role::Follower;
        }
    }

    fn end_probation(&mut self) {
        if matches!(self.role, Role::Probation { floor: Some(floor), .. } if self.log_end >= floor)
        {
            (self.role, self.is_forgetful) = (Role::Follower, false);
        }
    }
}

impl State {
    /// The same state with its replicas renumbered, since their numbers make no difference.
    fn sorted(&self) -> Self {
        let mut order = [0, 1, 2, 3, 4];
        order.sort_by_key(|&old| self.replicas[old]);
        let renumber = |set: &mut Set| {
            let kept = (0..5).filter(|&new| *set & 1 << order[new] != 0);
            *set = kept.fold(*set & !0b11111, |set, new| set | 1 << new);
        };
        let mut replicas = order.map(|old| self.replicas[old]);
        for replica in &mut replicas {
            match &mut replica.role {
                Role::Leader { acks } => renumber(acks),
                Role::Probation { round, .. } => renumber(&mut round.heard),
                Role::Follower | Role::Candidate { .. } => {}
            }
        }
        Self { replicas, ..*self }
    }
}
