//! Finding a cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_control::ClusterMap;
use kore_model::Invalid;
use kore_wire::{DEFAULT_TIMEOUT, Description};
use rand::seq::SliceRandom;

use crate::driver::Driver;
use crate::transport::Connection;
use crate::{Client, Error};

/// How long a seed has to itself before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Builder {
    timeout: Duration,
}

impl Default for Builder {
    fn default() -> Self {
        Self { timeout: DEFAULT_TIMEOUT }
    }
}

impl Builder {
    /// How long each call may take, retries included. The default is 5 seconds.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout }
    }

    /// Learns the cluster's map from any one of the seeds, each a `host:port`. It fails as soon
    /// as they all have.
    pub async fn connect(
        self,
        seeds: impl IntoIterator<Item = impl ToString>,
    ) -> Result<Client, Error> {
        let seeds = seeds.into_iter().map(|seed| seed.to_string()).collect();
        let description = self.describe(seeds).await?;
        let no_map = || Invalid::Malformed("the seed sent no map of its cluster".into());
        let client = self.with_map(description.map.clone().ok_or_else(no_map)?);
        client.driver.with(|dispatcher| dispatcher.learn(description));
        Ok(client)
    }

    /// For a caller that has the map already. It must be inside a Tokio runtime.
    pub fn with_map(self, map: Arc<ClusterMap>) -> Client {
        Client { driver: Driver::start(map), timeout: self.timeout }
    }

    async fn describe(&self, mut seeds: Vec<String>) -> Result<Description, Error> {
        seeds.shuffle(&mut rand::rng());
        let mut failure = Invalid::Malformed("no address to connect to was given".into()).into();
        let (mut untried, mut asked) = (seeds.iter(), FuturesUnordered::new());
        loop {
            let ask = |seed| Connection::ask(seed, self.timeout, |node| node.describe(0));
            asked.extend(untried.next().map(String::as_str).map(ask));
            match tokio::time::timeout(HEAD_START, asked.next()).await {
                Ok(Some(Ok(description))) => return Ok(description),
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_still_waiting) => {}
            }
        }
    }
}
