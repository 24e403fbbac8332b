//! The data directories and backups that earlier releases wrote open whole. `kore-stored` has them,
//! and says what is checked.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kore_control::ClusterVersion;
use kore_local::{Cluster, Options};
use kore_stored::{BACKUPS, Brief, Contents, Fixture, NODES, ONCE_COMPACTED, PARTITIONS, Shell};
use serde::de::DeserializeOwned;
use test_each_file::test_each_path;

use crate::backup;
use crate::support::command::{command, finish};
use crate::support::{Kore, until};

const YEARS: Duration = Duration::from_secs(5 * 365 * 24 * 3600);

test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as directories_open_whole => open }
test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as directories_open_whole_years_later => open_years_later }
test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as backup_is_restored_whole => restore }

#[tokio::test]
async fn a_secured_cluster_keeps_its_users_tokens_and_rights() {
    let _room = Kore::room().await;
    open_brief("secured", Options { secure: true, ..Kore::options(NODES) });
}

#[tokio::test]
async fn one_node_needs_its_flag_only_at_the_upgrade() {
    let _room = Kore::room().await;
    let options = Options { flags: vec!["--single-node".into()], ..Kore::options(1) };
    let (mut nodes, brief) = open_brief("one-node", options);
    nodes.kill_all();
    // Without its flush record, it knows no more than after a reboot.
    let runtime_dir = tempfile::tempdir().unwrap();
    nodes.options_mut().flags = vec![format!("--runtime-dir={}", runtime_dir.path().display())];
    backup::start(&mut nodes);
    brief.check(&Shell::of(&mut nodes)).unwrap();
}

struct LogsOnPanic(Vec<PathBuf>);

impl Drop for LogsOnPanic {
    fn drop(&mut self) {
        for file in self.0.iter().filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- {} ---\n{}",
                file.display(),
                fs::read_to_string(file).unwrap_or_default()
            );
        }
    }
}

/// A fixture's directories, at new addresses. No node runs yet.
pub fn unpack(archive: &Path) -> (Cluster, Fixture) {
    unpack_for(archive, Kore::options(NODES))
}

/// Starts the nodes of a brief archive, and checks their contents.
pub fn open_brief(name: &str, options: Options) -> (Cluster, Brief) {
    let root = env!("CARGO_MANIFEST_DIR");
    let archive = format!("{root}/../../testing/stored/brief/7e9ce451-{name}.tar.zst");
    let (mut nodes, brief): (_, Brief) = unpack_for(archive.as_ref(), options);
    backup::start(&mut nodes);
    brief.check(&Shell::of(&mut nodes)).unwrap();
    (nodes, brief)
}

fn unpack_for<T: DeserializeOwned>(archive: &Path, options: Options) -> (Cluster, T) {
    let mut nodes = Cluster::prepare(Options { partitions: PARTITIONS, ..options }).unwrap();
    let fixture = kore_stored::unpack(archive, &nodes).unwrap();
    // Other tests run copies of these disks meanwhile, and must not share their flush records.
    let runtime_dir = format!("--runtime-dir={}", nodes.dir().display());
    nodes.options_mut().flags.push(runtime_dir);
    (nodes, fixture)
}

async fn open(archive: &Path) {
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(archive);
    backup::start(&mut nodes);
    check(&mut nodes, &fixture.directories, Duration::ZERO).await;
}

async fn open_years_later(archive: &Path) {
    let Some(library) = kore_local::libfaketime() else {
        return eprintln!("left out, because libfaketime is not installed");
    };
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(archive);
    nodes.options_mut().env = vec![
        ("LD_PRELOAD".into(), library.display().to_string()),
        ("FAKETIME".into(), format!("+{}", YEARS.as_secs())),
        ("FAKETIME_DISABLE_SHM".into(), "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC".into(), "1".into()),
    ];
    backup::start(&mut nodes);
    check(&mut nodes, &fixture.directories, YEARS).await;
}

async fn restore(archive: &Path) {
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(archive);
    (0..NODES).for_each(|node| fs::remove_dir_all(nodes.data_dir(node)).unwrap());
    let (location, name) = (nodes.dir().join(BACKUPS).display().to_string(), &fixture.backup_name);
    finish(&mut command(&format!("backup verify {location} {name}"))).text();
    finish(&mut command(&backup::restore(&location, name, &nodes))).text();
    // A backup with users is taken for that of a secured cluster.
    nodes.options_mut().flags.push("--insecure".into());
    backup::start(&mut nodes);
    fixture.backup.check_expiries(&Shell::of(&mut nodes)).unwrap();
    check(&mut nodes, &fixture.backup, Duration::ZERO).await;
}

/// Reads everything at the first start, and again once this release's records follow the old ones.
async fn check(nodes: &mut Cluster, contents: &Contents, ahead: Duration) {
    let shell = Shell::of(nodes);
    let _logs = LogsOnPanic((0..NODES).map(|node| nodes.log_file(node)).collect());
    let version = &shell.run("cluster version").unwrap()[0]["cluster_version"];
    assert_eq!(version, ClusterVersion::LATEST.0, "it rises by itself");
    contents.check_reads(&shell, SystemTime::now() + ahead).unwrap();
    contents.check_unfinished(&shell).unwrap();

    let client = backup::connect(nodes).await;
    until("the map shows that tombstones were purged", async || {
        let catalog = &client.latest_map().await.unwrap().catalog;
        catalog.was_ever_compacted(&catalog.streams[ONCE_COMPACTED])
    })
    .await;

    nodes.kill_all();
    backup::start(nodes);
    contents.check_reads(&shell, SystemTime::now() + ahead).unwrap();
    contents.check_producers(&shell).unwrap();
    nodes.check().unwrap();
}
