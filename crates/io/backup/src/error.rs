//! Why a backup cannot be taken, verified or restored.

use thiserror::Error;

/// A failure of a backup or a restore. None of them harms the running cluster.
#[derive(Debug, Error)]
pub enum Error {
    #[error("there is no backup named {0}")]
    NotFound(String),
    #[error("a backup named {0} exists already")]
    Exists(String),
    #[error("backup {0} is incomplete: it has no manifest, so it failed or is still being taken")]
    Incomplete(String),
    #[error("backup {backup} is damaged: {why}")]
    Damaged { backup: String, why: String },
    #[error("backup {backup} has format {found}, and this build reads only format {known}")]
    UnknownFormat { backup: String, found: u32, known: u32 },
    #[error("backup {backup} is of cluster version {version}, so only a newer release can read it")]
    TooNew { backup: String, version: u32 },
    #[error("the cluster has cluster version {0}, so only a newer release can back it up")]
    ClusterTooNew(u32),
    #[error("backup {0} is of another cluster, so it cannot be the base of an incremental backup")]
    OtherCluster(String),
    #[error(
        "a cluster that was restored with these arguments has already used {0} in the tier, so give another --label"
    )]
    TierInUse(String),
    #[error("backup {backup} must keep its number of Raft groups, because {why}")]
    CannotRegroup { backup: String, why: kore_partition::RegroupError },
    #[error("that location has no complete backup by that time")]
    NothingSoOld,
    #[error("that location has the continuous backup of another cluster, so name a new one")]
    LocationInUse,
    #[error("another `kore backup follow` has started for that location, and goes on from here")]
    TakenOver,
    #[error("that location has no continuous backup, or its first base is not complete yet")]
    NotFollowed,
    #[error("that directory has no backup, and `kore backup init` has not marked it")]
    Unmarked,
    #[error("the store no longer shows {0}: is its volume mounted?")]
    Vanished(String),
    #[error(
        "a second site needs to write to the store, with PUTs that obey If-None-Match, but {0}"
    )]
    UnfitStore(String),
    #[error("another command has ended this promotion")]
    PromotionEnded,
    #[error(
        "the store was slow or has a later step, so perhaps another command has ended this promotion: if you still want it, run this again with --after-step {0}"
    )]
    MayBeCancelled(u32),
    #[error(
        "{0} is damaged and has no sound copy, so nothing says whether the standby was promoted"
    )]
    RecordDamaged(String),
    #[error("no promotion has been asked for at that location")]
    NoPromotion,
    #[error("the standby has been promoted, and may be serving")]
    Promoted,
    #[error("a promotion has been asked for at that location, so its standby may be serving")]
    Promoting,
    #[error("the old cluster has an earlier standby at another location, which may be promoted")]
    OtherLocation,
    #[error(
        "the old cluster is not known to need this location's lease, so it may have a standby at another, which may be promoted"
    )]
    MayHaveRival,
    #[error("that location has the continuous backup of another cluster than the one that answers")]
    NotOurLocation,
    #[error("a standby with other flags has been promoted from that location, and may be serving")]
    OtherPromoted,
    #[error(
        "a standby with other flags renews it; to replace that one, run `kore standby forget LOCATION`"
    )]
    OtherRenewers,
    #[error("node {0} has been promoted in another directory, and may have served from that")]
    NodePromoted(kore_model::NodeId),
    /// One try at a restore point has failed.
    #[error("{0}")]
    NoPoint(String),
    #[error("the cluster refused: {0}")]
    Refused(String),
    #[error("gave up waiting for the cluster: {0}")]
    Stalled(String),
    #[error("the object store failed: {0}")]
    Store(#[from] object_store::Error),
    #[error("cannot record in the data directory whether it may renew: {0}")]
    Memory(std::io::Error),
    #[error("cannot write the data directory: {0}")]
    Disk(#[from] kore_storage::Error),
}

impl Error {
    pub(crate) fn damaged(backup: &str, why: impl ToString) -> Self {
        Self::Damaged { backup: backup.into(), why: why.to_string() }
    }
}
