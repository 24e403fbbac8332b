//! Decides whether a starting node may discard what its device fails to read. The device may work
//! again, and the other replicas' may be failing too, so one replica of every group must have started
//! first. See `journal/bugs/bug-1710-no-replica-can-read-at-start.md`.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use kore_control::ClusterMap;
use kore_storage::MayDiscard;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{bootstrap, joining};
use crate::cluster::node_info::NodeInfo;
use crate::peer::handshake::{self, HANDSHAKE_TIMEOUT, Hello, HelloResponse};
use crate::security::Security;

/// How long the node waits for peers that start at the same time.
const PEERS_TIMEOUT: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(500);

/// The peers are asked only once a read has failed, and only once.
pub fn may_discard(
    runtime: Handle,
    security: Arc<Security>,
    me: NodeInfo,
    ours: ClusterMap,
) -> MayDiscard {
    let has_peers = !me.is_single_node && ours.settings.replicas > 1;
    let wait = async move {
        while !have_started(&security, &me, &ours).await {
            warn!("a file cannot be read, and too few peers have started to replace it");
            sleep(POLL).await;
        }
    };
    let answer = LazyLock::new(move || {
        has_peers && runtime.block_on(async { timeout(PEERS_TIMEOUT, wait).await.is_ok() })
    });
    Arc::new(move || *answer)
}

/// Whether the members that have not started are too few to hold all the replicas of a group.
async fn have_started(security: &Security, me: &NodeInfo, ours: &ClusterMap) -> bool {
    let members = ours.nodes().map(|(_, member)| &member.address);
    let known = Vec::from_iter(BTreeSet::from_iter(members.chain(&me.seeds).cloned()));
    let infos = joining::ask_all(security, &known, &Hello::GetNodeInfo, HANDSHAKE_TIMEOUT).await;
    let map = bootstrap::newest(ours, &infos);
    let answers = map.nodes().map(async |(_, member)| {
        let found = infos.iter().flatten().find(|it| it.disk == member.disk);
        let address = found.map_or(&member.address, |it| &it.address);
        let answer = handshake::dial(security, address, &Hello::GetEpoch(member.disk)).await;
        matches!(answer, Ok((_, HelloResponse::Epoch(_))))
    });
    let answers = join_all(answers).await;
    let not_started = answers.iter().filter(|&has_started| !has_started).count();
    not_started < answers.len().min(map.settings.replicas as usize)
}
