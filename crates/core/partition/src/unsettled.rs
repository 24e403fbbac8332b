//! Lists the batches that are under way, for an operator who rebuilds Raft groups.

use kore_model::{EventLogId, RaftGroupId, UnsettledPart, UnsettledState};

use crate::txn_record::Phase;
use crate::{Attempt, BatchPart, RaftGroupState};

impl RaftGroupState {
    /// Our intents and records of the batches that depend on a Raft group which `is_rebuilt`.
    pub fn unsettled(&self, is_rebuilt: impl Fn(RaftGroupId) -> bool) -> Vec<UnsettledPart> {
        let (mut parts, is_ours) = (Vec::new(), is_rebuilt(self.id));
        let mut add = |attempt: Attempt, state| {
            parts.push(UnsettledPart { batch: attempt.to_string(), group: self.id, state })
        };
        for (attempt, intent) in self.intents.sorted() {
            let (mut writes, mut events) = (Vec::new(), Vec::new());
            for (_, part) in intent.sub_batch.open().parts() {
                match part {
                    BatchPart::Write(key, _) | BatchPart::CommitOffset(key, ..) => {
                        writes.push((key.table, key.bytes.to_vec().into()))
                    }
                    BatchPart::Event(stream, partition, _)
                    | BatchPart::EventIn(EventLogId { stream, .. }, partition, _) => {
                        events.push((stream, partition))
                    }
                    BatchPart::Bundle(it) => events.push((it.log.stream, it.partition)),
                    BatchPart::Publish(rows) => events.push((rows.log.stream, rows.partition)),
                    _ => {}
                }
            }
            if is_ours || is_rebuilt(attempt.home) {
                add(attempt, UnsettledState::Intent { writes, events });
            }
        }
        for (attempt, record) in self.records.iter() {
            let participants: Vec<_> = record.participants.iter().map(|it| it.group).collect();
            let is_aborted = matches!(&record.phase, Phase::Resolving(Some(it)) if it.is_err());
            if !is_aborted && (is_ours || participants.iter().copied().any(&is_rebuilt)) {
                add(attempt, UnsettledState::Committed { participants });
            }
        }
        parts
    }
}
