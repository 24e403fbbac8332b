//! The route that lists a table's secondary indexes. A look-up is a [scan](super::scans) that names one.

use axum::Extension;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::response::Response as HttpResponse;
use kore_control::{Permission, Right};
use kore_model::Name;
use kore_wire::json::indexes::JsonIndex;
use serde_json::json;

use super::error::HttpError;
use super::scans::failure;
use super::{GatewayState, json_response};
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

/// The memory that a list reserves, for the answers of the nodes.
const LIST_BYTES: usize = 1 << 20;

pub async fn list(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    table: Result<Path<Name>, PathRejection>,
) -> Result<HttpResponse, HttpError> {
    let (api, Path(table)) = (gateway.api()?, table?);
    api.node.auth.authorize(&principal, Permission::table(Right::Read, &table))?;
    api.node.auth.charge(&principal, 0)?;
    let _permit = api.reserve_task(&principal, RequestCost::of(LIST_BYTES))?;
    let indexes = api.forwarder.client().indexes(Some(&table)).await.map_err(failure)?;
    let indexes = Vec::from_iter(indexes.into_iter().map(JsonIndex::from));
    Ok(json_response(&json!({ "indexes": indexes })))
}
