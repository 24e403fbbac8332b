//! The IO of bootstrap: it asks the seeds, and does what [`super::bootstrap`] decides. It also
//! keeps the node's entry in the cluster map right afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_control::{ClusterId, ClusterMap, ClusterSettings, MetadataChange, MetadataProposal};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::bootstrap::{self, BootstrapStep, Callers};
use super::planner;
use crate::cluster::node_info::NodeInfo;
use crate::error::IdentityMismatch;
use crate::listener::native::NativeListener;
use crate::peer::Peers;
use crate::peer::handshake::{self, Hello, HelloResponse, Inviter};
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
const RETIREMENT_PERIOD: Duration = Duration::from_secs(2);
const LOG_PERIOD: Duration = Duration::from_secs(3);
/// The most that one frozen seed can add to a restart.
const VERIFY_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an empty node listens for the members of an existing cluster before it founds one.
const INVITATION_WAIT: Duration = Duration::from_secs(1);
const INVITATION_PERIOD: Duration = Duration::from_millis(250);
/// So many fit in a hello.
const SEEDS_SENT_MAX: usize = 32;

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
/// With `--join-only` it founds one only on the operator's order. It gives up if `check` fails.
pub async fn find_cluster(
    listener: &NativeListener,
    settings: ClusterSettings,
    check: impl Fn() -> Result<(), Error>,
) -> Result<ClusterMap, Error> {
    let (security, me, began) = (&*listener.security, &listener.node_info(), Instant::now());
    let (mut backoff, mut last_logged) = (Backoff::default(), Instant::now());
    let is_seed = me.seeds.contains(&me.address);
    let expected = if is_seed { 0 } else { settings.nodes as usize };
    loop {
        let hello = Hello::FindCluster(me.address.clone());
        let responses = ask_all(security, &me.seeds, &hello, handshake::HANDSHAKE_TIMEOUT).await;
        let has_listened = began.elapsed() >= INVITATION_WAIT;
        let is_ordered = listener.callers.is_ordered_to_found();
        let mut callers = Callers { empty: listener.callers.empty(), ..Callers::default() };
        if responses.iter().flatten().all(|seed| seed.map.is_none()) {
            let inviters = listener.callers.inviters();
            let answers = ask_all(security, &inviters, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
            callers.inviters = inviters.into_iter().zip(answers).collect();
            callers.former = ask_former_members(security, &responses).await;
            callers.former.retain(|(_, answer)| answer.is_some() || !is_ordered);
            let others = callers.inviters.iter().chain(&callers.former);
            check_versions(me, others.filter_map(|(_, it)| it.as_ref()?.map.as_ref()))?;
        }
        check_versions(me, responses.iter().flatten().filter_map(|it| it.map.as_ref()))?;
        check()?;
        let why = match bootstrap::decide(me, settings.nodes as usize, &responses, &callers) {
            BootstrapStep::Found(_) if me.expects.is_none() && !is_ordered => {
                "no seed has one, and --join-only forbids founding it; if this is the first start \
                 of a new cluster, run `kore cluster init`"
                    .into()
            }
            BootstrapStep::Found(_) if !has_listened => {
                sleep(INVITATION_WAIT.saturating_sub(began.elapsed())).await;
                continue;
            }
            BootstrapStep::Found(founders) => {
                listener.callers.set_founded_on_order(is_ordered);
                let versions = responses.iter().flatten().map(|seed| seed.max_version);
                let map = ClusterMap::bootstrap(ClusterId(rand::random()), settings, founders);
                return Ok(map.founded_at(versions.fold(me.max_version, Ord::min)));
            }
            BootstrapStep::NewDiskId => return Err(Error::CopiedWhileEmpty),
            BootstrapStep::Adopt(map) => {
                let was_ordered = responses.iter().flatten().any(|seed| seed.founded_on_order);
                listener.callers.set_founded_on_order(was_ordered);
                return Ok(map.clone());
            }
            BootstrapStep::Join(map) => match request_admission(me, map, security).await {
                Ok(map) => return check_versions(me, [&map]).map(|()| map),
                Err(why) => why,
            },
            BootstrapStep::Wait(reason) => reason.to_string(),
        };
        if is_ordered {
            listener.callers.note_not_founded(&why);
        }
        if last_logged.elapsed() > LOG_PERIOD {
            info!("waiting to join a cluster: {why}");
            last_logged = Instant::now();
        }
        let maps = responses.iter().flatten().filter_map(|it| it.map.as_ref());
        sleep(backoff.next(maps.map(|map| map.ring.len()).fold(expected, usize::max))).await;
    }
}

/// Asks the members that the seeds' machines remember. An address that has since gone to another
/// cluster counts as having none.
async fn ask_former_members(
    security: &Security,
    seeds: &[Option<NodeInfo>],
) -> Vec<(String, Option<NodeInfo>)> {
    let former = Vec::from_iter(seeds.iter().flatten().filter_map(|seed| seed.former.as_ref()));
    let members = BTreeSet::from_iter(former.iter().flat_map(|it| it.members.clone()));
    let members = Vec::from_iter(members);
    let mut answers = ask_all(security, &members, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
    for answer in answers.iter_mut().flatten() {
        answer.map.take_if(|map| former.iter().all(|it| it.cluster != map.cluster));
    }
    members.into_iter().zip(answers).collect()
}

/// Whether the node's flags would let the loss of its disk alone found a second cluster.
pub async fn founds_alone(security: &Security, node: &NodeInfo) -> bool {
    node.expects.is_some_and(|expected| expected <= 1) && {
        let responses = ask_all(security, &node.seeds, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
        bootstrap::founds_alone(node, &responses)
    }
}

/// Fails if the cluster's only member has flags that do not allow it a second.
async fn check_growth(security: &Security, map: &ClusterMap) -> Result<(), String> {
    let [(_, only)] = Vec::from_iter(map.nodes())[..] else { return Ok(()) };
    let (address, hello) = (std::slice::from_ref(&only.address), Hello::GetNodeInfo);
    match &ask_all(security, address, &hello, handshake::HANDSHAKE_TIMEOUT).await[..] {
        [Some(only)] if !founds_alone(security, only).await => Ok(()),
        [Some(_)] => Err(format!(
            "{} would found a second cluster if it lost its disk; restart it with --join-only, or \
             with --seeds that name three nodes",
            only.address
        )),
        _ => Err(format!("the cluster's only member, {}, is silent", only.address)),
    }
}

fn check_versions<'a>(
    me: &NodeInfo,
    maps: impl IntoIterator<Item = &'a ClusterMap>,
) -> Result<(), Error> {
    let check = |map: &ClusterMap| Error::check_version(map.target_cluster_version, me.max_version);
    maps.into_iter().try_for_each(check)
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

/// Acts whenever a peer says that this node is retired. If the node was removed, the process stops.
/// If another directory was admitted at its address, as when its volume was mounted late, the node
/// asks for its place back.
pub async fn handle_retirement(node: Arc<Node>, me: NodeInfo) {
    let mut informants = node.retired_by.subscribe();
    informants.mark_changed();
    // We keep the newest map that we have been shown, because peers send none to a retired node.
    let (mut map, mut last_logged) = (ClusterMap::clone(&node.view.map()), Instant::now());
    while node.is_replaced.load(Relaxed) || informants.changed().await.is_ok() {
        let Some(informant) = informants.borrow_and_update().clone() else { continue };
        let voters = map.control.holders().map(|voter| map.members[&voter].address.clone());
        let addresses: Vec<_> = voters.chain([informant]).collect();
        let responses =
            ask_all(&node.security, &addresses, &Hello::GetNodeInfo, VERIFY_TIMEOUT).await;
        map = bootstrap::newest(&map, &responses).clone();
        let ours = node.view.map();
        if ours.version > map.version {
            map = ClusterMap::clone(&ours);
        }
        if map.is_replaced(node.id) {
            node.is_replaced.store(true, Relaxed);
            match request_admission(&me, &map, &node.security).await {
                Ok(_) => info!("took this node's place back in the cluster"),
                Err(why) if last_logged.elapsed() > LOG_PERIOD => {
                    warn!("waiting to take this node's place back: {why}");
                    warn!(
                        "if several volumes were mounted together and nothing is served, start all \
                         but one of those nodes on the directories that the volumes hide"
                    );
                    last_logged = Instant::now();
                }
                Err(_) => {}
            }
        } else if map.is_retired(node.id) {
            halt(Error::IdentityMismatch(IdentityMismatch::Retired));
        } else if node.is_replaced.load(Relaxed) {
            let caught_up = timeout(BACKOFF_MAX, node.view.map_after(map.version - 1)).await;
            node.is_replaced.store(caught_up.is_err(), Relaxed);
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
    let reports =
        planner::collect_reports(&client, map, map.nodes_to_poll(&me.address, me.disk)).await;
    let change = map.admission(me.member(), &reports).map_err(|why| why.to_string())?;
    if matches!(change, MetadataChange::Join { .. }) {
        check_growth(security, map).await?;
    }
    let responses =
        propose(security, map, MetadataProposal { token: rand::random(), change }).await;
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
        propose(security, &map, MetadataProposal { token: rand::random(), change }).await;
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
        for (disk, address) in
            listed.chain(routes).chain(answered).filter(|&(disk, _)| disk != me.disk)
        {
            if let Some(peer) = map.node_with_disk(disk) {
                addresses.set(&map, peer, address);
            }
        }
        if is_accepted.load(Relaxed) || map.nodes().count() == 1 {
            let change = MetadataChange::SetAddress { node: node.id, address: me.address.clone() };
            let proposal = MetadataProposal { token: rand::random(), change };
            propose(security, &addresses.correct(map), proposal).await;
        }
        sleep(backoff.next(node.view.map().ring.len()).max(BACKOFF_MAX)).await;
    }
}

/// Invites the successors of seeds that have been removed, for ever. No member dials their addresses
/// otherwise, and if all the seeds were lost, their successors would found a cluster.
pub async fn invite_removed_seeds(node: Arc<Node>, me: NodeInfo) {
    // A seed may be another name for a member's address.
    let (mut disks, began) = (BTreeMap::new(), Instant::now());
    loop {
        let map = node.view.map();
        let is_member = |seed: &String| {
            map.node_at(seed).is_some()
                || disks.get(seed).is_some_and(|disk| map.nodes().any(|(_, it)| it.disk == *disk))
        };
        let invites =
            map.control.is_held_by(node.id) && map.members.values().any(|it| it.is_retired());
        let seeds = Vec::from_iter(me.seeds.iter().filter(|it| invites && !is_member(it)).cloned());
        if seeds.is_empty() {
            node.view.map_after(map.version).await;
            continue;
        }
        let hello = Hello::InviteSeed {
            from: Inviter::new(&me.address, map.cluster, began.elapsed()),
            seeds: me.seeds.iter().take(SEEDS_SENT_MAX).cloned().collect(),
        };
        let invited = ask_all(&node.security, &seeds, &hello, VERIFY_TIMEOUT);
        let (answers, ()) = tokio::join!(invited, sleep(INVITATION_PERIOD));
        disks
            .extend(seeds.into_iter().zip(answers).filter_map(|(seed, it)| Some((seed, it?.disk))));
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

async fn ask_all(
    security: &Security,
    addresses: &[String],
    hello: &Hello,
    time_limit: Duration,
) -> Vec<Option<NodeInfo>> {
    let ask = async |address: &String| match timeout(
        time_limit,
        handshake::dial(security, address, hello),
    )
    .await
    {
        Ok(Ok((_, HelloResponse::NodeInfo(node_info)))) => Some(*node_info),
        Ok(Err(error)) if error.kind() == std::io::ErrorKind::InvalidData => {
            warn!(%address, %error, "cannot talk with a node");
            None
        }
        _ => None,
    };
    join_all(addresses.iter().map(ask)).await
}
