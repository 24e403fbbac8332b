//! Leaders and followers in lockstep. What one round proposes or sends, the next one applies or
//! receives.

use std::hint::black_box;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_commit::{TxnAction, TxnContext, TxnLeader, Message, BatchPlan};
use kore_model::{Batch, Instant, PartitionId, Response, Timestamp};
use kore_partition::{PartitionCommand, EntryBuilder, Partition, TimeBounds};

use crate::orders::{CATALOG, hot_partition};
use crate::{Account, Accounts, LIFETIME, PARTITIONS, ROUND};

const TERM: u64 = 1;
const TIMEOUT: Duration = Duration::from_secs(5);
const ROUNDS_PER_TICK: usize = 25;
const ROUNDS_PER_SWEEP: usize = 250;
/// A row lives through about two checkpoints, as it does in a real node.
const ROUNDS_PER_CHECKPOINT: usize = 1024;

pub struct Cluster {
    rounds: usize,
    seats: Vec<Seat>,
    followers: [Vec<Partition>; 2],
    actions: Vec<TxnAction<()>>,
    /// For the hot partition, and for the others.
    mail: [Vec<u8>; 2],
    hot: PartitionId,
}

struct Seat {
    partition: Partition,
    leader: TxnLeader<()>,
    draft: Option<EntryBuilder>,
}

/// One round's work for some of the leaders.
#[derive(Default)]
struct Work {
    plans: Vec<BatchPlan>,
    letters: Vec<u8>,
    entries: Vec<(PartitionId, Bytes)>,
    ticks: Vec<PartitionId>,
}

impl Cluster {
    pub fn new() -> Self {
        let partitions = || (0..PARTITIONS).map(|id| open(PartitionId(id)));
        let (now, mut actions) = (Instant::default(), Vec::new());
        let seat = |partition| {
            let cx = &mut TxnContext { now, partition: &partition, actions: &mut actions };
            Seat { leader: TxnLeader::new(TERM, cx), partition, draft: None }
        };
        let seats = partitions().map(seat).collect();
        let followers = [partitions().collect(), partitions().collect()];
        let (mail, hot) = (Default::default(), hot_partition());
        Self { rounds: 0, seats, followers, actions, mail, hot }
    }

    pub fn time(&self) -> Timestamp {
        Timestamp(1_800_000_000_000) + ROUND * self.rounds as u32
    }

    pub fn round(&mut self, batches: Vec<Batch>, accounts: &mut Accounts) {
        self.rounds += 1;
        let mut work = take(&mut self.mail).map(|letters| Work { letters, ..Work::default() });
        self.mail = work.each_ref().map(|work| Vec::with_capacity(2 * work.letters.len()));
        let hot = self.hot;
        let side = |id| usize::from(id != hot);
        accounts.charge(Account::Planning, || {
            for plan in batches.iter().map(|it| BatchPlan::new(&CATALOG, it).expect("it is sound"))
            {
                work[side(plan.home())].plans.push(plan);
            }
        });
        let stamp = TimeBounds { earliest: self.time(), latest: self.time() };
        for (id, seat) in (0..).map(PartitionId).zip(&mut self.seats) {
            let entry = seat.draft.take().map(|draft| (id, draft.finish(stamp).into()));
            work[side(id)].entries.extend(entry);
            let ticks = (self.rounds + id.0 as usize).is_multiple_of(ROUNDS_PER_TICK);
            work[side(id)].ticks.extend(ticks.then_some(id));
        }
        for replicas in &mut self.followers {
            accounts.charge(Account::Followers, || {
                for (id, entry) in work.iter().flat_map(|work| &work.entries) {
                    let replica = &mut replicas[id.0 as usize];
                    replica.apply(TERM, entry, |it, _| drop(black_box(it))).expect("we wrote it");
                }
            });
        }
        for (account, work) in [Account::HotLeader, Account::OtherLeaders].into_iter().zip(work) {
            accounts.charge(account, || self.lead(work));
        }
        let due = self.rounds % ROUNDS_PER_CHECKPOINT;
        let followers = self.followers.iter_mut().filter_map(|replicas| replicas.get_mut(due));
        let replicas = followers.chain(self.seats.get_mut(due).map(|seat| &mut seat.partition));
        for partition in replicas {
            accounts.charge(Account::Checkpoints, || {
                while !partition.checkpoint_slice(256 << 10).is_complete {}
            });
        }
    }

    fn lead(&mut self, Work { plans, letters, entries, ticks }: Work) {
        let (time, now) = (self.time(), self.now());
        for plan in plans {
            self.act(plan.home(), |leader, cx| leader.submit((), plan, time, now + TIMEOUT, cx));
        }
        let mut unread = &letters[..];
        while !unread.is_empty() {
            let (from, to, message): (PartitionId, PartitionId, Message);
            ((from, to, message), unread) = postcard::take_from_bytes(unread).expect("we wrote it");
            self.act(to, |leader, cx| leader.receive(from, message, cx));
        }
        for (id, entry) in entries {
            let (Seat { partition, leader, .. }, actions) =
                (&mut self.seats[id.0 as usize], &mut self.actions);
            let observe = |output, partition: &Partition| {
                leader.observe(output, &mut TxnContext { now, partition, actions });
            };
            partition.apply(TERM, &entry, observe).expect("we wrote it");
            self.carry_out(id);
        }
        for id in ticks {
            let sweeps = (self.rounds + id.0 as usize).is_multiple_of(ROUNDS_PER_SWEEP);
            self.act(id, |leader, cx| {
                leader.tick(cx);
                if sweeps && cx.partition.has_expired(time) {
                    cx.actions.push(TxnAction::Propose(PartitionCommand::Expire));
                }
            });
        }
    }

    fn act(&mut self, id: PartitionId, deed: impl FnOnce(&mut TxnLeader<()>, &mut TxnContext<()>)) {
        let (now, Seat { partition, leader, .. }) = (self.now(), &mut self.seats[id.0 as usize]);
        deed(leader, &mut TxnContext { now, partition, actions: &mut self.actions });
        self.carry_out(id);
    }

    fn carry_out(&mut self, from: PartitionId) {
        for action in self.actions.drain(..) {
            match action {
                TxnAction::Propose(command) => match &mut self.seats[from.0 as usize].draft {
                    Some(draft) => draft.push(&command),
                    none => *none = Some(EntryBuilder::new(&command)),
                },
                TxnAction::Send { to, message, .. } => {
                    let mail = &mut self.mail[usize::from(to != self.hot)];
                    postcard::to_io(&(from, to, &message), mail).expect("memory has no limit");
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

fn open(id: PartitionId) -> Partition {
    let mut partition = Partition::new(id, LIFETIME);
    partition.apply_empty(TERM);
    partition
}
