//! Leaders and followers in lockstep. What one round proposes or sends, the next one applies or
//! receives.

use std::hint::black_box;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_commit::{BatchPlan, Message, TxnAction, TxnContext, TxnLeader};
use kore_model::{Batch, Instant, RaftGroupId, Response, Term, Timestamp};
use kore_partition::{
    ApplyRole, EntryBuilder, RaftGroupCommand, RaftGroupState, ReadTime, RowKey, TimeBounds,
};

use crate::orders::{CATALOG, TABLE, hot_partition};
use crate::{Account, Accounts, GROUPS, LIFETIME, ROUND, ROUNDS_PER_CHECKPOINT};

const TERM: Term = Term(1);
const TIMEOUT: Duration = Duration::from_secs(5);
const ROUNDS_PER_TICK: usize = 10;
const ROUNDS_PER_SWEEP: usize = 100;

pub struct Cluster {
    rounds: usize,
    leaders: Vec<RaftGroupLeader>,
    followers: [Vec<RaftGroupState>; 2],
    actions: Vec<TxnAction<()>>,
    /// For the hot Raft group, and for the others.
    inboxes: [Vec<u8>; 2],
    hot: RaftGroupId,
}

struct RaftGroupLeader {
    state: RaftGroupState,
    leader: TxnLeader<()>,
    builder: Option<EntryBuilder>,
}

/// One round's work for some of the leaders.
#[derive(Default)]
struct Work {
    plans: Vec<BatchPlan>,
    messages: Vec<u8>,
    entries: Vec<(RaftGroupId, Bytes)>,
    ticks: Vec<RaftGroupId>,
}

impl RaftGroupLeader {
    fn propose(&mut self, command: RaftGroupCommand) {
        let command = match command {
            RaftGroupCommand::Prepare { attempt, priority, sub_batch }
                if !self.state.needs_checked_time(&sub_batch) =>
            {
                RaftGroupCommand::UncheckedPrepare { attempt, priority, sub_batch }
            }
            other => other,
        };
        match &mut self.builder {
            Some(builder) => builder.push(&command),
            none => *none = Some(EntryBuilder::new(&command)),
        }
    }
}

impl Cluster {
    pub fn new() -> Self {
        let partitions = || (0..*GROUPS).map(|id| open(RaftGroupId(id)));
        let (now, mut actions) = (Instant::default(), Vec::new());
        let leader = |state| {
            let cx = &mut TxnContext { now, state: &state, actions: &mut actions };
            RaftGroupLeader { leader: TxnLeader::new(TERM, cx), state, builder: None }
        };
        let leaders = partitions().map(leader).collect();
        let followers = [partitions().collect(), partitions().collect()];
        let (inboxes, hot) = (Default::default(), hot_partition());
        Self { rounds: 0, leaders, followers, actions, inboxes, hot }
    }

    pub fn time(&self) -> Timestamp {
        Timestamp(1_800_000_000_000) + ROUND * self.rounds as u32
    }

    pub fn round(&mut self, batches: Vec<Batch>, accounts: &mut Accounts) {
        self.rounds += 1;
        let mut work = take(&mut self.inboxes).map(|messages| Work { messages, ..Work::default() });
        self.inboxes = work.each_ref().map(|work| Vec::with_capacity(2 * work.messages.len()));
        let hot = self.hot;
        let side = |id| usize::from(id != hot);
        accounts.charge(Account::Gets, || batches.iter().for_each(|it| self.get_status(it)));
        accounts.charge(Account::Planning, || {
            for plan in
                batches.iter().map(|it| BatchPlan::new(&CATALOG, it).expect("the batch is valid"))
            {
                work[side(plan.home())].plans.push(plan);
            }
        });
        let time_bounds = TimeBounds { earliest: self.time(), latest: self.time() };
        for (id, leader) in (0..).map(RaftGroupId).zip(&mut self.leaders) {
            let entry =
                leader.builder.take().map(|builder| (id, builder.finish(time_bounds).into()));
            work[side(id)].entries.extend(entry);
            let ticks = (self.rounds + id.0 as usize).is_multiple_of(ROUNDS_PER_TICK);
            work[side(id)].ticks.extend(ticks.then_some(id));
        }
        for replicas in &mut self.followers {
            accounts.charge(Account::Followers, || {
                for (id, entry) in work.iter().flat_map(|work| &work.entries) {
                    let replica = &mut replicas[id.0 as usize];
                    replica
                        .apply_as(ApplyRole::Follower, TERM, entry, &mut |it, _| {
                            drop(black_box(it))
                        })
                        .expect("we wrote it");
                }
            });
        }
        for (account, work) in [Account::HotLeader, Account::OtherLeaders].into_iter().zip(work) {
            accounts.charge(account, || self.lead(work));
        }
        let due = self.rounds % ROUNDS_PER_CHECKPOINT as usize;
        let followers = self.followers.iter_mut().filter_map(|replicas| replicas.get_mut(due));
        let replicas = followers.chain(self.leaders.get_mut(due).map(|leader| &mut leader.state));
        for state in replicas {
            accounts.charge(Account::Checkpoints, || {
                while !state.checkpoint_slice(256 << 10).is_complete {}
            });
        }
    }

    fn get_status(&self, batch: &Batch) {
        let key = &batch.writes[1].key;
        let group = CATALOG.layout().group_of(CATALOG.partition_of_key(&key.bytes));
        let state = &self.leaders[group.0 as usize].state;
        let key = RowKey { table: TABLE, bytes: key.bytes.clone() };
        let time = ReadTime { now: self.time(), ..ReadTime::default() };
        black_box(state.get(&key, state.position(), time));
    }

    fn lead(&mut self, Work { plans, messages, entries, ticks }: Work) {
        let (time, now) = (self.time(), self.now());
        for plan in plans {
            self.act(plan.home(), |leader, cx| leader.submit((), plan, time, now + TIMEOUT, cx));
        }
        let mut unread = &messages[..];
        while !unread.is_empty() {
            let (from, to, message): (RaftGroupId, RaftGroupId, Message);
            ((from, to, message), unread) = postcard::take_from_bytes(unread).expect("we wrote it");
            let reads = &mut kore_commit::ReadBudget::new(0, []);
            self.act(to, |leader, cx| leader.receive(from, message, reads, cx));
        }
        for (id, entry) in entries {
            let (RaftGroupLeader { state, leader, .. }, actions) =
                (&mut self.leaders[id.0 as usize], &mut self.actions);
            let observe = |output, state: &RaftGroupState| {
                leader.observe(output, &mut TxnContext { now, state, actions });
            };
            state.apply(TERM, &entry, observe).expect("we wrote it");
            self.carry_out(id);
        }
        for id in ticks {
            let sweeps = (self.rounds + id.0 as usize).is_multiple_of(ROUNDS_PER_SWEEP);
            self.act(id, |leader, cx| {
                leader.tick(cx);
                if sweeps && cx.state.has_expired(time) {
                    cx.actions.push(TxnAction::Propose(RaftGroupCommand::Sweep));
                }
            });
        }
    }

    fn act(&mut self, id: RaftGroupId, deed: impl FnOnce(&mut TxnLeader<()>, &mut TxnContext<()>)) {
        let (now, RaftGroupLeader { state, leader, .. }) =
            (self.now(), &mut self.leaders[id.0 as usize]);
        deed(leader, &mut TxnContext { now, state, actions: &mut self.actions });
        self.carry_out(id);
    }

    fn carry_out(&mut self, from: RaftGroupId) {
        for action in self.actions.drain(..) {
            match action {
                TxnAction::Propose(command) => self.leaders[from.0 as usize].propose(command),
                TxnAction::Send { to, message, .. } => {
                    let inboxes = &mut self.inboxes[usize::from(to != self.hot)];
                    postcard::to_io(&(from, to, &message), inboxes).expect("memory has no limit");
                }
                TxnAction::Refuse { late, .. } => panic!("the votes of {late} are late"),
                TxnAction::Reply { response, .. } => {
                    assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
                }
            }
        }
    }

    fn now(&self) -> Instant {
        Instant::default() + ROUND * self.rounds as u32
    }
}

fn open(id: RaftGroupId) -> RaftGroupState {
    let mut state = RaftGroupState::new(id, CATALOG.layout(), *LIFETIME);
    state.apply_empty(TERM);
    state
}
