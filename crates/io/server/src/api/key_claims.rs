//! Settles a stream's [`KeyPlacement`] before its first writer's events are appended.
//!
//! A claim is a change of the stream's settings, on the condition that the stream has not changed. So of
//! two rival claims one wins, and the other's writer is refused. Writers wait only briefly for it,
//! because a healthy partition must commit without the control group. The claim goes on by itself.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::StreamChange;
use kore_model::{KeyPlacement, Name, Request, StreamId, StreamInfo};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::debug;

use crate::peer::forwarder::Forwarder;
use crate::shared::node::Node;

/// How long after a claim began writers still wait for it.
const WAIT_MAX: Duration = Duration::from_secs(1);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// A stream's ID and revision.
type Revision = (StreamId, u64);

/// The claims that this node is making.
pub struct KeyClaims {
    node: Arc<Node>,
    forwarder: Arc<Forwarder>,
    runtime: Handle,
    /// Until when writers wait for each. There is at most one for each stream in the map.
    pending: Mutex<HashMap<Revision, Instant>>,
}

/// A claim that a writer should wait for.
pub struct Claim {
    name: Name,
    revision: Revision,
    until: Instant,
}

impl KeyClaims {
    pub fn new(node: Arc<Node>, forwarder: Arc<Forwarder>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self { node, forwarder, runtime, pending: Mutex::default() })
    }

    /// Claims each stream that the request is the first to hash a key in.
    pub fn begin_for(self: &Arc<Self>, request: &Request) -> Vec<Claim> {
        let Request::Batch(batch) = request else { return Vec::new() };
        let map = self.node.view.borrow_map();
        (map.catalog.streams_hashed_by(batch))
            .filter(|it| matches!(it.2, KeyPlacement::Open | KeyPlacement::Unrecorded))
            .filter_map(|(name, stream, _)| self.begin(name, stream, KeyPlacement::Hashed))
            .collect()
    }

    /// Returns `None` if this node has been claiming the stream for too long to wait any more.
    pub fn begin(
        self: &Arc<Self>,
        name: &Name,
        stream: &StreamInfo,
        placement: KeyPlacement,
    ) -> Option<Claim> {
        let revision = (stream.id, stream.revision);
        let until = *self.pending.lock().entry(revision).or_insert_with(|| {
            self.runtime.spawn(self.clone().run(name.clone(), revision, placement));
            Instant::now() + WAIT_MAX
        });
        (Instant::now() < until).then(|| Claim { name: name.clone(), revision, until })
    }

    /// Waits until the stream has changed in this node's map, by this claim or otherwise.
    pub async fn wait(&self, claim: &Claim) {
        _ = timeout_at(claim.until, self.changed(&claim.name, claim.revision)).await;
    }

    async fn changed(&self, name: &Name, revision: Revision) {
        let mut map = self.node.view.map();
        while map.catalog.stream(name).is_ok_and(|it| (it.id, it.revision) == revision) {
            map = self.node.view.map_after(map.version).await;
        }
    }

    async fn run(self: Arc<Self>, name: Name, revision: Revision, placement: KeyPlacement) {
        loop {
            let stored = self.node.view.map().catalog.topic_configs.get(&revision.0).cloned();
            let mut configs = stored.unwrap_or_default();
            placement.store_in(&mut configs);
            let (configs, if_revision) = (Some(configs), Some(revision.1));
            let change = StreamChange { configs, if_revision, ..StreamChange::default() };
            if let Err(error) = self.forwarder.client().alter_stream(name.clone(), change).await {
                debug!(%error, stream = %name, "cannot record how a stream's keys are placed");
            }
            if timeout(RETRY_PERIOD, self.changed(&name, revision)).await.is_ok() {
                self.pending.lock().remove(&revision);
                return;
            }
        }
    }
}
