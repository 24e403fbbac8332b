//! Stops a cluster that turns out to have been founded in the place of one that was running. See
//! `journal/bugs/bug-180-all-seeds-emptied.md`.
//!
//! - The proof is an invitation from another cluster's process that has expected a node here since
//!   before the founding. Had it come in time, this node would have joined that cluster.
//! - A process that started later proves nothing. It may be the disk of a cluster that was given up
//!   long ago, and one misplaced disk must not stop its neighbours.
//! - `--join-only` is the operator's word that this is the right cluster, so it turns all this off.
//!   So is `kore cluster init`.

use std::sync::Arc;
use std::time::Duration;

use kore_control::ClusterId;
use kore_model::Timestamp;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::listener::native::NativeListener;
use crate::os::clock;
use crate::{Error, halt};

/// What a seed keeps in its directory if it has founded a cluster by itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Founding {
    cluster: ClusterId,
    /// Where the seed was. An invitation to any other address says nothing of the founding.
    address: String,
    at: Timestamp,
    /// The address of a member of the cluster that was there before, once one has been heard.
    earlier_member: Option<String>,
}

impl Founding {
    pub fn now(cluster: ClusterId, address: String) -> Self {
        Self { cluster, address, at: clock::wall(), earlier_member: None }
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(self).expect("a founding can be encoded");
        Ok(identity::write_founding(disk, &bytes)?)
    }

    /// A node can do without the file, so damage to it stops nothing.
    pub fn load(disk: &dyn Disk, cluster: ClusterId) -> Option<Self> {
        let founding: Self = postcard::from_bytes(&identity::read_founding(disk).ok()??).ok()?;
        (founding.cluster == cluster).then_some(founding)
    }

    /// Fails if the cluster is known to be a second one.
    pub fn check(&self) -> Result<(), Error> {
        self.earlier_member.clone().map_or(Ok(()), |member| Err(Error::SecondCluster { member }))
    }

    /// Whether the founding lies in this last stretch of time. A clock that shows an earlier time than
    /// the founding's is wrong, or was then, and proves nothing.
    fn is_within(&self, last: Duration, now: Timestamp) -> bool {
        self.at <= now && Duration::from_millis(now.0 - self.at.0) < last
    }

    /// Ends the process if the cluster proves to be a second one, and keeps it from starting again.
    pub async fn watch(self, listener: Arc<NativeListener>, disk: Arc<dyn Disk>) {
        if listener.node_info().address != self.address {
            return;
        }
        let is_proof = |expected_for| self.is_within(expected_for, clock::wall());
        let member = listener.callers.wait_for_stranger(is_proof).await;
        let proven = Self { earlier_member: Some(member.clone()), ..self };
        if let Err(error) = tokio::task::block_in_place(|| proven.save(&*disk)) {
            warn!(%error, "cannot note that this cluster is a second one");
        }
        halt(Error::SecondCluster { member })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_has_gone_back_before_the_founding_proves_nothing() {
        let at = Timestamp(60_000);
        let founding = Founding { at, ..Founding::now(ClusterId(1), "a".into()) };
        let is_proof = |seconds, now| founding.is_within(Duration::from_secs(seconds), now);
        assert!(is_proof(11, Timestamp(70_000)) && !is_proof(9, Timestamp(70_000)));
        assert!(!is_proof(1, Timestamp(50_000)) && !is_proof(100, Timestamp(50_000)));
    }
}
