//! A loss shows only if somebody looks. So a history fails unless, after its last write to each
//! key and log, the key was read and the log was replayed to its end twice.

use hashbrown::HashMap;

use crate::keys::Key;
use crate::operations::Operations;
use crate::record::{Log, Micros};
use crate::report::{Findings, found};
use crate::streams::Logs;

const REPLAYS: usize = 2;

pub fn check(keys: &[Key], logs: &Logs, operations: &Operations, findings: &Findings) {
    if !operations.iter().any(|(_, op)| op.changes_something() && op.happened()) {
        found!(findings, Incomplete, "nothing was committed");
    }
    for key in keys {
        let written = key.writes.iter().map(|write| operations[write.op].ended()).max();
        let read = key.sights.iter().map(|&(op, _)| operations[op].sent).max();
        if read < written {
            found!(findings, Incomplete, "{} was not read after its last write", key.name);
        }
    }

    let mut appended: HashMap<&Log, Micros> = HashMap::new();
    for (_, op, batch) in operations.batches().filter(|(_, op, _)| op.may_have_happened()) {
        for (log, _) in &batch.events {
            let last = appended.entry(log).or_default();
            *last = op.ended().max(*last);
        }
    }
    for (log, appended) in appended {
        let replays = logs.logs.get(log).and_then(|rebuilt| {
            let later = rebuilt.ends.iter().filter(|&&(op, _)| operations[op].sent >= appended);
            let end = later.map(|&(_, end)| end).min()?;
            let replays = rebuilt.readers.values().filter(|&&next| next >= end).count();
            Some(if end == 0 { REPLAYS } else { replays })
        });
        if replays < Some(REPLAYS) {
            found!(findings, Incomplete, "{log} was not replayed twice after its last event");
        }
    }
}
