//! The routes that list, count and add up a table's rows. The node walks the partitions for the caller.

use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::Response as HttpResponse;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use kore_client::{Client, Error, ScanCursor, TablePage, TableSize};
use kore_control::{Permission, Right};
use kore_model::query::{self, Predicate};
use kore_model::{Name, NotAttempted, Scan, ScanDetail, ScanView, ScannedRow, Version, limits};
use kore_wire::DEFAULT_TIMEOUT;
use kore_wire::json::data::JsonBytes;
use kore_wire::json::duration;
use kore_wire::json::totals::JsonTotals;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::error::{HttpError, malformed};
use super::{GatewayState, json_response, rfc3339};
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
    #[serde(rename = "where")]
    filter: Option<String>,
    select: Option<String>,
    sum: Option<String>,
    index: Option<Name>,
}

/// The body of a page. It is written as it is, because to build a tree of it would take longer than the scan.
#[derive(Serialize)]
struct Page {
    cursor: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    expiries_in_doubt: bool,
    rows: Vec<ListedRow>,
}

#[derive(Serialize)]
struct ListedRow {
    expires: Option<String>,
    key: JsonBytes,
    routing_key: Option<JsonBytes>,
    value: Option<JsonBytes>,
    value_bytes: u32,
    version: Version,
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
    let rows = rows.into_iter().map(|it| ListedRow::new(it, parameters.keys_only)).collect();
    let cursor = next.map(|it| it.to_string());
    Ok(json_response(&Page { cursor, expiries_in_doubt: are_expiries_in_doubt, rows }))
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
    let count = async {
        if !scan.query.is_empty() {
            return Ok(json!(JsonTotals::new(&scan.query.sums, client.totals(&scan, &[]).await?)));
        }
        let TableSize { rows, stored_bytes } = client.count(&scan).await?;
        Ok(json!({ "rows": rows, "stored_bytes": stored_bytes }))
    };
    let counted = tokio::time::timeout(parameters.timeout(), count).await;
    let late = NotAttempted::Unavailable { partition: None };
    Ok(json_response(&counted.map_err(|_| late)?.map_err(failure)?))
}

impl ScanParameters {
    pub fn prefix(&self) -> Result<Bytes, HttpError> {
        Ok(bytes("prefix", &self.prefix, &self.prefix_base64)?.unwrap_or_default())
    }

    pub fn cursor(&self) -> Result<ScanCursor, HttpError> {
        Ok(self.cursor.as_deref().map(str::parse).transpose()?.unwrap_or_default())
    }

    pub fn query(&self) -> Result<query::Query, HttpError> {
        let paths = |list: &Option<String>| {
            list.iter().flat_map(|it| it.split(',')).map(Into::into).collect()
        };
        let filter =
            self.filter.as_deref().map(Predicate::parse_all).transpose()?.unwrap_or_default();
        let (select, sums) = (paths(&self.select), paths(&self.sum));
        Ok(query::Query { filter, select, sums, index: self.index.clone() })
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
        query: parameters.query()?,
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
pub fn failure(error: Error) -> HttpError {
    match error {
        Error::NotAttempted(why) => why.into(),
        _ => NotAttempted::Unavailable { partition: None }.into(),
    }
}

impl ListedRow {
    fn new(ScannedRow { key, routing_key, row, value_bytes }: ScannedRow, keys_only: bool) -> Self {
        Self {
            expires: row.expires.map(rfc3339),
            key: JsonBytes(key),
            routing_key: routing_key.map(JsonBytes),
            value: (!keys_only).then_some(JsonBytes(row.value)),
            value_bytes,
            version: row.version,
        }
    }
}
