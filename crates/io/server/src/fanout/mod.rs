//! Delivers committed events to consumers, whichever protocol they speak.
//!
//! A new event reaches a subscriber in four steps:
//!
//! - A shard appends it to the event store, and tells the [`notifier`] that the partition changed.
//! - The notifier wakes the partition's subscriptions and waiting fetches.
//! - Each [`subscription`] reads a page at its [`cursor`], usually from the shared [`tail_cache`].
//! - [`tail`] applies rights and quotas, and [`framed_tail`], gRPC or HTTP writes the push.
//!
//! A replica serves nobody until it has caught up with its leader ([`read_index`]).
//!
//! A reader that is further behind reads from disk through the [`cold_reader`]. If this replica has
//! a hole there, the page comes from a peer by [`remote_read`], and [`backfill`] fills the hole in
//! the background. A busy leader sends readers ([`follower_reads`]) to its followers, or to a node with
//! no replica, which then acts as a [`relay`]. Events that have moved to the object store come from there ([`tier_read`]).
//!
//! See `journal/tails.md` and `journal/fan-out.md`.

pub mod backfill;
pub mod cold_cache;
pub mod cold_reader;
pub mod cursor;
pub mod fetch;
pub mod follower_reads;
pub mod framed_tail;
pub mod kafka_watcher;
pub mod notifier;
pub mod placement;
pub mod read_index;
pub mod relay;
pub mod relay_feed;
pub mod remote_read;
pub mod subscription;
pub mod tail;
pub mod tail_cache;
pub mod tier_read;

use std::sync::Arc;

use kore_budget::{ClientMemory, FairPool};
use kore_fanout::ReaderPlacement;
use parking_lot::Mutex;

use self::cold_reader::ColdReader;
use self::notifier::Notifier;
use self::read_index::LeaderEnds;
use self::relay::RelayRings;
use self::remote_read::UnresponsivePeers;
use crate::disk::gauges::ResourceGauges;
use crate::os::sockets::DescriptorLimit;
use crate::peer::forwarder::Forwarder;
use crate::shared::node::Node;
use crate::tier::Tier;

/// The most subscriptions on one node. Each may hold one push that its consumer has yet to take.
const SUBSCRIPTIONS_MAX: usize = 4096;

/// Serves fetches and subscriptions for every protocol, and fills the holes in this node's events.
pub struct Fanout {
    node: Arc<Node>,
    forwarder: Arc<Forwarder>,
    gauges: Arc<ResourceGauges>,
    memory: ClientMemory,
    pub notifier: Arc<Notifier>,
    pub cold_reader: ColdReader,
    pub tier: Option<Arc<Tier>>,
    /// See [`SUBSCRIPTIONS_MAX`].
    subscriptions: FairPool,
    leader_ends: LeaderEnds,
    /// The connections that relayed tails may open.
    relay_connections: FairPool,
    unresponsive_peers: UnresponsivePeers,
    refused_holes: Mutex<backfill::RefusedHoles>,
    reader_placement: Mutex<ReaderPlacement>,
    pub rings: RelayRings,
}

impl Fanout {
    pub fn new(
        node: Arc<Node>,
        forwarder: Arc<Forwarder>,
        gauges: Arc<ResourceGauges>,
        memory: ClientMemory,
        tier: Option<Arc<Tier>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            notifier: Arc::new(Notifier::new(node.view.map().settings.partitions)),
            node,
            forwarder,
            gauges,
            cold_reader: ColdReader::new(&memory),
            rings: RelayRings::new(&memory),
            memory,
            tier,
            subscriptions: FairPool::new(SUBSCRIPTIONS_MAX),
            leader_ends: LeaderEnds::default(),
            relay_connections: FairPool::new(DescriptorLimit::of_process().for_relays()),
            unresponsive_peers: UnresponsivePeers::default(),
            refused_holes: Mutex::default(),
            reader_placement: Mutex::default(),
        })
    }
}
