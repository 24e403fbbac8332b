//! Marks the streams whose compaction was turned off before cluster version 3, from which the map does
//! so itself. Only the replicas' files still show that tombstones were purged.
//!
//! The mark is an ordinary change of a stream's settings, so every release can apply it.

use std::sync::Arc;
use std::time::Duration;

use kore_control::StreamChange;
use kore_model::Catalog;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::debug;

use crate::os::machine::thread_cpu;
use crate::shared::node::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// The pause after a search of all logs, as a multiple of its CPU time.
const PAUSE_PER_SEARCH: u32 = 2000;
const TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<Node>) {
    loop {
        let shared = node.clone();
        let purged = spawn_blocking(move || {
            let before = thread_cpu();
            (shared.events.purged_streams(), thread_cpu() - before)
        });
        let ((purged, cpu), map) =
            (purged.await.expect("a panic ends the process"), node.view.map());
        for (name, stream) in &map.catalog.streams {
            if !purged.contains(&stream.id) || map.catalog.was_ever_compacted(stream) {
                continue;
            }
            let mut configs =
                map.catalog.topic_configs.get(&stream.id).cloned().unwrap_or_default();
            configs.insert(Catalog::WAS_COMPACTED.into(), "true".into());
            let (configs, if_revision) = (Some(configs), Some(stream.revision));
            let change = StreamChange { configs, if_revision, ..StreamChange::default() };
            let client = node.security.client().timeout(TIMEOUT).with_map(map.clone());
            if let Err(error) = client.alter_stream(name.clone(), change).await {
                debug!(%error, stream = %name, "cannot mark a stream as once compacted");
            }
        }
        sleep(PERIOD.max(cpu * PAUSE_PER_SEARCH)).await;
    }
}
