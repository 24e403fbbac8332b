//! The problems of a cluster, and the operations in progress, worst first. Groups with the same
//! cause share one line, so that the list stays short with thousands of partitions.

use std::fmt::{self, Display};

use kore_model::{ClockState, NodeId, PartitionId, Resource, Slowness};
use serde::Serialize;

use crate::{ClockOffset, ReplacementStatus, clocks};

const PARTITIONS_NAMED: usize = 6;

/// One cause, and the Raft groups that it affects.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    #[serde(flatten)]
    pub cause: ProblemCause,
    #[serde(flatten)]
    pub groups: AffectedGroups,
}

/// A kind of problem. The order of the variants is the order in which they are shown.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum ProblemCause {
    /// Too few nodes have joined for the partitions to be placed.
    Forming {
        nodes_needed: u32,
    },
    /// The control group's only voter has restarted, and cannot rule out that the group has grown.
    LoneVoter {
        node: NodeId,
        address: String,
    },
    /// These voters are a majority, and their logs are known to be damaged, empty or gone.
    LostMajority {
        incomplete: Vec<NodeId>,
    },
    /// The node's replicas have committed entries that their leaders lack.
    AheadOfLeader {
        node: NodeId,
    },
    NoMajority {
        missing: Vec<NodeId>,
    },
    NoLeader,
    /// A standby is taking over, so the cluster commits nothing.
    Fenced,
    /// Old disks have lost part of some batches. The cluster works, but its data may be wrong.
    TornBatches,
    /// Every replica lacks some old events, so there may be some that none has.
    IncompleteHistory,
    /// The groups have dropped a table or stream that the map still names, so they refuse it.
    LostDrop {
        name: String,
        is_table: bool,
    },
    /// The node's replicas are on probation after a restart, and wait to hear from these peers.
    Waiting {
        node: NodeId,
        address: String,
        waiting_for: Vec<NodeId>,
    },
    Unreachable {
        node: NodeId,
        why: String,
        #[serde(flatten)]
        fate: ReplacementStatus,
    },
    DiskHung {
        node: NodeId,
    },
    DiskFull {
        node: NodeId,
    },
    /// Heartbeats or new connections do not get through between the node and these peers, in one direction or both.
    CutOff {
        node: NodeId,
        peers: Vec<NodeId>,
    },
    Stopping {
        node: NodeId,
    },
    /// The node is a voter, and does not answer the groups' leaders.
    NotFollowing {
        node: NodeId,
    },
    /// The node lacks the site lease, and leads none of these groups.
    NoSiteLease {
        node: NodeId,
    },
    /// The groups have fewer voters than they are meant to, or count on a retired one.
    UnderReplicated,
    /// The groups must leave a node that is dead or draining, and no other has room for them.
    NoRoomToMove,
    /// The node's replicas are behind, and it has no memory for what they would have to load.
    NoMemoryToCatchUp {
        node: NodeId,
    },
    NearLimit {
        node: NodeId,
        resource: Resource,
    },
    /// The node's certificate, or its authority's, expires soon.
    CertificateExpiring {
        node: NodeId,
        at: kore_model::Timestamp,
    },
    /// The stream has reached its quota on some node. One with no quota has half of a crowded disk, or is filling it.
    StreamFull {
        stream: String,
        has_quota: bool,
    },
    /// The stream has events that its limit in bytes does not count, so it can take more than that limit.
    UncountedEvents {
        stream: String,
        is_compacted: bool,
    },
    /// These tables and streams take the most of the node's disk, largest first.
    DiskFilling {
        node: NodeId,
        over_percent: u64,
        largest: Vec<String>,
    },
    /// The node cannot use the tier, or is far behind with its uploads.
    Tier {
        node: NodeId,
        why: String,
    },
    /// Nothing shows that this cluster is no copy of another.
    TierAwaitsConfirmation,
    /// These nodes lack the flag that others have, so the cluster has no tier yet.
    TierAwaitsNodes {
        nodes: Vec<NodeId>,
    },
    /// Most of the wall clocks that the node hears are far from cluster time, or it does not know that time.
    ClocksDisagree {
        node: NodeId,
        state: ClockState,
        ahead_seconds: i64,
    },
    /// The node's own wall clock is off, and is outvoted.
    WrongClock {
        node: NodeId,
        ahead_seconds: i64,
    },
    /// The node is much slower than its peers, and has given up its leaders.
    Slow {
        node: NodeId,
        #[serde(flatten)]
        slowness: Slowness,
    },
    /// The groups have intents that have been unresolved for too long.
    Undecided,
    /// Some keys may have expired in a pause or a stop, and requests for them wait.
    KeysInDoubt,
    /// The node's replicas are fetching a snapshot.
    Restoring {
        node: NodeId,
    },
    CatchingUp {
        node: NodeId,
    },
    /// The node's replicas are backfilling old events.
    MissingHistory {
        node: NodeId,
    },
    Draining {
        node: NodeId,
    },
    Moving,
    /// The cluster is set up with too few replicas to survive the loss of a node.
    NoRedundancy,
    /// The cluster has more nodes than Raft groups, so some nodes lead none.
    TooFewRaftGroups {
        raft_groups: u32,
        nodes: u32,
    },
    /// These nodes have no rack, and others have one.
    NoRack {
        nodes: Vec<NodeId>,
    },
    /// The groups would have no majority without the rack.
    NeededRack {
        rack: String,
    },
    /// A rack has so few nodes that each holds many more replicas than those of other racks.
    SmallRack {
        rack: String,
        replicas_each: usize,
        others_each: usize,
    },
}

/// A set of Raft groups, as all their partitions. It is empty for a problem of a whole node.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct AffectedGroups {
    pub control: bool,
    pub partitions: Vec<PartitionId>,
}

impl Problem {
    /// Whether it makes the cluster unhealthy. The others are planned operations, or conditions
    /// that the cluster tolerates.
    pub fn is_fault(&self) -> bool {
        use ProblemCause::{
            Draining, Moving, NoRedundancy, NoRoomToMove, Slow, SmallRack, Unreachable, WrongClock,
        };
        !matches!(
            self.cause,
            ProblemCause::KeysInDoubt
                | ProblemCause::CertificateExpiring { .. }
                | ProblemCause::LostDrop { .. }
                | ProblemCause::StreamFull { .. }
                | ProblemCause::UncountedEvents { .. }
                | ProblemCause::DiskFilling { .. }
                | ProblemCause::TierAwaitsConfirmation
                | ProblemCause::TierAwaitsNodes { .. }
                | Draining { .. }
                | Moving
                | NoRedundancy
                | NoRoomToMove
                | SmallRack { .. }
                | ProblemCause::NoRack { .. }
                | ProblemCause::NeededRack { .. }
                | ProblemCause::TooFewRaftGroups { .. }
                | WrongClock { .. }
                | Slow { .. }
                | Unreachable { fate: ReplacementStatus::Replaced, .. }
        )
    }

    /// The first line of its text, without the advice.
    pub fn summary(&self) -> String {
        self.to_string().lines().next().unwrap_or_default().into()
    }
}

impl Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = &self.groups;
        match &self.cause {
            ProblemCause::Forming { nodes_needed } => {
                write!(f, "No partition is placed until {nodes_needed} nodes have joined.")
            }
            ProblemCause::LoneVoter { node, address } => write!(
                f,
                "Node {node} is the control group's only voter, and waits after a restart.\n  \
                 It cannot tell that its disk is not a copy from before the group grew.\n  \
                 Start the other nodes, if there are any, or see `kore cluster trust-disk {address}`.\n  \
                 If the cluster is to stay one node, start that once with --single-node instead."
            ),
            ProblemCause::LostMajority { incomplete } => {
                write!(f, "A majority has lost data in {groups}: {}.\n  ", nodes(incomplete))?;
                write!(f, "Unless a volume is only not mounted, see `kore cluster recover`.")
            }
            ProblemCause::AheadOfLeader { node } => write!(
                f,
                "A majority has lost data in {groups}: node {node} has writes that the leader lacks.\n  \
                 Each side may have acknowledged writes of its own, so copy the disks, and choose.\n  \
                 To go on from node {node}'s log, stop the other replicas' nodes. Otherwise stop node {node}.\n  \
                 Then name the stopped nodes to `kore cluster recover`."
            ),
            ProblemCause::NoMajority { missing } => {
                write!(f, "No majority in {groups}.\n  ")?;
                write!(f, "Requests there wait for the return of {}.\n  ", nodes(missing))?;
                write!(f, "If disks are gone for good, see `kore cluster recover`.")
            }
            ProblemCause::NoLeader => {
                write!(f, "No leader in {groups}.\n  ")?;
                write!(f, "If this lasts, check that the nodes can reach each other.\n  ")?;
                write!(f, "If they can, and old disks were put back, see `kore cluster recover`.")
            }
            ProblemCause::Waiting { node, address, waiting_for } => {
                writeln!(f, "Node {node} waits to hear from {}, in {groups}.", nodes(waiting_for))?;
                writeln!(
                    f,
                    "  It has restarted, and cannot tell that its disk is not an old copy."
                )?;
                write!(
                    f,
                    "  Start what it waits for, or see `kore cluster trust-disk {address}`, or \
                     `--all`.\n  A group that is being moved may need some of them even then."
                )
            }
            ProblemCause::Unreachable { node, why, fate } => {
                write!(f, "Node {node} is unreachable: {why}.\n  {fate}")
            }
            ProblemCause::DiskHung { node } => {
                write!(f, "Node {node}'s disk has not finished a write for over two seconds.\n  ")?;
                write!(f, "Its replicas take no part until it does.")
            }
            ProblemCause::DiskFull { node } => {
                write!(f, "Node {node}'s disk is full, so it refuses new data.\n  ")?;
                write!(
                    f,
                    "Make room on it, or drop data. It may lack inodes and not bytes: see `df -i`."
                )
            }
            ProblemCause::CutOff { node, peers } => {
                write!(f, "Node {node} has lost contact with {}.\n  ", nodes(peers))?;
                write!(f, "If they are running, check the network between them.")
            }
            ProblemCause::CertificateExpiring { node, at } => write!(
                f,
                "Node {node}'s certificate, or its authority's, expires at {}.\n  \
                 From then on nobody can connect to it. Renew it: see `kore certs issue`.",
                humantime::format_rfc3339_seconds(
                    std::time::UNIX_EPOCH + std::time::Duration::from_millis(at.0)
                )
            ),
            ProblemCause::Stopping { node } => write!(f, "Node {node} is stopping."),
            ProblemCause::NotFollowing { node } => {
                write!(f, "Node {node} does not answer its leader in {groups}.")
            }
            ProblemCause::UnderReplicated => {
                write!(f, "Too few voters to spare one in {groups}.\n  ")?;
                write!(f, "The cluster adds more by itself, if it has nodes for them.")
            }
            ProblemCause::NoRoomToMove => {
                write!(f, "No node has room for another replica of {groups}.\n  ")?;
                write!(f, "The repair or the drain waits. Delete data, add nodes, or raise limits.")
            }
            ProblemCause::NoMemoryToCatchUp { node } => {
                writeln!(f, "Node {node} has no memory to catch up in {groups}.")?;
                write!(f, "  Delete data, or give it more memory.")
            }
            ProblemCause::NoSiteLease { node } => {
                writeln!(f, "Node {node} has no site lease, so it serves nothing.")?;
                write!(
                    f,
                    "  Check that `kore backup follow` or the standby runs, and can reach it."
                )
            }
            ProblemCause::NoRedundancy => {
                write!(f, "Fewer than three replicas in {groups}.\n  ")?;
                write!(f, "They are unavailable while a node that holds them is stopped.")
            }
            ProblemCause::TooFewRaftGroups { raft_groups, nodes } => write!(
                f,
                "The cluster has outgrown its Raft groups: {nodes} nodes share {raft_groups}, so some lead none.\n  \
                 Further nodes will add little. `kore restore --raft-groups` makes a cluster with more."
            ),
            ProblemCause::NoRack { nodes } => write!(
                f,
                "Only some nodes have a rack: {} without, such as node {}.\n  \
                 Replicas are not balanced or spread over racks until you restart each of those with --rack.",
                nodes.len(),
                nodes[0]
            ),
            ProblemCause::NeededRack { rack } => write!(
                f,
                "The loss of rack {rack} would stop {groups}.\n  \
                 To outlast that, the nodes must be in three racks or more. Replicas then move by themselves."
            ),
            ProblemCause::SmallRack { rack, replicas_each, others_each } => {
                write!(
                    f,
                    "Rack {rack} is small: its nodes hold {replicas_each} Raft groups each, "
                )?;
                write!(f, "and others {others_each}.\n  They will fill up first. Add nodes to it.")
            }
            ProblemCause::NearLimit { node, resource } => {
                write!(
                    f,
                    "Node {node} is near its {resource} limit, so new data may be refused.\n  "
                )?;
                f.write_str(match resource {
                    Resource::Memory => {
                        "Delete or drop data, add nodes, or raise its --memory-limit."
                    }
                    Resource::Disk => {
                        "Delete or drop data, add nodes, or make room on its file system. \
                         If that has room, raise its --disk-limit."
                    }
                })
            }
            ProblemCause::StreamFull { stream, has_quota } => {
                let why = if *has_quota {
                    "has reached its quota"
                } else {
                    "takes half of a crowded disk, or is filling it"
                };
                writeln!(f, "The stream `{stream}` {why}, so its events may be refused.")?;
                write!(
                    f,
                    "  Lower its --retention, or allow it more with --quota: see `kore stream alter`."
                )
            }
            ProblemCause::UncountedEvents { stream, is_compacted: false } => write!(
                f,
                "The stream `{stream}` has events that its --retention-bytes does not count, because no \
                 replica has them as first stored.\n  They stay until newer events fill that limit. Leave room for both, or \
                 delete them: see `kore stream trim`."
            ),
            ProblemCause::UncountedEvents { stream, is_compacted: true } => write!(
                f,
                "The stream `{stream}` is over its --retention-bytes, which deletes nothing of a \
                 compacted stream.\n  Bound it with --quota, and set --retention-bytes none: see \
                 `kore stream alter`."
            ),
            ProblemCause::DiskFilling { node, over_percent, largest } => write!(
                f,
                "Node {node}'s disk is over {over_percent}% full. The largest on it: {}.\n  \
                 See `kore stream list` and `kore table list`.",
                list(largest)
            ),
            ProblemCause::TierAwaitsNodes { nodes } => {
                write!(
                    f,
                    "The tier is not on yet, because nodes run without --tier: {}.\n  ",
                    list(nodes)
                )?;
                write!(f, "Restart each with it.")
            }
            ProblemCause::TierAwaitsConfirmation => {
                write!(f, "All nodes have been upgraded, rebooted, moved or copied, ")?;
                write!(f, "so the tier deletes no object.\n  ")?;
                write!(f, "If no other copy of this cluster will use the store again, delete ")?;
                write!(f, "`places/` in the cluster's directory there.")
            }
            ProblemCause::Tier { node, why } => {
                write!(f, "Node {node} has trouble with the tier: {why}.\n  ")?;
                write!(f, "Writes go on until its disk limit. Reads of old events may wait.")
            }
            ProblemCause::ClocksDisagree { node, state, ahead_seconds } => {
                clocks::explain(f, *node, *state, *ahead_seconds)
            }
            ProblemCause::WrongClock { node, ahead_seconds } => {
                let offset = ClockOffset(ahead_seconds.saturating_mul(1000));
                write!(f, "Node {node}'s wall clock is {offset} cluster time. Check its NTP.")
            }
            ProblemCause::Slow { node, slowness } => {
                write!(f, "Node {node} is slow: {slowness}.\n  ")?;
                write!(f, "Other nodes lead its partitions until it has been well for a while.")
            }
            ProblemCause::Fenced => {
                write!(
                    f,
                    "A standby is taking over, or the site lease has ended, so no client is served in {groups}.\n  "
                )?;
                write!(
                    f,
                    "If it was promoted, move the clients to it. If not, `kore standby cancel` lifts a fence, and \
                     `kore backup follow` renews the lease.\n  \
                     With no store and no standby, `kore standby forget` lets the cluster go on."
                )
            }
            ProblemCause::TornBatches => {
                write!(f, "Batches are torn in {groups}, because disks went back in time.\n  ")?;
                write!(
                    f,
                    "The nodes' logs name those that were found. Restore a backup if you can.\n  \
                     Once you have mended the data instead, run `kore cluster clear-torn-batches`."
                )
            }
            ProblemCause::IncompleteHistory => {
                write!(f, "Every replica lacks old events in {groups}.\n  ")?;
                write!(f, "Consumers stop at those that none has. See `kore stream gaps --help`.")
            }
            ProblemCause::Undecided => {
                write!(f, "Undecided batches hold keys in {groups}.\n  ")?;
                write!(f, "They settle by themselves once their home partitions have a majority.")
            }
            ProblemCause::LostDrop { name, is_table } => {
                let kind = if *is_table { "table" } else { "stream" };
                writeln!(
                    f,
                    "The {kind} `{name}` is gone in {groups}, by a drop that the map lost."
                )?;
                writeln!(f, "  Requests for it there are refused.")?;
                write!(f, "  Save what the other partitions have of it, and drop it again.")
            }
            ProblemCause::KeysInDoubt => {
                writeln!(f, "Some keys may have expired in a pause or a stop, in {groups}.")?;
                write!(
                    f,
                    "  The clocks do not show when, so requests for them wait until their TTLs have surely ended."
                )
            }
            ProblemCause::CatchingUp { node } => {
                write!(f, "Node {node} is catching up in {groups}.")
            }
            ProblemCause::Restoring { node } => {
                write!(f, "Node {node} is fetching the table from its peers, in {groups}.")
            }
            ProblemCause::MissingHistory { node } => {
                write!(f, "Node {node} is fetching old events from its peers, in {groups}.")
            }
            ProblemCause::Draining { node } => {
                write!(f, "Node {node} has yet to give up {groups}.")
            }
            ProblemCause::Moving => write!(f, "Replicas are moving in {groups}."),
        }
    }
}

impl Display for AffectedGroups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.partitions.is_empty() {
            let named = &self.partitions[..self.partitions.len().min(PARTITIONS_NAMED)];
            let more = if named.len() < self.partitions.len() { ", ..." } else { "" };
            let plural = if self.partitions.len() == 1 { "" } else { "s" };
            write!(f, "{} partition{plural} ({}{more})", self.partitions.len(), list(named))?;
            f.write_str(if self.control { " and " } else { "" })?;
        }
        f.write_str(if self.control { "the control group" } else { "" })
    }
}

/// Names nodes in a sentence, as in "nodes 1, 2".
pub fn nodes(nodes: &[NodeId]) -> String {
    format!("{} {}", if nodes.len() == 1 { "node" } else { "nodes" }, list(nodes))
}

fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
