//! Asks the seeds, and does what [`crate::founding`] makes of their answers.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_control::{Amendment, ClusterId, ClusterMap, Proposal, Settings};
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::founding::{self, Misfit, Presence, Step};
use crate::peer::handshake::{self, Answer, Hello};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(3);
/// What one frozen seed may add to a restart.
const CHECK_PATIENCE: Duration = Duration::from_millis(500);

/// Returns, however long it takes, a map that has this blank node's disk.
pub async fn find_cluster(me: &Presence, settings: Settings) -> ClusterMap {
    let amendment = Amendment::Join { disk: me.disk, address: me.address.clone() };
    let proposal = Proposal { token: rand::random(), amendment };
    let (mut pause, mut complained) = (PAUSE_MIN, Instant::now());
    loop {
        let answers = ask_all(&me.seeds, &Hello::WhoAreYou, handshake::PATIENCE).await;
        let why = match founding::decide(me, &answers) {
            Step::Found(founders) => {
                return ClusterMap::found(ClusterId(rand::random()), settings, founders);
            }
            Step::Adopt(map) => return map.clone(),
            Step::Join(map) => {
                let voters = map.control.replicas.iter().filter_map(|id| map.members.get(id));
                let voters: Vec<_> = voters.map(|member| member.address.clone()).collect();
                let hello = Hello::Admit(map.cluster, proposal.clone());
                let answers = ask_all(&voters, &hello, handshake::PATIENCE).await;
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

pub async fn check_fit(me: &Presence, ours: &ClusterMap) -> Result<(), Misfit> {
    founding::check(me, ours, &ask_all(&me.seeds, &Hello::WhoAreYou, CHECK_PATIENCE).await)
}

async fn ask_all(addresses: &[String], hello: &Hello, patience: Duration) -> Vec<Option<Presence>> {
    let ask =
        async |address: &String| match timeout(patience, handshake::dial(address, hello)).await {
            Ok(Ok((_, Answer::Presence(presence)))) => Some(*presence),
            _ => None,
        };
    join_all(addresses.iter().map(ask)).await
}
