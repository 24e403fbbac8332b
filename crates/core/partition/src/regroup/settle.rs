//! Finishes the batches that were in flight at a cut, as the groups' leaders would.
//!
//! Intents and transaction records name Raft groups, so none can move to another layout. Each batch
//! with a record commits, and every other intent is aborted. That is done by ordinary commands, so
//! it has no rules of its own.

use bytes::Bytes;
use kore_model::RaftGroupId;
use kore_model::transaction::TransactionTable;
use kore_time::Leap;

use super::RegroupError;
use crate::{
    Ack, ApplyOutput, ApplyPosition, Attempt, BatchPart, CommitTime, Decision, EntryBuilder,
    ForgetCommand, PartResults, RaftGroupCommand, RaftGroupState, ResolveCommand, TimeBounds,
};

/// A state without the rows and the request IDs that settling does not need. Those of all the
/// groups fit in memory together.
#[derive(Debug)]
pub struct InFlight {
    state: RaftGroupState,
    entries: Vec<Bytes>,
}

impl RaftGroupState {
    pub fn into_in_flight(mut self) -> InFlight {
        let mut kept = Self::new(self.id, self.layout, self.request_ids.window());
        for (_, intent) in self.intents.sorted() {
            for (_, part) in intent.sub_batch.open().parts() {
                if let BatchPart::Write(key, _) = part
                    && let Some(row) = self.row(key)
                {
                    kept.table_mut(key.table).put(row);
                }
            }
        }
        let staged = TransactionTable::Staged.id();
        let staged = self.tables.remove(&staged).map(|rows| (staged, rows));
        kept.tables = kept.tables.into_map().into_iter().chain(staged).collect();
        (self.tables, self.request_ids) = (kept.tables, kept.request_ids);
        InFlight { state: self, entries: Vec::new() }
    }
}

/// Returns the entries after which no group has an intent or a record. `all` has every group of one
/// cut, in order. Each entry is of its group's last term.
pub fn settling_entries(mut all: Vec<InFlight>) -> Vec<Vec<Bytes>> {
    settle(&mut all);
    all.into_iter().map(|it| it.entries).collect()
}

/// Like [`settling_entries`], but they also bring all the groups to the same time.
pub fn regrouping_entries(mut all: Vec<InFlight>) -> Result<Vec<Vec<Bytes>>, RegroupError> {
    settle(&mut all);
    align_time(&mut all)?;
    Ok(all.into_iter().map(|it| it.entries).collect())
}

fn settle(all: &mut [InFlight]) {
    // These go first, so that no commit wakes a queued intent.
    (0..all.len()).for_each(|group| abort_undecided(all, group));
    let decided = Vec::from_iter(all.iter().flat_map(|it| it.state.recorded()));
    decided.into_iter().for_each(|attempt| finish_decided(all, attempt));
}

fn abort_undecided(all: &mut [InFlight], group: usize) {
    let (id, last) = (all[group].state.id, all[group].state.position());
    for (attempt, position) in Vec::from_iter(all[group].state.unresolved_intents(last)) {
        let record = of(all, attempt.home).state.record(attempt);
        if record.is_none_or(|it| it.decision(id, position) == Decision::Abort) {
            all[group].resolve(attempt, position, &Decision::Abort, None);
        }
    }
}

fn finish_decided(all: &mut [InFlight], attempt: Attempt) {
    while let Some(record) = of(all, attempt.home).state.record(attempt).cloned() {
        let mut offsets = PartResults::default();
        for voter in &record.participants {
            let decision = record.decision(voter.group, voter.position);
            let group = of(all, voter.group);
            offsets.merge(&group.resolve(attempt, voter.position, &decision, record.committed));
        }
        let home = of(all, attempt.home);
        let time = home.state.time_bounds();
        home.run(time, |out| match record.is_awaiting_offsets() {
            true => RaftGroupCommand::Complete { attempt, offsets }.append_to(out),
            false => ForgetCommand::only(attempt).write(out),
        });
    }
}

fn align_time(all: &mut [InFlight]) -> Result<(), RegroupError> {
    let time_of =
        |it: &InFlight| (it.state.time_basis().unwrap_or_default(), it.state.time_bounds());
    let times = Vec::from_iter(all.iter().map(time_of));
    let leaps = Leap::to_latest(&times).ok_or(RegroupError::TimeInDoubt)?;
    // The first Leap of an earlier release's log needs what only the nodes know, so it is left to them.
    let are_alike = times.iter().all(|it| it.0.has_leaps_of(&times[0].0));
    if !are_alike || all.iter().any(|it| it.state.starts().is_some()) {
        for (group, leap) in all.iter_mut().zip(leaps) {
            group.run(leap.time, |out| RaftGroupCommand::Leap(leap.into()).append_to(out));
        }
    }
    Ok(())
}

fn of(all: &mut [InFlight], group: RaftGroupId) -> &mut InFlight {
    &mut all[group.0 as usize]
}

impl InFlight {
    fn resolve(
        &mut self,
        attempt: Attempt,
        position: ApplyPosition,
        decision: &Decision,
        committed: Option<CommitTime>,
    ) -> PartResults {
        self.run(self.state.time_bounds(), |out| {
            ResolveCommand::write(attempt, Some(position), decision, committed, out)
        })
    }

    /// Applies the command that `write` appends, as often as it asks to be. Returns the offsets that it assigned.
    fn run(&mut self, time: TimeBounds, write: impl FnOnce(&mut Vec<u8>)) -> PartResults {
        let (mut next, mut assigned) = (None, PartResults::default());
        write(next.insert(EntryBuilder::empty(0)).commands());
        while let Some(builder) = next.take() {
            let entry = Bytes::from(builder.finish(time));
            let applied = self.state.apply(self.state.term(), &entry, |output, _| match output {
                ApplyOutput::Unfinished(again) => {
                    again.append_to(next.insert(EntryBuilder::empty(0)).commands())
                }
                ApplyOutput::Resolved { ack: Some(Ack::OffsetsAssigned(it)), .. } => assigned = it,
                _ => {}
            });
            applied.expect("we encoded it");
            self.entries.push(entry);
        }
        assigned
    }
}
