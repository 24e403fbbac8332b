//! The HTTP port: the JSON API of `docs/http.md`, metrics, probes and the console.
//!
//! - It opens before the node has joined or replayed its log, so that probes can tell a node that
//!   is starting from one that is dead.
//! - Every route is behind [`guard::authenticate`]. Requests for data then go through the same
//!   checks of rights and quotas as those of any other protocol.

mod console;
mod error;
mod guard;
mod indexes;
mod keyed_events;
mod listener;
mod metering;
mod parsing;
mod probes;
mod prometheus;
mod scans;
mod streams;
mod tables;
mod vitals;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::middleware::{from_fn, from_fn_with_state, map_request};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use kore_model::{NotAttempted, Timestamp};
use percent_encoding::percent_decode_str;
use serde::Serialize;

use self::console::ConsoleCache;
use self::error::HttpError;
pub use self::parsing::parse_http;
pub use self::probes::readiness;
use super::Api;
use crate::Error;
use crate::os::sockets::DescriptorLimit;
use crate::security::Security;

const OPENAPI: &str = include_str!("../../../../../../proto/openapi.yaml");

/// The flags that concern the HTTP port.
pub struct HttpSettings<'a> {
    /// The value of `--http-listen`, if it was given: an address, or `off`.
    pub listen: Option<&'a str>,
    pub open_probes: bool,
    pub memory_limit: u64,
}

/// The state that the HTTP routes share.
pub struct HttpGateway {
    /// Unset until the node has started.
    api: OnceLock<Arc<Api>>,
    security: Arc<Security>,
    has_open_probes: bool,
    is_on_loopback: bool,
    console: ConsoleCache,
}

type GatewayState = State<Arc<HttpGateway>>;

impl HttpGateway {
    /// Serves the port on the current runtime. Returns `None` if the port is turned off.
    pub async fn start(
        settings: HttpSettings<'_>,
        native: SocketAddr,
        descriptors: DescriptorLimit,
        security: Arc<Security>,
    ) -> Result<Option<Arc<Self>>, Error> {
        let Some((listener, bound)) = listener::bind(settings.listen, native).await? else {
            return Ok(None);
        };
        security.check_exposure(bound)?;
        tracing::info!(address = %bound, tls = security.is_on(), "serving HTTP");
        let gateway = Arc::new(Self {
            api: OnceLock::new(),
            security: security.clone(),
            has_open_probes: settings.open_probes,
            is_on_loopback: bound.ip().to_canonical().is_loopback(),
            console: ConsoleCache::default(),
        });
        let (slots, routes) = (listener::slots(settings.memory_limit), routes(gateway.clone()));
        tokio::spawn(listener::accept(listener, descriptors, gateway.clone(), slots, routes));
        Ok(Some(gateway))
    }

    /// Starts serving data. Call it once the node has replayed its log.
    pub fn open(&self, api: Arc<Api>) {
        assert!(self.api.set(api).is_ok(), "a node starts once");
    }

    fn api(&self) -> Result<&Arc<Api>, NotAttempted> {
        self.api.get().ok_or(NotAttempted::Unavailable { partition: None })
    }
}

fn routes(gateway: Arc<HttpGateway>) -> Router {
    let about_the_cluster = console::routes()
        .route("/livez", get(probes::livez))
        .route("/readyz", get(probes::readyz))
        .route("/readyz/strict", get(probes::strictly_ready))
        .route("/metrics", get(prometheus::scrape))
        .route("/openapi.yaml", get(async || ([(CONTENT_TYPE, "application/yaml")], OPENAPI)))
        .route_layer(from_fn_with_state(gateway.clone(), guard::require_cluster_read));
    let refuse = |status, reason, why| async move || HttpError::not_attempted(status, reason, why);
    about_the_cluster
        .route("/v1/batch", post(tables::batch))
        .route("/v1/batch/outcome", get(tables::outcome))
        .route("/v1/batch/cancel", post(tables::cancel))
        .route("/v1/tables", get(tables::list))
        .route("/v1/tables/{table}/keys/{*key}", get(tables::get))
        .route("/v1/tables/{table}/rows", get(scans::page))
        .route("/v1/tables/{table}/count", get(scans::count))
        .route("/v1/tables/{table}/indexes", get(indexes::list))
        .route("/v1/streams", get(streams::list))
        .route("/v1/streams/{stream}/partitions/{partition}/events", get(streams::page))
        .route("/v1/streams/{stream}/events", get(keyed_events::search))
        .route("/v1/streams/{stream}/tail", get(streams::tail))
        .route_layer(map_request(check_query))
        .fallback(refuse(
            StatusCode::NOT_FOUND,
            "unknown_route",
            "see /openapi.yaml for the routes",
        ))
        .method_not_allowed_fallback(refuse(
            StatusCode::METHOD_NOT_ALLOWED,
            "wrong_method",
            "see /openapi.yaml for this route's method",
        ))
        .layer(from_fn_with_state(gateway.clone(), guard::authenticate))
        .layer(from_fn_with_state(gateway.clone(), metering::meter))
        .layer(from_fn(error::mark_questions))
        .with_state(gateway)
}

/// The query's parser would put U+FFFD for other bytes, and so answer about another key.
async fn check_query(uri: Uri, request: Request) -> Result<Request, HttpError> {
    let text = percent_decode_str(uri.query().unwrap_or_default()).decode_utf8();
    text.map(|_| request).map_err(|_| error::malformed("a query's parameters must be UTF-8 text"))
}

fn json_response(value: &impl Serialize) -> Response {
    let mut text = serde_json::to_vec(value).expect("it is plain data");
    text.push(b'\n');
    ([(CONTENT_TYPE, "application/json")], text).into_response()
}

fn rfc3339(time: Timestamp) -> String {
    /// The end of the year 9999, which is the last time that RFC 3339 can express.
    const LAST_MILLIS: u64 = 253_402_300_799_999;
    let time = UNIX_EPOCH + Duration::from_millis(time.0.min(LAST_MILLIS));
    humantime::format_rfc3339_millis(time).to_string()
}
