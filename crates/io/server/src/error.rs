//! Why a node will not start, or cannot go on.

use std::backtrace::Backtrace;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;

use kore_control::{ClusterId, ClusterVersion};
use kore_model::{Invalid, NodeId, RaftGroupId};

use crate::log::LogWriter;

/// A reason for which the process exits. Its message tells the operator what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the config file {}: {why}", path.display())]
    ConfigFile { path: PathBuf, why: String },
    #[error("{0}")]
    Settings(Invalid),
    #[error("`{0}` is not an address; write it as `host:port`")]
    Address(String),
    #[error("no other node could reach this one at {0}; say where they can with --advertise")]
    Unreachable(String),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error(
        "{0} can be reached from other machines, and this node has no security; give it --certs \
         (see `kore certs`), or --insecure if all who can reach it are trusted"
    )]
    Exposed(SocketAddr),
    #[error(
        "this data directory holds the data of a secured cluster; give the node --certs (see \
         `kore certs`), or --insecure to serve all of it to anyone with no token"
    )]
    SecuredData,
    #[error(
        "a release before 0.2.0 wrote this data directory, and did not record whether its cluster \
         was secured; give the node --certs if it was, or else --insecure for this one start"
    )]
    MaybeSecuredData,
    #[error(
        "--{flag} is {given}, but this cluster was founded with {actual}, and that cannot change; \
         give --{flag} {actual}, or leave it out"
    )]
    FixedSetting { flag: &'static str, given: String, actual: String },
    #[error(
        "--cluster-id is {given}, but this directory or its seeds belong to cluster {actual}; check the volume and --seeds"
    )]
    OtherClusterId { given: kore_control::ClusterId, actual: kore_control::ClusterId },
    #[error("--cluster-id must be the hexadecimal digits that `kore cluster init` printed")]
    MalformedClusterId,
    #[error("--certs turns security on and --insecure does without; give only one")]
    SecuredAndInsecure,
    #[error(transparent)]
    Certificates(#[from] kore_tls::Error),
    #[error(
        "this node's certificate is revoked, because its node has been removed from the cluster. To \
         bring the machine back, give it a new one with `kore certs`, and an empty directory"
    )]
    Revoked,
    #[error("cannot keep the audit log in {}: {cause}", dir.display())]
    AuditLog { dir: PathBuf, cause: io::Error },
    #[error("this data directory cannot be used: {0}")]
    IdentityMismatch(IdentityMismatch),
    #[error(
        "the data directory holds data ({found}) but no identity file that says whose. Do not \
         delete it, as it may be the only copy. Restore `identity` from a backup, or move the \
         directory aside and start the node with an empty one"
    )]
    NoIdentity { found: String },
    #[error(
        "another directory is now at the path of the empty one in which this node started, as when \
         a volume has been mounted"
    )]
    MountedOver,
    #[error("this empty directory was a copy of another node's, and now has a disk ID of its own")]
    CopiedWhileEmpty,
    #[error(
        "--single-node is for a cluster of one node, and this one has or expects {members}. Nothing \
         was changed: start the node without that flag"
    )]
    NotSingleNode { members: usize },
    #[error(
        "this cluster is a single node for good, so --single-node=false cannot apply. Nothing was \
         changed: start the node without that flag. To grow, take a backup, and restore it on more nodes"
    )]
    SingleNodeForGood,
    #[error(
        "the identity file has a good checksum, but is not laid out as format {} is in this build \
         of Kore. Do not delete anything: run the build that wrote it",
        kore_storage::FORMAT
    )]
    UnknownIdentity,
    #[error(
        "a development build wrote this data directory, with a layout of cluster version {0} that \
         was never released, and this build cannot read it. Nothing is damaged. Do not delete \
         anything: run the build that wrote it. To move to this build, take a backup with that \
         one, and restore it with this one"
    )]
    DevelopmentBuild(ClusterVersion),
    #[error(
        "a peer has accepted a later process of this node, so this one is fenced. If another copy \
         of this node is running, keep only one. If none is, start this one again"
    )]
    Fenced,
    #[error(
        "another copy of this node is running at its address. Two processes must not share copies \
         of one data directory: to add a node, give it an empty directory and its own address"
    )]
    Duplicate,
    #[error(
        "this machine may have been resumed from a snapshot of its memory; start the node again"
    )]
    Resumed,
    #[error(
        "the checkpoint of partition {0} is damaged, and its rows had left memory to make room for \
         a snapshot, so the node must start again"
    )]
    StateLost(RaftGroupId),
    #[error(transparent)]
    Storage(#[from] kore_storage::Error),
    #[error("cannot replay the write-ahead log at position {position}: {cause}")]
    Replay { position: u64, cause: kore_node::Corrupt },
    #[error("the checkpoint of Raft group {group} cannot be loaded: {cause}")]
    Checkpoint { group: RaftGroupId, cause: kore_node::Corrupt },
    #[error("the map that was saved with the checkpoints cannot be loaded: {0}")]
    SavedMap(kore_node::Corrupt),
    #[error("cannot use --tier: {0}")]
    Tier(kore_objects::OpenError),
    #[error("{0}")]
    TierFlags(String),
    #[error("cannot run the installed program: {0}")]
    Switch(io::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("cannot listen for signals: {0}")]
    Signal(io::Error),
    #[error("cannot write the flush record in the runtime directory: {0}")]
    FlushRecord(std::io::Error),
    #[error(
        "this program is too old: a release with cluster version {needed} has written this data \
         directory, and this one has version {max}. Do not delete anything: start the node with \
         that release, or a later one"
    )]
    TooOld { needed: ClusterVersion, max: ClusterVersion },
}

/// Why a node that has an identity must not start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityMismatch {
    #[error("it belongs to cluster {ours}, and the seeds to cluster {theirs}")]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
    #[error(
        "its node has been removed from the cluster; to bring the machine back, move the directory \
         aside and start it with --seeds that name live nodes, and it will join as a new node"
    )]
    Retired,
    #[error(
        "node {new} has replaced its node, which cannot come back. If this volume hides the \
         directory of node {new}, unmount it. If that directory is gone, move this one aside, start \
         the node empty, and run `kore cluster replace {new}`"
    )]
    Replaced { new: NodeId },
    #[error("it is a copy of the directory of the node that is running at {0}")]
    OriginalIsRunning(String),
}

/// Ends the process from any thread. It cleans nothing up, because a node must survive `kill -9`
/// anyway.
pub fn halt(error: impl Into<Error>) -> ! {
    tracing::error!("stopping: {}", error.into());
    LogWriter::finish();
    std::process::exit(1)
}

/// Makes any panic end the process. A broken invariant on one thread must not leave the others
/// acknowledging writes.
pub fn halt_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let report =
            format!("thread '{}' {panic}\n{backtrace}\n", thread.name().unwrap_or_default());
        _ = LogWriter::Plain.write(report.as_bytes());
        LogWriter::finish();
        std::process::exit(101)
    }));
}
