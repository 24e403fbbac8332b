//! Logs each problem that this node can see, once when it begins and once when it ends. See
//! `journal/health.md`.
//!
//! It asks no other node, so a node that has lost its quorum still says why.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kore_health::{ProblemChange, ProblemTracker, own_problems};
use kore_wire::NodeStatus;
use tokio::time::timeout;
use tracing::{info, warn};

use crate::api::Api;
use crate::os::clock;
use crate::shared::node::Node;
use crate::shared::pacing;

const PERIOD: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<Node>, api: Arc<Api>) {
    let mut tracker = ProblemTracker::default();
    loop {
        pacing::sleep_between_chores(PERIOD).await;
        let status = status(&api).await;
        for change in tracker.observe(own_problems(&node.view.map(), &status), clock::instant()) {
            match change {
                ProblemChange::Began(problem) => {
                    warn!("problem began: {}", problem.to_string().replace("\n ", ""));
                }
                ProblemChange::Ended { problem, lasted } => {
                    info!(?lasted, "problem ended: {}", problem.summary());
                }
            }
        }
    }
}

/// Gets the node's status, and logs if that takes too long: a stuck worker cannot report itself.
async fn status(api: &Api) -> NodeStatus {
    const STUCK: &str = "A worker thread does not respond, so its partitions are not served here.";
    let (asked, mut status) = (clock::instant(), pin!(api.status()));
    if let Ok(status) = timeout(STATUS_TIMEOUT, &mut status).await {
        return status;
    }
    warn!("problem began: {STUCK}");
    let status = status.await;
    info!(lasted = ?(clock::instant() - asked), "problem ended: {STUCK}");
    status
}
