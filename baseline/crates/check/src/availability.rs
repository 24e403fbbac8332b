//! When the cluster must not commit, when it must, and by when it must answer.

use hashbrown::HashSet;

use crate::History;
use crate::operations::{Operation, Operations};
use crate::record::Spell;
use crate::report::{Findings, found};

pub fn check(history: &History, operations: &Operations, findings: &Findings) {
    for call in history.calls.iter().filter(|call| call.answered > call.due) {
        found!(findings, Late, "by {} µs: {call:?}", call.answered - call.due);
    }

    let committed = operations.batches().filter(|(_, op, _)| op.happened());
    let mut commits: Vec<(&Operation, &[u32])> =
        committed.map(|(_, op, batch)| (op, &batch.partitions[..])).collect();
    commits.sort_unstable_by_key(|(op, _)| op.sent);
    let within = |spell: &Spell| {
        let until = spell.until;
        let later = &commits[commits.partition_point(|(op, _)| op.sent < spell.from)..];
        later
            .iter()
            .take_while(move |(op, _)| op.sent < until)
            .filter(move |(op, _)| op.known <= until)
    };

    for outage in &history.outages {
        for (op, partitions) in within(outage) {
            if partitions.iter().any(|partition| outage.partitions.contains(partition)) {
                found!(findings, NoMajority, "{op} wrote to {partitions:?} during {outage:?}");
            }
        }
    }
    for spell @ Spell { from, until, partitions } in &history.services {
        let served: HashSet<&u32> = within(spell).flat_map(|(_, partitions)| *partitions).collect();
        let stuck: Vec<&u32> = partitions.iter().filter(|p| !served.contains(p)).collect();
        if !stuck.is_empty() {
            found!(findings, Stuck, "partitions {stuck:?}, from {from} until {until}");
        }
    }
}
