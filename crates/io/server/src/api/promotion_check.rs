//! Keeps a cluster that has a standby from taking writes after a restart, until it knows that the standby
//! was not promoted meanwhile. See `journal/continuous-backup.md`.
//!
//! Only the continuous backup reads the store, so it tells the control group's nodes. Any other process
//! passes once a majority of those has. So a restart of a minority needs neither the backup nor the store.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_backup::protocol::{NodeRequest, NodeResponse, decode, encode};
use kore_control::{ClusterMap, PromotionCheck};
use kore_model::{FenceChange, NotAttempted};
use kore_node::Input;
use tokio::time::{Instant, sleep, timeout};

use super::Api;

const POLL_PERIOD: Duration = Duration::from_millis(200);
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// Until then a write is merely unavailable, so that clients ride out a start of the whole site.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);

impl Api {
    /// Runs from the node's start until it may take writes.
    pub async fn check_for_promotion(self: Arc<Self>) {
        let mut since = None;
        while !self.has_passed_check() {
            if let Ok(map) = self.node.current_map().await {
                if !map.standby.exists || self.has_majority_passed(&map).await {
                    self.advance_check(PromotionCheck::Passed);
                } else if since.get_or_insert_with(Instant::now).elapsed() > OVERDUE_AFTER {
                    self.advance_check(PromotionCheck::Overdue);
                }
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Fails if the standby is taking over, or may have.
    pub(super) fn check_not_fenced(&self) -> Result<(), NotAttempted> {
        let (check, map) = (*self.backups.promotion_check.lock(), self.node.view.map());
        let fenced = map.standby.is_fenced().then(FenceChange::refusal);
        fenced.or_else(|| map.standby.refusal(check)).map_or(Ok(()), Err)
    }

    pub(super) fn has_passed_check(&self) -> bool {
        *self.backups.promotion_check.lock() == PromotionCheck::Passed
    }

    pub(super) fn advance_check(&self, to: PromotionCheck) {
        let mut check = self.backups.promotion_check.lock();
        if *check < to {
            *check = to;
            self.node.inboxes.iter().for_each(|inbox| inbox.post([Input::PromotionCheck(to)]));
        }
    }

    async fn has_majority_passed(&self, map: &ClusterMap) -> bool {
        let client = self.forwarder.client();
        let ask = async |node| {
            let connection = client.backup_connection(map, node).await.ok()?;
            decode(&connection.call(encode(&NodeRequest::HasPassedCheck)).await.ok()?)
        };
        let voters = &map.control.replicas;
        let mut answers = FuturesUnordered::new();
        for &node in voters {
            answers.push(timeout(ASK_TIMEOUT, ask(node)));
        }
        let mut passed = 0;
        while passed <= voters.len() / 2
            && let Some(answer) = answers.next().await
        {
            passed += usize::from(matches!(answer, Ok(Some(NodeResponse::Done))));
        }
        passed > voters.len() / 2
    }
}
