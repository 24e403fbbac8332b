//! A second opinion on each key, from Porcupine's search for a linearization.
//!
//! It is told values and times, and not the order of versions. So it also covers what the chain
//! leaves open: writes that are adrift, and reads of "absent" that fit several states.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write as _};
use std::process::Command;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use crate::chain::{Chain, State};
use crate::operations::{OpId, Operations, Saw};
use crate::record::{Change, Micros};
use crate::report::{Findings, found};

/// Carried as source, so that a copy of the binary needs nothing beside it but Go.
const PROGRAM: [(&str, &str); 3] = [
    ("main.go", include_str!("../porcupine/main.go")),
    ("go.mod", include_str!("../porcupine/go.mod")),
    ("go.sum", include_str!("../porcupine/go.sum")),
];

#[derive(Serialize)]
struct Register<'h> {
    key: &'h str,
    steps: Vec<Step<'h>>,
}

/// One operation's dealings with one key; `main.go` says what the fields mean.
#[derive(Clone, Copy, Default, Serialize)]
struct Step<'h> {
    call: Micros,
    done: Micros,
    #[serde(skip_serializing_if = "Option::is_none")]
    sees: Option<&'h str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leaves: Option<&'h str>,
    mortal: bool,
}

const ABSENT: &str = "";
const ANY_VALUE: &str = "*";

#[derive(Deserialize)]
struct Verdicts {
    illegal: Vec<String>,
    undecided: usize,
}

/// Returns the number of keys on which the search ran out of time.
pub fn check(chains: &[Chain], operations: &Operations, findings: &Findings) -> io::Result<usize> {
    let directory = tempfile::tempdir()?;
    for (name, text) in PROGRAM {
        fs::write(directory.path().join(name), text)?;
    }
    let input = directory.path().join("registers.jsonl");
    let mut out = BufWriter::new(File::create(&input)?);
    for chain in chains.iter().filter(|chain| !chain.key.is_counter()) {
        let register = Register { key: chain.key.name, steps: thin(steps(chain, operations)) };
        serde_json::to_writer(&mut out, &register)?;
        out.write_all(b"\n")?;
    }
    out.flush()?;

    let mut go = Command::new("go");
    go.args(["run", "-trimpath", "."]).current_dir(&directory).stdin(File::open(&input)?);
    let output = go.output()?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr)));
    }
    let verdicts: Verdicts = serde_json::from_slice(&output.stdout)?;
    verdicts.illegal.iter().for_each(|key| found!(findings, NotLinearizable, "{key}"));
    Ok(verdicts.undecided)
}

fn steps<'h>(chain: &Chain<'_, 'h>, operations: &Operations<'h>) -> Vec<Step<'h>> {
    let values = chain.links.iter().filter_map(|link| match link.state {
        State::Value(value) => Some((link.version?, value)),
        _ => None,
    });
    let values: HashMap<u64, &str> = values.collect();
    let sees = |saw| match saw {
        Saw::Present { value: Some(value), .. } => Some(value),
        Saw::Present { version, .. } => {
            version.map_or(Some(ANY_VALUE), |v| values.get(&v).copied())
        }
        Saw::Absent => Some(ABSENT),
        Saw::Sum(_) => None,
    };
    let blank = |&op: &OpId| {
        let op = &operations[op];
        Step { call: op.sent, done: op.known.min(i64::MAX as u64), ..Step::default() }
    };

    let mut steps: HashMap<OpId, Step> = HashMap::new();
    for &(op, saw) in &chain.key.sights {
        let step = steps.entry(op).or_insert_with_key(blank);
        step.sees = sees(saw).or(step.sees);
    }
    let any_value_will_do = steps.values().any(|step| step.sees == Some(ANY_VALUE));
    for write in &chain.key.writes {
        let (leaves, mortal) = match write.change {
            Change::Put { value, ttl } => (&**value, ttl.is_some()),
            _ => (ABSENT, false),
        };
        let happened = operations[write.op].happened();
        // A lasting value that nobody saw explains nothing, and would only slow the search.
        if happened || mortal || leaves == ABSENT || any_value_will_do {
            let step = steps.entry(write.op).or_insert_with_key(blank);
            *step = Step { leaves: Some(leaves), mortal, ..*step };
        }
    }
    steps.into_values().collect()
}

/// A value is put once, so it holds for one stretch of time. If its first read to end and its
/// last to begin both fit, so do the rest. Leaving those out spares the search their subsets.
fn thin(steps: Vec<Step>) -> Vec<Step> {
    let mut kept = Vec::new();
    let mut outermost: HashMap<&str, [Step; 2]> = HashMap::new();
    for step in steps {
        match (step.sees, step.leaves) {
            (None, None) => {}
            (Some(value), None) if value != ABSENT && value != ANY_VALUE => {
                let [first, last] = outermost.entry(value).or_insert([step; 2]);
                *first = std::cmp::min_by_key(*first, step, |step| step.done);
                *last = std::cmp::max_by_key(*last, step, |step| step.call);
            }
            _ => kept.push(step),
        }
    }
    kept.extend(outermost.into_values().flatten());
    kept
}
