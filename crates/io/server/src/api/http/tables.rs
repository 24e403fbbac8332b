//! The routes for batches, their outcomes, and gets. A batch has the same JSON as for `kore batch --file`.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::Response as HttpResponse;
use bytes::Bytes;
use futures::StreamExt;
use kore_budget::MemoryClaim;
use kore_control::{Permission, Right};
use kore_model::{
    Batch, Key, Lifetime, Receipt, Request, RequestId, Response, Row, Timestamp, WriteResult,
    limits,
};
use kore_wire::json::data::JsonBytes;
use kore_wire::json::document::JsonBatch;
use kore_wire::json::duration;
use kore_wire::{Call, CallOptions, CallResponse, DEFAULT_TIMEOUT, MESSAGE_BYTES_MAX};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{HttpError, malformed};
use super::guard::HttpConnection;
use super::{GatewayState, HttpGateway, json_response, rfc3339};
use crate::api::Api;
use crate::security::Principal;
use crate::shared::inbox::{BUSY, RequestCost};

/// The query parameters of a batch.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchParameters {
    #[serde(default, deserialize_with = "duration::optional")]
    timeout: Option<Duration>,
}

/// The query parameters of a get.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GetParameters {
    #[serde(default, deserialize_with = "duration::optional")]
    timeout: Option<Duration>,
    routing_key: Option<String>,
}

pub async fn batch(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    Extension(connection): Extension<Arc<HttpConnection>>,
    parameters: Result<Query<BatchParameters>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<HttpResponse, HttpError> {
    let (api, time) = (gateway.api()?, parameters?.timeout);
    check_content_type(&headers)?;
    // A refusal that left the body unread would close the connection under the caller's next request.
    let (batch, size) = read_batch(body, api.memory.requests.claim(&connection.evictor)).await?;
    let id = request_id(&headers)?;
    let trace = header(&headers, Batch::TRACEPARENT).ok().flatten().unwrap_or_default();
    let batch = Batch { id: id.clone(), ..batch.with_traceparent(trace) };
    let request = Request::Batch(batch);
    let CallResponse { generated_id, response, .. } =
        call(api, &principal, request, size, time).await?;
    respond(id.or(generated_id), response)
}

/// Looks up the outcome of the request ID in the headers.
pub async fn outcome(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    parameters: Result<Query<BatchParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<HttpResponse, HttpError> {
    ask(&gateway, &principal, parameters, &headers, Request::Inspect).await
}

/// Cancels the request ID in the headers. Another site's page cannot send those headers.
pub async fn cancel(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    parameters: Result<Query<BatchParameters>, QueryRejection>,
    headers: HeaderMap,
) -> Result<HttpResponse, HttpError> {
    // If the batch had more than the default, a copy could run once the cancellation is forgotten.
    if headers.contains_key("idempotency-key") && !headers.contains_key("idempotency-keep") {
        let why = "to cancel a key, send its batch's Idempotency-First-Sent and Idempotency-Keep, \
                   which is `24h` if the batch had none";
        return Err(malformed(why));
    }
    ask(&gateway, &principal, parameters, &headers, Request::Cancel).await
}

/// Sends a question about the request ID in the headers.
async fn ask(
    gateway: &HttpGateway,
    principal: &Principal,
    parameters: Result<Query<BatchParameters>, QueryRejection>,
    headers: &HeaderMap,
    question: fn(RequestId) -> Request,
) -> Result<HttpResponse, HttpError> {
    let (api, id) = (gateway.api()?, required_id(headers)?);
    let (request, time) = (question(id.clone()), parameters?.timeout);
    let response = call(api, principal, request, 0, time).await?.response;
    respond(Some(id), response)
}

/// When the caller first sent the batch, if it says.
fn first_sent(headers: &HeaderMap) -> Result<Option<Timestamp>, HttpError> {
    let refusal = || malformed("Idempotency-First-Sent is no time, such as 2027-01-31T09:00:00Z");
    let text = header(headers, "idempotency-first-sent")?;
    text.map(|it| kore_wire::parse_time(it).ok_or_else(refusal)).transpose()
}

fn required_id(headers: &HeaderMap) -> Result<RequestId, HttpError> {
    request_id(headers)?.ok_or_else(|| malformed("send Idempotency-Key or Kore-Request-Id"))
}

/// Reports a batch's outcome. The status is 200 only if it committed, whichever route was asked.
fn respond(id: Option<RequestId>, response: Response) -> Result<HttpResponse, HttpError> {
    let id = id.map(|id| id.to_string());
    let replayed = response.is_replayed();
    match response.ignoring_replay() {
        Response::Final(Ok(receipt)) => Ok(json_response(&committed(id, receipt, replayed))),
        Response::Final(Err(why)) => {
            Err(HttpError::from(why).with("request_id", id).with("replayed", replayed))
        }
        other => Err(HttpError::from(other).with("request_id", id)),
    }
}

pub async fn get(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    parameters: Result<Query<GetParameters>, QueryRejection>,
    uri: Uri,
) -> Result<HttpResponse, HttpError> {
    let (api, Query(GetParameters { timeout, routing_key })) = (gateway.api()?, parameters?);
    // Decode the key from the raw path, because a key need not be UTF-8.
    let mut segments = uri.path().splitn(6, '/').map(percent_decode_str);
    let (table, key) = segments.nth(3).zip(segments.nth(1)).expect("the route has both");
    let key = Key::new(table.decode_utf8_lossy(), key.collect::<Vec<u8>>());
    let request = Request::Get(Key { routing_key: routing_key.map(Bytes::from), ..key });
    match call(api, &principal, request, uri.path().len(), timeout).await?.response {
        Response::Row(Some(found)) => Ok(json_response(&row(found))),
        Response::Row(None) => {
            let absent =
                HttpError::not_attempted(StatusCode::NOT_FOUND, "absent", "the key is absent");
            Err(absent.with("outcome", "absent"))
        }
        other => Err(other.into()),
    }
}

/// Lists the tables that the caller may read.
pub async fn list(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
) -> Result<HttpResponse, HttpError> {
    let api = gateway.api()?;
    api.node.auth.charge(&principal, 0)?;
    let map = api.node.current_map().await?;
    let names = map.catalog.tables.keys();
    let readable =
        names.filter(|name| api.node.auth.allows(&principal, Permission::table(Right::Read, name)));
    let listed = |name| {
        let mut table = json!({ "name": name });
        if let Some(stream) = map.catalog.change_stream_of(map.catalog.tables[name]) {
            table["change_stream"] = json!(stream);
        }
        if map.catalog.is_ordered(name) {
            table["ordered"] = true.into();
        }
        table
    };
    let tables: Vec<_> = readable.map(listed).collect();
    Ok(json_response(&json!({ "tables": tables })))
}

async fn call(
    api: &Api,
    principal: &Principal,
    request: Request,
    size: usize,
    timeout: Option<Duration>,
) -> Result<CallResponse, HttpError> {
    let permit = api
        .reserve_task(principal, RequestCost::of(size))
        .inspect_err(crate::metrics::not_attempted)?;
    let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT).min(limits::TIMEOUT);
    let call = Call { correlation_id: 0, options: CallOptions::new(timeout), request };
    Ok(api.call(principal, call, permit).await)
}

/// Requires JSON. This also keeps other web pages from sending batches: see [`super::guard`].
pub fn check_content_type(headers: &HeaderMap) -> Result<(), HttpError> {
    let given = header(headers, CONTENT_TYPE.as_str())?.and_then(|it| it.split(';').next());
    if given.is_some_and(|it| it.trim().eq_ignore_ascii_case("application/json")) {
        return Ok(());
    }
    let why = "a batch needs `Content-Type: application/json`";
    Err(HttpError::not_attempted(StatusCode::UNSUPPORTED_MEDIA_TYPE, "not_json", why))
}

pub fn request_id(headers: &HeaderMap) -> Result<Option<RequestId>, HttpError> {
    let keep = header(headers, "idempotency-keep")?.map(duration::parse).transpose();
    let keep = keep.map_err(|why| malformed(format!("Idempotency-Keep is no duration: {why}")))?;
    let keep = keep.map(Lifetime::try_from).transpose()?.map(Duration::from);
    let first_sent = first_sent(headers)?;
    match (header(headers, "idempotency-key")?, header(headers, "kore-request-id")?) {
        (Some(_), None) if first_sent.is_none() && keep.is_none() => Err(malformed(
            "an Idempotency-Key needs Idempotency-First-Sent, the time of the batch's first send, which \
             every retry repeats. Or send only Idempotency-Keep, such as `24h`: a retry after that \
             time is then applied again",
        )),
        (Some(key), None) => {
            // The IETF's draft puts the key in quotes, but most clients leave them out.
            let key = key.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(key);
            let (name, keep) = (key.to_owned().into(), keep.unwrap_or(limits::KEEP_UNSTATED));
            Ok(Some(RequestId::Chosen { name, routing_key: None, first_sent, keep }))
        }
        (Some(_), Some(_)) => Err(malformed("send Idempotency-Key or Kore-Request-Id, not both")),
        (None, _) if keep.is_some() || first_sent.is_some() => Err(malformed(
            "Idempotency-First-Sent and Idempotency-Keep need an Idempotency-Key, and none arrived",
        )),
        (None, generated) => Ok(generated.map(str::parse).transpose()?.map(RequestId::Generated)),
    }
}

/// Returns a header's value. A repeated or unreadable header is an error, so that a batch never
/// runs without the ID that was meant for it.
fn header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>, HttpError> {
    let mut values = headers.get_all(name).iter().map(|value| value.to_str());
    match (values.next().transpose(), values.next()) {
        (Ok(value), None) => Ok(value),
        _ => Err(malformed(format!("the header {name} must be ASCII, and be sent once"))),
    }
}

/// Reads a batch, and returns it with the size of its JSON. If the sender stalls, the memory budget
/// closes its connection.
async fn read_batch(body: Body, mut claim: MemoryClaim) -> Result<(Batch, usize), HttpError> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
    claim.set_receiving(1, 0).map_err(|_| BUSY)?;
    while let Some(chunk) = chunks.next().await.transpose().map_err(malformed)? {
        limits::at_most("the body's size in bytes", bytes.len() + chunk.len(), MESSAGE_BYTES_MAX)?;
        bytes.extend_from_slice(&chunk);
        let buffer_bytes = bytes.capacity().min(MESSAGE_BYTES_MAX);
        claim.set_receiving(buffer_bytes, bytes.len()).map_err(|_| BUSY)?;
    }
    Ok((parse_batch(&bytes)?, bytes.len()))
}

pub fn parse_batch(bytes: &[u8]) -> Result<Batch, HttpError> {
    let document: JsonBatch = serde_json::from_slice(bytes).map_err(malformed)?;
    let batch = Batch::from(document);
    // Check the limits now: a batch is counted by its JSON, and tiny parts take far more memory.
    limits::check_batch(&batch)?;
    Ok(batch)
}

fn committed(request_id: Option<String>, receipt: Receipt, replayed: bool) -> Value {
    let Receipt { reads, writes, events } = receipt;
    let reads: Vec<_> = reads.into_iter().map(|found| found.map(row)).collect();
    let written = |written| match written {
        WriteResult::Version(version) => json!({ "version": version }),
        WriteResult::Counter { version, value } => json!({ "version": version, "sum": value }),
        WriteResult::Added => json!({}),
    };
    let writes: Vec<_> = writes.into_iter().map(written).collect();
    json!({
        "outcome": "committed",
        "request_id": request_id,
        "replayed": replayed,
        "reads": reads,
        "writes": writes,
        "events": events,
    })
}

pub fn row(Row { value, version, expires }: Row) -> Value {
    json!({ "value": JsonBytes(value), "version": version, "expires": expires.map(rfc3339) })
}
