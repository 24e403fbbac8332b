//! The routes that list and count a table's rows. The node walks the partitions for the caller.

use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::Response as HttpResponse;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use kore_client::{Client, Error, ScanCursor, TablePage, TableSize};
use kore_control::{Permission, Right};
use kore_model::{NotAttempted, Scan, ScanDetail, ScanView, ScannedRow, limits};
use kore_wire::DEFAULT_TIMEOUT;
use kore_wire::json::data::JsonBytes;
use kore_wire::json::duration;
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{HttpError, malformed};
use super::{GatewayState, json_response, tables};
use crate::api::{Api, TaskPermit};
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

const LIMIT_DEFAULT: u32 = 100;
/// The memory that a walk reserves: the page that it returns, and those that it has asked for.
const WALK_BYTES: usize = 16 * limits::SCAN_BYTES;

/// The query parameters of a scan or a count.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScanParameters {
    #[serde(default, deserialize_with = "duration::optional")]
    timeout: Option<Duration>,
    prefix: Option<String>,
    prefix_base64: Option<String>,
    from: Option<String>,
    from_base64: Option<String>,
    to: Option<String>,
    to_base64: Option<String>,
    #[serde(default)]
    reverse: bool,
    routing_key: Option<String>,
    cursor: Option<String>,
    limit: Option<u32>,
    #[serde(default)]
    keys_only: bool,
    #[serde(default)]
    live: bool,
    #[serde(default, deserialize_with = "duration::optional")]
    lease: Option<Duration>,
}

pub async fn page(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    table: Result<Path<String>, PathRejection>,
    parameters: Result<Query<ScanParameters>, QueryRejection>,
) -> Result<HttpResponse, HttpError> {
    let (api, Path(table), Query(parameters)) = (gateway.api()?, table?, parameters?);
    let (client, scan, _permit) = admit(api, &principal, table, &parameters)?;
    let cursor = parameters.cursor()?;
    let TablePage { rows, next, are_expiries_in_doubt } =
        client.scan_page(&scan, cursor).await.map_err(failure)?;
    let rows: Vec<_> = rows.into_iter().map(|it| row(it, parameters.keys_only)).collect();
    let mut page = json!({ "rows": rows, "cursor": next.map(|it| it.to_string()) });
    if are_expiries_in_doubt {
        page["expiries_in_doubt"] = true.into();
    }
    Ok(json_response(&page))
}

pub async fn count(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    table: Result<Path<String>, PathRejection>,
    parameters: Result<Query<ScanParameters>, QueryRejection>,
) -> Result<HttpResponse, HttpError> {
    let (api, Path(table), Query(parameters)) = (gateway.api()?, table?, parameters?);
    if parameters.cursor.is_some() || parameters.limit.is_some() {
        return Err(malformed("a count has no cursor and no limit"));
    }
    let (client, scan, _permit) = admit(api, &principal, table, &parameters)?;
    let counted = tokio::time::timeout(parameters.timeout(), client.count(&scan)).await;
    let late = NotAttempted::Unavailable { partition: None };
    let TableSize { rows, stored_bytes } = counted.map_err(|_| late)?.map_err(failure)?;
    Ok(json_response(&json!({ "rows": rows, "stored_bytes": stored_bytes })))
}

impl ScanParameters {
    pub fn prefix(&self) -> Result<Bytes, HttpError> {
        Ok(bytes("prefix", &self.prefix, &self.prefix_base64)?.unwrap_or_default())
    }

    pub fn cursor(&self) -> Result<ScanCursor, HttpError> {
        Ok(self.cursor.as_deref().map(str::parse).transpose()?.unwrap_or_default())
    }

    fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT).min(limits::TIMEOUT)
    }
}

/// A parameter that is given as text or in base64.
fn bytes(
    name: &str,
    text: &Option<String>,
    base64: &Option<String>,
) -> Result<Option<Bytes>, HttpError> {
    match (text, base64) {
        (Some(_), Some(_)) => Err(malformed(format!("send {name} or {name}_base64, not both"))),
        (None, Some(encoded)) => {
            Ok(Some(BASE64_STANDARD.decode(encoded).map_err(malformed)?.into()))
        }
        (text, None) => Ok(text.clone().map(Bytes::from)),
    }
}

/// Checks the caller's right and quota. The walk itself then runs with the node's own rights.
fn admit(
    api: &Api,
    principal: &Principal,
    table: String,
    parameters: &ScanParameters,
) -> Result<(Client, Scan, TaskPermit), HttpError> {
    api.node.auth.authorize(principal, Permission::table(Right::Read, &table))?;
    api.node.auth.charge(principal, 0)?;
    let scan = Scan {
        prefix: parameters.prefix()?,
        from: bytes("from", &parameters.from, &parameters.from_base64)?.unwrap_or_default(),
        to: bytes("to", &parameters.to, &parameters.to_base64)?,
        is_reversed: parameters.reverse,
        routing_key: parameters.routing_key.clone().map(Bytes::from),
        limit: parameters.limit.unwrap_or(LIMIT_DEFAULT),
        detail: if parameters.keys_only { ScanDetail::Keys } else { ScanDetail::Rows },
        view: if parameters.live { ScanView::Live } else { ScanView::NewSnapshot },
        lease: parameters.lease.unwrap_or_default(),
        ..Scan::new(table)
    };
    // These ask for one page at a time. A merge needs memory too, which waiting walks must not take.
    let is_serial = scan.routing_key.is_some() || scan.is_merged(&api.node.view.map().catalog);
    let bytes = if is_serial { 2 * limits::SCAN_BYTES } else { WALK_BYTES };
    let permit = api.reserve_task(principal, RequestCost::of(bytes));
    let permit = permit.inspect_err(crate::metrics::not_attempted)?;
    Ok((api.forwarder.client().with_timeout(parameters.timeout()), scan, permit))
}

/// A scan changes nothing, so its outcome is never unknown.
fn failure(error: Error) -> HttpError {
    match error {
        Error::NotAttempted(why) => why.into(),
        _ => NotAttempted::Unavailable { partition: None }.into(),
    }
}

fn row(ScannedRow { key, routing_key, row, value_bytes }: ScannedRow, keys_only: bool) -> Value {
    let mut fields = tables::row(row);
    fields["key"] = json!(JsonBytes(key));
    fields["routing_key"] = json!(routing_key.map(JsonBytes));
    fields["value_bytes"] = json!(value_bytes);
    if keys_only {
        fields["value"] = Value::Null;
    }
    fields
}
