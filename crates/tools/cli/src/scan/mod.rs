//! The verbs of `kore table` that take many rows: `scan`, `count`, `export` and `import`.

mod import;

use std::fmt;
use std::time::Duration;

use kore_client::{Client, ScanCursor, TablePage, TableSize};
use kore_model::{Name, Scan, ScanDetail, ScannedRow, Version, limits};
use serde::Serialize;

use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::failure::{Failure, Kind};
use crate::output::{Output, Time, columns, count, note, or_dash};

/// A person reads one page before asking for the next.
const BROWSING_LEASE: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a page of rows. All pages are of one instant, and in key order if the table is ordered
    #[command(after_help = "\
Examples:
  kore table scan orders --prefix order/ --limit 20
  kore table scan orders --from order/2 --to order/9 --reverse
  kore table scan accounts --routing-key merchant/3 --keys-only")]
    Scan {
        #[command(flatten)]
        rows: Selection,
        /// Show the size of each value, and not the value
        #[arg(long)]
        keys_only: bool,
        /// The most rows to list
        #[arg(long, value_name = "N", default_value_t = 100)]
        #[arg(value_parser = clap::value_parser!(u32).range(1..=limits::SCAN_ROWS as i64))]
        limit: u32,
        /// Go on from where an earlier scan stopped
        #[arg(long)]
        cursor: Option<ScanCursor>,
    },
    /// Count rows, and the bytes that they take, as of one instant
    #[command(after_help = "Example:\n  kore table count orders --prefix order/")]
    Count(Selection),
    /// Print every row as a line of JSON, as of one instant
    #[command(after_help = "Example:\n  kore table export orders")]
    Export(Selection),
    /// Put the rows of an export, or of a JSON or CSV file, into a table, replacing any with the same keys
    #[command(after_help = "\
Examples:
  kore table import orders-copy orders.jsonl
  kore table import orders orders.csv.gz --key id --key-prefix order/ --if-absent")]
    Import(import::Import),
}

#[derive(clap::Args)]
pub struct Selection {
    table: Name,
    /// Only the keys that begin with this
    #[arg(long)]
    prefix: Option<JsonBytes>,
    /// Only the keys from this one on, even with --reverse
    #[arg(long, value_name = "KEY")]
    from: Option<JsonBytes>,
    /// Only the keys below this one
    #[arg(long, value_name = "KEY")]
    to: Option<JsonBytes>,
    /// Begin with the highest key
    #[arg(long)]
    reverse: bool,
    /// Only the keys with this routing key, which are all on one partition
    #[arg(long, value_name = "KEY")]
    routing_key: Option<JsonBytes>,
    /// Read each row as it then is, and take no snapshot. That may show part of a batch, but it
    /// never expires
    #[arg(long)]
    live: bool,
    /// How long the snapshot lasts while no page is read, from 10s to 10m [default: 5m for scan,
    /// 1m for export]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "live")]
    lease: Option<Duration>,
}

#[derive(Serialize)]
struct Page {
    rows: Vec<Line>,
    /// It is `None` on the last page.
    cursor: Option<String>,
}

/// One row, in a page or in an export.
#[derive(Serialize)]
pub struct Line {
    key: JsonBytes,
    #[serde(skip_serializing_if = "Option::is_none")]
    routing_key: Option<JsonBytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<JsonBytes>,
    value_bytes: u32,
    version: Version,
    expires: Option<Time>,
}

#[derive(Serialize)]
struct Size {
    rows: u64,
    stored_bytes: u64,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        match self {
            Self::Scan { mut rows, keys_only, limit, cursor } => {
                rows.lease.get_or_insert(BROWSING_LEASE);
                let detail = if keys_only { ScanDetail::Keys } else { ScanDetail::Rows };
                let (scan, mut lines) = (rows.into_scan().with_detail(detail), Vec::new());
                let mut cursor = Some(cursor.unwrap_or_default());
                while let Some(from) = cursor.take_if(|_| lines.len() < limit as usize) {
                    let scan = Scan { limit: limit - lines.len() as u32, ..scan.clone() };
                    let TablePage { rows, next, .. } = client.scan_page(&scan, from).await?;
                    lines.extend(rows.into_iter().map(|row| Line::new(row, !keys_only)));
                    cursor = next;
                }
                let page = Page { rows: lines, cursor: cursor.map(|it| it.to_string()) };
                output.print(&page)?;
                if let Some(cursor) = page.cursor.filter(|_| !output.json) {
                    note(format!("There may be more. To go on, add --cursor {cursor}"));
                }
                Ok(())
            }
            Self::Count(rows) => {
                let TableSize { rows, stored_bytes } = client.count(&rows.into_scan()).await?;
                Ok(output.print(&Size { rows, stored_bytes })?)
            }
            Self::Export(rows) => {
                export(&client, &rows.into_scan()).await.map_err(Failure::of_export)
            }
            Self::Import(import) => import.run(&client, output).await,
        }
    }
}

async fn export(client: &Client, scan: &Scan) -> Result<(), Failure> {
    let (mut cursor, mut exported) = (Some(ScanCursor::default()), 0);
    while let Some(from) = cursor {
        let TablePage { rows, next, are_expiries_in_doubt } = client.scan_page(scan, from).await?;
        if are_expiries_in_doubt {
            let why =
                "cluster time is in doubt, so an import could end the rows that have a TTL early";
            return Err(Failure::new(Kind::NotAttempted, why)
                .advise("Correct the clocks, or accept them: see `kore cluster status`."));
        }
        (cursor, exported) = (next, exported + rows.len());
        for row in rows {
            Output { json: true }.print(&Line::new(row, true))?;
        }
    }
    note(format!("Exported {}.", count(exported, "row")));
    Ok(())
}

impl Selection {
    fn into_scan(self) -> Scan {
        let scan = Scan::new(self.table).with_prefix(self.prefix.unwrap_or_default());
        let scan = scan.with_lease(self.lease.unwrap_or_default());
        let scan = scan.from_key(self.from.unwrap_or_default());
        let scan = Scan { to: self.to.map(Into::into), is_reversed: self.reverse, ..scan };
        let scan = Scan { routing_key: self.routing_key.map(Into::into), ..scan };
        if self.live { scan.live() } else { scan }
    }
}

impl Line {
    pub fn new(
        ScannedRow { key, routing_key, row, value_bytes }: ScannedRow,
        has_value: bool,
    ) -> Self {
        Self {
            key: JsonBytes(key),
            routing_key: routing_key.map(JsonBytes),
            value: has_value.then_some(JsonBytes(row.value)),
            value_bytes,
            version: row.version,
            expires: row.expires.map(Time),
        }
    }

    fn cells(&self) -> [String; 6] {
        [
            self.key.to_string(),
            or_dash(self.routing_key.as_ref()),
            self.version.to_string(),
            or_dash(self.expires),
            self.value_bytes.to_string(),
            or_dash(self.value.as_ref()),
        ]
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.cells().join("  "))
    }
}

impl fmt::Display for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = ["KEY", "ROUTING KEY", "VERSION", "EXPIRES", "BYTES", "VALUE"];
        columns(f, heading, self.rows.iter().map(Line::cells))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}, stored in {} bytes", count(self.rows as usize, "row"), self.stored_bytes)
    }
}
