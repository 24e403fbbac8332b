//! The verbs of `kore table` that take many rows: `scan`, `count`, `sum`, `export` and `import`.

mod import;

use std::fmt;
use std::time::Duration;

use futures::TryStreamExt;
use kore_client::{Client, Predicate, Query, ScanCursor, TablePage, TableSize};
use kore_model::{Name, Scan, ScanDetail, ScannedRow, Version, limits};
use kore_wire::json::totals::{JsonSum, JsonTotals};
use serde::Serialize;

use crate::connection::Connection;
use crate::data::JsonBytes;
use crate::failure::{Failure, Kind};
use crate::output::{Output, Rendered, Time, columns, count, note, or_dash};

/// A person reads one page before asking for the next.
const BROWSING_LEASE: Duration = Duration::from_secs(300);
/// How many pages of an export are turned into text at once, each on a thread.
const RENDERERS: usize = 4;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List a page of rows. All pages are of one instant, and in key order if the table is ordered
    #[command(after_help = "\
Examples:
  kore table scan orders --prefix order/ --limit 20
  kore table scan orders --from order/2 --to order/9 --reverse
  kore table scan accounts --routing-key merchant/3 --keys-only
  kore table scan orders --where '/amount >= 100' --select /merchant,/amount")]
    Scan {
        #[command(flatten)]
        rows: Listing,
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
    /// Add up fields of JSON values exactly, as of one instant
    #[command(
        after_help = "Example:\n  kore table sum orders /amount /fee --where '/status = \"paid\"'"
    )]
    Sum {
        #[command(flatten)]
        rows: Selection,
        /// The fields, as JSON Pointers. An empty one is the whole value, such as a counter
        #[arg(value_name = "PATH", required = true)]
        paths: Vec<String>,
    },
    /// Print every row as a line of JSON, as of one instant
    #[command(after_help = "Example:\n  kore table export orders")]
    Export(Listing),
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
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse, conflicts_with = "live")]
    lease: Option<Duration>,
    /// Only the rows whose JSON value meets this, such as '/amount >= 100 and /status = "paid"'
    #[arg(long = "where", value_name = "CONDITIONS", value_parser = Predicate::parse_all)]
    filter: Vec<std::vec::Vec<Predicate>>,
}

/// The rows to print, and what to print of them.
#[derive(clap::Args)]
pub struct Listing {
    #[command(flatten)]
    selection: Selection,
    /// Only these fields of each JSON value, such as /amount,/card/country
    #[arg(long, value_name = "PATHS", value_delimiter = ',')]
    select: Vec<String>,
    /// Find the rows in this index, and list them in its order
    #[arg(long, value_name = "NAME")]
    index: Option<Name>,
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

/// A count of the rows that meet conditions, with any sums.
#[derive(Serialize)]
struct Report(JsonTotals);

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        match self {
            Self::Scan { mut rows, keys_only, limit, cursor } => {
                rows.selection.lease.get_or_insert(BROWSING_LEASE);
                let detail = if keys_only { ScanDetail::Keys } else { ScanDetail::Rows };
                let (scan, mut lines) = (rows.into_scan().with_detail(detail), Vec::new());
                let mut cursor = Some(cursor.unwrap_or_default());
                while let Some(from) = cursor.take_if(|_| lines.len() < limit as usize) {
                    let scan = Scan { limit: limit - lines.len() as u32, ..scan.clone() };
                    let TablePage { rows, next, .. } = client.scan_page(&scan, from).await?;
                    lines.extend(rows.into_iter().map(|row| Line::new(row, !keys_only)));
                    cursor = next;
                    // The pages of a look-up are of different instants.
                    if scan.is_look_up() {
                        break;
                    }
                }
                let page = Page { rows: lines, cursor: cursor.map(|it| it.to_string()) };
                output.print(&page)?;
                if let Some(cursor) = page.cursor.filter(|_| !output.json) {
                    note(format!("There may be more. To go on, add --cursor {cursor}"));
                }
                Ok(())
            }
            Self::Sum { rows, paths } => add_up(&client, rows, paths, output).await,
            Self::Count(rows) if !rows.filter.is_empty() => {
                add_up(&client, rows, Vec::new(), output).await
            }
            Self::Count(rows) => {
                let TableSize { rows, stored_bytes } = client.count(&rows.into_scan()).await?;
                Ok(output.print(&Size { rows, stored_bytes })?)
            }
            Self::Export(Listing { index: Some(_), .. }) => {
                let why = "an export is of one instant, and the pages of an index are not";
                Err(Failure::new(Kind::Malformed, why)
                    .advise("Leave out --index, and keep --where."))
            }
            Self::Export(rows) => {
                export(&client, rows.into_scan()).await.map_err(Failure::of_export)
            }
            Self::Import(import) => import.run(&client, output).await,
        }
    }
}

async fn add_up(
    client: &Client,
    rows: Selection,
    paths: Vec<String>,
    output: Output,
) -> Result<(), Failure> {
    let mut scan = rows.into_scan();
    scan.query.sums = paths;
    let totals = client.totals(&scan, &[]).await?;
    Ok(output.print(&Report(JsonTotals::new(&scan.query.sums, totals)))?)
}

/// A pause of all machines shows on no clock of theirs, and leaves every later expiry early by its length.
async fn check_cluster_time(client: &Client) -> Result<(), Failure> {
    let ours = kore_model::Timestamp(0) + std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let why = match client.cluster_time().await.map(|theirs| ours - theirs) {
        Some(lag) if lag <= kore_backup::SKEW_MAX => return Ok(()),
        Some(lag) => format!("cluster time is {} s behind this machine's clock", lag.as_secs()),
        None => "no node says what time it is".into(),
    };
    Err(Failure::new(Kind::NotAttempted, format!("{why}, so an import could end the rows that have a TTL early"))
        .advise("Correct the clocks that are wrong. If they are the nodes', then run `kore cluster accept-clocks`."))
}

async fn export(client: &Client, scan: Scan) -> Result<(), Failure> {
    let checked = tokio::sync::OnceCell::new();
    let render = async |TablePage { rows, are_expiries_in_doubt, .. }| {
        if are_expiries_in_doubt {
            let why =
                "cluster time is in doubt, so an import could end the rows that have a TTL early";
            return Err(Failure::new(Kind::NotAttempted, why)
                .advise("Correct the clocks, or accept them: see `kore cluster status`."));
        }
        if rows.iter().any(|it| it.row.expires.is_some()) {
            checked.get_or_try_init(|| check_cluster_time(client)).await?;
        }
        let (count, lines) = (rows.len(), rows.into_iter().map(|row| Line::new(row, true)));
        let text = tokio::task::spawn_blocking(|| Output { json: true }.render(lines));
        Ok((count, text.await.expect("rendering does not panic")?))
    };
    let pages = client.scan_pages(scan).err_into().map_ok(render).try_buffered(RENDERERS);
    let print = async |exported, (count, text): (usize, Rendered)| {
        Ok::<_, Failure>(text.print_aside().await.map(|()| exported + count)?)
    };
    let exported = pages.try_fold(0, print).await?;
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
        let scan = self.filter.into_iter().flatten().fold(scan, Scan::matching);
        if self.live { scan.live() } else { scan }
    }
}

impl Listing {
    fn into_scan(self) -> Scan {
        let scan = self.selection.into_scan();
        Scan { query: Query { select: self.select, index: self.index, ..scan.query }, ..scan }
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

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(JsonTotals { rows, left_out, sums }) = self;
        write!(f, "{}", count(*rows as usize, "row"))?;
        if *left_out > 0 {
            write!(f, ", leaving out {left_out} that the conditions could not be tested on")?;
        }
        writeln!(f)?;
        let cells = |JsonSum { path, total, left_out }: &JsonSum| {
            [path.clone(), total.clone(), left_out.to_string()]
        };
        match sums.is_empty() {
            true => Ok(()),
            false => columns(f, ["FIELD", "SUM", "ROWS LEFT OUT"], sums.iter().map(cells)),
        }
    }
}
