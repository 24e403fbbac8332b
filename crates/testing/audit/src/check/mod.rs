//! Judges a history.
//!
//! Every batch that writes has an event, so the final replay says which ones committed, whatever
//! their callers were told. The change stream gives each key's versions. Both are first checked
//! against what was sent, and every answer is then checked against them.

mod counters;
mod outcomes;
mod serial_order;
mod side_streams;
mod streams;
mod tables;

use std::collections::BTreeMap;

use crate::history::{History, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    Lost,
    Invented,
    Torn,
    RolledBack,
    AppliedTwice,
    RetriesDisagree,
    IdReused,
    Forgot,
    NoMajority,
    Late,
    Gap,
    Diverged,
    EventOrder,
    StaleEndOffset,
    ChangeStream,
    Condition,
    NotSerializable,
    Timer,
    Bounds,
    WrongSum,
    FalseAbort,
    Breach,
}

/// For each broken promise, how often it was broken and the first few cases.
#[derive(Default)]
pub struct Findings(pub BTreeMap<Broken, (usize, Vec<String>)>);

/// What the final replay says of each operation.
struct Truth {
    /// The offset of each event of each operation that committed. It is empty for any other.
    offsets: Vec<Vec<Option<u64>>>,
    /// When anybody first had its final outcome or one of its events.
    known: Vec<Micros>,
}

pub fn check(history: &History) -> Findings {
    let mut findings = Findings::default();
    let truth = streams::truth(history, &mut findings);
    outcomes::check(history, &truth, &mut findings);
    streams::check(history, &truth, &mut findings);
    let chains = tables::check(history, &truth, &mut findings);
    counters::check(history, &truth, &chains, &mut findings);
    serial_order::check(history, &truth, &chains, &mut findings);
    side_streams::check(history, &mut findings);
    for breach in &history.breaches {
        findings.add(Broken::Breach, format!("{breach} worked without the right to it"));
    }
    findings
}

impl Findings {
    fn add(&mut self, broken: Broken, case: String) {
        let (count, cases) = self.0.entry(broken).or_default();
        *count += 1;
        if cases.len() < 3 {
            cases.push(case);
        }
    }
}

impl Truth {
    fn has_committed(&self, op: usize) -> bool {
        self.offsets.get(op).is_some_and(|it| !it.is_empty())
    }
}
