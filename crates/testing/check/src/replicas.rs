//! What holds even after an operator has trusted a disk that forgot: the replicas of a partition
//! are the same, and each has every event that was acknowledged since.

use hashbrown::HashMap;

use crate::History;
use crate::record::{Delivered, Log, Placed, Replica};
use crate::report::{Findings, found};

/// With fewer, nothing has been compared.
const COPIES_MIN: usize = 2;

pub fn check(history: &History, findings: &Findings) {
    let mut firsts: HashMap<(u32, u32), &Replica> = HashMap::new();
    let mut copies: HashMap<&Log, Vec<(&Replica, &[Delivered])>> = HashMap::new();
    for replica in &history.replicas {
        compare(
            firsts.entry((replica.round, replica.partition)).or_insert(replica),
            replica,
            findings,
        );
        for (log, events) in &replica.logs {
            copies.entry(log).or_default().push((replica, events));
        }
    }
    for Placed { log, offset, event } in &history.after_trust {
        let copies = copies.get(log).map_or(&[][..], Vec::as_slice);
        if copies.len() < COPIES_MIN {
            found!(findings, Incomplete, "{log} was not read from {COPIES_MIN} replicas");
        }
        for (Replica { node, .. }, events) in copies {
            let held = events.binary_search_by_key(offset, |it| it.0).ok().map(|at| &events[at].2);
            if held != Some(event) {
                found!(findings, Lost, "{node} has {held:?} at {log}@{offset}, not {event:?}");
            }
        }
    }
}

fn compare(a: &Replica, b: &Replica, findings: &Findings) {
    let both = format!("{} and {} of partition {}", a.node, b.node, a.partition);
    let sizes = [a, b].map(|it| (it.applied, it.keys, it.bytes));
    if sizes[0] != sizes[1] {
        found!(findings, ReplicasDiffer, "{both} have the entries, keys and bytes {sizes:?}");
    }
    for (log, _) in a.logs.iter().chain(b.logs.iter().filter(|it| events(a, &it.0).is_none())) {
        let [ours, theirs] = [a, b].map(|replica| events(replica, log).unwrap_or_default());
        let differs = |&at: &usize| ours.get(at) != theirs.get(at);
        if let Some(at) = (0..ours.len().max(theirs.len())).find(differs) {
            let (ours, theirs) = (ours.get(at), theirs.get(at));
            found!(findings, ReplicasDiffer, "{both} have {ours:?} and {theirs:?} in {log}");
        }
    }
}

fn events<'a>(replica: &'a Replica, log: &Log) -> Option<&'a [Delivered]> {
    replica.logs.iter().find(|(it, _)| it == log).map(|(_, events)| events.as_slice())
}
