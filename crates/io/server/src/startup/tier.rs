//! The flags of tiered history, and the start of a node's use of it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytesize::ByteSize;
use futures::StreamExt;
use futures::future::join_all;
use kore_control::{ClusterMap, MetadataChange, MetadataProposal, TierId};
use kore_model::limits;
use kore_objects::object_store::ObjectStore;
use kore_objects::{IfMissing, UnfinishedWrites};
use kore_tier::{TierRoot, TierSettings};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::joining::{Backoff, propose};
use crate::Error;
use crate::disk::gauges::ResourceGauges;
use crate::shared::node::Node;
use crate::tier::{DiskPlace, Tier, places_marker};

const OBJECT_SIZE_MIN: ByteSize = ByteSize::kib(4);
const OBJECT_SIZE_MAX: ByteSize = ByteSize::mib(256);
/// A request is tried again only for this long, so that the status soon has the store's own reason.
/// The tier then repeats it for as long as the outage lasts.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const MOUNT_TIMEOUT: Duration = Duration::from_secs(5);

/// The `--tier` flags, checked and with their defaults.
#[derive(Clone, Debug, PartialEq)]
pub struct TierConfig {
    location: String,
    settings: TierSettings,
}

impl TierConfig {
    pub fn resolve(
        location: Option<String>,
        after: Option<Duration>,
        object_size: Option<ByteSize>,
    ) -> Result<Option<Self>, Error> {
        let refuse = |why: &str| Err(Error::TierFlags(why.into()));
        let Some(location) = location else {
            let is_given = after.is_some() || object_size.is_some();
            return if is_given {
                refuse("--tier-after and --tier-object-size need --tier")
            } else {
                Ok(None)
            };
        };
        let usual = TierSettings::default();
        let local_age = after.unwrap_or(usual.local_age).min(limits::LIFETIME);
        let object_size = object_size.unwrap_or(ByteSize(usual.object_bytes));
        if local_age < Duration::from_secs(1) {
            return refuse("--tier-after must be at least 1s");
        } else if !(OBJECT_SIZE_MIN..=OBJECT_SIZE_MAX).contains(&object_size) {
            return refuse(&format!(
                "--tier-object-size must be {OBJECT_SIZE_MIN} to {OBJECT_SIZE_MAX}"
            ));
        }
        let settings = TierSettings { local_age, object_bytes: object_size.as_u64(), ..usual };
        Ok(Some(Self { location, settings }))
    }

    /// Refuses a location that cannot be right. A missing directory `may_be_late` for a member, and for a
    /// node that joins a cluster with a tier. Such a node starts, because writes do not need the store.
    /// So does any node whose mount does not answer.
    pub fn check(&self, may_be_late: bool) -> Result<(), Error> {
        let if_missing = if may_be_late { IfMissing::Ignore } else { IfMissing::Fail };
        let (config, (sender, answer)) = (self.clone(), mpsc::channel());
        let look = move || _ = sender.send(config.open(if_missing).map(drop));
        std::thread::Builder::new().spawn(look).map_err(Error::Thread)?;
        answer.recv_timeout(MOUNT_TIMEOUT).unwrap_or(Ok(()))
    }

    /// Call it before the log is replayed.
    pub fn start(
        &self,
        node: &Arc<Node>,
        gauges: &Arc<ResourceGauges>,
        place: DiskPlace,
        runtime: Handle,
        memory_limit: u64,
    ) -> Result<Arc<Tier>, Error> {
        let store = self.open(IfMissing::Ignore)?;
        let tier = Tier::new(
            node.clone(),
            store,
            UnfinishedWrites::at(&self.location),
            self.settings,
            place,
            runtime.clone(),
            memory_limit,
        );
        runtime.spawn(tier.clone().run(gauges.clone()));
        runtime.spawn(self.clone().enable(node.clone(), tier.clone()));
        Ok(tier)
    }

    /// Gives the cluster a tier, once all its nodes have the flag. Of several nodes that try, the first
    /// one's store becomes the cluster's.
    async fn enable(self, node: Arc<Node>, tier: Arc<Tier>) {
        let (mut backoff, mut has_marker) = (Backoff::default(), false);
        let ours = TierRoot { cluster: node.view.map().cluster, tier: TierId(rand::random()) };
        let markers = Vec::from_iter(
            [ours.marker()].into_iter().chain(places_marker(&node.view.map(), ours)),
        );
        while node.view.map().tier.is_none() {
            if let Some(map) = node.current_map().await.ok().filter(|it| it.tier.is_none())
                && have_all_the_flag(&tier, &map).await
                && self.exists(&tier).await
            {
                has_marker = true;
                let written = join_all(markers.iter().map(|it| tier.put_marker(it.clone()))).await;
                if !written.contains(&None) {
                    let change = MetadataChange::EnableTier(ours.tier);
                    propose(&node.security, &map, MetadataProposal::new(rand::random(), change))
                        .await;
                }
            }
            sleep(backoff.next(node.view.map().ring.len())).await;
        }
        if has_marker && node.view.map().tier != Some(ours.tier) {
            tier.delete(markers).await;
        }
    }

    /// A write would create a directory that is missing.
    async fn exists(&self, tier: &Tier) -> bool {
        let config = self.clone();
        let look = spawn_blocking(move || config.open(IfMissing::Fail));
        let look = async { look.await.expect("a panic ends the process") };
        tier.ask("reach the store", MOUNT_TIMEOUT, look).await.is_some()
    }

    fn open(&self, if_missing: IfMissing) -> Result<Arc<dyn ObjectStore>, Error> {
        kore_objects::open(&self.location, if_missing, STALL_TIMEOUT).map_err(Error::Tier)
    }
}

/// A node that the map has as silent does not count.
async fn have_all_the_flag(tier: &Tier, map: &ClusterMap) -> bool {
    tier.statuses_of_peers(map).all(async |it| it.is_some_and(|it| it.tier.is_some())).await
}
