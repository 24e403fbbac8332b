//! How a command fails: what happened, whether anything was written, and what to do next.
//!
//! The reader may be in the middle of an incident. A write that could still commit must be reported
//! as [`Kind::Unknown`], and never as another kind.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::process::ExitCode;

use kore_client::{Error, GroupError};
use kore_control::GroupId;
use kore_model::{Invalid, NotAttempted};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::output::{Output, note};

pub const CHECK_NODES: &str = "Check the nodes with `kore cluster status`.";

/// The class of a failure. Its number is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The reader of stdout closed it, as `head` does.
    StdoutClosed = 0,
    Failed = 1,
    Malformed = 2,
    Aborted = 3,
    NotAttempted = 4,
    Unknown = 5,
}

/// A failed command, with advice for its user.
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

/// Whether a node has answered that the user lacks a right, or is over its quota.
pub fn is_denied(error: &kore_client::Error) -> bool {
    let kore_client::Error::NotAttempted(why) = error else { return false };
    matches!(
        why,
        NotAttempted::Invalid(Invalid::PermissionDenied { .. }) | NotAttempted::Busy { .. }
    )
}

impl Failure {
    pub fn new(outcome: Kind, error: impl Display) -> Self {
        Self {
            outcome,
            error: kore_control::Token::hide_in(&error.to_string()),
            advice: Vec::new(),
            facts: Map::new(),
            follows_result: false,
        }
    }

    pub fn usage(error: impl Display) -> Self {
        Self::new(Kind::Malformed, error).advise("Nothing was sent. See --help for examples.")
    }

    /// `effect` says what became of the request, as in "Nothing was written."
    pub fn not_attempted(refusal: &NotAttempted, effect: &str) -> Self {
        let what = match refusal {
            NotAttempted::Unavailable { partition } | NotAttempted::NotLeader { partition, .. } => {
                let group =
                    partition.map_or(GroupId::Control.to_string(), |it| format!("partition {it}"));
                format!("no leader of {group} answered before the deadline")
            }
            other => other.to_string(),
        };
        Self::new(Kind::NotAttempted, what).advise(effect).advise(remedy(refusal))
    }

    /// For a question about a batch that has failed. Exit code 4 would read as the answer.
    pub fn unanswered(self) -> Self {
        Self { outcome: Kind::Unknown, ..self }.advise("This says nothing about the batch.")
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

    /// Keeps this failure off stdout, where the result has reported it and must stay the last line.
    pub fn after_result(self) -> Self {
        Self { follows_result: true, ..self }
    }

    /// For an export that has stopped. It fails even if its reader closed the pipe, and prints nothing on
    /// stdout, where an import would meet that as a row.
    pub fn of_export(self) -> Self {
        let outcome = if self.outcome == Kind::StdoutClosed { Kind::Failed } else { self.outcome };
        Self { outcome, ..self }.advise("The export is incomplete.").after_result()
    }

    /// Prints the failure on stderr and, with `--json`, on stdout as well.
    pub fn report(self, output: Output) -> ExitCode {
        if self.outcome != Kind::StdoutClosed {
            note(&self);
            if output.json && !self.follows_result {
                _ = output.print(&self);
            }
        }
        ExitCode::from(self.outcome as u8)
    }
}

fn remedy(refusal: &NotAttempted) -> &'static str {
    match refusal {
        NotAttempted::Busy { .. } | NotAttempted::Contended => {
            "Try again, or allow more with --timeout."
        }
        NotAttempted::NotLeader { .. } | NotAttempted::Unavailable { .. } => CHECK_NODES,
        NotAttempted::ClocksInDoubt { .. } => {
            "See `kore cluster status`. Other keys are served meanwhile."
        }
        NotAttempted::IndexBuilding { .. } => "Try again once it is ready.",
        NotAttempted::TierUnreadable { .. } => "Check the store, and try again.",
        NotAttempted::EventsMissing { .. } => {
            "See `kore cluster status` and `kore stream gaps --help`."
        }
        NotAttempted::DiskFull => "Make room on the nodes' disks, and try again.",
        NotAttempted::NearLimit { resource: kore_model::Resource::Disk, .. } => {
            "Delete or drop data, or make room on the node's file system, and try again. Raise --disk-limit only if that has room."
        }
        NotAttempted::NearLimit { .. } => "Delete or drop data, or raise the limit, and try again.",
        NotAttempted::StreamFull { .. } => {
            "See `kore stream list`. Lower its --retention or raise its --quota with `kore stream alter`."
        }
        NotAttempted::Invalid(invalid) => match invalid {
            Invalid::UnknownTable(_) => "See `kore table list` and `kore table create`.",
            Invalid::UnknownStream(_) => "See `kore stream list` and `kore stream create`.",
            Invalid::AlreadyExists(_) => "Use it as it is, drop it first, or choose another name.",
            Invalid::IdReused => "Send the first batch exactly as it was, or use a new ID.",
            Invalid::OffsetDropped { .. } => "Start from an offset that is still kept.",
            Invalid::SnapshotExpired => {
                "Allow more time between pages with --lease, or use --live."
            }
            Invalid::UnknownNode(_) | Invalid::NodeUnavailable(_) => CHECK_NODES,
            Invalid::TooFewNodes { .. } => "Add a node first, or bring back one that is silent.",
            Invalid::CostsMajority { .. } => "Bring the silent node back, or let it be replaced.",
            Invalid::Unauthenticated => "Give a valid token with --token-file or KORE_TOKEN.",
            Invalid::PermissionDenied { .. } => "An admin can grant it with `kore user grant`.",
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

/// Only for calls that change nothing, since it never reports an unknown outcome.
impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        const EFFECT: &str = "Nothing was changed.";
        match error {
            Error::NotAttempted(refusal) => Self::not_attempted(&refusal, EFFECT),
            Error::Aborted(abort) => Self::new(Kind::Aborted, abort).advise(EFFECT),
            Error::Group(error) => {
                let remedy = match error {
                    GroupError::UnknownGroup => "See `kore group list`.",
                    GroupError::NotEmpty | GroupError::Incompatible => {
                        "Stop them first. `kore group describe` shows who they are."
                    }
                    GroupError::InstanceReplaced => "That process goes on in this one's place.",
                    _ => "Correct that, and try again.",
                };
                Self::new(Kind::NotAttempted, error).advise(EFFECT).advise(remedy)
            }
            other => Self::new(Kind::NotAttempted, other).advise(EFFECT).advise(CHECK_NODES),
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
        let is_closed = error.kind() == ErrorKind::BrokenPipe;
        Self::new(if is_closed { Kind::StdoutClosed } else { Kind::Failed }, error)
    }
}

impl From<kore_local::Error> for Failure {
    fn from(error: kore_local::Error) -> Self {
        Self::new(Kind::Failed, error)
    }
}
