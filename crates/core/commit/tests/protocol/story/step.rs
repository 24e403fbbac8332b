//! The steps of a story.
//!
//! A pattern selects the messages whose printed form contains it, such as `vote` or `"p0 → p1"`.

use std::error::Error;
use std::fmt;
use std::str::FromStr;

use humantime::Duration;
use kore_model::RaftGroupId;

use crate::cluster::LeaderId;

#[derive(goldenscript::Command)]
pub enum Step {
    /// Sends a batch to a leader, whose Raft group is its home. A name that was used before keeps
    /// its request ID.
    Send {
        name: String,
        to: LeaderName,
        parts: String,
        /// Where the generated ID is remembered, if not at home.
        #[arg(key)]
        id: Option<LeaderName>,
        /// An ID of the caller's choosing instead, such as `invoice@2`, and how long to `keep` it.
        #[arg(key)]
        chosen: Option<String>,
        #[arg(key)]
        keep: Option<Duration>,
        #[arg(key)]
        timeout: Option<Duration>,
        /// The leader that is to coordinate it instead.
        #[arg(key)]
        via: Option<LeaderName>,
    },
    /// Sends another copy. Its reply is printed with a prime: `r1'`.
    Retry {
        name: String,
        to: LeaderName,
        #[arg(key)]
        timeout: Option<Duration>,
        #[arg(key)]
        via: Option<LeaderName>,
    },
    /// Cancels the request ID of a batch that was sent.
    Cancel(String),
    /// Reads keys, or with `end@1` the stream's end offset. One that waits is answered later.
    Get(Vec<String>),

    /// Delivers messages now, even held ones, and perhaps to a deposed leader.
    Deliver {
        pattern: String,
        #[arg(key)]
        to: Option<LeaderName>,
    },
    Drop(String),
    /// Puts the first such message that was ever sent back in the network.
    Repeat(String),
    /// Keeps such messages in the network until `heal`.
    Hold(Vec<String>),
    /// Takes a Raft group's majority away until `heal`.
    Stall(LeaderName),
    Heal,

    /// Commits all that a leader has proposed.
    Commit(LeaderName),
    /// Begins a new term. Of the commands that had not committed, the first `keep` survive.
    Elect {
        leader: LeaderName,
        #[arg(key, optional)]
        keep: usize,
    },
    /// Copies the disks of a Raft group.
    CopyDisks(LeaderName),
    /// Restarts it from that copy.
    RestoreDisks,
    /// Tells a deposed leader of the new term.
    Resign(LeaderName),
    /// Stops a deposed leader without answering its callers.
    Kill(LeaderName),
    /// Hands a deposed leader's proposals to its successor, as Raft's proposal forwarding would.
    Forward(LeaderName),
    DropTable(LeaderName),
    DropStream(LeaderName),

    /// Commits and delivers all that is not stalled or held. No time passes.
    Settle,
    /// Lets time pass, and settles as it does.
    Wait(Duration),
    /// Counts the intents, records and torn batches.
    Stats,
}

/// `p0` is the leader of Raft group 0, and `old-p0` the one that it deposed.
#[derive(Clone, Copy)]
pub struct LeaderName(pub LeaderId);

impl LeaderName {
    pub fn partition(self) -> RaftGroupId {
        let (LeaderId::Leader(group) | LeaderId::Deposed(group)) = self.0;
        group
    }
}

impl FromStr for LeaderName {
    type Err = Box<dyn Error>;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word.split_once('p') {
            Some(("", number)) => Ok(Self(LeaderId::Leader(RaftGroupId(number.parse()?)))),
            Some(("old-", number)) => Ok(Self(LeaderId::Deposed(RaftGroupId(number.parse()?)))),
            _ => Err(format!("`{word}` is no leader").into()),
        }
    }
}

impl fmt::Display for LeaderName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}", self.partition())
    }
}
