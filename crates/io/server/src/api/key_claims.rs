//! Settles a stream's [`KeyPlacement`] before its first writer's events are appended.
//!
//! A claim is a change of the stream's settings, on the condition that the stream has not changed. So of
//! two rival claims one wins, and the other's writer is refused. No writer that has to choose is served
//! while this node's map shows the stream as open: the map may be stale, and the rival may have won.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, StreamChange};
use kore_model::{Invalid, KeyClaim, KeyPlacement, Name, Request, StreamId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tracing::debug;

use crate::peer::forwarder::Forwarder;
use crate::shared::node::Node;

const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// The claims that this node is making.
pub struct KeyClaims {
    node: Arc<Node>,
    forwarder: Arc<Forwarder>,
    runtime: Handle,
    /// Each has a task, which ends once the claim holds, or the stream is settled or dropped.
    pending: Mutex<HashMap<StreamId, KeyClaim>>,
}

impl KeyClaims {
    pub fn new(node: Arc<Node>, forwarder: Arc<Forwarder>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self { node, forwarder, runtime, pending: Mutex::default() })
    }

    /// Whether a native request may run by this map. If not, the streams that it waits for are being
    /// claimed. It is invalid if it would hash a key that Kafka's producers place.
    pub fn admit(self: &Arc<Self>, map: &ClusterMap, request: &Request) -> Result<bool, Invalid> {
        let Request::Batch(batch) = request else { return Ok(true) };
        let mut may_run = true;
        for (name, stream, placement) in map.catalog.streams_hashed_by(batch) {
            match placement {
                KeyPlacement::Hashed | KeyPlacement::Any => continue,
                KeyPlacement::Producers => return Err(KeyPlacement::refusal_to_hash(name)),
                KeyPlacement::Open => may_run = false,
                // No producer can claim it, so there is no rival to wait for.
                KeyPlacement::Unrecorded => {}
            }
            self.begin(name, stream.id, &KeyClaim::native());
        }
        Ok(may_run)
    }

    /// Waits until a native request is admitted or invalid.
    pub async fn settle(self: &Arc<Self>, request: &Request) {
        let mut map = self.node.view.map();
        while self.admit(&map, request) == Ok(false) {
            map = self.node.view.map_after(map.version).await;
        }
    }

    /// Claims keys for Kafka's producers, and waits until they are settled either way.
    pub async fn settle_for_producers(
        self: &Arc<Self>,
        name: &Name,
        id: StreamId,
        claim: &KeyClaim,
    ) {
        let mut map = self.node.view.map();
        while change_for(claim, &map, name, id).is_some() {
            self.begin(name, id, claim);
            map = self.node.view.map_after(map.version).await;
        }
    }

    fn begin(self: &Arc<Self>, name: &Name, id: StreamId, claim: &KeyClaim) {
        let mut pending = self.pending.lock();
        let claimed = pending.entry(id).or_insert_with(|| {
            self.runtime.spawn(self.clone().run(name.clone(), id));
            KeyClaim::default()
        });
        claimed.merge(claim);
    }

    async fn run(self: Arc<Self>, name: Name, id: StreamId) {
        loop {
            let (map, change) = {
                let mut pending = self.pending.lock();
                let map = self.node.view.map();
                let Some(change) = change_for(&pending[&id], &map, &name, id) else {
                    pending.remove(&id);
                    return;
                };
                (map, change)
            };
            if let Err(error) = self.forwarder.client().alter_stream(name.clone(), change).await {
                debug!(%error, stream = %name, "cannot record how a stream's keys are placed");
            }
            _ = timeout(RETRY_PERIOD, self.node.view.map_after(map.version)).await;
        }
    }
}

/// The change that would make the claim hold, unless it holds already or the stream is settled.
fn change_for(
    claim: &KeyClaim,
    map: &ClusterMap,
    name: &Name,
    id: StreamId,
) -> Option<StreamChange> {
    let is_unsettled =
        matches!(map.catalog.key_placement(id), KeyPlacement::Open | KeyPlacement::Unrecorded);
    let stream = map.catalog.streams.get(name).filter(|it| it.id == id && is_unsettled)?;
    let stored = map.catalog.topic_configs.get(&id);
    let mut configs = stored.cloned().unwrap_or_default();
    claim.store_in(&mut configs);
    let (configs, if_revision) = (Some(configs), Some(stream.revision));
    (configs.as_ref() != stored).then(|| StreamChange {
        configs,
        if_revision,
        ..StreamChange::default()
    })
}
