//! How a command fails: what happened, whether anything was written, and what to do next.
//!
//! The reader may be in the middle of an incident. Only [`Kind::Unknown`] leaves doubt, and no
//! other kind may be given to a write that could still commit.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::process::ExitCode;

use kore_client::Error;
use kore_model::{Invalid, Refusal};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::output::{Output, note};

pub const CHECK_NODES: &str = "Check the nodes with `kore cluster status`.";

/// Its number is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Whoever was reading stdout has had enough, as `head` does.
    Unheard = 0,
    Failed = 1,
    Malformed = 2,
    Rejected = 3,
    Refused = 4,
    Unknown = 5,
}

#[derive(Debug, Serialize)]
pub struct Failure {
    outcome: Kind,
    error: String,
    advice: Vec<String>,
    /// What the sentences say, in a form for scripts.
    #[serde(flatten)]
    facts: Map<String, Value>,
    #[serde(skip)]
    follows_result: bool,
}

impl Failure {
    pub fn new(outcome: Kind, error: impl Display) -> Self {
        Self {
            outcome,
            error: error.to_string(),
            advice: Vec::new(),
            facts: Map::new(),
            follows_result: false,
        }
    }

    pub fn usage(error: impl Display) -> Self {
        Self::new(Kind::Malformed, error).advise("Nothing was sent. See --help for examples.")
    }

    /// `effect` says what became of the request, as in "Nothing was written."
    pub fn refused(refusal: &Refusal, effect: &str) -> Self {
        Self::new(Kind::Refused, refusal).advise(effect).advise(remedy(refusal))
    }

    pub fn advise(mut self, sentence: impl Display) -> Self {
        self.advice.push(sentence.to_string());
        self
    }

    pub fn with_fact(mut self, name: &str, fact: impl Serialize) -> Self {
        self.facts.insert(name.into(), serde_json::json!(fact));
        self
    }

    pub fn with_cause(mut self, cause: impl Display) -> Self {
        self.error = format!("{} ({cause})", self.error);
        self
    }

    /// For a result that tells of the failure itself, and must stay the last line of stdout.
    pub fn after_result(self) -> Self {
        Self { follows_result: true, ..self }
    }

    /// People read it on stderr. With `--json`, scripts get it on stdout as well.
    pub fn report(self, output: Output) -> ExitCode {
        if self.outcome != Kind::Unheard {
            note(&self);
            if output.json && !self.follows_result {
                _ = output.print(&self);
            }
        }
        ExitCode::from(self.outcome as u8)
    }
}

fn remedy(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Busy { .. } | Refusal::Contended => "Try again, or allow more with --timeout.",
        Refusal::NotLeader { .. } | Refusal::Unavailable { .. } => CHECK_NODES,
        Refusal::DiskFull => "Make room on the nodes' disks, and try again.",
        Refusal::Invalid(invalid) => match invalid {
            Invalid::UnknownTable(_) => "See `kore table list` and `kore table create`.",
            Invalid::UnknownStream(_) => "See `kore stream list` and `kore stream create`.",
            Invalid::AlreadyExists(_) => "Use it as it is, drop it first, or choose another name.",
            Invalid::IdReused => "Send the first batch exactly as it was, or use a new ID.",
            Invalid::OffsetDropped { .. } => "Start from an offset that is still kept.",
            Invalid::TooLarge { .. }
            | Invalid::UnknownPartition { .. }
            | Invalid::IdFromFuture
            | Invalid::Malformed(_) => "Correct that, and try again.",
        },
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "error: {}", self.error)?;
        self.advice.iter().try_for_each(|sentence| write!(f, "\n  {sentence}"))
    }
}

/// For a call that only reads, so that it has no outcome to be in doubt about.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        const EFFECT: &str = "Nothing was changed.";
        match error {
            Error::Refused(refusal) => Self::refused(&refusal, EFFECT),
            Error::Rejected(rejection) => Self::new(Kind::Rejected, rejection).advise(EFFECT),
            other => Self::new(Kind::Refused, other).advise(EFFECT).advise(CHECK_NODES),
        }
    }
}

impl From<Invalid> for Failure {
    fn from(invalid: Invalid) -> Self {
        Error::from(invalid).into()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let unheard = error.kind() == ErrorKind::BrokenPipe;
        Self::new(if unheard { Kind::Unheard } else { Kind::Failed }, error)
    }
}

impl From<kore_local::Error> for Failure {
    fn from(error: kore_local::Error) -> Self {
        Self::new(Kind::Failed, error)
    }
}
