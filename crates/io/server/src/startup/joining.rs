//! The IO of bootstrap: it asks the seeds, and does what [`super::bootstrap`] decides. It also
//! keeps the node's entry in the cluster map right afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use kore_control::{
    ClusterId, ClusterMap, ClusterSettings, DiskId, MetadataChange, MetadataProposal, NodeKey,
};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::bootstrap::{self, BootstrapStep, WaitReason};
use super::planner;
use super::settings::GivenSettings;
use crate::cluster::node_info::{Awaited, NodeInfo, Waiting};
use crate::error::IdentityMismatch;
use crate::listener::native::NativeListener;
use crate::peer::handshake::{self, Hello, HelloResponse};
use crate::peer::{Peers, epoch_at};
use crate::security::Security;
use crate::shared::node::Node;
use crate::{Error, halt};

const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// Every node of a fleet that is starting asks the same few seeds. So a node that is not a seed backs
/// off further, by this much for each node that the cluster has or expects.
const BACKOFF_MIN_PER_NODE: Duration = Duration::from_millis(1);
const BACKOFF_MAX_PER_NODE: Duration = Duration::from_millis(5);
const REPORTS_TIMEOUT: Duration = Duration::from_secs(2);
/// How many peers a node that has moved asks for routes at a time, besides the seeds.
const PEERS_ASKED: usize = 2;
/// Each check takes a file descriptor, and a whole fleet may have moved.
const ROUTES_CHECKED_AT_ONCE: usize = 64;
const RETIREMENT_PERIOD: Duration = Duration::from_secs(2);
const LOG_PERIOD: Duration = Duration::from_secs(3);
/// The most that one frozen seed can add to a restart.
const VERIFY_TIMEOUT: Duration = Duration::from_millis(500);

/// The growing, random pauses between a node's requests to the seeds or the control group.
#[derive(Default)]
pub struct Backoff(Duration);

impl Backoff {
    /// The next pause, where so many nodes may be asking.
    pub fn next(&mut self, nodes: usize) -> Duration {
        let least = BACKOFF_MIN.max(BACKOFF_MIN_PER_NODE * nodes as u32);
        let most = BACKOFF_MAX.max(BACKOFF_MAX_PER_NODE * nodes as u32);
        self.0 = (self.0 + self.0 / 4).clamp(least, most);
        self.0.mul_f64(rand::random_range(0.5..1.5))
    }
}

/// Founds or joins a cluster, however long that takes, and returns a map that has this node's disk.
/// It gives up if `check` fails, and asks no cluster to admit it whose settings are not as `given`.
pub async fn find_cluster(
    listener: &NativeListener,
    settings: ClusterSettings,
    given: GivenSettings,
    check: impl Fn() -> Result<(), Error>,
) -> Result<ClusterMap, Error> {
    let (security, me) = (&*listener.security, &listener.node_info());
    let (mut backoff, mut last_logged) = (Backoff::default(), Instant::now());
    let is_seed = me.seeds.contains(&me.address);
    let expected = if is_seed { 0 } else { settings.nodes as usize };
    loop {
        let hello = Hello::GetNodeInfo;
        let responses = ask_all(security, &me.seeds, &hello, handshake::HANDSHAKE_TIMEOUT).await;
        let mut callers = Vec::new();
        if responses.iter().flatten().all(|seed| seed.map.is_none()) {
            callers = ask_all(security, &listener.callers.members(), &hello, VERIFY_TIMEOUT).await;
        }
        check()?;
        let order = listener.callers.order();
        let (why, found) = match bootstrap::decide(me, &responses, &callers, order.as_ref()) {
            BootstrapStep::Found(_) | BootstrapStep::Wait(WaitReason::NoOrderToFound, _)
                if given.cluster.is_some() =>
            {
                (WaitReason::HasClusterId.to_string(), None)
            }
            BootstrapStep::Found(founders) => {
                return Ok(ClusterMap::bootstrap(ClusterId(rand::random()), settings, founders));
            }
            BootstrapStep::NewDiskId => return Err(Error::CopiedWhileEmpty),
            BootstrapStep::Adopt(map) => return given.check_cluster(map).map(|()| map.clone()),
            BootstrapStep::Join(map) => {
                given.check(map)?;
                match request_admission(me, map, security).await {
                    Ok(map) => return Ok(map),
                    Err(why) => (why, Some(map)),
                }
            }
            BootstrapStep::Wait(reason, found) => (reason.to_string(), found),
        };
        let awaited = match found.map(|map| map.node_at(&me.address)) {
            None => Awaited::Init,
            Some(Some(_)) => Awaited::Replace,
            Some(None) => Awaited::Admission,
        };
        let waiting = Waiting { awaited, cluster: found.map(|it| it.cluster), why: why.clone() };
        if listener.callers.set_waiting(waiting) || last_logged.elapsed() > LOG_PERIOD {
            match awaited {
                Awaited::Init => {
                    info!("waiting to join a cluster, or for `kore cluster init`: {why}")
                }
                Awaited::Replace => warn!("waiting for `kore cluster replace`: {why}"),
                Awaited::Admission => info!("waiting to join a cluster: {why}"),
            }
            last_logged = Instant::now();
        }
        let maps = responses.iter().flatten().filter_map(|it| it.map.as_ref());
        sleep(backoff.next(maps.map(|map| map.ring.len()).fold(expected, usize::max))).await;
    }
}

/// Asks the seeds whether this node is retired, until it has been ready. If all the peers that its
/// disk knows of have moved or gone, none of them can say so.
pub async fn ask_if_retired(node: Arc<Node>, me: NodeInfo) {
    let mut backoff = Backoff::default();
    loop {
        sleep(RETIREMENT_PERIOD + backoff.next(node.view.map().ring.len())).await;
        if node.was_ready.load(Relaxed) {
            return;
        }
        let responses =
            ask_all(&node.security, &me.seeds, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
        let ours = node.view.map();
        let newest = bootstrap::newest(&ours, &responses);
        let mut seeds = me.seeds.iter().zip(&responses);
        let informant = seeds.find(|(_, response)| {
            let map = response.as_ref().and_then(|it| it.map.as_ref());
            map.is_some_and(|it| std::ptr::eq(it, newest) && it.is_retired(node.id))
        });
        if let Some((seed, _)) = informant {
            node.retired_by.send_replace(Some(seed.clone()));
        }
    }
}

/// Stops the process once a peer has said that this node is retired, and the newest map agrees.
pub async fn stop_when_retired(node: Arc<Node>) {
    let mut informants = node.retired_by.subscribe();
    informants.mark_changed();
    while informants.changed().await.is_ok() {
        let Some(informant) = informants.borrow_and_update().clone() else { continue };
        let map = node.view.map();
        let voters = map.control.holders().map(|voter| map.members[&voter].address.clone());
        let addresses: Vec<_> = voters.chain([informant]).collect();
        let responses =
            ask_all(&node.security, &addresses, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
        let ours = node.view.map();
        let map = bootstrap::newest(&ours, &responses);
        if map.is_retired(node.id) {
            let new = map.node_at(&map.members[&node.id].address);
            halt(Error::IdentityMismatch(match new.filter(|_| map.is_replaced(node.id)) {
                Some(new) => IdentityMismatch::Replaced { new },
                None => IdentityMismatch::Retired,
            }));
        }
        sleep(BACKOFF_MAX / 2).await;
    }
}

/// Asks once to be admitted. Returns a map in which this node is a member, or why there is none
/// yet.
async fn request_admission(
    me: &NodeInfo,
    map: &ClusterMap,
    security: &Security,
) -> Result<ClusterMap, String> {
    let client = security.client().timeout(REPORTS_TIMEOUT).with_map(Arc::new(map.clone()));
    let reports = planner::collect_reports(&client, map, map.nodes_to_poll(&me.address)).await;
    let change = map.admission(me.member(), &reports).map_err(|why| why.to_string())?;
    let responses = propose(security, map, MetadataProposal::new(rand::random(), change)).await;
    let newest = bootstrap::newest(map, &responses);
    let is_member = newest.nodes().any(|(_, member)| member.disk == me.disk);
    let refused = || "the control group has yet to admit this node".into();
    is_member.then(|| newest.clone()).ok_or_else(refused)
}

/// Keeps the node's Kafka address in the map, for ever. Checking once would not do: the first map
/// may be too old to show that a later incarnation advertised another address.
pub async fn advertise(node: Arc<Node>, kafka: String) {
    let security = &node.security;
    let mut backoff = Backoff::default();
    loop {
        let map = node.view.map();
        if map.advertises(node.id, &kafka) {
            node.view.map_after(map.version).await;
            continue;
        }
        let change = MetadataChange::Advertise { node: node.id, kafka: kafka.clone() };
        propose(security, &map, MetadataProposal::new(rand::random(), change)).await;
        sleep(backoff.next(map.ring.len())).await;
    }
}

/// Keeps the rack that the node was started with in the map, for ever. A node that was started with none
/// keeps the one that it has.
pub async fn register_rack(node: Arc<Node>, rack: String) {
    let mut backoff = Backoff::default();
    loop {
        let map = node.view.map();
        let old = &map.members[&node.id].rack;
        if rack.is_empty() || *old == rack || map.is_retired(node.id) {
            node.view.map_after(map.version).await;
            continue;
        }
        warn!(from = ?old, to = ?rack, "changing this node's rack, which moves replicas");
        let change = MetadataChange::SetRack { node: node.id, rack: rack.clone() };
        propose(&node.security, &map, MetadataProposal::new(rand::random(), change)).await;
        sleep(backoff.next(map.ring.len())).await;
    }
}

/// Keeps the key of the node's certificate in the map, for ever, so that its removal can revoke that.
pub async fn report_key(node: Arc<Node>) {
    let mut backoff = Backoff::default();
    while let Some(key) = node.security.node_key() {
        let map = node.view.map();
        if map.node_keys.latest(node.id) != Some(key) {
            let change = MetadataChange::ReportKey { node: node.id, key };
            propose(&node.security, &map, MetadataProposal::new(rand::random(), change)).await;
        }
        sleep(backoff.next(map.ring.len())).await;
    }
}

/// Keeps the node's own address in the map, for ever.
///
/// While the map has another, peers may have moved too, and could then no more find us than we them.
/// So we ask the seeds where they are, and a few of the peers that we have found, since a seed hears
/// only from its neighbours. The change is proposed only once a peer has accepted this process, so
/// that a stray clone does not take the address of a node that runs.
pub async fn register_address(peers: Arc<Peers>, me: NodeInfo) {
    let Peers { node, is_accepted, .. } = &*peers;
    let (security, addresses) = (&node.security, &node.view.addresses);
    let mut backoff = Backoff::default();
    loop {
        let map = node.view.map();
        if map.members[&node.id].address == me.address || map.is_retired(node.id) {
            node.view.map_after(map.version).await;
            continue;
        }
        addresses.set(&map, node.id, &me.address);
        let found = addresses.routes(&map).into_iter().filter(|(disk, _)| *disk != me.disk);
        let found =
            found.map(|(_, address)| address).choose_multiple(&mut rand::rng(), PEERS_ASKED);
        let asked = [&me.seeds[..], &found].concat();
        let responses = ask_all(security, &asked, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
        let newest = bootstrap::newest(&map, &responses);
        let listed = newest.nodes().filter(|_| newest.version > map.version);
        let listed = listed.map(|(_, member)| (member.disk, &member.address));
        let answered = responses.iter().flatten().map(|seed| (seed.disk, &seed.address));
        let routes = responses.iter().flatten().flat_map(|it| &it.routes);
        let routes = routes.map(|(disk, address)| (*disk, address));
        let heard = listed.chain(routes).chain(answered).filter(|&(disk, _)| disk != me.disk);
        let heard: BTreeSet<_> = heard.map(|(disk, address)| (disk, address.clone())).collect();
        let check = |(disk, address)| check_route(&peers, disk, address);
        stream::iter(heard).for_each_concurrent(ROUTES_CHECKED_AT_ONCE, check).await;
        if is_accepted.load(Relaxed) || map.nodes().count() == 1 {
            let change = MetadataChange::SetAddress { node: node.id, address: me.address.clone() };
            let proposal = MetadataProposal::new(rand::random(), change);
            propose(security, &addresses.correct(map), proposal).await;
        }
        sleep(backoff.next(node.view.map().ring.len()).max(BACKOFF_MAX)).await;
    }
}

/// Takes a route that another node has given, if that disk's node answers there. The giver may have
/// missed a later move.
async fn check_route(peers: &Peers, disk: DiskId, address: String) {
    let (view, map) = (&peers.node.view, peers.node.view.map());
    let Some(peer) = map.node_with_disk(disk).filter(|&it| !map.is_retired(it)) else { return };
    if view.addresses.of(&map, peer).as_ref() != Some(&address)
        && let Ok(Ok(_)) = timeout(VERIFY_TIMEOUT, epoch_at(&address, disk, peers)).await
    {
        view.addresses.set(&view.map(), peer, &address);
    }
}

/// Checks this node's saved identity against what the seeds say.
pub async fn verify_identity(
    security: &Security,
    me: &NodeInfo,
    ours: &ClusterMap,
) -> Result<(), IdentityMismatch> {
    let ask =
        async |them: &[String]| ask_all(security, them, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
    let responses = ask(&me.seeds).await;
    bootstrap::check(me, ours, &responses)?;
    // Peers turn a second copy of a node away. A cluster of one has no peers, so it must look itself.
    if let [(_, only)] = Vec::from_iter(bootstrap::newest(ours, &responses).nodes())[..] {
        let old = Vec::from_iter(Some(only.address.clone()).filter(|it| *it != me.address));
        let at_old = ask(&old).await;
        let mut running = responses.iter().chain(&at_old).flatten();
        if let Some(it) = running.find(|it| it.disk == me.disk && it.address != me.address) {
            return Err(IdentityMismatch::OriginalIsRunning(it.address.clone()));
        }
    }
    Ok(())
}

/// Sends the proposal to every replica of the control group, since one of them leads.
pub async fn propose(
    security: &Security,
    map: &ClusterMap,
    proposal: MetadataProposal,
) -> Vec<Option<NodeInfo>> {
    let voters = map.control.holders().filter_map(|id| map.members.get(&id));
    let voters: Vec<_> = voters.map(|member| member.address.clone()).collect();
    ask_all(security, &voters, &Hello::Admit(map.cluster, proposal), handshake::HANDSHAKE_TIMEOUT)
        .await
}

/// A node that is starting may not know of a revocation, and a removed node may still be its seed. So
/// a response is silence if the map in any of them revokes its sender's key.
pub(super) async fn ask_all(
    security: &Security,
    addresses: &[String],
    hello: &Hello,
    time_limit: Duration,
) -> Vec<Option<NodeInfo>> {
    let ask = async |address: &String| {
        match timeout(time_limit, handshake::dial(security, address, hello)).await.ok()? {
            Ok((socket, response)) => return Some((socket.node_key(), response)),
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                warn!(%address, %error, "cannot talk with a node");
            }
            Err(_) => {}
        }
        None
    };
    let responses = join_all(addresses.iter().map(ask)).await;
    let maps = responses.iter().flatten().filter_map(|(_, response)| match response {
        HelloResponse::NodeInfo(node_info) => node_info.map.as_ref(),
        _ => None,
    });
    let senders = responses.iter().flatten().filter_map(|&(key, _)| key);
    let revoked =
        Vec::from_iter(senders.filter(|&key| maps.clone().any(|it| it.node_keys.is_revoked(key))));
    let believe = |response: Option<(Option<NodeKey>, HelloResponse)>| match response? {
        (Some(key), _) if revoked.contains(&key) => None,
        (_, HelloResponse::NodeInfo(node_info)) => Some(*node_info),
        (_, HelloResponse::Revoked) => halt(Error::Revoked),
        _ => None,
    };
    responses.into_iter().map(believe).collect()
}
