//! The HTTP port: metrics and probes.
//!
//! It opens before the node has joined or replayed its log, so that probes can tell a node that is
//! starting from one that is dead.

mod listener;
mod probes;
mod prometheus;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use kore_model::Refusal;

use super::Api;
use crate::Error;
use crate::args::Options;
use crate::door::Door;

/// What the HTTP routes share.
#[derive(Default)]
pub struct HttpGateway {
    api: OnceLock<Arc<Api>>,
}

type Shared = State<Arc<HttpGateway>>;

impl HttpGateway {
    /// Serves the port on the current runtime, unless it is turned off.
    pub async fn start(
        options: &Options,
        native: SocketAddr,
        door: Arc<Door>,
    ) -> Result<Arc<Self>, Error> {
        let gateway = Arc::new(Self::default());
        if let Some(listener) = listener::bind(options.http_listen.as_deref(), native).await? {
            tokio::spawn(listener::accept(listener, door, routes(gateway.clone())));
        }
        Ok(gateway)
    }

    /// The node has replayed its log, and takes requests from now on.
    pub fn open(&self, api: Arc<Api>) {
        assert!(self.api.set(api).is_ok(), "a node starts once");
    }

    fn api(&self) -> Result<&Arc<Api>, Refusal> {
        self.api.get().ok_or(Refusal::Unavailable { partition: None })
    }
}

fn routes(gateway: Arc<HttpGateway>) -> Router {
    Router::new()
        .route("/livez", get(probes::livez))
        .route("/readyz", get(probes::readyz))
        .route("/metrics", get(prometheus::scrape))
        .with_state(gateway)
}
