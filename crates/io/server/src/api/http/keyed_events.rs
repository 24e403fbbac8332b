//! The route that finds a key's events. A stream has no index, so each request reads a bounded part
//! of it, and returns a cursor to the rest.

use axum::Extension;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::Response;
use kore_control::{Permission, Right};
use kore_model::{Name, Offset, StreamId, StreamPartition};
use kore_wire::{Fetch, Start};
use serde::Deserialize;
use serde_json::json;

use super::error::{HttpError, malformed};
use super::streams::{EVENTS_DEFAULT, EVENTS_MAX, events_of, parse_start};
use super::{GatewayState, json_response};
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

/// How many pages, of about 1 MiB, one request reads.
const PAGES_MAX: usize = 8;

/// The query parameters of a search.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchParameters {
    key: String,
    from: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    all_partitions: bool,
    /// `3` to begin partition 3, or `3:120` to resume it, and then a checksum. `0` alone is the start.
    cursor: Option<String>,
}

impl SearchParameters {
    pub fn cursor(&self, stream: StreamId) -> Result<(u32, Option<Offset>), HttpError> {
        let text = self.cursor.as_deref().unwrap_or("0");
        let cursor = text.split('.').next().unwrap_or_default();
        if text != "0" && text != self.sealed(stream, cursor) {
            return Err(malformed("`cursor` is from no page of this search"));
        }
        let (partition, offset) =
            cursor.split_once(':').map_or((cursor, None), |(left, right)| (left, Some(right)));
        let offset = offset.map(|it| it.parse().map(Offset)).transpose();
        partition.parse().ok().zip(offset.ok()).ok_or_else(|| malformed("`cursor` is from no page"))
    }

    /// Adds the checksum, without which a garbled cursor, or another search's, would skip events.
    fn sealed(&self, stream: StreamId, position: &str) -> String {
        let fields = format!("{position} {} {} {}", stream.0, self.all_partitions, self.key);
        format!("{position}.{:08x}", xxhash_rust::xxh3::xxh3_64(fields.as_bytes()) as u32)
    }
}

pub async fn search(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    path: Result<Path<Name>, PathRejection>,
    parameters: Result<Query<SearchParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let (api, Path(name)) = (gateway.api()?, path?);
    // Authorize first, or the response would tell any caller whether the stream exists.
    api.node.auth.authorize(&principal, Permission::stream(Right::Read, &name))?;
    let Query(parameters) = parameters?;
    let key = parameters.key.as_bytes();
    let from = parse_start(parameters.from.as_deref().unwrap_or("oldest"))?;
    let limit = parameters.limit.unwrap_or(EVENTS_DEFAULT).clamp(1, EVENTS_MAX);
    let _permit = api.reserve_task(&principal, RequestCost::of(name.len() + key.len()))?;

    let map = api.node.current_map().await?;
    let (catalog, stream) = (&map.catalog, map.catalog.stream(&name)?);
    let (resumed, offset) = parameters.cursor(stream.id)?;
    let is_whole = parameters.all_partitions || !catalog.knows_places_of(stream.id, key);
    let may_have_key = |it: &u32| is_whole || catalog.hashes_to(stream, key, StreamPartition(*it));
    let first_from = |first: u32| (first..stream.partitions).find(may_have_key);

    let mut at = first_from(resumed).map(|it| (it, offset.filter(|_| it == resumed)));
    let mut events = Vec::new();
    for _ in 0..PAGES_MAX {
        // Only one page's events are returned, so that a response is no larger than a read's.
        let Some((partition, offset)) = at.filter(|_| events.is_empty()) else { break };
        let start = offset.map_or(from, Start::Offset);
        let fetch = Fetch::new(name.clone(), StreamPartition(partition), start);
        let page =
            api.fanout.fetch(&principal, Fetch { wait: Default::default(), ..fetch }).await?;
        let found = events_of(&page).filter(|it| it.as_ref().map_or(true, |it| it.has_key(key)));
        events = found.take(limit).collect::<Result<_, _>>()?;
        let next = events.get(limit - 1).map_or(page.next, |last| Offset(last.offset.0 + 1));
        at = if next < page.end {
            Some((partition, Some(next)))
        } else {
            first_from(partition + 1).map(|it| (it, None))
        };
    }
    let cursor = at.map(|(partition, offset)| match offset {
        Some(Offset(offset)) => parameters.sealed(stream.id, &format!("{partition}:{offset}")),
        None => parameters.sealed(stream.id, &partition.to_string()),
    });
    Ok(json_response(&json!({ "events": events, "cursor": cursor, "all_partitions": is_whole })))
}
