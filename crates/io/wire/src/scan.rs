//! Translates a scan and its page.

use kore_model::{Invalid, PartitionId, Scan, ScanDetail, ScanPage, ScannedRow};

use crate::field::{each, required, try_each};
use crate::pb::{self, scan::Detail};

impl From<Scan> for pb::Scan {
    fn from(Scan { table, partition, prefix, routing_key, cursor, limit, detail }: Scan) -> Self {
        let detail = match detail {
            ScanDetail::Rows => Detail::Rows,
            ScanDetail::Keys => Detail::Keys,
            ScanDetail::Count => Detail::Count,
        };
        let (table, partition, detail) = (table.into(), partition.0, detail.into());
        Self { table, partition, prefix, routing_key, cursor, limit, detail }
    }
}

impl TryFrom<pb::Scan> for Scan {
    type Error = Invalid;

    fn try_from(scan: pb::Scan) -> Result<Self, Invalid> {
        let pb::Scan { table, partition, prefix, routing_key, cursor, limit, detail } = scan;
        let detail = match required(Detail::try_from(detail).ok(), "a scan's detail")? {
            Detail::Rows => ScanDetail::Rows,
            Detail::Keys => ScanDetail::Keys,
            Detail::Count => ScanDetail::Count,
        };
        let (table, partition) = (table.into(), PartitionId(partition));
        Ok(Self { table, partition, prefix, routing_key, cursor, limit, detail })
    }
}

impl From<ScanPage> for pb::ScanPage {
    fn from(page: ScanPage) -> Self {
        let ScanPage { rows, count, stored_bytes, cursor, is_done, are_expiries_in_doubt } = page;
        Self {
            rows: each(rows),
            count,
            stored_bytes,
            cursor,
            done: is_done,
            expiries_in_doubt: are_expiries_in_doubt,
        }
    }
}

impl TryFrom<pb::ScanPage> for ScanPage {
    type Error = Invalid;

    fn try_from(page: pb::ScanPage) -> Result<Self, Invalid> {
        let pb::ScanPage { rows, count, stored_bytes, cursor, done, expiries_in_doubt } = page;
        Ok(Self {
            rows: try_each(rows)?,
            count,
            stored_bytes,
            cursor,
            is_done: done,
            are_expiries_in_doubt: expiries_in_doubt,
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
