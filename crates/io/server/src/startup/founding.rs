//! Stops a cluster that turns out to have been founded in the place of one that was running. See
//! `journal/bug-180-all-seeds-emptied.md`.
//!
//! - The proof is an invitation from another cluster's process that is older than the founding. Had
//!   it come in time, this node would have joined that cluster.
//! - A process that started later proves nothing. It may be the disk of a cluster that was given up
//!   long ago, and one misplaced disk must not stop its neighbours.
//! - `--join-only` is the operator's word that this is the right cluster, so it turns all this off.

use std::sync::Arc;

use kore_control::ClusterId;
use kore_model::Timestamp;
use kore_storage::{Disk, identity};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::listener::native::NativeListener;
use crate::os::clock;
use crate::{Error, halt};

/// What a seed keeps in its directory if it has founded a cluster without `--join-only`.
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

    /// Ends the process if the cluster proves to be a second one, and keeps it from starting again.
    pub async fn watch(self, listener: Arc<NativeListener>, disk: Arc<dyn Disk>) {
        if listener.node_info().address != self.address {
            return;
        }
        let member = listener.callers.stranger_from_before(self.at).await;
        let proven = Self { earlier_member: Some(member.clone()), ..self };
        if let Err(error) = tokio::task::block_in_place(|| proven.save(&*disk)) {
            warn!(%error, "cannot note that this cluster is a second one");
        }
        halt(Error::SecondCluster { member })
    }
}
