//! Reading one page of a stream.
//!
//! Any replica can serve it, so it needs no leader: the freshest is asked first, then the others.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Invalid, Name, NodeId, Refusal, Stream};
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
        let stream = self.stream(&fetch.stream).await?;
        let partition = self.map().catalog.locate(&stream, fetch.from.partition)?;
        let page = timeout(self.timeout.saturating_add(fetch.wait), self.fetch_anywhere(&fetch));
        page.await.map_err(|_| Refusal::Unavailable { partition: Some(partition) })?
    }

    /// Looks the name up again before calling it unknown.
    pub(crate) async fn stream(&self, name: &Name) -> Result<Stream, Error> {
        match self.map().catalog.stream(name) {
            Ok(stream) => Ok(*stream),
            Err(_) => Ok(*self.describe().await?.catalog.stream(name)?),
        }
    }

    async fn fetch_anywhere(&self, fetch: &Fetch) -> Result<Page, Error> {
        let mut patience = PATIENCE;
        loop {
            let map = self.map();
            let stream = map.catalog.stream(&fetch.stream)?;
            for node in self.replicas(map.catalog.locate(stream, fetch.from.partition)?.into()) {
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
            self.describe().await?;
            patience = patience.saturating_mul(2);
        }
    }

    fn replicas(&self, group: GroupId) -> Vec<NodeId> {
        self.driver.with(|dispatcher| dispatcher.replicas(group))
    }
}
