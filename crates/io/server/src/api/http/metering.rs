//! Counts each response against the node's memory budget until its client has taken it.

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Extension, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use kore_model::UnknownOutcome;

use super::GatewayState;
use super::error::HttpError;
use super::guard::HttpConnection;

pub async fn meter(
    State(gateway): GatewayState,
    Extension(connection): Extension<Arc<HttpConnection>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let response = next.run(request).await;
    let Ok(api) = gateway.api() else { return Ok(response) };
    let (claim, (head, body)) =
        (api.memory.responses.claim(&connection.evictor), response.into_parts());
    let body = if body.size_hint().exact().is_some() {
        let bytes = to_bytes(body, usize::MAX).await.ok().and_then(|it| claim.track(it).ok());
        // Report an unknown outcome, because the lost response may be a committed batch's receipt.
        Body::from(bytes.ok_or(UnknownOutcome::Interrupted)?)
    } else {
        let count = move |chunk: Result<_, _>| claim.track(chunk?).map_err(axum::Error::new);
        Body::from_stream(body.into_data_stream().map(count))
    };
    Ok(Response::from_parts(head, body))
}
