//! Keeps a Kafka transaction's events from readers until the replica has stored them all.
//!
//! A replica stores them a record batch at a time, and a large transaction's over several log entries.
//! It has committed by then, so readers wait only for those entries.

use std::collections::BTreeSet;

use kore_model::{EventLogId, EventsChange, Offset};
use kore_partition::RaftGroupState;

use crate::Effect;

/// The logs for which an [`Effect::Withhold`] is in force.
#[derive(Default)]
pub struct PublishingLogs(BTreeSet<EventLogId>);

impl PublishingLogs {
    /// Withholds the events of an entry that published staged rows, whose effects begin at `first`.
    pub fn begin(&mut self, effects: &mut Vec<Effect>, first: usize) {
        let withhold = |effect: &Effect| {
            let Effect::Events(EventsChange::Publish { stream, partition, first, .. }) = *effect
            else {
                return None;
            };
            let log = EventLogId { stream, partition };
            self.0.insert(log).then_some(Effect::Withhold { log, from: Some(first) })
        };
        let withheld = Vec::from_iter(effects[first..].iter().filter_map(withhold));
        effects.splice(first..first, withheld);
    }

    /// For a state that was loaded. It does not say where an unfinished transaction began.
    pub fn begin_unfinished(&mut self, state: &RaftGroupState, effects: &mut Vec<Effect>) {
        for &log in state.next_offsets().keys() {
            if state.is_publishing(log) && self.0.insert(log) {
                effects.push(Effect::Withhold { log, from: Some(Offset(0)) });
            }
        }
    }

    /// Releases the logs whose transactions are whole.
    #[inline]
    pub fn end_finished(&mut self, state: &RaftGroupState, effects: &mut Vec<Effect>) {
        if self.0.is_empty() {
            return;
        }
        self.0.retain(|&log| {
            let is_publishing = state.is_publishing(log);
            effects.extend((!is_publishing).then_some(Effect::Withhold { log, from: None }));
            is_publishing
        });
    }
}
