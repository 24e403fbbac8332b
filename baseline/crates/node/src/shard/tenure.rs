//! All that a partition's leader holds during one term. None of it outlives the term, so a
//! command can never be proposed in a term that is not the one it was made in.

use std::time::Duration;

use kore_commit::{Action, Context, Leader, Message, Plan};
use kore_control::ClusterMap;
use kore_model::{Instant, Invalid, NodeId, PartitionId, Refusal, Response};
use kore_partition::{Collection, Command, IdLifetime, Output, Partition, Stamp};

use super::entry::Drafts;
use super::reads::{Read, Reads};
use super::routes::Routes;
use crate::Caller;
use crate::envelope::{Body, Letter};
use crate::job::Work;
use crate::turn::{Metronome, Turn};

/// How late an expiry may be. Each sweep that finds something to do costs a command.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);
pub(super) const BUSY: Refusal = Refusal::Busy { retry_after: Duration::from_millis(20) };

pub(super) struct Tenure {
    pub term: u64,
    pub drafts: Drafts,
    pub reads: Reads,
    leader: Leader<Asker>,
    actions: Vec<Action<Asker>>,
    sweeps: Metronome,
}

/// Who waits for a batch, and what they asked for.
#[derive(Clone, Copy, Debug)]
enum Asker {
    Batch(Caller),
    Get(Caller),
}

impl Tenure {
    pub fn new(term: u64, partition: &Partition, now: Instant) -> Self {
        let mut actions = Vec::new();
        let leader = Leader::new(term, &mut Context { now, partition, actions: &mut actions });
        let (drafts, reads, sweeps) = Default::default();
        Self { term, drafts, reads, leader, actions, sweeps }
    }

    pub fn submit(
        &mut self,
        caller: Caller,
        work: Work,
        deadline: Instant,
        partition: &Partition,
        turn: &mut Turn,
    ) {
        match work {
            Work::Batch { writes: true, .. } if turn.node.disk_full => {
                turn.refuse(caller, Refusal::DiskFull);
            }
            // Its record would have to be kept until then.
            Work::Batch { plan, .. } if is_from_future(&plan, turn) => {
                turn.refuse(caller, Invalid::IdFromFuture.into());
            }
            Work::Batch { plan, .. } => {
                self.coordinate(Asker::Batch(caller), plan, deadline, partition, turn);
            }
            Work::Read(_) if self.reads.is_full() => turn.refuse(caller, BUSY),
            Work::Read(query) => self.reads.push(Read { caller, query, deadline }),
            Work::Amend(_) => unreachable!("amendments are for the control group"),
        }
    }

    pub fn receive(
        &mut self,
        from: PartitionId,
        message: Message,
        partition: &Partition,
        now: Instant,
    ) {
        let cx = &mut Context { now, partition, actions: &mut self.actions };
        self.leader.receive(from, message, cx);
    }

    pub fn observe(&mut self, output: Output, partition: &Partition, now: Instant) {
        self.leader.observe(output, &mut Context { now, partition, actions: &mut self.actions });
    }

    pub fn serve_reads(&mut self, partition: &Partition, applied: u64, turn: &mut Turn) {
        for (caller, plan, deadline) in self.reads.serve(partition, applied, turn) {
            self.coordinate(Asker::Get(caller), plan, deadline, partition, turn);
        }
    }

    /// Returns whether there is now anything to carry out.
    pub fn tick(&mut self, partition: &Partition, turn: &mut Turn) -> bool {
        let now = turn.now.instant;
        self.leader.tick(&mut Context { now, partition, actions: &mut self.actions });
        self.reads.refuse(now, &Refusal::Unavailable { partition: Some(partition.id()) }, turn);
        if self.sweeps.is_due(now, SWEEP_PERIOD) {
            let expire = partition.has_expired(stamp(turn).earliest).then_some(Command::Expire);
            let dropped = partition.collections().filter(|it| is_dropped(*it, &turn.node.map));
            let commands = expire.into_iter().chain(dropped.map(Command::Drop));
            self.actions.extend(commands.map(Action::Propose));
        }
        !self.actions.is_empty()
    }

    /// Does what the leader has asked for since the last call.
    pub fn carry_out(&mut self, from: PartitionId, routes: &mut Routes, turn: &mut Turn) {
        for action in self.actions.drain(..) {
            carry_out(action, from, &mut self.drafts, routes, turn);
        }
    }

    pub fn end(
        mut self,
        leader: Option<NodeId>,
        partition: &Partition,
        routes: &mut Routes,
        turn: &mut Turn,
    ) {
        let (now, id) = (turn.now.instant, partition.id());
        self.leader.resign(leader, &mut Context { now, partition, actions: &mut self.actions });
        for action in self.actions {
            carry_out(action, id, &mut self.drafts, routes, turn);
        }
        let refusal = Refusal::NotLeader { partition: Some(id), leader };
        self.reads.refuse(Instant(u64::MAX), &refusal, turn);
    }

    fn coordinate(
        &mut self,
        asker: Asker,
        plan: Plan,
        deadline: Instant,
        partition: &Partition,
        turn: &Turn,
    ) {
        let cx = &mut Context { now: turn.now.instant, partition, actions: &mut self.actions };
        self.leader.submit(asker, plan, stamp(turn).latest, deadline, cx);
    }
}

fn carry_out(
    action: Action<Asker>,
    from: PartitionId,
    drafts: &mut Drafts,
    routes: &mut Routes,
    turn: &mut Turn,
) {
    match action {
        Action::Propose(command) => drafts.push(&command, stamp(turn)),
        Action::Send { to, message, again } => {
            let letter = Letter { from, author: turn.id(), relayed: false, message };
            let node = if to == from { Some(turn.id()) } else { routes.choose(to, again, turn) };
            if let Some(node) = node {
                turn.send(node, to.into(), Body::Commit(letter));
            }
        }
        Action::Reply { caller: Asker::Batch(caller), response } => turn.reply(caller, response),
        Action::Reply { caller: Asker::Get(caller), response } => {
            let response = match response {
                Response::Verdict(Ok(mut receipt)) => Response::Row(receipt.reads.remove(0)),
                Response::Refused(refusal) => Response::Refused(refusal),
                // A get changes nothing, so it is never in doubt.
                _ => Response::Refused(Refusal::Unavailable { partition: Some(from) }),
            };
            turn.reply(caller, response);
        }
    }
}

fn stamp(turn: &Turn) -> Stamp {
    turn.stamp().expect("a tenure begins once the time is known")
}

fn is_from_future(plan: &Plan, turn: &Turn) -> bool {
    let horizon = stamp(turn).latest + turn.node.map.settings.id_window;
    let lifetime = plan.id().map(|id| id.lifetime);
    matches!(lifetime, Some(IdLifetime::Minted { created }) if created > horizon)
}

/// A number above the map's last is not dropped but new: our map is behind.
fn is_dropped(collection: Collection, map: &ClusterMap) -> bool {
    let (number, is_named) = match collection {
        Collection::Table(id) => (id.0, map.catalog.tables.values().any(|table| *table == id)),
        Collection::Stream(id) => (id.0, map.catalog.streams.values().any(|it| it.id == id)),
    };
    number <= map.last_name_id && !is_named
}
