//! All that a partition's leader holds during one term. None of it outlives the term, so a
//! command can never be proposed in a term that is not the one it was made in.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_commit::{Action, Context, Leader, Message, Plan};
use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId, PartitionId, Refusal, Response};
use kore_partition::{Collection, Command, IdLifetime, Output, Partition, Stamp};

use super::entry::Drafts;
use super::heat::HeatGauge;
use super::reads::{Read, Reads};
use super::routes::Routes;
use crate::envelope::{Body, Letter};
use crate::job::Work;
use crate::replica::Replica;
use crate::turn::{Metronome, Turn};
use crate::{Caller, Effect};

/// How late an expiry may be. Each sweep that finds something to do costs a command.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);
/// How often the control group is told of a drop, for as long as it keeps the name reserved.
const REPORT_PERIOD: Duration = Duration::from_millis(500);
pub(super) const BUSY: Refusal = Refusal::Busy { retry_after: Duration::from_millis(20) };

pub(super) struct Tenure {
    pub term: u64,
    drafts: Drafts,
    pub reads: Reads,
    leader: Leader<Asker>,
    actions: Vec<Action<Asker>>,
    sweeps: Metronome,
    reports: Metronome,
    heat: HeatGauge,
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
        let sweeps = Metronome::staggered(partition.id(), now, SWEEP_PERIOD);
        let (drafts, reads, reports) = Default::default();
        Self { term, drafts, reads, leader, actions, sweeps, reports, heat: HeatGauge::default() }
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
            // It must not run, since its verdict would have to be kept until then. But it may have
            // run while the clocks were ahead, and a refusal would then be false.
            Work::Batch(plan) if is_from_future(&plan, turn) => {
                if plan.home() == partition.id() {
                    self.coordinate(Asker::Batch(caller), plan.lookup(), deadline, partition, turn);
                } else {
                    let home = Some(plan.home());
                    turn.refuse(caller, Refusal::NotLeader { partition: home, leader: None });
                }
            }
            Work::Batch(plan) => match turn.lack_of_room(&plan) {
                Some(refusal) => turn.refuse(caller, refusal),
                None => self.coordinate(Asker::Batch(caller), plan, deadline, partition, turn),
            },
            Work::Read(_) | Work::UnconfirmedRead(_) if self.reads.is_full() => {
                turn.refuse(caller, BUSY)
            }
            Work::Read(query) => {
                self.reads.push(Read { caller, query, deadline, is_unconfirmed: false })
            }
            Work::UnconfirmedRead(query) => {
                self.reads.push(Read { caller, query, deadline, is_unconfirmed: true })
            }
            Work::Term => unreachable!("the shard answers it, whoever leads"),
            Work::Amend(_) => unreachable!("amendments are for the control group"),
        }
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.leader.bytes_in_flight()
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

    /// Returns whether there is now anything to carry out.
    pub fn follow(
        &mut self,
        moved: &BTreeSet<PartitionId>,
        partition: &Partition,
        now: Instant,
    ) -> bool {
        self.leader.follow(moved, &mut Context { now, partition, actions: &mut self.actions });
        !self.actions.is_empty()
    }

    /// Makes due at once all that could wait, as the term is about to end.
    pub fn wind_down(&mut self, partition: &Partition, routes: &mut Routes, turn: &mut Turn) {
        let now = turn.now.instant;
        self.leader.tidy(&mut Context { now, partition, actions: &mut self.actions });
        self.carry_out(partition.id(), routes, turn);
        self.drafts.hasten(now);
    }

    pub fn serve_reads(&mut self, partition: &Partition, replica: &Replica, turn: &mut Turn) {
        for (caller, plan, deadline) in self.reads.serve(partition, replica, turn) {
            self.coordinate(Asker::Get(caller), plan, deadline, partition, turn);
        }
    }

    /// Returns whether there is now anything to carry out.
    pub fn tick(&mut self, partition: &Partition, turn: &mut Turn) -> bool {
        let now = turn.now.instant;
        self.leader.tick(&mut Context { now, partition, actions: &mut self.actions });
        self.reads.refuse(now, &Refusal::Unavailable { partition: Some(partition.id()) }, turn);
        if self.heat.is_due(now, turn.node.config.hot_batches_per_second) {
            turn.effects.push(Effect::Hot(partition.id()));
        }
        if self.sweeps.is_due(now, SWEEP_PERIOD) {
            let expire = partition.has_expired(stamp(turn).earliest).then_some(Command::Expire);
            let dropped = partition.collections().filter(|it| is_dropped(*it, &turn.node.map));
            // Even what holds nothing here must be dropped, so that it never will.
            let (logged, unlogged): (Vec<_>, Vec<_>) =
                turn.node.map.dropping.keys().partition(|it| partition.has_dropped(**it));
            let commands = expire.into_iter().chain(dropped.chain(unlogged).map(Command::Drop));
            self.actions.extend(commands.map(Action::Propose));
            if !logged.is_empty() && self.reports.is_due(now, REPORT_PERIOD) {
                for node in turn.replicas(GroupId::Control).to_vec() {
                    turn.send(
                        node,
                        GroupId::Control,
                        Body::Dropped(partition.id(), logged.clone()),
                    );
                }
            }
        }
        !self.actions.is_empty() || self.drafts.is_due(now)
    }

    /// A Resolve that is lingering goes at once if a read or a batch turns out to wait for it.
    pub fn next_entry(&mut self, partition: &Partition, turn: &Turn) -> Option<Vec<u8>> {
        let is_wanted = !self.drafts.is_empty()
            && (self.drafts.is_due(turn.now.instant)
                || self.reads.is_waiting()
                || partition.has_queue());
        is_wanted.then(|| self.drafts.pop(stamp(turn)))?
    }

    /// Does what the leader has asked for since the last call.
    pub fn carry_out(&mut self, from: PartitionId, routes: &mut Routes, turn: &mut Turn) {
        for action in self.actions.drain(..) {
            if matches!(&action, Action::Propose(Command::Decide(it)) if !it.participants.is_empty())
            {
                self.heat.count();
            }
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
        Action::Propose(command) => drafts.push(&command, turn.now.instant),
        Action::Send { to, message, again } => {
            let node = match message {
                _ if to == from => Some(turn.id()),
                Message::Inquire { .. } if again => routes.sound_out(to, turn),
                _ => routes.choose(to, again, turn),
            };
            let letter = Letter { from, author: turn.id(), relayed: false, message };
            if let Some(detour) = routes.detour(to).filter(|&detour| Some(detour) != node) {
                turn.send(detour, to.into(), Body::Commit(letter.clone()));
            }
            if let Some(node) = node {
                turn.send(node, to.into(), Body::Commit(letter));
            }
        }
        Action::Refuse { caller: Asker::Batch(caller) | Asker::Get(caller), late } => {
            let is_led = routes.is_led(late, turn.now.instant);
            turn.refuse(
                caller,
                if is_led { BUSY } else { Refusal::Unavailable { partition: Some(late) } },
            );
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
    let now = turn.latest_client_time().expect("a tenure begins once the time is known");
    let horizon = now + turn.node.map.settings.id_window;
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
