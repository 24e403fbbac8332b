//! Holds a key's chain against the clock. With the order of states known, the key is
//! linearizable if no call met a state that was already known to be over when the call began.

use crate::Anomaly;
use crate::chain::{Chain, Link, State};
use crate::keys::Write;
use crate::operations::{NEVER, OpId, Operations, Saw};
use crate::record::{Change, Micros, Terms};
use crate::report::{Findings, found};

/// The time by which a state had certainly ended, and the operation that shows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Over {
    by: Micros,
    proof: Option<OpId>,
}

const LASTING: Over = Over { by: NEVER, proof: None };

pub fn check(chain: &mut Chain, operations: &Operations, terms: &Terms, findings: &Findings) {
    place_absences(chain, operations, terms, findings);
    let ends = ends(chain, operations);
    for (link, &over) in chain.links.iter().zip(&ends) {
        for &reader in link.readers.iter().filter(|&&reader| over.by < operations[reader].sent) {
            report_stale(chain, reader, link.state, over, operations, findings);
        }
        if let (Some(writer), Some(proof)) = (link.writer, over.proof)
            && over.by < operations[writer].sent
        {
            let (key, writer, proof) = (chain.key.name, &operations[writer], &operations[proof]);
            found!(findings, VersionReused, "{writer} gave {key} a version below that of {proof}");
        }
    }
}

/// The soonest that the value of this write may expire.
pub fn expiry(write: &Write, operations: &Operations, terms: &Terms) -> Option<Micros> {
    let Change::Put { ttl: Some(ttl), .. } = write.change else { return None };
    Some((operations[write.op].sent + ttl).saturating_sub(terms.tolerance))
}

/// Gives each read of "absent" to its link where only one fits, and reports those that none fits.
fn place_absences(chain: &mut Chain, operations: &Operations, terms: &Terms, findings: &Findings) {
    let removal = |write: &Write| match write.change {
        Change::Delete => Some(operations[write.op].sent),
        _ => expiry(write, operations, terms),
    };
    let removed_unseen = chain.adrift.iter().filter_map(removal).min().unwrap_or(NEVER);
    let (starts, ends, places) =
        (starts(chain, operations), ends(chain, operations), chain.places());

    for &(id, _) in chain.key.sights.iter().filter(|(_, saw)| *saw == Saw::Absent) {
        let (key, op) = (chain.key.name, &operations[id]);
        if op.known >= removed_unseen {
            continue;
        }
        let first = ends.partition_point(|over| over.by < op.sent);
        let span = match places.get(&id) {
            Some(&own) => own - 1..own,
            None => first..starts.partition_point(|&start| start <= op.known),
        };
        let after = span.end;
        let next = chain.links.get(after).map(|link| link.state);
        let absences = span.filter(|&n| chain.links[n].state.is_absent());
        let is_due = |&n: &usize| match chain.links[n].state {
            State::Expired { not_before } => not_before <= op.known,
            _ => true,
        };
        let (fitting, early): (Vec<usize>, Vec<usize>) = absences.partition(is_due);
        match (&fitting[..], early.first()) {
            (&[only], _) => chain.links[only].readers.push(id),
            ([], Some(&n)) => {
                found!(findings, ExpiredEarly, "{op} found {key} {:?}", chain.links[n].state);
            }
            ([], None) if places.contains_key(&id) => {
                found!(findings, TwoWinners, "{op} claimed {key}, which was taken");
            }
            // If it did expire, the fault is with those who read the value afterwards.
            ([], None) if matches!(next, Some(State::Expired { not_before }) if not_before <= op.known) =>
            {
                chain.links[after].readers.push(id);
            }
            ([], None) => {
                let last = chain.links[..first].iter().rposition(|link| link.state.is_absent());
                report_stale(
                    chain,
                    id,
                    State::Absent,
                    ends[last.unwrap_or(0)],
                    operations,
                    findings,
                );
            }
            _ => {}
        }
    }
}

/// For each link, a time before which it cannot have begun.
fn starts(chain: &Chain, operations: &Operations) -> Vec<Micros> {
    let mut latest = 0;
    let start = |link: &Link| {
        let start = link.writer.map_or(latest, |writer| latest.max(operations[writer].sent));
        latest = link.readers.iter().map(|&reader| operations[reader].sent).fold(start, u64::max);
        start
    };
    chain.links.iter().map(start).collect()
}

/// For each link, when it was first known to be over.
fn ends(chain: &Chain, operations: &Operations) -> Vec<Over> {
    let shown_by = |op: OpId| Over { by: operations[op].known, proof: Some(op) };
    let begun = |link: &Link| {
        link.writer.iter().chain(&link.readers).map(|&op| shown_by(op)).min().unwrap_or(LASTING)
    };
    let mut ends: Vec<Over> = chain.links[1..].iter().map(begun).chain([LASTING]).collect();
    let spread_back = |ends: &mut [Over]| {
        (1..ends.len()).rev().for_each(|n| ends[n - 1] = ends[n - 1].min(ends[n]));
    };
    spread_back(&mut ends);

    // A write that is adrift still ends whichever state had begun before it was sent.
    let adrift = chain.adrift.iter().filter(|write| operations[write.op].happened());
    let ended = |write: &Write| {
        (ends.partition_point(|over| over.by < operations[write.op].sent), shown_by(write.op))
    };
    for (n, over) in adrift.map(ended).collect::<Vec<_>>() {
        ends[n] = ends[n].min(over);
    }
    spread_back(&mut ends);
    ends
}

fn report_stale(
    chain: &Chain,
    reader: OpId,
    saw: State,
    over: Over,
    operations: &Operations,
    findings: &Findings,
) {
    let (key, reader) = (chain.key.name, &operations[reader]);
    let Some(proof) = over.proof.map(|proof| &operations[proof]) else {
        return found!(findings, Stale, "{reader} saw {key} {saw:?}, which it was not yet");
    };
    let is_last = chain.key.sights.iter().all(|&(other, _)| operations[other].sent <= reader.sent);
    let anomaly = if proof.changes_something() && proof.answered() >= reader.sent {
        Anomaly::Torn
    } else if is_last {
        Anomaly::Lost
    } else {
        Anomaly::Stale
    };
    findings.add(anomaly, format_args!("{reader} saw {key} {saw:?}, after {proof} went past that"));
}
