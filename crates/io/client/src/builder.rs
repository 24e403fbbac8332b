//! Configures a client, and connects it to a cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kore_control::{ClusterMap, Token};
use kore_model::Invalid;
use kore_tls::Connector;
use kore_wire::{ClusterDescription, DEFAULT_TIMEOUT};
use tonic::transport::Endpoint;

use crate::driver::Driver;
use crate::transport::{
    ClientCredentials, ConnectTarget, Detour, Grpc, GrpcClient, Resolved, TokenSource,
    first_success, unreachable,
};
use crate::{Client, Error, advertised};

/// A longer timeout is cut to this century, so that no deadline overflows.
pub(crate) const TIMEOUT_MAX: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientBuilder {
    timeout: Duration,
    pub(crate) credentials: ClientCredentials,
}

impl Default for ClientBuilder {
    fn default() -> Self {
        Self { timeout: DEFAULT_TIMEOUT, credentials: ClientCredentials::default() }
    }
}

impl ClientBuilder {
    /// Sets how long each call may take, including its retries. The default is 5 seconds.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), ..self }
    }

    /// Uses TLS, for a secured cluster. A typical connector is `Connector::trusting("ca.crt")`.
    pub fn tls(mut self, connector: Connector) -> Self {
        self.credentials.connector = connector;
        self
    }

    /// Sets the token to log in with. It is sent only over [`Self::tls`].
    pub fn token(mut self, token: impl Into<Token>) -> Self {
        self.credentials.token = Some(TokenSource::Fixed(token.into()));
        self
    }

    /// Lets a node's own client reach a member through another.
    #[doc(hidden)]
    pub fn detour(mut self, detour: Arc<dyn Detour>) -> Self {
        self.credentials.detour = Some(detour);
        self
    }

    /// Gets the cluster map from any one of the seeds, each a `host:port`. It fails once every seed
    /// has failed, or if a seed answers but no node can be reached at the address that it advertises.
    pub async fn connect(
        self,
        seeds: impl IntoIterator<Item = impl ToString>,
    ) -> Result<Client, Error> {
        let seeds: Vec<_> = seeds.into_iter().map(|seed| seed.to_string()).collect();
        let (seed, description) = self.describe(seeds.clone()).await?;
        let no_map = || Invalid::Malformed("the seed sent no map of its cluster".into());
        let client = self.clone().with_map(description.map.clone().ok_or_else(no_map)?);
        client.driver.set_seeds(self, seeds);
        let node = description.node;
        client.driver.with(|dispatcher| dispatcher.learn(client.driver.now(), description));
        let map = client.map();
        // A name's first look-up can take longer than a call may.
        join_all(map.nodes().map(|(_, member)| Resolved::of(&member.address))).await;
        advertised::check(&seed, node, &map, client.timeout).await?;
        Ok(client)
    }

    /// Makes a client from a map that the caller already has. It must be called inside a Tokio
    /// runtime.
    pub fn with_map(self, map: Arc<ClusterMap>) -> Client {
        Client { driver: Driver::start(map, Arc::new(self.credentials)), timeout: self.timeout }
    }

    /// Like [`Self::with_map`], for a node that forwards the calls of many callers. It paces no repeats,
    /// because one caller's failures would delay another's calls.
    #[doc(hidden)]
    pub fn for_forwarding(self, map: Arc<ClusterMap>) -> Client {
        let client = self.with_map(map);
        client.driver.with(|dispatcher| dispatcher.stop_pacing_repeats());
        client
    }

    /// Returns a plain gRPC client for one node, with no routing and no retries. It connects when
    /// it is first used. The endpoint's scheme must be `http`, even with TLS.
    pub fn grpc(&self, endpoint: &Endpoint) -> Grpc {
        let address = endpoint.uri().authority().map_or("", |authority| authority.as_str());
        let target = ConnectTarget::any(address, Arc::new(self.credentials.clone()));
        target.grpc(endpoint.connect_with_connector_lazy(target.clone()))
    }

    pub(crate) async fn describe(
        &self,
        seeds: Vec<String>,
    ) -> Result<(String, ClusterDescription), Error> {
        let credentials = &Arc::new(self.credentials.clone());
        let ask = |seed: String| async move {
            let found =
                Resolved::of_seed(&seed).await.map_err(|it| vec![unreachable(&seed, &it)])?;
            // Each address may be another node, so each counts as a seed.
            let description = first_success(found.split(), |address| {
                let target = ConnectTarget::any(&seed, credentials.clone()).at(address);
                GrpcClient::ask(target, self.timeout, |node| node.describe(0))
            });
            let description = description.await?;
            Ok((seed, description))
        };
        first_success(seeds, ask).await.map_err(|failures: Vec<Vec<Error>>| {
            // A refused token is a more useful error than a seed that is down.
            let failures = failures.into_iter().flatten();
            let failure = failures.max_by_key(|it| *it == Invalid::Unauthenticated.into());
            failure
                .unwrap_or(Invalid::Malformed("no address to connect to was given".into()).into())
        })
    }
}

impl Client {
    /// Returns a builder for another client that has the same settings, but its own connections.
    pub fn to_builder(&self) -> ClientBuilder {
        ClientBuilder {
            timeout: self.timeout,
            credentials: ClientCredentials::clone(&self.driver.credentials),
        }
    }
}
