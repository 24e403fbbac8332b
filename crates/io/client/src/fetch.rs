//! Reads one page of a stream.
//!
//! Any replica can serve a fetch. The leader is tried first, because it has the newest events, and
//! then the other replicas.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kore_control::ClusterMap;
use kore_model::{Invalid, NodeId, NotAttempted, PartitionId};
use kore_wire::{Fetch, Page};
use tokio::time::{sleep, timeout};

use crate::{Client, Error};

/// How long to wait for a replica, beyond the fetch's own wait, before trying the next. It doubles
/// with each pass over the replicas, in case the page is only slow to arrive.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_millis(50);

impl Client {
    /// Returns one page, whose events are its [`Page::records`]. The call may take the fetch's
    /// `wait` in addition to the timeout. For continuous reading, [`Self::tail`] is cheaper.
    pub async fn fetch(&self, fetch: Fetch) -> Result<Page, Error> {
        self.stream_with(&fetch.stream, fetch.from.partition).await?;
        let partition = cluster_partition(&self.map(), &fetch)?;
        let mut failure = NotAttempted::Unavailable { partition: Some(partition) };
        let page = self.fetch_anywhere(&fetch, &mut failure);
        let page = timeout(self.timeout.saturating_add(fetch.wait), page).await;
        page.unwrap_or_else(|_| Err(failure.into()))
    }

    /// Fetches from one node's own replica, with no retry. Returns `None` if the node cannot be
    /// reached.
    pub async fn fetch_from(
        &self,
        node: NodeId,
        fetch: Fetch,
    ) -> Option<Result<Page, NotAttempted>> {
        self.driver.fetch(node, Fetch { decoded: false, direct: true, ..fetch }).await
    }

    /// Like [`Self::fetch_from`], but it also returns `None` after a `period` in which the node has sent no data.
    #[doc(hidden)]
    pub async fn fetch_from_until_silent(
        &self,
        node: NodeId,
        fetch: Fetch,
        period: Duration,
    ) -> Option<Result<Page, NotAttempted>> {
        let connection = timeout(period, self.driver.grpc(node)).await.ok()??;
        let page = connection.clone().fetch(Fetch { decoded: false, direct: true, ..fetch });
        connection.until_silent(period, page).await?.ok()
    }

    /// Keeps in `failure` what to tell the caller if the time runs out.
    async fn fetch_anywhere(
        &self,
        fetch: &Fetch,
        failure: &mut NotAttempted,
    ) -> Result<Page, Error> {
        let mut attempt_timeout = ATTEMPT_TIMEOUT;
        loop {
            let group = self.map().group_of(cluster_partition(&self.map(), fetch)?);
            // A replica that is behind may still use this name for a stream that was dropped.
            let stream_id = fetch.stream_id.or(Some(self.map().catalog.stream(&fetch.stream)?.id));
            // A replica that was passed over may still answer first, as when it reads from the tier.
            let mut asked = FuturesUnordered::new();
            for node in self.driver.with(|dispatcher| dispatcher.replicas(group)) {
                let answer = self.fetch_from(node, Fetch { stream_id, ..fetch.clone() });
                asked.push(answer.map(move |it| (node, it)));
                let answers = async {
                    while let Some((from, answer)) = asked.next().await {
                        let result = self.judge_answer(from, answer, failure);
                        if result.is_some() || from == node {
                            return result;
                        }
                    }
                    None
                };
                match timeout(fetch.wait.saturating_add(attempt_timeout), answers).await {
                    Ok(Some(result)) => return result,
                    Ok(None) => {}
                    Err(_) => self.driver.with(|dispatcher| dispatcher.suspect(node)),
                }
            }
            drop(asked);
            sleep(PAUSE_BETWEEN_PASSES).await;
            // The stream may have been dropped, or the partition moved.
            self.describe().await?;
            attempt_timeout = attempt_timeout.saturating_mul(2);
        }
    }

    /// Returns the fetch's result, unless another replica must be asked.
    fn judge_answer(
        &self,
        node: NodeId,
        answer: Option<Result<Page, NotAttempted>>,
        failure: &mut NotAttempted,
    ) -> Option<Result<Page, Error>> {
        match answer {
            Some(Ok(page)) => return Some(Ok(page)),
            // Our map has both, so the replica's may be stale.
            Some(Err(NotAttempted::Invalid(
                Invalid::UnknownStream(_) | Invalid::UnknownPartition { .. },
            ))) => {}
            Some(Err(NotAttempted::Invalid(invalid))) => return Some(Err(invalid.into())),
            Some(Err(
                missing
                @ (NotAttempted::EventsMissing { .. } | NotAttempted::TierUnreadable { .. }),
            )) => *failure = missing,
            Some(Err(_retryable)) => {}
            None => self.driver.with(|dispatcher| dispatcher.suspect(node)),
        }
        None
    }
}

fn cluster_partition(map: &ClusterMap, fetch: &Fetch) -> Result<PartitionId, Invalid> {
    map.catalog.cluster_partition(map.catalog.stream(&fetch.stream)?, fetch.from.partition)
}
