//! Middleware for every route: the login, and defences against other pages in the user's browser.
//!
//! A browser sends its remembered login with any page's request, and a node without security trusts
//! anyone who can reach it. So another origin must not be able to:
//!
//! - read a response: there are no CORS headers;
//! - send a batch (CSRF): that needs a JSON content type, and so a preflight;
//! - pose as this origin (DNS rebinding): an unsecured node on loopback checks the `Host` header.

use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::{self, AUTHORIZATION, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::select;
use kore_budget::Evictor;
use kore_control::{Permission, Right, Token, TokenHash};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::error::HttpError;
use super::{GatewayState, HttpGateway, vitals};
use crate::os::pauses::Waking;
use crate::security::{Principal, Protocol};

const PROBES: [&str; 3] = ["/livez", "/readyz", "/readyz/strict"];
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";
const SECURITY_HEADERS: [(HeaderName, &str); 5] = [
    (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

/// What the requests of one connection share.
pub struct HttpConnection {
    from: SocketAddr,
    waking: Waking,
    /// The hash of the last request's token, if that was valid, and its principal. The connection
    /// counts against that user's quota. Each request's token is compared with it, because a proxy
    /// sends many callers' tokens on one connection.
    login: Mutex<Option<(TokenHash, Principal)>>,
    login_changed: Notify,
    pub evictor: Evictor,
}

impl HttpConnection {
    pub fn new(from: SocketAddr, waking: Waking) -> Self {
        Self {
            from,
            waking,
            login: Mutex::default(),
            login_changed: Notify::new(),
            evictor: Evictor::default(),
        }
    }

    /// Who sent the last request, if its token was valid.
    pub fn principal(&self) -> Option<Principal> {
        self.login.lock().as_ref().map(|(_, principal)| principal.clone())
    }

    /// Waits until the connection has a valid token if `wanted` is true, or has none if it is
    /// false.
    pub async fn wait_for_login_state(&self, wanted: bool, gateway: &HttpGateway) {
        let is_valid = |(_, principal): &(_, Principal)| {
            gateway.api().is_ok_and(|api| !api.node.auth.is_revoked(principal))
        };
        loop {
            let (changed, revised) =
                (self.login_changed.notified(), gateway.security.next_revision());
            if self.login.lock().as_ref().is_some_and(is_valid) == wanted {
                return;
            }
            select(pin!(changed), pin!(revised)).await;
        }
    }
}

/// Gives the route a [`Principal`], or refuses the request.
pub async fn authenticate(
    State(gateway): GatewayState,
    Extension(connection): Extension<Arc<HttpConnection>>,
    mut request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let monitored = gateway.api().ok().filter(|api| {
        path == "/metrics"
            && token(request.headers()).is_some_and(|it| api.node.auth.was_monitor(&it))
    });
    let mut response = if let Some(api) = monitored {
        vitals::scrape(api)
    } else {
        let principal = if gateway.has_open_probes && PROBES.contains(&path) {
            Ok(Principal::UNCHECKED)
        } else {
            log_in(&gateway, &connection, request.headers()).await
        };
        match principal {
            Ok(principal) => {
                request.extensions_mut().insert(principal.connected_in(connection.waking));
                next.run(request).await
            }
            Err(error) => error.into_response(),
        }
    };
    for (name, value) in SECURITY_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// Requires `read:cluster`, for the routes that describe the cluster and not a table or stream.
pub async fn require_cluster_read(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    // Until the node has started, only callers that need no rights get this far.
    if let Ok(api) = gateway.api() {
        api.node.auth.authorize(&principal, Permission::cluster(Right::Read))?;
        api.node.auth.charge(&principal, 0)?;
    }
    Ok(next.run(request).await)
}

async fn log_in(
    gateway: &HttpGateway,
    connection: &HttpConnection,
    headers: &HeaderMap,
) -> Result<Principal, HttpError> {
    if !gateway.security.is_on() {
        if gateway.is_on_loopback && !headers.get(HOST).is_none_or(is_localhost_or_ip) {
            let why = "on loopback and without security, a node answers only to `localhost` or an \
                IP address";
            return Err(HttpError::not_attempted(
                StatusCode::MISDIRECTED_REQUEST,
                "wrong_host",
                why,
            ));
        }
        return Ok(Principal::UNCHECKED);
    }
    let (node, token) = (&gateway.api()?.node, token(headers));
    let hash = Token::from(token.as_deref().unwrap_or_default()).hash();
    let known = connection.login.lock().clone().filter(|(last, _)| *last == hash);
    if let Some((_, principal)) = known {
        node.auth.check_token(&principal)?;
        return Ok(principal);
    }
    connection.login.lock().take();
    let principal = node.auth.authenticate(token.as_deref(), connection.from, Protocol::Http).await;
    let principal = principal.and_then(|it| node.auth.count_connection(&it).and(Ok(it)));
    *connection.login.lock() = principal.clone().ok().map(|it| (hash, it));
    connection.login_changed.notify_waiters();
    // Yield, so that a connection for which there is no slot is closed before its request runs.
    tokio::task::yield_now().await;
    Ok(principal?)
}

/// Returns the bearer token, or the password of a basic login. A token names its user, so the basic
/// login's name is ignored.
pub fn token(headers: &HeaderMap) -> Option<String> {
    let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    match &*scheme.to_ascii_lowercase() {
        "bearer" => Some(credentials.trim().into()),
        "basic" => {
            let pair = String::from_utf8(BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?;
            Some(pair.split_once(':')?.1.into())
        }
        _ => None,
    }
}

/// Whether the host is one that an attacker cannot point at this node by DNS rebinding.
pub fn is_localhost_or_ip(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    })
}
