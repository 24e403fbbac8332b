//! A planned stop, which transfers this node's leaderships so that callers need not wait for
//! elections. It then records a clean stop, and in an upgrade runs the installed program.
//! Nothing else is saved or closed, because a node must survive `kill -9` anyway.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use kore_node::{Input, WorkerId};
use tokio::signal::unix::Signal;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::Error;
use crate::os::{program, restart};
use crate::shared::node::Node;
use crate::shared::upgrade::Switch;

/// The transfers are given up after this, as some groups' other replicas may be down, behind or
/// stopping too.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);
/// The node serves on for this long, so that clients learn of the new leaders. A call that comes
/// after the exit hangs until the kernel has freed our memory, because only then does it close our
/// sockets.
const GRACE_PERIOD: Duration = Duration::from_millis(500);
/// A node whose disk is hung or full stops without the record, as if it had been killed.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits for SIGTERM, and returns once other nodes lead in this one's place. A node that is still
/// starting leads nothing, and returns at once. After an order to switch, it returns only if that fails.
pub async fn on_signal(
    mut signal: Signal,
    starting: JoinHandle<Result<Arc<Node>, Error>>,
) -> Result<(), Error> {
    let node = tokio::select! {
        biased;
        node = starting => node.expect("a panic ends the process")?,
        _ = signal.recv() => return Ok(()),
    };
    let switch = tokio::select! {
        biased;
        _ = signal.recv() => None,
        switch = node.upgrade.ordered() => Some(switch),
    };
    let together = if let Some(Switch::Together(version)) = switch { Some(version) } else { None };
    if together.is_none() {
        transfer_leaderships(&node).await;
    }
    node.inbox(WorkerId::SYSTEM).post([Input::Stop]);
    if timeout(RECORD_TIMEOUT, node.stopped.notified()).await.is_err() {
        warn!("the disk did not record the stop in time");
    }
    if switch.is_some() {
        node.upgrade.finish_checks().await;
    }
    // The next program would not know of a SIGTERM that has come meanwhile.
    if switch.is_none() || signal.recv().now_or_never().is_some() {
        return Ok(());
    }
    info!(path = %program::path().display(), "switching to the installed program");
    together.map_or_else(restart::in_place, restart::switch_to).map_err(Error::Switch)
}

async fn transfer_leaderships(node: &Node) {
    info!("transferring leaderships, in order to stop");
    node.is_stopping.store(true, Relaxed);
    node.inboxes.iter().for_each(|inbox| inbox.post([Input::Stopping]));
    let transfers = async {
        while groups_to_transfer(node) > 0 {
            sleep(POLL).await;
        }
    };
    match timeout(TRANSFER_TIMEOUT, transfers).await {
        Ok(()) => info!("other nodes have taken the lead"),
        Err(_) => warn!(groups = groups_to_transfer(node), "no replica took the lead in time"),
    }
    sleep(GRACE_PERIOD).await;
}

fn groups_to_transfer(node: &Node) -> usize {
    let map = node.view.map();
    let shared = map.groups().filter(|(_, placement)| placement.holders().count() > 1);
    shared.filter(|&(group, _)| node.view.leader(group) == Some(node.id)).count()
}
