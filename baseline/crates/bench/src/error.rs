//! Why a run could not be made. A run that was made and went wrong has a report instead.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action}: {cause}")]
    Cluster { action: &'static str, cause: kore_client::Error },
    #[error(transparent)]
    Local(#[from] kore_local::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the stream `payments` exists, and does not span all of the cluster's partitions")]
    NarrowStream,
    #[error("the clients need {needed} open files, and the limit is {limit}; use fewer --clients")]
    TooFewFiles { needed: u64, limit: u64 },
    #[error(
        "only {free_mb} MB of disk are free, and {needed_mb} MB are needed to start; see --dir"
    )]
    TooLittleDisk { free_mb: u64, needed_mb: u64 },
    #[error("a fault needs a local cluster of at least three nodes")]
    TooFewNodes,
    #[error("no node says that it leads the hot partition")]
    NoHotLeader,
    #[error("no rate passed a full-length run")]
    NoCapacity,
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    pub(crate) fn cannot(action: &'static str) -> impl Fn(kore_client::Error) -> Self {
        move |cause| Self::Cluster { action, cause }
    }
}
