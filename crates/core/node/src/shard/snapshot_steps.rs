//! A replica's part in taking a table snapshot of all Raft groups. [`crate::SnapshotCut`] sends the
//! steps, and `journal/table-snapshots.md` has the reasons.
//!
//! - A leader logs a Take only directly after the entry that it reported when it paused. That alone
//!   makes the snapshot one instant, as it does [a backup's cut](super::cut).
//! - After a pause that has held a batch up, the leader refuses another for much longer. So no
//!   number of readers can take more than a small share of the writers' time.
//! - Every replica keeps the snapshot, so a scan outlives the loss of a node. One that replays the
//!   command after a restart keeps nothing, because no lease would bound it meanwhile.

use std::time::Duration;

use kore_model::{Instant, NotAttempted, Response, SnapshotAnswer, SnapshotId, SnapshotReport};
use kore_partition::{EntryBuilder, RaftGroupCommand, SnapshotCommand};

use super::leader_state::BUSY;
use super::raft_group_replica::RaftGroupReplica;
use crate::Caller;
use crate::context::Context;
use crate::snapshot_cut::rest_after;
use crate::snapshot_job::SnapshotJob;

/// The most steps that may wait for their entries.
const WAITING_MAX: usize = 256;

/// A leader's pause, and the steps that wait for their entries to be applied.
#[derive(Debug, Default)]
pub(super) struct SnapshotSteps {
    pause: Option<Pause>,
    /// No pause begins before this.
    rests_until: Instant,
    waiting: Vec<WaitingStep>,
}

#[derive(Debug)]
struct Pause {
    id: SnapshotId,
    began: Instant,
    until: Instant,
}

#[derive(Debug)]
struct WaitingStep {
    caller: Caller,
    deadline: Instant,
    command: SnapshotCommand,
    is_proposed: bool,
}

impl SnapshotSteps {
    /// Refuses the waiting steps whose deadlines are at or before `time`.
    pub fn refuse(&mut self, time: Instant, refusal: &NotAttempted, cx: &mut Context) {
        for step in self.waiting.extract_if(.., |step| step.deadline <= time) {
            cx.refuse(step.caller, refusal.clone());
        }
    }
}

impl RaftGroupReplica {
    pub fn run_snapshot_step(
        &mut self,
        job: SnapshotJob,
        caller: Caller,
        deadline: Instant,
        cx: &mut Context,
    ) {
        let now = cx.now.instant;
        if !self.can_cut() {
            let leader = self.raft.leader().filter(|&it| it != cx.id()).or(self.raft.transferee());
            return cx.refuse(caller, NotAttempted::not_leader(self.id(), leader));
        }
        if self.has_foreign_map(cx) || self.snapshot_steps.waiting.len() >= WAITING_MAX {
            return cx.refuse(caller, BUSY);
        }
        let (command, is_proposed) = match job {
            SnapshotJob::Pause(id, span) => return answer(caller, self.pause(id, span, now), cx),
            SnapshotJob::Resume(id) => {
                self.resume(id, now);
                return answer(caller, self.refusal(now), cx);
            }
            SnapshotJob::Nothing => return answer(caller, SnapshotAnswer::Done, cx),
            SnapshotJob::Take(id, after, command) => {
                self.resume(id, now);
                if self.raft.log_end() != after {
                    return answer(caller, self.refusal(now), cx);
                }
                self.propose_snapshot_command(&command, cx);
                (command, true)
            }
            SnapshotJob::Log(command) => (command, false),
        };
        self.snapshot_steps.waiting.push(WaitingStep { caller, deadline, command, is_proposed });
        self.advance_snapshot_steps(cx);
    }

    /// Acts on a command that has just been applied, and answers the steps that waited for it.
    pub fn on_snapshot_command(&mut self, command: &SnapshotCommand, cx: &mut Context) {
        let (now, state) = (cx.now.instant, &mut self.applier.state);
        let response = match command {
            SnapshotCommand::Take(id, tables) => {
                let report = state.take_snapshots(*id, tables.iter().map(|&(it, _)| it));
                for &(table, lease) in tables {
                    self.scanner.leases.begin((*id, table), lease, false, now);
                }
                let rest = self.snapshot_steps.rests_until - now;
                SnapshotAnswer::Taken(SnapshotReport { rest, ..report })
            }
            SnapshotCommand::Settle(id, committed) => {
                state.settle_snapshots(*id, committed);
                SnapshotAnswer::Done
            }
            SnapshotCommand::UnversionedTake(..) => return,
            SnapshotCommand::Renew(id, table) => {
                self.scanner.leases.renew((*id, *table), now);
                SnapshotAnswer::Done
            }
        };
        for step in self.snapshot_steps.waiting.extract_if(.., |it| it.command == *command) {
            answer(step.caller, response.clone(), cx);
        }
    }

    /// Proposes the waiting commands, unless that would spoil a cut, and refuses those that we can
    /// no longer log. Returns whether it has proposed any.
    pub fn advance_snapshot_steps(&mut self, cx: &mut Context) -> bool {
        if self.snapshot_steps.waiting.is_empty() {
            return false;
        }
        let (now, partition) = (cx.now.instant, Some(self.id().first_partition()));
        self.snapshot_steps.refuse(now, &NotAttempted::Unavailable { partition }, cx);
        if self.bytes_in_flight().is_none() {
            let refusal = NotAttempted::NotLeader { partition, leader: self.raft.leader() };
            self.snapshot_steps.refuse(Instant(u64::MAX), &refusal, cx);
        }
        if !self.can_cut() || self.is_paused(now) {
            return false;
        }
        let mut waiting = std::mem::take(&mut self.snapshot_steps.waiting);
        let mut has_proposed = false;
        for step in waiting.iter_mut().filter(|step| !step.is_proposed) {
            self.propose_snapshot_command(&step.command, cx);
            (step.is_proposed, has_proposed) = (true, true);
        }
        self.snapshot_steps.waiting = waiting;
        has_proposed
    }

    fn pause(&mut self, id: SnapshotId, span: Duration, now: Instant) -> SnapshotAnswer {
        let is_repeated = self.snapshot_steps.pause.as_ref().is_some_and(|pause| pause.id == id);
        if !is_repeated {
            // A backup may have paused us, and our Take would spoil its cut.
            if now < self.snapshot_steps.rests_until || self.is_paused(now) {
                return self.refusal(now);
            }
            let until = now + span;
            self.set_pause(until);
            self.snapshot_steps.pause = Some(Pause { id, began: now, until });
            self.snapshot_steps.rests_until = until + rest_after(span);
        }
        SnapshotAnswer::Paused(self.raft.log_end())
    }

    fn resume(&mut self, id: SnapshotId, now: Instant) {
        let pause = self.snapshot_steps.pause.take_if(|pause| pause.id == id);
        if let Some(Pause { began, .. }) = pause.filter(|pause| now < pause.until) {
            self.set_pause(now);
            // A batch that any pause holds up is in flight at its coordinator, which then rests.
            let held_up =
                if self.bytes_in_flight() > Some(0) { now - began } else { Duration::ZERO };
            self.snapshot_steps.rests_until = now + rest_after(held_up);
        }
    }

    fn refusal(&self, now: Instant) -> SnapshotAnswer {
        SnapshotAnswer::Refused { rest: self.snapshot_steps.rests_until - now }
    }

    fn propose_snapshot_command(&mut self, command: &SnapshotCommand, cx: &mut Context) {
        let entry = EntryBuilder::new(&RaftGroupCommand::Snapshot(command.clone().into()));
        self.raft.propose(entry.finish(self.time_for_cut(cx)), cx);
    }
}

fn answer(caller: Caller, answer: SnapshotAnswer, cx: &mut Context) {
    cx.reply(caller, Response::Snapshot(answer.into()));
}
