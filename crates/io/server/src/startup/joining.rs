//! Asks the seeds, and does what [`super::bootstrap`] makes of their answers.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_control::{MetadataChange, ClusterId, ClusterMap, MetadataProposal, ClusterSettings};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::bootstrap::{self, Step};
use super::planner;
use crate::cluster::node_info::Presence;
use crate::error::Misfit;
use crate::peer::handshake::{self, Answer, Hello};
use crate::security::Security;
use crate::shared::node::Node;
use crate::{Error, halt};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);
/// What one frozen seed may add to a restart.
const CHECK_PATIENCE: Duration = Duration::from_millis(500);

/// Returns, however long it takes, a map that has this blank node's disk. With no `settings`, it
/// never founds a cluster.
pub async fn find_cluster(
    security: &Security,
    me: &Presence,
    settings: Option<ClusterSettings>,
) -> ClusterMap {
    let (mut pause, mut complained) = (PAUSE_MIN, Instant::now());
    loop {
        let answers = ask_all(security, &me.seeds, &Hello::WhoAreYou, handshake::PATIENCE).await;
        let why = match (bootstrap::decide(me, &answers), settings) {
            (Step::Found(founders), Some(settings)) => {
                return ClusterMap::bootstrap(ClusterId(rand::random()), settings, founders);
            }
            (Step::Found(_), None) => "no seed has one, and --join-only forbids founding it".into(),
            (Step::Adopt(map), _) => return map.clone(),
            (Step::Join(map), _) => match seek_admission(me, map, security).await {
                Ok(map) => return map,
                Err(why) => why,
            },
            (Step::Wait(obstacle), _) => obstacle.to_string(),
        };
        if complained.elapsed() > COMPLAIN_EVERY {
            info!("waiting to join a cluster: {why}");
            complained = Instant::now();
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause + pause / 4);
    }
}

/// Acts whenever a peer says that this node is retired. If it was removed, the process stops. If
/// another directory was admitted at its address, as when its volume was mounted late, it asks for
/// its place back.
pub async fn reclaim(node: Arc<Node>, me: Presence) {
    let mut tellers = node.retired_by.subscribe();
    tellers.mark_changed();
    // The newest map that we have been shown. Peers send none to a node that they hold retired.
    let (mut map, mut complained) = (ClusterMap::clone(&node.view.map()), Instant::now());
    while node.is_replaced.load(Relaxed) || tellers.changed().await.is_ok() {
        let Some(teller) = tellers.borrow_and_update().clone() else { continue };
        let voters = map.control.holders().map(|voter| map.members[&voter].address.clone());
        let addresses: Vec<_> = voters.chain([teller]).collect();
        let answers = ask_all(&node.security, &addresses, &Hello::WhoAreYou, CHECK_PATIENCE).await;
        map = bootstrap::newest(&map, &answers).clone();
        let ours = node.view.map();
        if ours.version > map.version {
            map = ClusterMap::clone(&ours);
        }
        if map.is_replaced(node.id) {
            node.is_replaced.store(true, Relaxed);
            match seek_admission(&me, &map, &node.security).await {
                Ok(_) => info!("took this node's place back from the directory that replaced it"),
                Err(why) if complained.elapsed() > COMPLAIN_EVERY => {
                    warn!("waiting to take this node's place back: {why}");
                    complained = Instant::now();
                }
                Err(_) => {}
            }
        } else if map.is_retired(node.id) {
            halt(Error::Misfit(Misfit::Retired));
        } else if node.is_replaced.load(Relaxed) {
            let caught_up = timeout(PAUSE_MAX, node.view.map_after(map.version - 1)).await;
            node.is_replaced.store(caught_up.is_err(), Relaxed);
        }
        sleep(PAUSE_MAX / 2).await;
    }
}

/// Tries once. Returns a map in which this node is a member, or why there is none yet.
async fn seek_admission(
    me: &Presence,
    map: &ClusterMap,
    security: &Security,
) -> Result<ClusterMap, String> {
    let client = security.client().timeout(SURVEY_TIMEOUT).with_map(Arc::new(map.clone()));
    let survey = planner::survey(&client, map, map.nodes_to_poll(&me.address)).await;
    let change = map.admission(me.member(), &survey).map_err(|why| why.to_string())?;
    let answers = propose(security, map, MetadataProposal { token: rand::random(), change }).await;
    let newest = bootstrap::newest(map, &answers);
    let is_member = newest.nodes().any(|(_, member)| member.disk == me.disk);
    let refused = || "the control group has yet to admit this node".into();
    is_member.then(|| newest.clone()).ok_or_else(refused)
}

/// Sees to it for ever that the map has the node's Kafka address. One that has it at the start may
/// be too old to show that a later run gave another.
pub async fn advertise(node: Arc<Node>, kafka: String) {
    let security = &node.security;
    let mut pause = PAUSE_MIN;
    loop {
        let map = node.view.map();
        if map.advertises(node.id, &kafka) {
            node.view.map_after(map.version).await;
            continue;
        }
        let change = MetadataChange::Advertise { node: node.id, kafka: kafka.clone() };
        propose(security, &map, MetadataProposal { token: rand::random(), change }).await;
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause + pause / 4);
    }
}

pub async fn check_fit(
    security: &Security,
    me: &Presence,
    ours: &ClusterMap,
) -> Result<(), Misfit> {
    bootstrap::check(
        me,
        ours,
        &ask_all(security, &me.seeds, &Hello::WhoAreYou, CHECK_PATIENCE).await,
    )
}

/// To each of the control group, since one of them leads.
async fn propose(
    security: &Security,
    map: &ClusterMap,
    proposal: MetadataProposal,
) -> Vec<Option<Presence>> {
    let voters = map.control.holders().filter_map(|id| map.members.get(&id));
    let voters: Vec<_> = voters.map(|member| member.address.clone()).collect();
    ask_all(security, &voters, &Hello::Admit(map.cluster, proposal), handshake::PATIENCE).await
}

async fn ask_all(
    security: &Security,
    addresses: &[String],
    hello: &Hello,
    patience: Duration,
) -> Vec<Option<Presence>> {
    let ask =
        async |address: &String| match timeout(patience, handshake::dial(security, address, hello))
            .await
        {
            Ok(Ok((_, Answer::Presence(presence)))) => Some(*presence),
            Ok(Err(error)) if error.kind() == std::io::ErrorKind::InvalidData => {
                warn!(%address, %error, "cannot talk with a node");
                None
            }
            _ => None,
        };
    join_all(addresses.iter().map(ask)).await
}
