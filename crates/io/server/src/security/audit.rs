//! The audit log: lines of JSON that record each admin action and each refusal.
//!
//! The two go to separate files, and refusals are sampled beyond a rate. So a flood of refusals can
//! neither fill the disk nor push an admin action out of the log. Nor can one user's actions push out
//! another's: see [`super::audit_shares`].

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use kore_budget::{FairPermit, FairPool};
use kore_control::{Grant, MetadataChange, Token, TokenHash, UserChange};
use kore_storage::create_private_directory;
use parking_lot::Mutex;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tracing::warn;

use super::principal::Login;
use super::quota::TokenBucket;
use super::{Protocol, audit_shares};
use crate::Error;
use crate::os::clock;

const REFUSALS_PER_SECOND: NonZero<u64> = NonZero::new(100).unwrap();
/// When this many entries wait to be written, a refusal is only counted, and an admin action waits.
const QUEUED_MAX: usize = 1024;
/// Other uses of `admin` have this much room besides. A user's share holds a request that names every stream.
const ALLOWED_MAX: usize = 1 << 14;
/// A file of this size is renamed to end in `.1`, and so on up to [`OLD_FILES`].
const FILE_BYTES_MAX: u64 = 16 << 20;
const OLD_FILES: u32 = 3;
/// An admin action proceeds after this long even if its entry is not on disk, because it may be the
/// action that frees the disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// Queues entries for the thread that writes the audit files.
pub struct AuditLog {
    /// Each entry holds a permit of `room` or of `allowed_room`.
    queue: mpsc::UnboundedSender<QueuedEntry>,
    room: Arc<Semaphore>,
    allowed_room: FairPool,
    /// How many of each user's uses of `admin` have been left out since its last one that was written.
    omitted_uses: Mutex<HashMap<Option<String>, u64>>,
    refusals: TokenBucket,
    /// How many refusals have been left out since the last one that was written.
    omitted: AtomicU64,
}

/// One line of the audit log. Its field names are the JSON keys.
#[derive(Clone, Default, Serialize)]
pub struct AuditEntry {
    time: String,
    /// The user's name, or `(node)` for a node. For a failed login, it is the name in the token.
    #[serde(skip_serializing_if = "Option::is_none")]
    user: Option<String>,
    /// The token's ID, and never the token itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    /// These two are `None` for a change of the node's own files.
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    protocol: Option<Protocol>,
    #[serde(skip_serializing_if = "Option::is_none")]
    action: Option<String>,
    outcome: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_before: Option<NonZero<u64>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Action,
    Allowed,
    Refusal,
}

enum QueuedEntry {
    /// The sender is dropped once the entry is synced.
    Admin(AuditEntry, oneshot::Sender<()>, OwnedSemaphorePermit),
    /// It is synced with the next action, so a flood of these cannot make that one late.
    Allowed(AuditEntry, FairPermit),
    Refusal(AuditEntry, OwnedSemaphorePermit),
}

impl AuditEntry {
    /// An entry for the user and token that a caller presented, which need not be valid.
    pub fn new(who: Option<(&str, &TokenHash)>, from: SocketAddr, protocol: Protocol) -> Self {
        Self {
            user: who.map(|(user, _)| user.into()),
            token: who.map(|(_, token)| token.id().to_string()),
            from: Some(from),
            protocol: Some(protocol),
            ..Self::for_file()
        }
    }

    /// An entry for a change that the node has found in its own files.
    pub fn for_file() -> Self {
        let now = SystemTime::now().max(SystemTime::UNIX_EPOCH);
        Self { time: humantime::format_rfc3339_millis(now).to_string(), ..Self::default() }
    }

    pub(super) fn for_login(login: &Login) -> Self {
        Self::new(login.identity.user(), login.from, login.protocol).of_node()
    }

    /// A caller that is let in with no token has a node's certificate.
    pub(super) fn of_node(self) -> Self {
        Self { user: self.user.or_else(|| Some("(node)".into())), ..self }
    }

    pub fn action(self, action: impl Display) -> Self {
        Self { action: Some(Token::hide_in(&action.to_string())), ..self }
    }

    pub fn outcome(self, outcome: impl Display) -> Self {
        Self { outcome: Token::hide_in(&outcome.to_string()), ..self }
    }
}

fn is_log_file(name: &str) -> bool {
    name.starts_with("admin.log") || name.starts_with("refusals.log")
}

impl AuditLog {
    pub fn start(dir: &Path) -> Result<Self, Error> {
        let (admin, refusals) = (dir.join("admin.log"), dir.join("refusals.log"));
        let ready = create_private_directory(dir, is_log_file).and_then(|()| open(&admin));
        match ready {
            Err(cause) if cause.kind() != io::ErrorKind::StorageFull => {
                return Err(Error::AuditLog { dir: dir.into(), cause });
            }
            _ => {}
        }
        let (queue, mut lines) = mpsc::unbounded_channel();
        let write = move || {
            while let Some(line) = lines.blocking_recv() {
                match line {
                    QueuedEntry::Admin(entry, _synced, _room) => {
                        append(&admin, &entry, Kind::Action)
                    }
                    QueuedEntry::Allowed(entry, _room) => append(&admin, &entry, Kind::Allowed),
                    QueuedEntry::Refusal(entry, _room) => append(&refusals, &entry, Kind::Refusal),
                }
            }
        };
        std::thread::Builder::new()
            .name("kore-audit".into())
            .spawn(write)
            .map_err(Error::Thread)?;
        Ok(Self {
            queue,
            room: Arc::new(Semaphore::new(QUEUED_MAX)),
            allowed_room: FairPool::new(ALLOWED_MAX),
            omitted_uses: Mutex::default(),
            refusals: TokenBucket::default(),
            omitted: AtomicU64::new(0),
        })
    }

    /// Fails if [`Self::start`] could not write there, and changes nothing.
    pub fn check(dir: &Path) -> Result<(), Error> {
        let file = dir.join("admin.log");
        let mut tried = file.ancestors().map(|it| access(it, Access::WRITE_OK));
        let nearest = tried.find(|it| *it != Err(Errno::NOENT)).unwrap_or(Ok(()));
        nearest.map_err(|cause| Error::AuditLog { dir: dir.into(), cause: cause.into() })
    }

    /// Whether a secured node has kept its log in this directory.
    pub fn is_in(dir: &Path) -> bool {
        let mut files = std::fs::read_dir(dir).into_iter().flatten().flatten();
        files.any(|it| it.file_name().to_str().is_some_and(is_log_file))
    }

    /// Records an admin action. Returns once the entry is on disk, or after [`WRITE_TIMEOUT`].
    pub async fn admin(&self, entry: AuditEntry) {
        let (sender, synced) = oneshot::channel();
        let write = async {
            let room = self.room.clone().acquire_owned().await.expect("it is never closed");
            _ = self.queue.send(QueuedEntry::Admin(entry.clone(), sender, room));
            _ = synced.await;
        };
        if timeout(WRITE_TIMEOUT, write).await.is_err() {
            warn!(entry = json(&entry), "the audit log is slow, and may lack this entry");
        }
    }

    /// Records a use of `admin` without waiting. Beyond its user's share of the queue, it is only counted.
    pub fn admin_soon(&self, entry: AuditEntry) {
        let mut omitted = self.omitted_uses.lock();
        let Some(room) = self.allowed_room.take(entry.user.as_deref(), 1) else {
            *omitted.entry(entry.user).or_default() += 1;
            return;
        };
        let omitted_before = omitted.remove(&entry.user).and_then(NonZero::new);
        _ = self.queue.send(QueuedEntry::Allowed(AuditEntry { omitted_before, ..entry }, room));
    }

    /// Records a refusal, or only counts it if there are too many. It never blocks.
    pub fn refusal(&self, entry: impl FnOnce() -> AuditEntry) {
        let now = clock::instant();
        let slot =
            self.refusals.wait(now).is_none().then(|| self.room.clone().try_acquire_owned().ok());
        let Some(slot) = slot.flatten() else {
            self.omitted.fetch_add(1, Relaxed);
            return;
        };
        self.refusals.add(1, REFUSALS_PER_SECOND, now);
        let omitted_before = NonZero::new(self.omitted.swap(0, Relaxed));
        _ = self.queue.send(QueuedEntry::Refusal(AuditEntry { omitted_before, ..entry() }, slot));
    }
}

/// Describes a change of the cluster's metadata, as an entry's `action`.
pub fn describe_change(change: &MetadataChange) -> String {
    fn list<'a>(grants: impl IntoIterator<Item = &'a Grant>) -> String {
        grants.into_iter().map(Grant::to_string).collect::<Vec<_>>().join(" ")
    }
    match change {
        MetadataChange::CreateTable { name }
        | MetadataChange::CreateOrderedTable { table: name, changes: None } => {
            format!("create table {name}")
        }
        MetadataChange::CreateTableWithChanges { table, stream, .. }
        | MetadataChange::CreateOrderedTable { table, changes: Some((stream, _)) } => {
            format!("create table {table} with change stream {stream}")
        }
        MetadataChange::CreateIndex { table, name, definition } => {
            let filter = definition.filter_text().map(|it| format!(" where {it}"));
            let (on, filter) = (definition.fields.join(","), filter.unwrap_or_default());
            format!("create index {name} of {table} on {on}{filter}")
        }
        MetadataChange::DropIndex { table, name } => format!("drop index {name} of {table}"),
        MetadataChange::DropTable { name } => format!("drop table {name}"),
        MetadataChange::CreateStream { name, .. } | MetadataChange::CreateTopic { name, .. } => {
            format!("create stream {name}")
        }
        MetadataChange::AlterStream { name, change } => format!("alter stream {name}: {change:?}"),
        MetadataChange::DropStream { name } | MetadataChange::DropTopic { name, .. } => {
            format!("drop stream {name}")
        }
        MetadataChange::AlterUser { name, change } => match change {
            UserChange::Create(user) => {
                let tokens: Vec<_> = user.tokens.iter().map(|(hash, _)| hash).collect();
                format!("create user {name} with [{}] and tokens {tokens:?}", list(&user.grants))
            }
            UserChange::Drop => format!("drop user {name}"),
            UserChange::Grant(grants) => format!("grant [{}] to {name}", list(grants)),
            UserChange::Revoke(grants) => format!("revoke [{}] from {name}", list(grants)),
            UserChange::AddToken(hash, _) => format!("create token {} of {name}", hash.id()),
            UserChange::RevokeToken(id) => format!("revoke token {id} of {name}"),
            UserChange::SetQuotas(quotas) => format!("set {quotas:?} for {name}"),
        },
        other => format!("{other:?}"),
    }
}

/// Appends one entry. The file is opened each time, so that `logrotate` or a log shipper may move
/// it.
fn append(path: &Path, entry: &AuditEntry, kind: Kind) {
    let line = json(entry);
    let write = || {
        if fs::metadata(path).is_ok_and(|file| file.len() >= FILE_BYTES_MAX) {
            rotate(path, kind != Kind::Refusal)?;
        }
        let mut file = open(path)?;
        let (len, mut last) = (file.metadata()?.len(), [b'\n']);
        let is_new = len == 0;
        if !is_new {
            file.read_exact_at(&mut last, len - 1)?;
        }
        // A full disk or a crash may have cut the last line short.
        let break_first = if last == [b'\n'] { "" } else { "\n" };
        file.write_all(format!("{break_first}{line}\n").as_bytes())?;
        if kind == Kind::Action || (kind == Kind::Allowed && is_new) {
            file.sync_data()?;
            if let Some(dir) = path.parent().filter(|_| is_new) {
                File::open(dir)?.sync_all()?;
            }
        }
        io::Result::Ok(())
    };
    if let Err(error) = write() {
        warn!(%error, entry = line, "cannot write to the audit log");
    }
}

fn rotate(path: &Path, is_admin: bool) -> io::Result<()> {
    let old = |nth: u32| -> PathBuf { path.with_extension(format!("log.{nth}")) };
    if is_admin && old(OLD_FILES).exists() {
        let kept = path.with_extension("log.kept");
        if let Err(error) = audit_shares::keep(&old(OLD_FILES), &kept, FILE_BYTES_MAX) {
            warn!(%error, "cannot keep each user's share of the oldest audit file");
        }
    }
    for nth in (1..OLD_FILES).rev().filter(|&nth| old(nth).exists()) {
        fs::rename(old(nth), old(nth + 1))?;
    }
    fs::rename(path, old(1))
}

fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(path)
}

fn json(entry: &AuditEntry) -> String {
    serde_json::to_string(entry).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn entry(action: impl Display) -> AuditEntry {
        AuditEntry::new(None, ([127, 0, 0, 1], 1).into(), Protocol::Grpc).action(action)
    }

    #[tokio::test]
    async fn a_full_file_is_rotated_and_three_old_ones_are_kept() {
        let dir = tempfile::tempdir().unwrap();
        let (log, path) = (AuditLog::start(dir.path()).unwrap(), dir.path().join("admin.log"));
        for action in 0..6 {
            if action > 0 {
                open(&path).unwrap().set_len(FILE_BYTES_MAX).unwrap();
            }
            // This bypasses `admin`, which would stop waiting on a slow disk.
            let (sender, synced) = oneshot::channel();
            let room = log.room.clone().try_acquire_owned().unwrap();
            assert!(log.queue.send(QueuedEntry::Admin(entry(action), sender, room)).is_ok());
            _ = synced.await;
        }
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 4);
        for (suffix, action) in [("", 5), (".1", 4), (".2", 3), (".3", 2)] {
            let path = dir.path().join(format!("admin.log{suffix}"));
            let text = fs::read_to_string(&path).unwrap();
            let first: serde_json::Value =
                serde_json::from_str(text.lines().next().unwrap()).unwrap();
            assert_eq!(first["action"], action.to_string());
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
        }
    }

    /// Lengthening the file stands for the tens of thousands of actions that would fill it.
    #[test]
    fn a_flood_of_one_user_pushes_out_no_action_of_another() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("admin.log");
        let by = |user: &str| AuditEntry { user: Some(user.into()), ..entry("drop table a") };
        append(&path, &by("root"), Kind::Action);
        for _ in 0..=OLD_FILES {
            open(&path).unwrap().set_len(FILE_BYTES_MAX).unwrap();
            append(&path, &by("app"), Kind::Action);
        }
        let mut files = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path());
        let is_kept = files.any(|it| fs::read_to_string(it).unwrap().contains(r#""user":"root""#));
        assert!(is_kept, "root's action was rotated away");
    }

    #[test]
    fn a_line_that_a_full_disk_cut_short_does_not_spoil_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("admin.log");
        fs::write(&path, r#"{"time":"20"#).unwrap();
        let entries = [entry("drop table a\n{}"), entry("drop table b")];
        for entry in &entries {
            append(&path, entry, Kind::Refusal);
        }
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(text.lines().skip(1).collect::<Vec<_>>(), entries.each_ref().map(json));
    }
}
