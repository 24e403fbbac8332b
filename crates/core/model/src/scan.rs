//! One page of a scan of a table. See `docs/tables.md`.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::query::{Predicate, Query, Totals};
use crate::{Catalog, Invalid, Name, PartitionId, Row, SnapshotId, limits, unqualify};

/// Asks for a table's rows, in order of key and then of routing key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub table: Name,
    pub partition: PartitionId,
    /// Only the keys whose [`crate::Key::bytes`] begin with this.
    pub prefix: Bytes,
    /// Only the keys from this one on, whichever way the scan goes.
    pub from: Bytes,
    /// Only the keys below this one.
    pub to: Option<Bytes>,
    /// Whether the highest key comes first.
    pub is_reversed: bool,
    pub span: ScanSpan,
    /// If set, only the keys with this routing key. Otherwise all keys, with one or without.
    pub routing_key: Option<Bytes>,
    /// Empty for the first page, and then the previous page's [`ScanPage::cursor`].
    pub cursor: Bytes,
    /// The most rows to return, up to [`crate::limits::SCAN_ROWS`]. 0 stands for that maximum.
    pub limit: u32,
    pub detail: ScanDetail,
    pub view: ScanView,
    /// How long a new snapshot lasts while none of its pages is read, up to
    /// [`limits::SNAPSHOT_LEASE_MAX`]. Zero stands for the default.
    pub lease: Duration,
    pub query: Query,
}

/// A key's bytes and its routing key, by which a scan is ordered.
pub type ScanPosition<'a> = (&'a [u8], Option<&'a [u8]>);

/// The partitions whose rows a page has, in one order. With a routing key it is always one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanSpan {
    /// The table if it is ordered, or if the scan has a bound or is reversed. Otherwise the partition.
    #[default]
    Automatic,
    Partition,
    /// The partitions that share a Raft group with the scan's.
    RaftGroup,
    /// All partitions, unless it only counts. The scan must name partition 0.
    Table,
}

/// The instant whose rows a page shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanView {
    /// Takes a snapshot of all the partitions on which the scan can match a row, and reads the
    /// first page. Without a routing key, that is a page of partition 0.
    #[default]
    NewSnapshot,
    /// The same for this partition alone.
    NewPartitionSnapshot,
    /// The snapshot that an earlier page named.
    Snapshot(SnapshotId),
    /// Each row as it is when its page is read. A live scan may show one write of a batch and not
    /// another, even in one page. It holds nothing on any node, so its cursor never expires.
    Live,
}

/// How much a scan returns of each row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScanDetail {
    #[default]
    Rows,
    /// Everything but the value, which is left empty.
    Keys,
    /// No rows, but only their count and size.
    Count,
    /// No rows, but only the [`Totals`] of the scan's query.
    Totals,
}

/// The response to a [`Scan`]. It may be empty and yet not be the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    pub rows: Vec<ScannedRow>,
    /// How many rows the page covers.
    pub count: u64,
    /// The size of those rows as stored, which is a little more than their keys and values.
    pub stored_bytes: u64,
    /// Where the next page begins. It is valid at any leader.
    pub cursor: Bytes,
    /// The [`Scan::digest`] of the scan that the cursor continues.
    pub scan_digest: u32,
    /// Whether the partition has no more rows that match.
    pub is_done: bool,
    /// Whether it is of [`ScanSpan::Table`]. Its cursor and its end are then those of the whole scan,
    /// and `stored_bytes` is 0.
    pub is_merged: bool,
    /// Whether the times at which these rows expire may be far from the true ones, because a stop is
    /// in doubt or cluster time is not following the wall clocks. A copy by those times could end early.
    pub are_expiries_in_doubt: bool,
    /// The snapshot that the later pages must name. It is `None` if the scan is live, and may be if
    /// this page is all of it.
    pub snapshot: Option<SnapshotId>,
    /// Tells the leader's own node to renew the snapshot's lease on all partitions. No client gets it.
    pub is_renewal_due: bool,
    /// For [`ScanDetail::Totals`]. The last merged page has those of the whole scan, and the earlier
    /// ones have none. Any other page has those of its own rows.
    pub totals: Option<Totals>,
    /// Whether the totals begin again with this page, because its cursor was another replica's.
    pub is_restarted: bool,
    /// For one Raft group's part of a [look-up](crate::LookUp).
    pub index_stamp: Option<crate::IndexStamp>,
}

/// A row with its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedRow {
    pub key: Bytes,
    pub routing_key: Option<Bytes>,
    pub row: Row,
    /// The size of the value, or of its selected fields, even if the value is left out.
    pub value_bytes: u32,
}

impl ScannedRow {
    pub fn position(&self) -> ScanPosition<'_> {
        (&self.key, self.routing_key.as_deref())
    }

    /// The [`Scan::cursor`] that goes on after this row.
    pub fn cursor(&self) -> Bytes {
        crate::routing::qualify(self.routing_key.as_deref(), &self.key).unwrap_or(self.key.clone())
    }
}

impl Scan {
    /// A scan of every row of the table on partition 0.
    pub fn new(table: impl Into<Name>) -> Self {
        Self { table: table.into(), ..Self::default() }
    }

    pub fn with_prefix(self, prefix: impl Into<Bytes>) -> Self {
        Self { prefix: prefix.into(), ..self }
    }

    /// Sets [`Self::from`](#structfield.from).
    pub fn from_key(self, key: impl Into<Bytes>) -> Self {
        Self { from: key.into(), ..self }
    }

    /// Sets [`Self::to`].
    pub fn below_key(self, key: impl Into<Bytes>) -> Self {
        Self { to: Some(key.into()), ..self }
    }

    pub fn reversed(self) -> Self {
        Self { is_reversed: true, ..self }
    }

    pub fn with_limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    pub fn routed_by(self, routing_key: impl Into<Bytes>) -> Self {
        Self { routing_key: Some(routing_key.into()), ..self }
    }

    pub fn with_detail(self, detail: ScanDetail) -> Self {
        Self { detail, ..self }
    }

    /// Only the rows for which this holds too.
    pub fn matching(mut self, predicate: Predicate) -> Self {
        self.query.filter.push(predicate);
        self
    }

    /// Makes it a look-up in this [index](Query::index). Each page is then of its own instant, and a
    /// cursor never expires.
    pub fn using_index(mut self, index: impl Into<Name>) -> Self {
        self.query.index = Some(index.into());
        self
    }

    /// Adds to [`Query::select`].
    pub fn selecting(mut self, paths: impl IntoIterator<Item: Into<String>>) -> Self {
        self.query.select.extend(paths.into_iter().map(Into::into));
        self
    }

    /// Chooses [`ScanView::Live`].
    pub fn live(self) -> Self {
        Self { view: ScanView::Live, ..self }
    }

    /// See [`Self::lease`].
    pub fn with_lease(self, lease: Duration) -> Self {
        Self { lease, ..self }
    }

    /// Stands for the keys that it selects, and their order. A cursor continues only a scan with the same digest.
    pub fn digest(&self) -> u32 {
        let Self { table, partition, prefix, from, to, is_reversed, span, routing_key, .. } = self;
        // A look-up's partition only chooses the node that merges it.
        let partition = if self.is_look_up() { &PartitionId(0) } else { partition };
        let seed = u64::from(partition.0) << 8 | (*span as u64) << 1 | u64::from(*is_reversed);
        let fields = [
            Some(table.as_bytes()),
            Some(prefix),
            Some(from),
            to.as_deref(),
            routing_key.as_deref(),
        ];
        let add = |seed: u64, field: Option<&[u8]>| {
            xxh3_64_with_seed(field.unwrap_or_default(), seed.wrapping_add(field.is_some().into()))
        };
        let Query { filter, select, sums, index } = &self.query;
        let filter = filter.iter().flat_map(|it| [&it.path, it.comparison.symbol(), &it.value]);
        let query =
            filter.chain(select.iter().chain(sums).map(String::as_str)).chain(index.as_deref());
        let query = query.chain((self.detail == ScanDetail::Totals).then_some("totals"));
        fields.into_iter().chain(query.map(|it| Some(it.as_bytes()))).fold(seed, add) as u32
    }

    /// Fails unless a cursor with this digest continues this scan.
    pub fn check_digest(&self, digest: u32) -> Result<(), Invalid> {
        let why = "that cursor is of another scan, so send it with its first page's table, prefix, \
                   bounds, direction, routing key and query";
        if digest == self.digest() { Ok(()) } else { Err(Invalid::Malformed(why.into())) }
    }

    /// Whether it asks for a new snapshot of all partitions.
    pub fn needs_cut(&self) -> bool {
        self.view == ScanView::NewSnapshot && self.routing_key.is_none() && !self.is_look_up()
    }

    /// Whether it asks for a whole page of a [look-up](crate::LookUp), and not for one group's part.
    pub fn is_look_up(&self) -> bool {
        self.query.index.is_some() && self.span != ScanSpan::RaftGroup
    }

    /// The lease of the snapshot that it takes. A count does not wait for its caller between pages,
    /// so its default is the shortest.
    pub fn snapshot_lease(&self) -> Duration {
        match self.lease {
            Duration::ZERO if self.has_rows() => limits::SNAPSHOT_LEASE,
            lease => lease.max(limits::SNAPSHOT_LEASE_MIN),
        }
    }

    /// The most rows that one page may have.
    pub fn rows_max(&self) -> usize {
        match self.limit as usize {
            0 => limits::SCAN_ROWS,
            limit => limit.min(limits::SCAN_ROWS),
        }
    }

    /// Whether it only counts all the partition's rows, which needs no index and only one page.
    pub fn counts_whole_table(&self) -> bool {
        self.detail == ScanDetail::Count
            && self.prefix.is_empty()
            && !self.is_bounded()
            && self.span != ScanSpan::RaftGroup
            && self.routing_key.is_none()
            && self.cursor.is_empty()
    }

    /// Whether its pages are [merged](crate::PageMerge) from all Raft groups.
    pub fn is_merged(&self, catalog: &Catalog) -> bool {
        let wants_order = match self.span {
            ScanSpan::Automatic => {
                self.is_bounded() || self.is_reversed || catalog.is_ordered(&self.table)
            }
            span => span == ScanSpan::Table,
        };
        self.merges_totals()
            || self.is_look_up()
            || (wants_order && self.routing_key.is_none() && self.has_rows())
    }

    /// Whether it asks for the [totals of all partitions](crate::TotalsMerge).
    pub fn merges_totals(&self) -> bool {
        self.detail == ScanDetail::Totals
            && matches!(self.span, ScanSpan::Automatic | ScanSpan::Table)
    }

    fn has_rows(&self) -> bool {
        matches!(self.detail, ScanDetail::Rows | ScanDetail::Keys)
    }

    /// Which of two keys the scan returns first.
    pub fn compare(&self, a: ScanPosition, b: ScanPosition) -> std::cmp::Ordering {
        if self.is_reversed { b.cmp(&a) } else { a.cmp(&b) }
    }

    /// Whether the cursor has yet to reach this key.
    pub fn is_ahead(&self, key: ScanPosition) -> bool {
        self.cursor.is_empty() || self.compare(key, unqualify(&self.cursor)).is_gt()
    }

    pub fn is_bounded(&self) -> bool {
        !self.from.is_empty() || self.to.is_some()
    }

    /// Whether the scan asks for this key, wherever its cursor is.
    pub fn matches(&self, key: &[u8], routing_key: Option<&[u8]>) -> bool {
        // `memcmp` is slow on the dangling pointer of an empty slice.
        (self.prefix.is_empty() || key.starts_with(&self.prefix))
            && (self.from.is_empty() || key >= &self.from[..])
            && self.to.as_deref().is_none_or(|to| key < to)
            && self.routing_key.as_deref().is_none_or(|wanted| routing_key == Some(wanted))
    }
}
