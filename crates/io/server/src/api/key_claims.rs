//! Settles a stream's [`KeyPlacement`] before its first writer's events are appended.
//!
//! A claim is a change of the stream's settings, on the condition that the stream has not changed. So of
//! two rival claims one wins, and the other's writer is refused. No writer that has to choose is served
//! while this node's map shows the stream as open: the map may be stale, and the rival may have won.
//!
//! A producer's first few strays are only counted, by the same kind of change. So none is appended once
//! native batches have won.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, StreamChange};
use kore_model::{Invalid, KeyPlacement, Name, Request, StreamId, StreamInfo, TopicConfigs};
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
    /// Each has a task, which ends once the stream is settled or dropped.
    pending: Mutex<HashMap<StreamId, KeyPlacement>>,
    /// Lets one record batch count its strays at a time. Of several at once, all but one would fail.
    counting: tokio::sync::Mutex<()>,
}

impl KeyClaims {
    pub fn new(node: Arc<Node>, forwarder: Arc<Forwarder>, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            node,
            forwarder,
            runtime,
            pending: Mutex::default(),
            counting: Default::default(),
        })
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
            self.begin(name, stream.id, KeyPlacement::Hashed);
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

    /// Counts a producer's strays. If the stream has too many, this claims it for Kafka's producers, and
    /// waits until it is settled either way.
    pub async fn add_strays(self: &Arc<Self>, name: &Name, id: StreamId, strays: usize) {
        if self.count_strays(name, id, strays).await {
            return;
        }
        let mut map = self.node.view.map();
        while unsettled(&map, name, id).is_some() {
            self.begin(name, id, KeyPlacement::Producers);
            map = self.node.view.map_after(map.version).await;
        }
    }

    /// Returns whether they are counted, and leave the stream open.
    async fn count_strays(&self, name: &Name, id: StreamId, strays: usize) -> bool {
        let _turn = self.counting.lock().await;
        loop {
            let map = self.node.view.map();
            let Some(stream) = unsettled(&map, name, id) else { return false };
            let mut configs = map.catalog.topic_configs.get(&id).cloned().unwrap_or_default();
            if !KeyPlacement::try_add_strays(strays, &mut configs) {
                return false;
            } else if self.store(&map, name, stream, configs).await {
                return true;
            }
        }
    }

    /// Where both kinds of writer wait, this node claims the stream for native batches.
    fn begin(self: &Arc<Self>, name: &Name, id: StreamId, placement: KeyPlacement) {
        let mut pending = self.pending.lock();
        let claimed = pending.entry(id).or_insert_with(|| {
            self.runtime.spawn(self.clone().run(name.clone(), id));
            placement
        });
        if placement == KeyPlacement::Hashed {
            *claimed = placement;
        }
    }

    async fn run(self: Arc<Self>, name: Name, id: StreamId) {
        loop {
            let (map, stream, placement) = {
                let mut pending = self.pending.lock();
                let map = self.node.view.map();
                let Some(stream) = unsettled(&map, &name, id) else {
                    pending.remove(&id);
                    return;
                };
                (map, stream, pending[&id])
            };
            let mut configs = map.catalog.topic_configs.get(&id).cloned().unwrap_or_default();
            placement.store_in(&mut configs);
            self.store(&map, &name, stream, configs).await;
        }
    }

    /// Tries to replace the settings that the stream has in `map`, and then waits briefly for a newer map.
    async fn store(
        &self,
        map: &ClusterMap,
        name: &Name,
        stream: StreamInfo,
        configs: TopicConfigs,
    ) -> bool {
        let (configs, if_revision) = (Some(configs), Some(stream.revision));
        let change = StreamChange { configs, if_revision, ..StreamChange::default() };
        let stored = self.forwarder.client().alter_stream(name.clone(), change).await;
        if let Err(error) = &stored {
            debug!(%error, stream = %name, "cannot record how a stream's keys are placed");
        }
        _ = timeout(RETRY_PERIOD, self.node.view.map_after(map.version)).await;
        stored.is_ok()
    }
}

fn unsettled(map: &ClusterMap, name: &Name, id: StreamId) -> Option<StreamInfo> {
    let is_unsettled =
        matches!(map.catalog.key_placement(id), KeyPlacement::Open | KeyPlacement::Unrecorded);
    map.catalog.streams.get(name).filter(|it| it.id == id && is_unsettled).copied()
}
