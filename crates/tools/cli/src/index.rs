//! `kore index`. A look-up is `kore table scan --index`.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use kore_client::{Client, IndexDefinition, IndexSize, Predicate};
use kore_model::Name;
use kore_progress::Progress;
use kore_wire::json::indexes::JsonIndex;
use serde::Serialize;

use crate::connection::Connection;
use crate::failure::Failure;
use crate::names;
use crate::output::{Output, columns, count, note, or_dash};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long `create` waits for a build that gets no further.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Index a table's JSON values by some of their fields, while writes go on
    #[command(after_help = "\
Examples:
  kore index create orders by-merchant --on /merchant,/time
  kore index create orders pending --on /time --where '/status = \"pending\"'
  kore table scan orders --index by-merchant --where '/merchant = 3' --reverse --limit 50")]
    Create {
        table: Name,
        name: Name,
        /// The fields to sort by, as JSON Pointers. A row that lacks one is left out
        #[arg(long, value_name = "PATHS", value_delimiter = ',', required = true)]
        on: Vec<String>,
        /// Index only the rows that meet this, such as '/status = "pending"'
        #[arg(long = "where", value_name = "CONDITIONS", value_parser = Predicate::parse_all)]
        filter: Vec<std::vec::Vec<Predicate>>,
        /// Return at once, and not when the index is built
        #[arg(long)]
        no_wait: bool,
    },
    /// Drop an index. The table's rows stay
    #[command(after_help = "Example:\n  kore index drop orders by-merchant")]
    Drop { table: Name, name: Name },
    /// List the indexes, with their progress, the rows that they leave out, and the memory of one copy
    #[command(after_help = "Example:\n  kore index list orders")]
    List {
        /// Only those of this table
        table: Option<Name>,
    },
}

#[derive(Serialize)]
struct Indexes {
    indexes: Vec<JsonIndex>,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        match self {
            Self::Create { table, name, on, filter, no_wait } => {
                let definition = IndexDefinition { fields: on, filter: filter.concat() };
                let result = client.create_index(table.clone(), name.clone(), definition).await;
                if result.is_ok() && !no_wait {
                    follow_build(&client, &table, &name).await;
                }
                names::Change { outcome: "created", kind: "index", name }.report(result, output)
            }
            Self::Drop { table, name } => {
                let result = client.drop_index(table, name.clone()).await;
                names::Change { outcome: "dropped", kind: "index", name }.report(result, output)
            }
            Self::List { table } => {
                let indexes = client.indexes(table.as_ref()).await?;
                Ok(output
                    .print(&Indexes { indexes: indexes.into_iter().map(Into::into).collect() })?)
            }
        }
    }
}

/// Returns once the index is whole, or seems to get no further. It exists either way.
async fn follow_build(client: &Client, table: &Name, name: &Name) {
    let (progress, mut visited) = (Progress::new(), None);
    let mut deadline = tokio::time::Instant::now() + STALL_TIMEOUT;
    while tokio::time::Instant::now() < deadline {
        let all = client.indexes(Some(table)).await.unwrap_or_default();
        let size = all.iter().find(|it| it.name == *name).and_then(|it| it.size);
        if let Some(IndexSize { left_out, unvisited: 0, .. }) = size {
            if left_out > 0 {
                let rows = count(left_out as usize, "row");
                progress.say(format!(
                    "It leaves out {rows} whose value is not JSON, or lacks a field."
                ));
            }
            return;
        }
        if let Some(size) = size.filter(|it| Some(it.visited()) > visited) {
            (visited, deadline) =
                (Some(size.visited()), tokio::time::Instant::now() + STALL_TIMEOUT);
            let (done, all) = (size.visited(), size.visited() + size.unvisited);
            progress.show(done, all, || format!("{done} of {all} rows are indexed"));
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
    drop(progress);
    note(
        "The index may not be ready: a node is down or short of memory, or you lack `read:cluster` to \
         see its progress. See `kore index list` and `kore cluster status`.",
    );
}

impl fmt::Display for Indexes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |JsonIndex { table, name, on, filter, state, size }: &JsonIndex| {
            let percent = |it: &IndexSize| 100 * it.visited() / (it.visited() + it.unvisited);
            let building = size.filter(|it| it.unvisited > 0);
            [
                table.to_string(),
                name.to_string(),
                building.map_or((*state).into(), |it| format!("{state}, {}%", percent(&it))),
                or_dash(size.map(|it| it.rows)),
                or_dash(size.map(|it| it.left_out)),
                or_dash(size.map(|it| ByteSize(it.bytes))),
                on.join(","),
                or_dash(filter.as_ref()),
            ]
        };
        let heading = ["TABLE", "NAME", "STATE", "ROWS", "LEFT OUT", "MEMORY", "ON", "WHERE"];
        columns(f, heading, self.indexes.iter().map(row))
    }
}
