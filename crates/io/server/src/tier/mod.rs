//! Carries out the decisions of [`kore_tier`] against a real store, on a runtime of its own. A node
//! without `--tier` has none of this.
//!
//! Nothing here is on the path of a write. If the store is away, events stay on the local disk, and
//! the node's status says so.

mod copies;
mod dropped;
mod failures;
mod pacer;
mod places;
mod probe;
mod requests;
mod rounds;
mod sign_count;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::{self, BoxStream, StreamExt};
use kore_control::ClusterMap;
use kore_objects::UnfinishedWrites;
use kore_objects::object_store::ObjectStore;
use kore_tier::{TierReader, TierSettings};
use kore_wire::{NodeStatus, TierStatus};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::copies::Watch;
use self::failures::RecentFailure;
use self::pacer::ReadPacer;
pub use self::places::{DiskPlace, places_marker};
use self::probe::StoreState;
use self::requests::SMALL_REQUEST_TIMEOUT;
use crate::shared::node::Node;

/// Each upload holds its object in memory. They may take this share of the memory limit, and so may
/// the cache of reads.
const MEMORY_DIVISOR: u64 = 32;
const UPLOADS_MAX: u64 = 8;
const CACHE_BYTES_MAX: u64 = 256 << 20;
/// Requests that carry at most a chunk of events.
const SMALL_REQUESTS_MAX: usize = 16;

/// A node's connection to the tier.
pub struct Tier {
    node: Arc<Node>,
    store: Arc<dyn ObjectStore>,
    unfinished: UnfinishedWrites,
    settings: TierSettings,
    place: DiskPlace,
    pub reader: TierReader,
    pub pacer: ReadPacer,
    pub failure: Arc<RecentFailure>,
    state: Mutex<StoreState>,
    watch: Mutex<Watch>,
    uploads: Semaphore,
    small_requests: Semaphore,
    /// The totals of the last round.
    totals: Mutex<TierStatus>,
    uploaded_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
}

impl Tier {
    pub fn new(
        node: Arc<Node>,
        store: Arc<dyn ObjectStore>,
        unfinished: UnfinishedWrites,
        settings: TierSettings,
        place: DiskPlace,
        runtime: Handle,
        memory_limit: u64,
    ) -> Arc<Self> {
        let memory = memory_limit / MEMORY_DIVISOR;
        node.events.use_tier(settings.local_limits());
        let failure = Arc::new(RecentFailure::default());
        Arc::new(Self {
            node,
            reader: TierReader::new(store.clone(), runtime, memory.min(CACHE_BYTES_MAX))
                .reporting_to(failure.clone()),
            store,
            unfinished,
            settings,
            place,
            failure,
            pacer: ReadPacer::new(),
            state: StoreState::Unknown.into(),
            watch: Mutex::default(),
            uploads: Semaphore::new((memory / settings.object_bytes).clamp(1, UPLOADS_MAX) as usize),
            small_requests: Semaphore::new(SMALL_REQUESTS_MAX),
            totals: Mutex::default(),
            uploaded_bytes: 0.into(),
            read_bytes: 0.into(),
        })
    }

    /// Asks one after another, except those that the map has as silent.
    pub fn statuses_of_peers<'a>(&self, map: &'a ClusterMap) -> BoxStream<'a, Option<NodeStatus>> {
        let client = self.node.security.client().for_forwarding(self.node.view.map());
        let peers =
            map.nodes().map(|(it, _)| it).filter(|&it| it != self.node.id && !map.is_silent(it));
        let ask = move |peer| {
            let client = client.with_timeout(SMALL_REQUEST_TIMEOUT);
            async move { client.member_status(map, peer).await.ok() }
        };
        stream::iter(Vec::from_iter(peers)).then(ask).boxed()
    }

    pub fn status(&self) -> TierStatus {
        let totals = self.totals.lock().clone();
        let is_confirmed = self.watch.lock().is_confirmed();
        TierStatus {
            uploaded_bytes: self.uploaded_bytes.load(Relaxed),
            read_bytes: self.read_bytes.load(Relaxed),
            failure: self.failure.get().or(totals.failure).or(self.watch.lock().failure()),
            is_usable: self.is_usable(),
            unverified_events: self.node.events.unverified_events(),
            is_confirmed,
            ..totals
        }
    }
}
