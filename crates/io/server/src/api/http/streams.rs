//! The routes that read streams: a page of one partition, or a tail of many as lines of JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{BoxStream, SelectAll};
use futures::{StreamExt, stream};
use kore_control::{ClusterMap, Permission, Right};
use kore_model::group::StreamPartitionRef;
use kore_model::{Header, Name, Offset, StreamId, StreamPartition, limits};
use kore_records::{DecodeError, Record};
use kore_wire::json::data::JsonBytes;
use kore_wire::json::document::EventHeader;
use kore_wire::json::duration;
use kore_wire::{Fetch, Page, Push, ReadPosition, Start, TailRequest, TailRole};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::error::{HttpError, malformed};
use super::{GatewayState, json_response, rfc3339};
use crate::api::offset_bounds::HighestOffsets;
use crate::fanout::Fanout;
use crate::fanout::fetch::not_attempted;
use crate::fanout::subscription::find_stream;
use crate::fanout::tail::doubt_own_map;
use crate::peer::forwarder::LOOK_UP_TIMEOUT;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

pub const EVENTS_DEFAULT: usize = 100;
pub const EVENTS_MAX: usize = 10_000;
/// An idle tail sends an empty line this often, to keep proxies open and to notice a reader that
/// left.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
/// How long a resumed tail waits to hear where its partitions end.
const END_TIMEOUT: Duration = Duration::from_secs(5);

/// The query parameters of a request for a page.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageParameters {
    from: Option<String>,
    limit: Option<usize>,
    stream_id: Option<StreamId>,
    #[serde(default, deserialize_with = "duration::optional")]
    wait: Option<Duration>,
}

/// In a tail's list of partitions, all that are not named.
const OTHERS: &str = "*";

/// The query parameters of a request for a tail.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TailParameters {
    from: Option<String>,
    /// `3,4` for two partitions, or `3:120,4:77` to say where to resume each. An item `*` adds
    /// all other partitions, from their first events.
    partitions: Option<String>,
    /// From a `start` line. The tail is refused if the name is now another stream's.
    stream_id: Option<StreamId>,
}

#[derive(Serialize)]
pub struct EventJson {
    partition: StreamPartition,
    pub offset: Offset,
    time: String,
    key: Option<JsonBytes>,
    value: Option<JsonBytes>,
    headers: Vec<EventHeader>,
}

impl EventJson {
    pub fn has_key(&self, key: &[u8]) -> bool {
        self.key.as_ref().is_some_and(|it| it.0 == key)
    }
}

/// One line of a tail.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line {
    /// Comes before a partition's first event, so that a reader can resume without having seen one.
    Start {
        partition: StreamPartition,
        offset: Offset,
        stream_id: StreamId,
    },
    Event(EventJson),
    /// The last line.
    Error(Value),
}

/// Turns a subscription's pushes into lines.
struct TailEncoder {
    stream_id: StreamId,
    started: BTreeSet<StreamPartition>,
    last_sent: Instant,
    has_ended: bool,
}

/// Lists the streams that the caller may read.
pub async fn list(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
) -> Result<Response, HttpError> {
    let api = gateway.api()?;
    api.node.auth.charge(&principal, 0)?;
    let (map, mut streams) = (api.node.current_map().await?, Vec::new());
    for (name, stream) in &map.catalog.streams {
        if api.node.auth.allows(&principal, Permission::stream(Right::Read, name)) {
            streams.push(json!({ "name": name, "partitions": stream.partitions }));
        }
    }
    Ok(json_response(&json!({ "streams": streams })))
}

pub async fn page(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    path: Result<Path<(Name, StreamPartition)>, PathRejection>,
    parameters: Result<Query<PageParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    #[derive(Serialize)]
    struct PageJson {
        first_offset: Offset,
        next_offset: Offset,
        end_offset: Offset,
        stream_id: StreamId,
        events: Vec<EventJson>,
    }

    let (api, Path((stream, partition))) = (gateway.api()?, path?);
    let Query(parameters) = parameters?;
    let (start, PageParameters { limit, wait, stream_id, .. }) = (parameters.start()?, parameters);
    let wait = wait.unwrap_or_default().min(limits::TIMEOUT);
    let permit = api.reserve_task(&principal, RequestCost::of(stream.len()))?;
    api.node.auth.authorize(&principal, Permission::stream(Right::Read, &stream))?;
    let find = |map: &Arc<ClusterMap>| find_stream(map, &stream, stream_id);
    let stream_id = api.forwarder.look_up(LOOK_UP_TIMEOUT, false, find).await?;
    // A fetch's own end does not wait for the changes of batches that have been acknowledged.
    let start = match start {
        Start::End => {
            let end = api.forwarder.client().end_offset(stream.clone(), partition).await;
            Start::Offset(end.map_err(|error| not_attempted(error, None))?)
        }
        start => start,
    };
    let fetch = Fetch { wait, stream_id: Some(stream_id), ..Fetch::new(stream, partition, start) };
    let page = api.fetch(&principal, fetch, permit).await?;
    let limit = limit.unwrap_or(EVENTS_DEFAULT).clamp(1, EVENTS_MAX);
    let events = events_of(&page).take(limit).collect::<Result<Vec<_>, _>>()?;
    let next_offset = events.get(limit - 1).map_or(page.next, |last| Offset(last.offset.0 + 1));
    let (first_offset, end_offset) = (page.first, page.end);
    let page = PageJson { first_offset, next_offset, end_offset, stream_id, events };
    Ok(json_response(&page))
}

pub async fn tail(
    State(gateway): GatewayState,
    Extension(principal): Extension<Principal>,
    path: Result<Path<Name>, PathRejection>,
    parameters: Result<Query<TailParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let (api, Path(name), Query(parameters)) = (gateway.api()?.clone(), path?, parameters?);
    // Authorize first, or the response would tell any caller whether the stream exists.
    api.node.auth.authorize(&principal, Permission::stream(Right::Read, &name))?;
    let ReadPosition { partition: last, start } =
        *parameters.positions(1)?.last().expect("a tail has a partition");
    // A partition that a stale map lacks would be taken for a new one, and read from its first event.
    if parameters.partitions.is_none() && start != Start::OLDEST {
        api.node.current_map().await?;
    }
    let find = |map: &Arc<ClusterMap>| {
        find_stream(map, &name, parameters.stream_id)?;
        let stream = *map.catalog.stream(&name)?;
        map.catalog.cluster_partition(&stream, last).map(|_| stream)
    };
    let found = api.forwarder.look_up(LOOK_UP_TIMEOUT, false, find).await?;
    let from = parameters.positions(found.partitions)?;
    let (stream_id, of) = (Some(found.id), name.clone());
    let request =
        TailRequest { stream: name, stream_id, from, decoded: false, role: TailRole::Any };
    let mut pushes = doubt_own_map(api.fanout.tail(&principal, request.clone()).await);
    // If the first push stops a partition, the response can still have an error's status code.
    let first = pushes.next().await.unwrap_or_default();
    if let Some(stop) = first.stops.first() {
        return Err(HttpError::from(stop.reason.clone()).with("partition", stop.partition));
    }
    // With no ID, only an offset past the end shows that the reader was in an earlier stream of this name.
    if parameters.stream_id.is_none() {
        let mut resumed = HighestOffsets::default();
        for &ReadPosition { partition, start } in &request.from {
            let is_seen =
                |at| first.pages.iter().any(|it| it.partition == partition && at <= it.end);
            if let Start::Offset(at) = start
                && !is_seen(at)
            {
                resumed.add(StreamPartitionRef { stream: of.clone(), partition }, at);
            }
        }
        api.check_ends(resumed, END_TIMEOUT).await?;
    }
    let (started, last_sent) = (BTreeSet::new(), Instant::now());
    let encoder = TailEncoder { stream_id: found.id, started, last_sent, has_ended: false };
    let mut pushes = stream::iter([first]).chain(pushes).boxed();
    if parameters.is_whole() {
        pushes = with_new_partitions(api.fanout.clone(), principal, request, pushes);
    }
    let chunks = stream::unfold((pushes, encoder), async |(mut pushes, mut encoder)| {
        while !encoder.has_ended {
            let chunk = encoder.encode(pushes.next().await?);
            if !chunk.is_empty() {
                return Some((chunk, (pushes, encoder)));
            }
        }
        None
    });
    let chunks = chunks.map(io::Result::Ok);
    // By default nginx holds a response back until a buffer is full.
    let headers = [(CONTENT_TYPE.as_str(), "application/x-ndjson"), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

impl PageParameters {
    pub fn start(&self) -> Result<Start, HttpError> {
        parse_start(self.from.as_deref().unwrap_or("oldest"))
    }
}

/// Adds to a tail of a whole stream the partitions that the stream gains, each from its first event.
fn with_new_partitions(
    fanout: Arc<Fanout>,
    principal: Principal,
    request: TailRequest,
    pushes: BoxStream<'static, Push>,
) -> BoxStream<'static, Push> {
    let (count, all) = (request.from.len() as u32, stream::select_all([pushes]));
    let request = TailRequest { from: Vec::new(), ..request };
    let next = move |(count, mut all): (u32, SelectAll<BoxStream<'static, Push>>)| {
        let (fanout, principal, request) = (fanout.clone(), principal.clone(), request.clone());
        async move {
            let push = all.next().await?;
            if push.partitions > count {
                let from = ReadPosition::from_first_event(count..push.partitions);
                all.push(fanout.tail(&principal, TailRequest { from, ..request }).await);
            }
            let count = count.max(push.partitions);
            Some((push, (count, all)))
        }
    };
    stream::unfold((count, all), next).boxed()
}

impl TailParameters {
    /// Whether the tail is of every partition, and so also of those that the stream gains.
    fn is_whole(&self) -> bool {
        self.partitions.as_ref().is_none_or(|list| list.split(',').any(|item| item == OTHERS))
    }

    /// Returns the named partitions in order, whether they exist or not. A whole tail has all `count`.
    pub fn positions(&self, count: u32) -> Result<Vec<ReadPosition>, HttpError> {
        let start = parse_start(self.from.as_deref().unwrap_or("end"))?;
        let mut starts = BTreeMap::new();
        let items = self.partitions.iter().flat_map(|list| list.split(','));
        for item in items.filter(|&item| item != OTHERS) {
            let (partition, start) = match item.split_once(':') {
                Some((partition, own)) => (partition, parse_start(own)?),
                None => (item, start),
            };
            let partition: u32 = partition
                .parse()
                .map_err(|_| malformed("`partitions` is like `3,4` or `3:120,4:77`"))?;
            if starts.insert(partition, start).is_some() {
                return Err(malformed(format!("partition {partition} is named twice")));
            }
        }
        let others = if self.partitions.is_some() { Start::Offset(Offset(0)) } else { start };
        for partition in (0..count).filter(|_| self.is_whole()) {
            starts.entry(partition).or_insert(others);
        }
        let position =
            |(partition, start)| ReadPosition { partition: StreamPartition(partition), start };
        Ok(starts.into_iter().map(position).collect())
    }
}

impl TailEncoder {
    fn encode(&mut self, push: Push) -> Vec<u8> {
        let mut chunk = Vec::new();
        // One stopped partition ends the whole tail, or the reader might not notice that it lacks
        // one.
        if let Err(error) = self.put_push(push, &mut chunk) {
            put_line(&Line::Error(error.into_body()), &mut chunk);
            self.has_ended = true;
        }
        if chunk.is_empty() && self.last_sent.elapsed() > KEEP_ALIVE {
            chunk.push(b'\n');
        }
        if !chunk.is_empty() {
            self.last_sent = Instant::now();
        }
        chunk
    }

    fn put_push(
        &mut self,
        Push { pages, stops, .. }: Push,
        chunk: &mut Vec<u8>,
    ) -> Result<(), HttpError> {
        for page in pages {
            if self.started.insert(page.partition) {
                let (partition, offset, stream_id) = (page.partition, page.first, self.stream_id);
                put_line(&Line::Start { partition, offset, stream_id }, chunk);
            }
            for event in events_of(&page) {
                put_line(&Line::Event(event?), chunk);
            }
        }
        match stops.into_iter().next() {
            Some(stop) => Err(HttpError::from(stop.reason).with("partition", stop.partition)),
            None => Ok(()),
        }
    }
}

fn put_line(line: &Line, chunk: &mut Vec<u8>) {
    serde_json::to_writer(&mut *chunk, line).expect("it is plain data");
    chunk.push(b'\n');
}

pub fn events_of(page: &Page) -> impl Iterator<Item = Result<EventJson, HttpError>> {
    let damaged = |why: DecodeError| {
        HttpError::not_attempted(StatusCode::INTERNAL_SERVER_ERROR, "damaged", why)
    };
    page.records().map(move |record| {
        let Record { offset, time, event } = record.map_err(damaged)?;
        let header = |Header { name, value }| EventHeader { name, value: value.map(JsonBytes) };
        Ok(EventJson {
            partition: page.partition,
            offset,
            time: rfc3339(time),
            key: event.key.map(JsonBytes),
            value: event.value.map(JsonBytes),
            headers: event.headers.into_iter().map(header).collect(),
        })
    })
}

pub fn parse_start(text: &str) -> Result<Start, HttpError> {
    let start = match text {
        "oldest" => Some(Start::OLDEST),
        "end" => Some(Start::End),
        _ => text.parse().ok().map(|offset| Start::Offset(Offset(offset))),
    };
    let start = start.or_else(|| kore_wire::parse_time(text).map(Start::Time));
    start.ok_or_else(|| malformed("`from` is an offset, `oldest`, `end` or a time in RFC 3339"))
}
