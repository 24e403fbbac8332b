//! Reading one page of a stream.
//!
//! Any replica can serve it, so it needs no leader: the freshest is asked first, then the others.

use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{Invalid, PartitionId, Refusal};
use kore_wire::{Fetch, Page};
use tokio::time::{sleep, timeout};

use crate::{Client, Error};

/// How long a replica has, beyond the fetch's own wait, before the next is asked. It doubles with
/// each pass over them, in case the page is merely slow to travel.
const PATIENCE: Duration = Duration::from_secs(1);
const PAUSE_BETWEEN_PASSES: Duration = Duration::from_millis(50);

impl Client {
    /// One page, whose [`Page::records`] are its events. It may take the fetch's `wait` on top of
    /// the timeout. To read on and on, [`Self::tail`] is cheaper.
    pub async fn fetch(&self, fetch: Fetch) -> Result<Page, Error> {
        let fetch = Fetch { decoded: false, direct: true, ..fetch };
        let partition = match carrier(&self.map(), &fetch) {
            Ok(partition) => partition,
            Err(_) => carrier(&*self.describe().await?, &fetch)?,
        };
        let page = timeout(self.timeout.saturating_add(fetch.wait), self.fetch_anywhere(&fetch));
        page.await.map_err(|_| Refusal::Unavailable { partition: Some(partition) })?
    }

    async fn fetch_anywhere(&self, fetch: &Fetch) -> Result<Page, Error> {
        let mut patience = PATIENCE;
        loop {
            let group = carrier(&self.map(), fetch)?.into();
            for node in self.driver.with(|dispatcher| dispatcher.replicas(group)) {
                let asked = self.driver.fetch(node, fetch.clone());
                match timeout(fetch.wait.saturating_add(patience), asked).await {
                    Ok(Some(Ok(page))) => return Ok(page),
                    Ok(Some(Err(Refusal::Invalid(Invalid::UnknownStream(_))))) => {}
                    Ok(Some(Err(Refusal::Invalid(invalid)))) => return Err(invalid.into()),
                    Ok(Some(Err(_retryable))) => {}
                    Ok(None) | Err(_) => self.driver.with(|dispatcher| dispatcher.suspect(node)),
                }
            }
            sleep(PAUSE_BETWEEN_PASSES).await;
            // The stream may have been dropped, or the partition moved.
            self.describe().await?;
            patience = patience.saturating_mul(2);
        }
    }
}

fn carrier(map: &ClusterMap, fetch: &Fetch) -> Result<PartitionId, Invalid> {
    map.catalog.locate(map.catalog.stream(&fetch.stream)?, fetch.from.partition)
}
