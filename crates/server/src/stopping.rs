//! A planned stop. It only spares callers a wait for elections: a node must survive `kill -9`
//! anyway, so nothing is saved or closed.

use std::io;
use std::time::Duration;

use kore_node::Input;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::node::Node;

/// For groups whose other replicas are down, behind or stopping too.
const PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);
/// For the last answers and redirections to reach their callers.
const FAREWELL: Duration = Duration::from_millis(200);

/// Waits for SIGTERM, and returns once other nodes lead in this one's place.
pub async fn on_signal(node: &Node) -> io::Result<()> {
    signal(SignalKind::terminate())?.recv().await;
    info!("handing over the lead, in order to stop");
    node.inboxes.iter().for_each(|inbox| inbox.post([Input::Stopping]));
    let handover = async {
        while groups_to_hand_over(node) > 0 {
            sleep(POLL).await;
        }
    };
    match timeout(PATIENCE, handover).await {
        Ok(()) => info!("other nodes have taken the lead"),
        Err(_) => warn!(groups = groups_to_hand_over(node), "no replica took the lead in time"),
    }
    sleep(FAREWELL).await;
    Ok(())
}

fn groups_to_hand_over(node: &Node) -> usize {
    let map = node.view.map();
    let shared = map.groups().filter(|(_, placement)| placement.holders().count() > 1);
    shared.filter(|&(group, _)| node.view.leader(group) == Some(node.id)).count()
}
