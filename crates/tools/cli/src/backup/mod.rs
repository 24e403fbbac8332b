//! `kore backup`: takes, lists, verifies and exports backups. See `docs/backup.md`.

mod choice;
mod export;
mod follow;
mod metrics;
mod source;

use std::collections::BTreeSet;
use std::fmt;
use std::num::NonZero;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant, SystemTime};

use bytesize::ByteSize;
use kore_backup::{Error, Manifest, Options, Repository, Verified};
use kore_control::ClusterId;
use kore_model::{Name, RaftGroupId};
use kore_objects::IfMissing;
use kore_progress::Progress;
use serde::Serialize;
use tokio::runtime::Runtime;

pub use self::choice::Choice;
pub use self::metrics::Metrics;
pub use self::source::ClientSource;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::kernel;
use crate::output::{Output, Time, columns, count, note, or_dash};

/// Each thread holds one partition in memory.
const THREADS_MAX: usize = 16;
/// A listing loses no work if it fails, so it soon reports a store that does not answer.
const LIST_STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Mark a directory as the place for backups. Run it once, by hand, while its volume is mounted
    #[command(after_help = "Example:\n  kore backup init /var/backups/kore")]
    Init(Location),
    /// Back up a running cluster, as of one instant
    #[command(after_help = "\
Examples:
  kore backup create /var/backups/kore
  kore backup create s3://backups/kore --incremental --rate 500MB")]
    Create(Create),
    /// Back up a running cluster continuously, so that it can be restored to any time
    #[command(after_help = "\
Examples:
  kore backup follow s3://backups/kore
  kore backup follow s3://backups/kore --keep 30d --metrics 0.0.0.0:7430")]
    Follow(follow::Follow),
    /// Print every row of a table in a backup, as `kore table export` does
    #[command(after_help = "\
Examples:
  kore backup export s3://backups/kore orders --at 2027-01-31T09:00:00Z
  kore backup export /var/backups/kore orders 20270101T120000Z-5c1e")]
    Export(export::Export),
    /// List the backups at a location
    #[command(after_help = "Example:\n  kore backup list s3://backups/kore")]
    List(Location),
    /// Read a backup through, by default the newest, and check that it can be restored
    #[command(after_help = "\
Examples:
  kore backup verify /var/backups/kore
  kore backup verify s3://backups/kore 20270101T120000Z-5c1e")]
    Verify {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        outages: Outages,
    },
}

#[derive(clap::Args)]
pub struct Location {
    /// A directory, or s3://BUCKET/PREFIX with credentials in AWS_* variables
    pub location: String,
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    copying: Copying,
    /// Store only what this cluster's newest backup there does not have
    #[arg(long)]
    incremental: bool,
}

/// Where a backup goes, and how fast.
#[derive(clap::Args)]
struct Copying {
    #[command(flatten)]
    location: Location,
    /// Read at most this much a second from the disks of all nodes together. 0 means no limit
    #[arg(long, value_name = "SIZE", default_value = "200MB")]
    rate: ByteSize,
    #[command(flatten)]
    outages: Outages,
}

#[derive(clap::Args)]
pub struct Outages {
    /// Give up if an outage of the cluster or of the store stops the work for this long
    #[arg(long, value_name = "TIME", default_value = "2m", value_parser = kore_wire::json::duration::parse)]
    pub stall_timeout: Duration,
}

/// The result of `init`.
#[derive(Serialize)]
struct Marked {
    location: String,
}

/// One backup at a location.
#[derive(Serialize)]
struct Listed {
    name: Name,
    /// `complete`, `incomplete` or `damaged`. Only `verify` finds damage inside an object.
    state: &'static str,
    taken: Option<Time>,
    bytes: Option<u64>,
    new_bytes: Option<u64>,
    /// The earlier backups that must be kept for as long as this one.
    needs: Vec<Name>,
}

#[derive(Serialize)]
struct List {
    backups: Vec<Listed>,
    windows: Vec<Window>,
}

/// A span to any time of which a continuous backup can be restored.
#[derive(Serialize)]
struct Window {
    from: Time,
    to: Time,
}

#[derive(Serialize)]
struct Created {
    #[serde(flatten)]
    backup: Listed,
    seconds: f64,
    /// No partition's writes were paused for longer than this by the cut that was kept.
    pause_ms: f64,
    failed_cuts: u32,
}

/// What was read from a backup, and checked.
#[derive(Serialize)]
pub struct Contents {
    name: Name,
    taken: Time,
    partitions: usize,
    bytes: u64,
    keys: u64,
    request_ids: u64,
    events: u64,
    seconds: f64,
}

/// The result of `verify`.
#[derive(Serialize)]
struct Sound(Contents);

impl Verb {
    pub fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let runtime = tokio::runtime::Runtime::new()?;
        match self {
            Self::Init(location) => {
                kernel::create_only_private_files();
                runtime.block_on(location.open(IfMissing::Create, LIST_STALL_TIMEOUT)?.mark())?;
                output.print(&Marked { location: location.location })?
            }
            Self::Create(create) => output.print(&runtime.block_on(create.run(connection))?)?,
            Self::Follow(follow) => runtime.block_on(follow.run(connection))?,
            Self::Export(export) => export.run(&runtime)?,
            Self::List(location) => {
                let repository = location.open(IfMissing::Fail, LIST_STALL_TIMEOUT)?;
                output.print(&runtime.block_on(list(&repository))?)?
            }
            Self::Verify { location, choice, outages } => {
                let repository = &location.open(IfMissing::Fail, outages.stall_timeout)?;
                let began = Instant::now();
                let manifest = &runtime.block_on(choice.find(repository))?;
                let all: Vec<_> = manifest.settings.layout().groups().collect();
                let verify = |id| runtime.block_on(kore_backup::verify(repository, manifest, id));
                let verified = read_groups("verifying", &all, verify)?;
                output.print(&Sound(Contents::new(manifest, verified, began)?))?;
            }
        }
        Ok(())
    }
}

impl Location {
    pub fn open(
        &self,
        if_missing: IfMissing,
        stall_timeout: Duration,
    ) -> Result<Repository, Failure> {
        let store = kore_objects::open_marked(
            &self.location,
            if_missing,
            stall_timeout,
            Repository::MARKERS,
        );
        let repository = Repository::new(store.map_err(|error| Failure::new(Kind::Failed, error))?);
        Ok(repository.with_warnings(warn_once))
    }
}

/// A command that keeps running meets the same damage again and again.
fn warn_once(damage: &Error) {
    static GIVEN: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if GIVEN.lock().expect("none panics").insert(damage.to_string()) {
        note(format!("warning: {damage}"));
    }
}

impl Copying {
    fn open(&self, connection: &Connection) -> Result<(Repository, Options), Failure> {
        let stall_timeout = self.outages.stall_timeout;
        // The store's library offers no way to choose the modes of its files.
        kernel::create_only_private_files();
        let mut repository = self.location.open(IfMissing::Ignore, stall_timeout)?;
        if kore_objects::directory(&self.location.location).is_some() {
            repository = repository.needing_marker();
        }
        let (bytes_per_second, is_secured) = (NonZero::new(self.rate.0), connection.uses_tls());
        let options = Options {
            is_secured,
            bytes_per_second,
            stall_timeout,
            ..Options::new(new_name(SystemTime::now()))
        };
        Ok((repository, options))
    }
}

impl Create {
    async fn run(self, connection: &Connection) -> Result<Created, Failure> {
        let client = connection.open().await?;
        let (repository, options) = self.copying.open(connection)?;
        let (map, began) = (client.map(), Instant::now());
        let base = if self.incremental { newest_of(map.cluster, &repository).await? } else { None };
        if self.incremental && base.is_none() {
            note("This cluster has no backup there yet, so this one is full.");
        }
        let options = Options { base, ..options };
        let source = ClientSource::new(client);
        let manifest = kore_backup::create(&source, map, &repository, &options).await;
        let manifest = manifest.map_err(|error| {
            let is_base = matches!(error, Error::Damaged { .. });
            let failure = Failure::from(error).advise("No backup was made.");
            if is_base {
                failure.advise("Take a full one, without --incremental.")
            } else {
                failure
            }
        })?;
        warn_of_gaps(&manifest);
        Ok(Created {
            backup: Listed::of(&manifest),
            seconds: began.elapsed().as_secs_f64(),
            pause_ms: source.pause.get().as_secs_f64() * 1000.0,
            failed_cuts: source.retries.get(),
        })
    }
}

fn warn_of_gaps(manifest: &Manifest) {
    if let lost @ 1.. = manifest.lost_events() {
        let lost = count(lost as usize, "event");
        note(format!("warning: backup {} lacks {lost} of accepted gaps", manifest.name));
    }
}

/// Names sort by time. The end is the fraction of the second, but for three random bits.
fn new_name(now: SystemTime) -> String {
    let time = humantime::format_rfc3339_seconds(now).to_string();
    let micros = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().subsec_micros();
    format!("{}-{:04x}", time.replace(['-', ':'], ""), micros / 125 * 8 + rand::random_range(0..8))
}

/// It passes over the bases of a continuous backup, which will be pruned.
async fn newest_of(cluster: ClusterId, repository: &Repository) -> Result<Option<Manifest>, Error> {
    for name in repository.names().await?.iter().rev().filter(|it| !Repository::is_base(it)) {
        match repository.manifest(name).await {
            Ok(manifest) if manifest.cluster == cluster => return Ok(Some(manifest)),
            Ok(_) | Err(Error::Incomplete(_)) => {}
            Err(error @ Error::Store(_)) => return Err(error),
            Err(error) => note(format!("warning: {error}")),
        }
    }
    Ok(None)
}

async fn list(repository: &Repository) -> Result<List, Error> {
    let (mut backups, mut bases) = (Vec::new(), Vec::new());
    for name in repository.names().await? {
        let unusable = |state| Listed {
            name: name.clone(),
            state,
            taken: None,
            bytes: None,
            new_bytes: None,
            needs: Vec::new(),
        };
        backups.push(match repository.manifest(&name).await {
            Ok(manifest) => match repository.check_listing(&manifest).await {
                Ok(()) => {
                    bases.extend(manifest.log_start.map(|start| (manifest.taken, start)));
                    Listed::of(&manifest)
                }
                Err(error @ Error::Store(_)) => return Err(error),
                Err(_) => Listed { state: "damaged", ..Listed::of(&manifest) },
            },
            Err(Error::Incomplete(_)) => unusable("incomplete"),
            Err(Error::UnknownFormat { .. }) => unusable("unknown format"),
            Err(error @ Error::Store(_)) => return Err(error),
            Err(_) => unusable("damaged"),
        });
    }
    let windows = repository.windows(bases).await?.into_iter();
    let windows = windows.map(|it| Window { from: Time(it.from), to: Time(it.to) }).collect();
    Ok(List { backups, windows })
}

pub fn read_all_in_flight(
    runtime: &Runtime,
    repository: &Repository,
    manifest: &Manifest,
) -> Result<Vec<Verified>, Error> {
    let read = |id| runtime.block_on(kore_backup::read_in_flight(repository, manifest, id));
    read_groups("settling batches", &Vec::from_iter(manifest.settings.layout().groups()), read)
}

/// Like [`for_each_group`], with a line of progress.
pub fn read_groups<E: Send>(
    doing: &str,
    groups: &[RaftGroupId],
    read: impl Fn(RaftGroupId) -> Result<Verified, E> + Sync,
) -> Result<Vec<Verified>, E> {
    let (done, bytes) = (AtomicU64::new(0), AtomicU64::new(0));
    let (progress, began, of) = (Progress::new(), Instant::now(), groups.len() as u64);
    for_each_group(groups, |group| {
        let verified = read(group)?;
        let done = done.fetch_add(1, Relaxed) + 1;
        let bytes = bytes.fetch_add(verified.bytes, Relaxed) + verified.bytes;
        progress.show(done, of, || {
            let seconds = began.elapsed().as_secs_f64();
            let rate = size((bytes as f64 / seconds) as u64);
            let left = seconds * (of - done) as f64 / done as f64;
            format!("{doing}: {done} of {of} Raft groups, {rate}/s, {left:.0} s left")
        });
        Ok(verified)
    })
}

/// Calls `act` for each group on several threads, and returns the results in order. It stops at the
/// first error.
pub fn for_each_group<T: Send, E: Send>(
    groups: &[RaftGroupId],
    act: impl Fn(RaftGroupId) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut results = Vec::new();
        while let Some(&group) = groups.get(next.fetch_add(1, Relaxed)) {
            results.push((group, act(group).inspect_err(|_| next.store(groups.len(), Relaxed))?));
        }
        Ok::<_, E>(results)
    };
    // Threads spend much of their time waiting for the store, or for a sync.
    let threads = std::thread::available_parallelism().map_or(2, |cores| 2 * cores.get());
    let mut all = Vec::new();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads.min(THREADS_MAX)).map(|_| scope.spawn(work)).collect();
        let mut results = threads.into_iter().map(|it| it.join().expect("it does not panic"));
        results.try_for_each(|results| results.map(|it| all.extend(it)))
    })?;
    all.sort_by_key(|(raft_group, _)| *raft_group);
    Ok(all.into_iter().map(|(_, verified)| verified).collect())
}

impl Contents {
    /// Sums up the partitions that were read. If that is all of them, it also checks the cut.
    pub fn new(manifest: &Manifest, all: Vec<Verified>, began: Instant) -> Result<Self, Error> {
        let sum = |figure: fn(&Verified) -> u64| all.iter().map(figure).sum();
        let contents = Self {
            name: manifest.name.clone(),
            taken: Time(manifest.taken),
            partitions: all.iter().map(|it| it.partitions).sum(),
            bytes: sum(|it| it.bytes),
            keys: sum(|it| it.keys),
            request_ids: sum(|it| it.request_ids),
            events: sum(|it| it.events),
            seconds: began.elapsed().as_secs_f64(),
        };
        if all.len() == manifest.settings.layout().group_count() as usize {
            Verified::check_cut(manifest, all)?;
        }
        warn_of_gaps(manifest);
        Ok(contents)
    }
}

impl Listed {
    fn of(manifest: &Manifest) -> Self {
        Self {
            name: manifest.name.clone(),
            state: "complete",
            taken: Some(Time(manifest.taken)),
            bytes: Some(manifest.bytes()),
            new_bytes: Some(manifest.new_bytes()),
            needs: manifest.needs().into_iter().cloned().collect(),
        }
    }
}

fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |it: &Listed| {
            let needs = match &it.needs[..] {
                [] => "-".into(),
                [only] => only.to_string(),
                [oldest, rest @ ..] => format!("{oldest} and {} later", rest.len()),
            };
            let [bytes, new_bytes] = [it.bytes, it.new_bytes].map(|it| or_dash(it.map(size)));
            [it.name.to_string(), it.state.into(), or_dash(it.taken), bytes, new_bytes, needs]
        };
        columns(
            f,
            ["NAME", "STATE", "TAKEN", "SIZE", "NEW", "NEEDS"],
            self.backups.iter().map(row),
        )?;
        let mut windows = self.windows.iter();
        windows.try_for_each(|it| writeln!(f, "restore points from {} to {}", it.from, it.to))
    }
}

impl fmt::Display for Marked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} is ready for backups", self.location)
    }
}

impl fmt::Display for Created {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { backup: Listed { name, bytes, new_bytes, .. }, seconds, pause_ms, .. } = self;
        let [bytes, new_bytes] = [bytes, new_bytes].map(|it| or_dash(it.map(size)));
        writeln!(
            f,
            "created backup {name}: {bytes}, of which {new_bytes} is new, in {seconds:.1} s"
        )?;
        writeln!(f, "its cut paused writes for at most {pause_ms:.0} ms")
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, taken, partitions, bytes, keys, request_ids, events, seconds } = self;
        let (partitions, bytes) = (count(*partitions, "partition"), size(*bytes));
        write!(
            f,
            "backup {name} of {taken}: {partitions}, {keys} keys, {request_ids} request IDs, "
        )?;
        write!(f, "{events} events, {bytes} in {seconds:.1} s")
    }
}

impl fmt::Display for Sound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "verified {}", self.0)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let (kind, advice) = match error {
            Error::NotFound(_)
            | Error::NothingSoOld
            | Error::Incomplete(_)
            | Error::Damaged { .. } => {
                (Kind::Failed, "`kore backup list` shows the other backups at that location.")
            }
            Error::Unmarked => (
                Kind::Failed,
                "If its volume is not mounted, mount it. If the directory is new, run `kore backup init DIRECTORY` once.",
            ),
            Error::Refused(_) => {
                (Kind::NotAttempted, "A backup needs the right read:backup, or admin:cluster.")
            }
            Error::CannotRegroup { .. } => (
                Kind::Failed,
                "Leave out --raft-groups. Once the restored cluster serves, a new backup of it can have the flag.",
            ),
            Error::UnfitStore(_) => (
                Kind::Failed,
                "Grant s3:PutObject, or use a store that has conditional writes. `kore restore --at latest` needs neither.",
            ),
            Error::NodePromoted(_) => (
                Kind::Failed,
                "Mount its volume, or replace the node. If the second site has never served, use `kore restore --at latest`.",
            ),
            Error::OtherLocation => (
                Kind::Failed,
                "Promote that one. If you know that nobody has or will, add --no-other-promoted.",
            ),
            Error::MayHaveRival => (
                Kind::Failed,
                "If you know that nobody has promoted another standby or will, add --no-other-promoted.",
            ),
            Error::NotOurLocation => {
                (Kind::Failed, "Nothing was changed. Check --servers and KORE_SERVERS.")
            }
            Error::Promoting => {
                (Kind::Failed, "If it has chosen no cut, `kore standby cancel` withdraws it.")
            }
            Error::RecordDamaged(_) => (
                Kind::Failed,
                "If you know that no machine was promoted, delete that object and its copy, and run `kore standby cancel`.",
            ),
            Error::Stalled(_) => (Kind::Failed, CHECK_NODES),
            _ => return Self::new(Kind::Failed, error),
        };
        Self::new(kind, error).advise(advice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_of_backups_of_one_second_sort_by_time() {
        let name = |millis| new_name(SystemTime::UNIX_EPOCH + Duration::from_millis(millis));
        assert!((0..2000).map(name).is_sorted());
    }
}
