//! What the cluster will do about a node that does not answer.

use std::fmt;
use std::time::Duration;

use kore_control::{ClusterMap, NodeState};
use kore_model::{NodeId, Timestamp};
use serde::Serialize;

/// What will become of the replicas of a node that does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "fate", rename_all = "snake_case")]
pub enum ReplacementStatus {
    /// The control group has not recorded it as silent, either not yet or because the control group
    /// is down.
    Unnoticed,
    /// There are too few other nodes to take its replicas.
    NowhereToGo,
    /// So many nodes are silent that none is replaced.
    MassSilence,
    ReplacedIn {
        seconds: u64,
    },
    BeingReplaced,
    /// It holds nothing, so the cluster does not miss it.
    Replaced,
}

impl ReplacementStatus {
    pub(crate) fn of(node: NodeId, map: &ClusterMap, now: Timestamp) -> Self {
        let member = &map.members[&node];
        let held = || map.groups().map(|(_, placement)| placement).filter(|it| it.is_held_by(node));
        let room = map.nodes().filter(|(_, member)| member.is_available()).count();
        let left = member.silent_since.map(|since| since + map.settings.replace_after - now);
        match left {
            _ if held().next().is_none() && map.is_formed() => Self::Replaced,
            _ if held().all(|placement| placement.replicas.len() > room) => Self::NowhereToGo,
            _ if member.state != NodeState::Active => Self::BeingReplaced,
            None => Self::Unnoticed,
            Some(_) if map.is_mass_silence() => Self::MassSilence,
            Some(Duration::ZERO) => Self::BeingReplaced,
            Some(left) => Self::ReplacedIn { seconds: left.as_secs() + 1 },
        }
    }
}

impl fmt::Display for ReplacementStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unnoticed => "The control group has yet to find it silent.",
            Self::NowhereToGo => "Its replicas have nowhere to go. Start it, or add a node.",
            Self::MassSilence => {
                "So many nodes are silent that none is replaced. If it is gone for good, see \
                 `kore cluster remove`."
            }
            Self::ReplacedIn { seconds } => {
                let left = humantime::format_duration(Duration::from_secs(*seconds));
                return write!(f, "Unless it is back in {left}, it will be replaced.");
            }
            Self::BeingReplaced => "Its replicas are being made anew on other nodes.",
            Self::Replaced => {
                "It holds nothing. If it is gone for good, see `kore cluster remove`."
            }
        })
    }
}
