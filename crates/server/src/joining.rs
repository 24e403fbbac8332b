//! Asks the seeds, and does what [`crate::founding`] makes of their answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_control::{Amendment, ClusterId, ClusterMap, Proposal, Settings};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::founding::{self, Misfit, Presence, Step};
use crate::node::Node;
use crate::peer::handshake::{self, Answer, Hello};
use crate::security::Security;

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);
/// What one frozen seed may add to a restart.
const CHECK_PATIENCE: Duration = Duration::from_millis(500);

/// Returns, however long it takes, a map that has this blank node's disk.
pub async fn find_cluster(security: &Security, me: &Presence, settings: Settings) -> ClusterMap {
    let amendment =
        Amendment::Join { disk: me.disk, address: me.address.clone(), rack: me.rack.clone() };
    let proposal = Proposal { token: rand::random(), amendment };
    let (mut pause, mut complained) = (PAUSE_MIN, Instant::now());
    loop {
        let answers = ask_all(security, &me.seeds, &Hello::WhoAreYou, handshake::PATIENCE).await;
        let why = match founding::decide(me, &answers) {
            Step::Found(founders) => {
                return ClusterMap::found(ClusterId(rand::random()), settings, founders);
            }
            Step::Adopt(map) => return map.clone(),
            Step::Join(map) => {
                let answers = propose(security, map, proposal.clone()).await;
                let mut maps = answers.into_iter().filter_map(|answer| answer?.map);
                if let Some(map) = maps.find(|map| map.node_with_disk(me.disk).is_some()) {
                    return map;
                }
                "the control group has yet to admit this node".to_owned()
            }
            Step::Wait(obstacle) => obstacle.to_string(),
        };
        if complained.elapsed() > COMPLAIN_EVERY {
            info!("waiting to join a cluster: {why}");
            complained = Instant::now();
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause + pause / 4);
    }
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
        let amendment = Amendment::Advertise { node: node.id, kafka: kafka.clone() };
        propose(security, &map, Proposal { token: rand::random(), amendment }).await;
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause + pause / 4);
    }
}

pub async fn check_fit(
    security: &Security,
    me: &Presence,
    ours: &ClusterMap,
) -> Result<(), Misfit> {
    founding::check(
        me,
        ours,
        &ask_all(security, &me.seeds, &Hello::WhoAreYou, CHECK_PATIENCE).await,
    )
}

/// To each of the control group, since one of them leads.
async fn propose(
    security: &Security,
    map: &ClusterMap,
    proposal: Proposal,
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
