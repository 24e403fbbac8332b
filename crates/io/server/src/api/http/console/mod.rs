//! The web console: static files that are compiled in, and one JSON document that they draw.
//!
//! Nothing is gathered unless somebody has the console open. However many do, the nodes are polled
//! about once a second, and less often in a large cluster.

mod overview;
mod rates;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Router};
use futures::{StreamExt, stream};
use kore_client::ClusterStatus;
use kore_control::{Permission, Right};
use kore_model::NodeId;
use kore_wire::pb::NodeActivity;
use tokio::sync::Mutex;

use self::overview::ConsoleOverview;
use self::rates::{ClusterRates, RequestRates};
use super::error::HttpError;
use super::{GatewayState, HttpGateway, json_response};
use crate::api::Api;
use crate::security::Principal;

const REFRESH_MIN: Duration = Duration::from_millis(900);
const REFRESH_PER_NODE: Duration = Duration::from_millis(5);
/// No rates are computed from samples that are further apart, because they would not be current.
const RATE_SPAN_MAX: Duration = Duration::from_secs(15);
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 128;
const HISTORY: Duration = Duration::from_secs(180);

/// Each file's path, type and contents.
const ASSETS: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    ("/console/browse.js", SCRIPT, include_str!("assets/browse.js")),
    ("/console/chart.js", SCRIPT, include_str!("assets/chart.js")),
    ("/console/dom.js", SCRIPT, include_str!("assets/dom.js")),
    ("/console/main.js", SCRIPT, include_str!("assets/main.js")),
    ("/console/overview.js", SCRIPT, include_str!("assets/overview.js")),
];
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The console's last sample of the cluster, and the document that was made from it.
#[derive(Default)]
pub struct ConsoleCache(Mutex<Option<(ClusterSample, Arc<ConsoleOverview>)>>);

/// What every node said of itself at about one moment.
struct ClusterSample {
    began: Instant,
    status: ClusterStatus,
    activity: BTreeMap<NodeId, NodeActivity>,
    sizes: Option<kore_wire::CollectionSizes>,
}

pub fn routes() -> Router<Arc<HttpGateway>> {
    ASSETS.into_iter().fold(
        Router::new().route("/console/overview", get(overview)),
        |routes, (path, kind, text)| {
            routes.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
        },
    )
}

/// Serves the document. It shows only the hot keys and groups that the caller may read.
async fn overview(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
) -> Result<Response, HttpError> {
    let api = gateway.api()?;
    let mut overview = ConsoleOverview::clone(&*gateway.console.overview(api).await);
    overview.hot_keys.retain(|it| {
        let permission = if it.is_event { Permission::stream } else { Permission::table };
        api.node.auth.allows(&principal, permission(Right::Read, &it.name))
    });
    overview
        .groups
        .retain(|it| api.node.auth.allows(&principal, Permission::group(Right::Read, &it.group)));
    Ok(json_response(&overview))
}

impl ConsoleCache {
    async fn overview(&self, api: &Api) -> Arc<ConsoleOverview> {
        let mut cache = self.0.lock().await;
        if let Some((sample, overview)) = &*cache {
            let refresh = REFRESH_MIN.max(REFRESH_PER_NODE * sample.status.members.len() as u32);
            // Age counts from the end of sampling, which takes seconds if a node is frozen.
            if overview.made.elapsed() < refresh {
                return overview.clone();
            }
        }
        let sample = ClusterSample::take(api).await;
        let mut history = cache.as_ref().map_or_else(VecDeque::new, |it| it.1.history.clone());
        let earlier = cache.as_ref().map(|it| &it.0);
        let earlier = earlier.filter(|it| sample.began - it.began < RATE_SPAN_MAX);
        let rates = earlier.map(|earlier| ClusterRates::between(earlier, &sample));
        history.extend(rates.as_ref().map(|rates| rates.total.clone()));
        history.retain(|point: &RequestRates| point.age() < HISTORY);
        let overview =
            ConsoleOverview::new(api.node.id, &sample, &rates.unwrap_or_default(), history);
        cache.insert((sample, Arc::new(overview))).1.clone()
    }
}

impl ClusterSample {
    async fn take(api: &Api) -> Self {
        let (began, map) = (Instant::now(), api.node.view.map());
        let client = &api.forwarder.client().with_timeout(ACTIVITY_TIMEOUT);
        let mut asked = Vec::new();
        for (node, member) in map.nodes().filter(|it| !(map.is_large() && map.is_silent(it.0))) {
            asked.push(
                async move { Some((node, client.node_activity(&member.address).await.ok()?)) },
            );
        }
        let activity = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE).collect::<Vec<_>>();
        let (status, sizes, activity) = tokio::join!(client.status(), client.sizes(), activity);
        Self { began, status, sizes, activity: activity.into_iter().flatten().collect() }
    }
}
