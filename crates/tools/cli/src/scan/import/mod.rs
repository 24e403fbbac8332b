//! `kore table import`.
//!
//! One thread reads the file a chunk at a time, while the chunk before is committed. A chunk is
//! finished before the next begins, so rows with one key take effect in the file's order.
//!
//! Where a second run could not undo a stopped one, a file that can be read twice is checked whole first.

mod chunk;
mod commit;

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, thread};

use kore_client::Client;
use kore_import::{BadLine, Columns};
use kore_model::{Key, Name};
use kore_progress::Progress;
use serde::Serialize;
use tokio::sync::mpsc;

use self::chunk::Chunk;
use crate::failure::{Failure, Kind};
use crate::output::{Output, count, note};

#[derive(Clone, clap::Args)]
pub struct Import {
    table: Name,
    /// JSON lines, a JSON array or CSV with a header, plain or gzipped. `-` is stdin
    file: PathBuf,
    #[command(flatten)]
    columns: Columns,
    /// Leave any row that exists as it is, so that live writes are not replaced
    #[arg(long)]
    if_absent: bool,
    /// Check the whole file, and write nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
struct Imported {
    outcome: Effect,
    table: Name,
    rows: usize,
    /// The rows that `--if-absent` left out.
    skipped: usize,
    /// The rows of batches whose outcome is unknown.
    #[serde(skip)]
    unknown: usize,
    #[serde(skip)]
    has_changes: bool,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Effect {
    Imported,
    Checked,
}

impl Import {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let file = Arc::new(open(&self.file).map_err(|why| {
            Failure::usage(format!("cannot read `{}`: {why}", self.file.display()))
        })?);
        if self.dry_run {
            client.get(Key::new(self.table.clone(), "-")).await?;
        }
        let has_changes = client
            .latest_map()
            .await?
            .catalog
            .tables
            .get(&self.table)
            .is_some_and(|it| it.change_stream().is_some());
        let mut input = BufReader::new(Arc::clone(&file));
        let is_gzip = kore_import::is_gzip(&mut input)?;
        let is_checked = (is_gzip || has_changes) && !self.dry_run && file.metadata()?.is_file();
        if is_checked {
            let start = input.stream_position()?;
            kore_import::read(&mut input, &self.table, &self.columns, |_| Ok(()))
                .map_err(|why| Failure::new(Kind::Failed, why).advise("Nothing was imported."))?;
            input.seek(io::SeekFrom::Start(start))?;
        }
        let (sender, mut chunks) = mpsc::channel(1);
        let reader = {
            let (import, client) = (self.clone(), client.clone());
            thread::spawn(move || import.read(input, &client, &sender))
        };
        let outcome = if self.dry_run { Effect::Checked } else { Effect::Imported };
        let mut done =
            Imported { outcome, table: self.table, rows: 0, skipped: 0, unknown: 0, has_changes };
        let (progress, size, mut repeats) = (Progress::new(), file.metadata()?.len(), 0);
        let mut committer = commit::Committer::new();
        while let Some(chunk::Batches { batches, repeated }) = chunks.recv().await {
            if self.dry_run {
                done.rows += batches.iter().map(Vec::len).sum::<usize>();
            } else if let Err(why) =
                committer.commit(client, batches, self.if_absent, &mut done).await
            {
                return Err(done.stopped(why, ""));
            }
            *(if self.if_absent && !self.dry_run { &mut done.skipped } else { &mut done.rows }) +=
                repeated;
            repeats += repeated;
            let position = (&*file).stream_position().unwrap_or(0);
            progress.show(position, size.max(1), || count(done.rows + done.skipped, "row"));
        }
        drop(progress);
        if repeats > 0 {
            note(format!(
                "At least {} of the file had the key of an earlier one.",
                count(repeats, "row")
            ));
        }
        let expiries = committer.check_expiries();
        if let Err(why) = reader.join().expect("the reader does not panic") {
            let harm = expiries.err().map(|it| format!("; also, {it}")).unwrap_or_default();
            if is_gzip && !is_checked && !self.dry_run {
                return Err(done.report(format!("{why}{harm}"), "").advise(
                    "If the gzip stream is damaged, any of those may be wrong. Import a sound copy over them.",
                ));
            }
            return Err(done.stopped(format!("{why}{harm}"), ", which is all before that line"));
        }
        expiries.map_err(|why| done.stopped(why, ", which is the whole file"))?;
        Ok(output.print(&done)?)
    }

    fn read(
        &self,
        file: impl Read,
        client: &Client,
        to: &mpsc::Sender<chunk::Batches>,
    ) -> Result<(), BadLine> {
        let (map, mut chunk) = (client.map(), Chunk::default());
        let send = |chunk: &mut Chunk| {
            to.blocking_send(chunk.take(self.if_absent)).map_err(|_| "the import has stopped")
        };
        let mut permanent = 0;
        let end = kore_import::read(file, &self.table, &self.columns, |row| {
            let is_far = row.expires.is_some() && commit::ttl(&row, SystemTime::now()).is_none();
            permanent += usize::from(is_far);
            chunk.push(map.catalog.partition_of_row(&row.key), row);
            if chunk.is_full() {
                send(&mut chunk)?;
            }
            Ok(())
        });
        _ = send(&mut chunk);
        if permanent > 0 {
            let rows = count(permanent, "row");
            note(format!(
                "An expiry that is over 100 years away counts as none, as for {rows} here."
            ));
        }
        end
    }
}

fn open(path: &Path) -> io::Result<File> {
    if path == Path::new("-") {
        Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
    } else {
        File::open(path)
    }
}

impl Imported {
    fn stopped(&self, why: impl fmt::Display, extent: &str) -> Failure {
        let has_published =
            matches!(self.outcome, Effect::Imported) && self.rows + self.unknown > 0;
        self.report(why, extent).advise(match self.has_changes && has_published {
            true => {
                "The table has a change stream. A second run would put back the rows that have expired or \
                 been deleted since, and their timers would fire again. Leave out the keys that the stream has."
            }
            false => "You can run it again. With --if-absent, it replaces no row that was written since.",
        })
    }

    fn report(&self, why: impl fmt::Display, extent: &str) -> Failure {
        let failure = Failure::new(Kind::Failed, why)
            .with_fact("rows", self.rows)
            .with_fact("skipped", self.skipped)
            .with_fact("unknown", self.unknown)
            .advise(format!("It {}{extent}.", self.to_string().trim_end()));
        match self.unknown {
            0 => failure,
            unknown => {
                failure.advise(format!("The outcome of {} is unknown.", count(unknown, "more row")))
            }
        }
    }
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rows, table) = (count(self.rows, "row"), &self.table);
        match (self.outcome, self.skipped) {
            (Effect::Checked, _) => writeln!(f, "wrote nothing, and checked {rows} for {table}"),
            (Effect::Imported, 0) => writeln!(f, "imported {rows} into {table}"),
            (Effect::Imported, skipped) => {
                writeln!(f, "imported {rows} into {table}, and skipped {skipped} that existed")
            }
        }
    }
}
