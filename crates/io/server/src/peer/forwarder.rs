//! Forwards requests to other nodes, and looks up names that this node's map may be too old to
//! have. See `journal/names.md`.
//!
//! A name is reported as unknown only by a map that is known to be as new as the request. A
//! `direct` caller has a map of its own, and makes sure of that itself.

use std::sync::Arc;
use std::time::Duration;

use kore_client::Client;
use kore_control::{ClusterMap, MetadataChange, MetadataProposal};
use kore_model::{Invalid, NotAttempted, Request, Response};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::detour::Detours;
use crate::shared::node::Node;

/// How long a name that was just created may take to reach this node.
pub const NEW_NAME_TIMEOUT: Duration = Duration::from_millis(500);
/// The timeout of a look-up whose request has no deadline. It allows for an election in the control
/// group.
pub const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// This node's client of the other nodes.
pub struct Forwarder {
    node: Arc<Node>,
    detours: Arc<Detours>,
    /// The client and the version of its map. It is built when first needed, and again for each new
    /// map.
    client: Mutex<Option<(u64, Client)>>,
}

impl Forwarder {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            detours: Arc::new(Detours::new(node.clone())),
            node,
            client: Mutex::default(),
        })
    }

    /// Returns a client with this node's map and rights. It sends only `direct` requests, so
    /// nothing is forwarded twice.
    pub fn client(&self) -> Client {
        let map = self.node.view.map();
        match &mut *self.client.lock() {
            Some((version, client)) if *version >= map.version => client.clone(),
            stale => {
                let builder = self.node.security.client().detour(self.detours.clone());
                stale.insert((map.version, builder.for_forwarding(map))).1.clone()
            }
        }
    }

    /// Sends a request to its leader, with retries.
    pub async fn forward(&self, request: Request, timeout: Duration) -> Response {
        self.client().forward(request, timeout).await
    }

    /// Runs `find` on the map, and again on a newer map if it meets an unknown name.
    pub async fn look_up<T>(
        &self,
        timeout: Duration,
        direct: bool,
        find: impl Fn(&Arc<ClusterMap>) -> Result<T, Invalid>,
    ) -> Result<T, NotAttempted> {
        let (began, view) = (Instant::now(), &self.node.view);
        let (mut map, mut is_latest) = (view.map(), false);
        loop {
            let unknown = match find(&map) {
                Err(invalid) if may_be_in_newer_map(&invalid) && !is_latest => invalid,
                found => return Ok(found?),
            };
            if direct {
                let deadline = began + timeout.min(NEW_NAME_TIMEOUT);
                map =
                    timeout_at(deadline, view.map_after(map.version)).await.map_err(|_| unknown)?;
            } else {
                let latest = timeout_at(began + timeout, self.latest_map(timeout)).await;
                map = latest.ok().flatten().ok_or(NotAttempted::Unavailable { partition: None })?;
                is_latest = true;
            }
        }
    }

    /// Asks the control group for its map's version, and waits until this node has that map.
    pub async fn latest_map(&self, timeout: Duration) -> Option<Arc<ClusterMap>> {
        let question = MetadataProposal::new(rand::random(), MetadataChange::Barrier);
        let response = self.client().alter_cluster(question, timeout).await;
        let Response::Changed { map_version } = response else { return None };
        Some(self.node.view.map_after(map_version.saturating_sub(1)).await)
    }
}

pub fn may_be_in_newer_map(invalid: &Invalid) -> bool {
    matches!(
        invalid,
        Invalid::UnknownTable(_) | Invalid::UnknownStream(_) | Invalid::UnknownPartition { .. }
    )
}
