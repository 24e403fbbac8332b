//! Decides whether a starting node may discard what its device fails to read. The device may work
//! again, and the other replicas' may be failing too. So a running replica of the file's group must have
//! all that our log no longer has. See `journal/bugs/bug-2252-laggard-vouches-for-a-checkpoint.md`.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_control::{ClusterMap, GroupId};
use kore_node::LogStarts;
use kore_storage::{FileOwner, MayDiscard, Wal, WalHealth, WalReplay};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tracing::warn;

use super::{bootstrap, joining};
use crate::cluster::node_info::NodeInfo;
use crate::peer::handshake::{self, GroupCopy, HANDSHAKE_TIMEOUT, Hello, HelloResponse};
use crate::security::Security;

/// How long the node waits for peers that start at the same time, for all its files together.
const PEERS_TIMEOUT: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(500);

/// The log is read and the peers are asked only once a read has failed.
pub fn may_discard(
    runtime: Handle,
    security: Arc<Security>,
    me: NodeInfo,
    ours: ClusterMap,
    wal: &Wal,
) -> MayDiscard {
    if me.is_single_node || ours.settings.replicas == 1 {
        return Arc::new(|_| false);
    }
    let (log, is_log_intact) = (wal.replay(), wal.health() == WalHealth::Intact);
    let starts = LazyLock::new(move || read_starts(log).unwrap_or_default());
    let (first_asked, heard) = (OnceLock::new(), Mutex::new(Vec::new()));
    Arc::new(move |owner| {
        let group = match owner {
            FileOwner::Checkpoint(group) => group.into(),
            FileOwner::Events(partition) => ours.group_of(partition),
            FileOwner::Node => GroupId::Control,
        };
        let start = starts.of(group);
        // The file may be far ahead of a damaged log. Only a leader is then sure to have as much.
        let replaces_it = |copy: &GroupCopy| {
            copy.group == group
                && Some(copy.last_entry) >= start
                && (copy.is_leader || is_log_intact && start.is_some())
                && !(copy.lacks_events && matches!(owner, FileOwner::Events(_)))
        };
        let mut heard = heard.lock();
        let first_asked = first_asked.get_or_init(Instant::now);
        while !heard.iter().any(replaces_it) {
            *heard = runtime.block_on(ask_peers(&security, &me, &ours));
            if heard.iter().any(replaces_it) || first_asked.elapsed() > PEERS_TIMEOUT {
                break;
            }
            warn!("a file cannot be read, and no running replica of {group} has all that it held");
            std::thread::sleep(POLL);
        }
        heard.iter().any(replaces_it)
    })
}

fn read_starts(log: WalReplay) -> Option<LogStarts> {
    let mut starts = LogStarts::default();
    for chunk in log {
        starts.read(&chunk.ok()?.1).ok()?;
    }
    Some(starts)
}

/// The copies that the running members have.
async fn ask_peers(security: &Security, me: &NodeInfo, ours: &ClusterMap) -> Vec<GroupCopy> {
    let members = ours.nodes().map(|(_, member)| &member.address);
    let known = Vec::from_iter(BTreeSet::from_iter(members.chain(&me.seeds).cloned()));
    let infos = joining::ask_all(security, &known, &Hello::GetNodeInfo, HANDSHAKE_TIMEOUT).await;
    let map = bootstrap::newest(ours, &infos);
    let answers = map.nodes().filter(|(_, it)| it.disk != me.disk).map(async |(_, member)| {
        let found = infos.iter().flatten().find(|it| it.disk == member.disk);
        let address = found.map_or(&member.address, |it| &it.address);
        match handshake::dial(security, address, &Hello::GetCopies(member.disk)).await {
            Ok((_, HelloResponse::Copies(copies))) => copies,
            _ => Vec::new(),
        }
    });
    join_all(answers).await.concat()
}
