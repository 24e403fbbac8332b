//! Translates a scan and its page, and the steps of a table snapshot.

use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use kore_model::query::Query;
use kore_model::{
    Invalid, PartitionId, Scan, ScanDetail, ScanPage, ScanSpan, ScanView, ScannedRow, SnapshotId,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::field::{each, required, try_each};
use crate::pb::scan::{Detail, Span, View};
use crate::pb::{self, Unit};

/// Only nodes exchange a snapshot's steps and their answers, so these have the nodes' own encoding.
pub(crate) fn encode_step(step: &impl Serialize) -> Bytes {
    postcard::to_stdvec(step).expect("memory has no limit").into()
}

pub(crate) fn decode_step<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Invalid> {
    required(postcard::from_bytes(bytes).ok(), "a snapshot's step")
}

impl From<Scan> for pb::Scan {
    fn from(scan: Scan) -> Self {
        let detail = match scan.detail {
            ScanDetail::Rows if scan.query.is_empty() => Detail::Rows,
            ScanDetail::Keys if scan.query.is_empty() => Detail::Keys,
            ScanDetail::Rows => Detail::QueryRows,
            ScanDetail::Keys => Detail::QueryKeys,
            ScanDetail::Count => Detail::Count,
            ScanDetail::Totals => Detail::Totals,
        };
        let view = match scan.view {
            ScanView::NewSnapshot => Some(View::NewSnapshot(Unit {})),
            ScanView::NewPartitionSnapshot => Some(View::NewPartitionSnapshot(Unit {})),
            ScanView::Snapshot(id) => Some(View::Snapshot(id.0)),
            ScanView::Live => None,
        };
        let span = match scan.span {
            ScanSpan::Automatic => Span::Automatic,
            ScanSpan::Partition => Span::Partition,
            ScanSpan::RaftGroup => Span::RaftGroup,
            ScanSpan::Table => Span::Table,
        };
        let is_first = scan.cursor.is_empty();
        let cursor =
            if is_first { Bytes::new() } else { encode_cursor(&scan.cursor, scan.digest()) };
        Self {
            table: scan.table.into(),
            partition: scan.partition.0,
            prefix: scan.prefix,
            from_key: scan.from,
            to_key: scan.to,
            reverse: scan.is_reversed,
            span: span.into(),
            routing_key: scan.routing_key,
            cursor,
            continuation: String::new(),
            limit: scan.limit,
            detail: detail.into(),
            view,
            lease_ms: scan.lease.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX),
            query: (!scan.query.is_empty()).then(|| Box::new(scan.query.into())),
        }
    }
}

impl TryFrom<pb::Scan> for Scan {
    type Error = Invalid;

    fn try_from(mut scan: pb::Scan) -> Result<Self, Invalid> {
        if !scan.continuation.is_empty() {
            let snapshot;
            (scan.cursor, snapshot) =
                parse_continuation(&scan.continuation).ok_or_else(not_a_cursor)?;
            // A look-up keeps no snapshot, so all its pages have the view of the first.
            let is_look_up = scan.query.as_ref().is_some_and(|it| !it.index.is_empty());
            if !is_look_up && snapshot.is_some() != scan.view.is_some() {
                let why = "a scan must be live if and only if the one that gave its cursor was";
                return Err(Invalid::Malformed(why.into()));
            }
            scan.view = snapshot.map(|id| View::Snapshot(id.0)).or(scan.view);
        }
        let query = Query::try_from(scan.query.map(|it| *it).unwrap_or_default())?;
        let detail = match required(Detail::try_from(scan.detail).ok(), "a scan's detail")? {
            Detail::Rows | Detail::Keys | Detail::Count if !query.is_empty() => {
                let why = "a scan with a query must ask for the query's rows, keys or totals";
                return Err(Invalid::Malformed(why.into()));
            }
            Detail::Rows | Detail::QueryRows => ScanDetail::Rows,
            Detail::Keys | Detail::QueryKeys => ScanDetail::Keys,
            Detail::Count => ScanDetail::Count,
            Detail::Totals => ScanDetail::Totals,
        };
        let view = match scan.view {
            Some(View::NewSnapshot(_)) => ScanView::NewSnapshot,
            Some(View::NewPartitionSnapshot(_)) => ScanView::NewPartitionSnapshot,
            Some(View::Snapshot(id)) => ScanView::Snapshot(SnapshotId(id)),
            None => ScanView::Live,
        };
        let span = match required(Span::try_from(scan.span).ok(), "a scan's span")? {
            Span::Automatic => ScanSpan::Automatic,
            Span::Partition => ScanSpan::Partition,
            Span::RaftGroup => ScanSpan::RaftGroup,
            Span::Table => ScanSpan::Table,
        };
        let cursor = (!scan.cursor.is_empty()).then(|| decode_cursor(&scan.cursor));
        let (cursor, digest) = cursor.transpose()?.unzip();
        let scan = Self {
            table: scan.table.into(),
            partition: PartitionId(scan.partition),
            prefix: scan.prefix,
            from: scan.from_key,
            to: scan.to_key,
            is_reversed: scan.reverse,
            span,
            routing_key: scan.routing_key,
            cursor: cursor.unwrap_or_default(),
            limit: scan.limit,
            detail,
            view,
            lease: Duration::from_millis(scan.lease_ms.into()),
            query,
        };
        digest.map_or(Ok(()), |digest| scan.check_digest(digest))?;
        Ok(scan)
    }
}

/// A cursor on the wire is a position, its scan's digest, and a checksum of both.
fn encode_cursor(position: &[u8], digest: u32) -> Bytes {
    let checksum = murmur2::murmur2(position, digest);
    [position, &digest.to_be_bytes(), &checksum.to_be_bytes()].concat().into()
}

fn decode_cursor(cursor: &Bytes) -> Result<(Bytes, u32), Invalid> {
    let decode = || {
        let (position, &digest) = cursor.split_last_chunk::<4>()?.0.split_last_chunk()?;
        let digest = u32::from_be_bytes(digest);
        (encode_cursor(position, digest) == cursor).then(|| (cursor.slice_ref(position), digest))
    };
    decode().ok_or_else(not_a_cursor)
}

fn not_a_cursor() -> Invalid {
    Invalid::Malformed("that is not a scan's cursor".into())
}

/// Without its checksum, a garbled snapshot would pass for one that has expired.
fn continuation(cursor: &Bytes, snapshot: Option<SnapshotId>) -> String {
    let fields = encode_step(&(cursor, snapshot));
    BASE64_URL_SAFE_NO_PAD
        .encode([&fields[..], &murmur2::murmur2(&fields, 0).to_be_bytes()].concat())
}

fn parse_continuation(text: &str) -> Option<(Bytes, Option<SnapshotId>)> {
    let (cursor, snapshot) = decode_step(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()?;
    (continuation(&cursor, snapshot) == text).then_some((cursor, snapshot))
}

impl From<ScanPage> for pb::ScanPage {
    fn from(page: ScanPage) -> Self {
        let cursor = encode_cursor(&page.cursor, page.scan_digest);
        let next = (!page.is_done).then(|| continuation(&cursor, page.snapshot));
        Self {
            continuation: next.unwrap_or_default(),
            merged: page.is_merged,
            rows: each(page.rows),
            count: page.count,
            stored_bytes: page.stored_bytes,
            cursor,
            done: page.is_done,
            expiries_in_doubt: page.are_expiries_in_doubt,
            snapshot: page.snapshot.map(|id| id.0),
            totals: page.totals.map(Into::into),
            restarted: page.is_restarted,
            index_stamp: page.index_stamp.map(|it| encode_step(&it)).unwrap_or_default(),
        }
    }
}

impl TryFrom<pb::ScanPage> for ScanPage {
    type Error = Invalid;

    fn try_from(page: pb::ScanPage) -> Result<Self, Invalid> {
        let pb::ScanPage {
            rows,
            count,
            stored_bytes,
            cursor,
            done,
            expiries_in_doubt,
            snapshot,
            ..
        } = page;
        let (cursor, scan_digest) = decode_cursor(&cursor)?;
        Ok(Self {
            rows: try_each(rows)?,
            count,
            stored_bytes,
            cursor,
            scan_digest,
            is_done: done,
            is_merged: page.merged,
            are_expiries_in_doubt: expiries_in_doubt,
            snapshot: snapshot.map(SnapshotId),
            is_renewal_due: false,
            totals: page.totals.map(TryInto::try_into).transpose()?,
            is_restarted: page.restarted,
            index_stamp: (!page.index_stamp.is_empty())
                .then(|| decode_step(&page.index_stamp))
                .transpose()?,
        })
    }
}

impl From<ScannedRow> for pb::ScannedRow {
    fn from(ScannedRow { key, routing_key, row, value_bytes }: ScannedRow) -> Self {
        Self { key, routing_key, row: pb::ReadResult::from(Some(row)).row, value_bytes }
    }
}

impl TryFrom<pb::ScannedRow> for ScannedRow {
    type Error = Invalid;

    fn try_from(scanned: pb::ScannedRow) -> Result<Self, Invalid> {
        let pb::ScannedRow { key, routing_key, row, value_bytes } = scanned;
        let row = required(pb::ReadResult { row }.into(), "a scanned row")?;
        Ok(Self { key, routing_key, row, value_bytes })
    }
}
