//! Gets the latest map for Metadata requests, of which a node may have thousands at once.
//!
//! - A check serves every request that came before it began, so a node has one in flight at most.
//! - Clients must find leaders without the control group too. So after a check has failed, requests get
//!   this node's map at once for a time.
//! - A node that has been cut off since it started may have missed any number of changes. It answers
//!   nothing, so its clients ask another, as if it were still down.

use std::sync::Arc;
use std::time::Duration;

use kore_control::ClusterMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::CloseReason;
use crate::{Broker, BrokerBackend};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// How long a request waits for a node that has just started to reach its cluster.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const START_POLL: Duration = Duration::from_millis(50);

/// The last check. It stays locked during the next.
#[derive(Default)]
pub struct MapCheck(Mutex<Option<Checked>>);

/// How a check went.
#[derive(Clone, Copy)]
enum Checked {
    Passed { began: Instant },
    Failed { ended: Instant },
}

impl<H: BrokerBackend> Broker<H> {
    /// Returns this node's map, and whether it has every change that was committed before the call.
    pub(crate) async fn map_for_metadata(&self) -> Result<(Arc<ClusterMap>, bool), CloseReason> {
        let deadline = Instant::now() + START_TIMEOUT;
        while Instant::now() < deadline {
            let (map, is_latest) = self.checked_map().await;
            if is_latest || !self.backend.was_never_in_touch() {
                return Ok((map, is_latest));
            }
            sleep(START_POLL).await;
        }
        Err(CloseReason::NeverInTouch)
    }

    async fn checked_map(&self) -> (Arc<ClusterMap>, bool) {
        let called = Instant::now();
        let mut last = self.map_check.0.lock().await;
        let is_latest = match *last {
            Some(Checked::Passed { began }) if began > called => true,
            Some(Checked::Failed { ended }) if called < ended + PAUSE_AFTER_FAILURE => false,
            _ => {
                let began = Instant::now();
                let is_latest = self.backend.latest_map().await.is_some();
                let failed = Checked::Failed { ended: Instant::now() };
                *last = Some(if is_latest { Checked::Passed { began } } else { failed });
                is_latest
            }
        };
        (self.backend.map(), is_latest)
    }
}
