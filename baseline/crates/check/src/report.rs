//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;

use derive_more::Display;

use crate::History;
use crate::chain::{Chain, State};
use crate::operations::{Fate, Operations};
use crate::record::Answer;

/// One broken thing tends to show a thousand times. The first few of each kind say enough.
const EXAMPLES: usize = 5;

/// The ways in which a promise can be broken.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub enum Anomaly {
    #[display("something acknowledged or seen was lost")]
    Lost,
    #[display("a value, version or event was never sent")]
    Invented,
    #[display("one part of a batch was seen and another was missing")]
    Torn,
    #[display("a rejected or refused batch had an effect")]
    RolledBack,
    #[display("batches and reads fit no serial order")]
    Cycle,
    #[display("a reader's offsets skipped or went back")]
    Gap,
    #[display("one offset held two different events")]
    Diverged,
    #[display("events were out of commit order")]
    EventOrder,
    #[display("a read was stale, or came from the future")]
    Stale,
    #[display("a key's calls are not linearizable")]
    NotLinearizable,
    #[display("a version had two successors, or a claim two winners")]
    TwoWinners,
    #[display("a key's version did not rise")]
    VersionReused,
    #[display("a batch was rejected for no true reason")]
    FalseRejection,
    #[display("a key went before its TTL")]
    ExpiredEarly,
    #[display("a counter is not the sum of its adds, or broke a bound")]
    WrongSum,
    #[display("a write committed without a majority")]
    NoMajority,
    #[display("a call outlasted its deadline")]
    Late,
    #[display("a request was applied twice")]
    AppliedTwice,
    #[display("retries got different answers")]
    RetriesDisagree,
    #[display("the ID window was not kept")]
    Window,
    #[display("one ID served two different batches, or was wrongly said to")]
    IdReused,
    #[display("a partition with a majority committed nothing")]
    Stuck,
    #[display("an answer does not fit its request")]
    Malformed,
    #[display("the history is too incomplete to prove anything")]
    Incomplete,
}

#[derive(Clone, Debug, Default)]
pub struct Violation {
    pub count: usize,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub violations: BTreeMap<Anomaly, Violation>,
    pub tally: Tally,
}

/// What the history held, to show that a pass was earned.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    pub calls: usize,
    pub committed: usize,
    pub rejected: usize,
    pub refused: usize,
    /// Batches that were never answered, but whose effects were seen.
    pub seen: usize,
    pub unknown: usize,
    /// Batches that got their verdict more than once.
    pub repeated: usize,
    pub too_old: usize,
    pub id_reused: usize,
    pub expiries: usize,
    pub deliveries: usize,
    pub keys: usize,
    /// Keys on which Porcupine ran out of time. Their versions were still checked.
    pub undecided_keys: usize,
    pub faults: usize,
}

/// Where the checks put what they find, from any thread.
#[derive(Default)]
pub(crate) struct Findings(Mutex<BTreeMap<Anomaly, Violation>>);

impl Findings {
    pub fn add(&self, anomaly: Anomaly, evidence: fmt::Arguments) {
        let mut violations = self.0.lock().expect("no check panics");
        let violation = violations.entry(anomaly).or_default();
        violation.count += 1;
        if violation.examples.len() < EXAMPLES {
            violation.examples.push(evidence.to_string());
        }
    }

    pub fn report(&self, tally: Tally) -> Report {
        Report { violations: self.0.lock().expect("no check panics").clone(), tally }
    }
}

/// `found!(findings, Anomaly, "evidence {with} {arguments}")`
macro_rules! found {
    ($findings:expr, $anomaly:ident, $($evidence:tt)+) => {
        $findings.add($crate::Anomaly::$anomaly, format_args!($($evidence)+))
    };
}
pub(crate) use found;

impl Tally {
    pub(crate) fn of(
        history: &History,
        operations: &Operations,
        chains: &[Chain],
        undecided_keys: usize,
    ) -> Self {
        let batches = || operations.iter().map(|(_, op)| op).filter(|op| op.changes_something());
        let fated = |fate| batches().filter(|op| op.fate == fate).count();
        let answered = |answer| history.calls.iter().filter(|call| call.answer == answer).count();
        let links = chains.iter().flat_map(|chain| &chain.links);
        let expired = links.filter(|link| matches!(link.state, State::Expired { .. }));
        Self {
            calls: history.calls.len(),
            committed: fated(Fate::Done),
            rejected: fated(Fate::Rejected),
            refused: fated(Fate::Refused),
            seen: fated(Fate::Seen),
            unknown: fated(Fate::Unknown),
            repeated: batches().filter(|op| op.verdicts().count() > 1).count(),
            too_old: answered(Answer::TooOld),
            id_reused: answered(Answer::IdReused),
            expiries: expired.filter(|link| !link.readers.is_empty()).count(),
            deliveries: history.deliveries.iter().map(|delivery| delivery.events.len()).sum(),
            keys: chains.len(),
            undecided_keys,
            faults: history.faults.len(),
        }
    }
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { calls, deliveries, keys, faults, undecided_keys, .. } = self;
        let Self { committed, rejected, refused, seen, unknown, .. } = self;
        let Self { repeated, too_old, id_reused, expiries, .. } = self;
        writeln!(
            f,
            "history    {calls} calls, {deliveries} deliveries, {keys} keys, {faults} faults"
        )?;
        write!(f, "batches    {committed} committed, {rejected} rejected, {refused} refused, ")?;
        writeln!(f, "{seen} unanswered but seen, {unknown} unknown")?;
        write!(f, "reached    {repeated} repeated verdicts, {too_old} IDs too old, ")?;
        writeln!(f, "{id_reused} IDs reused, {expiries} expiries")?;
        writeln!(f, "porcupine  ran out of time on {undecided_keys} keys")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.tally)?;
        for (anomaly, Violation { count, examples }) in &self.violations {
            writeln!(f, "VIOLATION  {anomaly} ({count} times)")?;
            examples.iter().try_for_each(|example| writeln!(f, "  - {example}"))?;
        }
        write!(f, "verdict    {}", if self.is_clean() { "no violation" } else { "FAILED" })
    }
}
