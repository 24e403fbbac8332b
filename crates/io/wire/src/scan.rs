//! Translates a scan and its page, and the steps of a table snapshot.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Invalid, PartitionId, Scan, ScanDetail, ScanPage, ScanView, ScannedRow, SnapshotId,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::field::{each, required, try_each};
use crate::pb::scan::{Detail, View};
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
        let Scan { table, partition, prefix, routing_key, cursor, limit, detail, view, lease } =
            scan;
        let detail = match detail {
            ScanDetail::Rows => Detail::Rows,
            ScanDetail::Keys => Detail::Keys,
            ScanDetail::Count => Detail::Count,
        };
        let view = match view {
            ScanView::NewSnapshot => Some(View::NewSnapshot(Unit {})),
            ScanView::NewPartitionSnapshot => Some(View::NewPartitionSnapshot(Unit {})),
            ScanView::Snapshot(id) => Some(View::Snapshot(id.0)),
            ScanView::Live => None,
        };
        let (table, partition, detail) = (table.into(), partition.0, detail.into());
        let lease_ms = lease.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        Self { table, partition, prefix, routing_key, cursor, limit, detail, view, lease_ms }
    }
}

impl TryFrom<pb::Scan> for Scan {
    type Error = Invalid;

    fn try_from(scan: pb::Scan) -> Result<Self, Invalid> {
        let pb::Scan {
            table,
            partition,
            prefix,
            routing_key,
            cursor,
            limit,
            detail,
            view,
            lease_ms,
        } = scan;
        let detail = match required(Detail::try_from(detail).ok(), "a scan's detail")? {
            Detail::Rows => ScanDetail::Rows,
            Detail::Keys => ScanDetail::Keys,
            Detail::Count => ScanDetail::Count,
        };
        let view = match view {
            Some(View::NewSnapshot(_)) => ScanView::NewSnapshot,
            Some(View::NewPartitionSnapshot(_)) => ScanView::NewPartitionSnapshot,
            Some(View::Snapshot(id)) => ScanView::Snapshot(SnapshotId(id)),
            None => ScanView::Live,
        };
        let (table, partition) = (table.into(), PartitionId(partition));
        let lease = Duration::from_millis(lease_ms.into());
        Ok(Self { table, partition, prefix, routing_key, cursor, limit, detail, view, lease })
    }
}

impl From<ScanPage> for pb::ScanPage {
    fn from(page: ScanPage) -> Self {
        Self {
            rows: each(page.rows),
            count: page.count,
            stored_bytes: page.stored_bytes,
            cursor: page.cursor,
            done: page.is_done,
            expiries_in_doubt: page.are_expiries_in_doubt,
            snapshot: page.snapshot.map(|id| id.0),
        }
    }
}

impl TryFrom<pb::ScanPage> for ScanPage {
    type Error = Invalid;

    fn try_from(page: pb::ScanPage) -> Result<Self, Invalid> {
        let pb::ScanPage { rows, count, stored_bytes, cursor, done, expiries_in_doubt, snapshot } =
            page;
        Ok(Self {
            rows: try_each(rows)?,
            count,
            stored_bytes,
            cursor,
            is_done: done,
            are_expiries_in_doubt: expiries_in_doubt,
            snapshot: snapshot.map(SnapshotId),
            is_renewal_due: false,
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
