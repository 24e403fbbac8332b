//! The data directories and backups that earlier releases wrote open whole. `kore-stored` has them,
//! and says what is checked.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kore_control::ClusterVersion;
use kore_local::{Cluster, Options};
use kore_model::ClockState;
use kore_stored::{BACKUPS, Brief, Contents, Fixture, NODES, ONCE_COMPACTED, PARTITIONS, Shell};
use serde::de::DeserializeOwned;
use test_each_file::test_each_path;

use crate::backup;
use crate::support::command::{command, finish};
use crate::support::{Kore, until};
use crate::tier::{confirm_places, objects};

const YEARS: Duration = Duration::from_secs(5 * 365 * 24 * 3600);

test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as directories_open_whole => open }
test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as directories_open_whole_years_later => open_years_later }
test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as backup_is_restored_whole => restore }
test_each_path! { #[tokio::test] async in "crates/testing/stored/fixtures" as backup_is_restored_whole_to_fewer_raft_groups => regroup }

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

fn assert_refuses_to_start_without_security(nodes: &mut Cluster) {
    nodes.restart(0).unwrap();
    assert_eq!(nodes.await_end(0).and_then(|it| it.code()), Some(1));
    let log = fs::read_to_string(nodes.log_file(0)).unwrap();
    assert!(log.contains("holds the data of a secured cluster"), "{log}");
}

#[tokio::test]
async fn an_earlier_releases_secured_directory_needs_a_flag_wherever_its_audit_log_is() {
    let _room = Kore::room().await;
    let (mut nodes, _): (_, Brief) =
        unpack_for(&archive("brief/7e9ce451-secured"), Kore::options(NODES));
    nodes.options_mut().flags.retain(|it| it != "--insecure");
    assert_refuses_to_start_without_security(&mut nodes);

    let elsewhere = nodes.dir().join("audit");
    fs::rename(nodes.data_dir(0).join("audit"), &elsewhere).unwrap();
    nodes.options_mut().flags.push(format!("--audit-dir={}", elsewhere.display()));
    assert_refuses_to_start_without_security(&mut nodes);

    nodes.options_mut().flags.pop();
    nodes.restart(0).unwrap();
    assert_eq!(nodes.await_end(0).and_then(|it| it.code()), Some(1));
    let log = fs::read_to_string(nodes.log_file(0)).unwrap();
    assert!(log.contains("did not record whether its cluster was secured"), "{log}");
}

#[tokio::test]
async fn a_backup_with_no_record_of_its_leaps_ages_its_events_from_the_restore() {
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(&archive("fixtures/b0ff177b-stopped"));
    // The first era's events are a minute old, and the clocks were set forward by an hour since.
    backup::edit_manifests(&nodes.dir().join(BACKUPS), |it| {
        it["catalog"]["streams"]["payments"]["retention"]["age"]["secs"] = 1800.into();
    });
    start_restored(&mut nodes, &fixture, "");
    let shell = Shell::of(&mut nodes);
    let fetch = |stream| shell.run(&format!("stream fetch {stream}"));
    assert!(!fetch("hold-changes").unwrap().is_empty());
    shell.run("stream alter hold-changes --retention 1s").unwrap();
    until("retention has run", async || fetch("hold-changes").is_ok_and(|it| it.is_empty())).await;
    assert_eq!(fetch("payments").unwrap().len(), 16, "each era has eight");
}

#[test]
fn a_restore_of_a_backup_of_the_first_release_asks_to_accept_the_clocks() {
    let (nodes, fixture) = unpack(&archive("fixtures/7e9ce451-stopped"));
    (0..NODES).for_each(|node| fs::remove_dir_all(nodes.data_dir(node)).unwrap());
    let location = nodes.dir().join(BACKUPS).display().to_string();
    let restored = finish(&mut command(&backup::restore(&location, &fixture.backup_name, &nodes)));
    assert!(restored.stderr.contains("`kore cluster accept-clocks`"), "{restored:?}");
}

/// It does not say whether its clocks were synchronised.
#[tokio::test]
async fn the_time_since_a_backup_of_the_first_release_is_in_doubt_even_with_ntp() {
    let _room = Kore::room().await;
    for has_ntp in [true, false] {
        let (mut nodes, fixture) = unpack(&archive("fixtures/7e9ce451-stopped"));
        let ntp = nodes.dir().join("ntp");
        if has_ntp {
            fs::write(&ntp, "").unwrap();
        }
        nodes.options_mut().flags.push(format!("--clock-sync-file={}", ntp.display()));
        write_restored(&nodes, &fixture, "");
        backup::start(&mut nodes);
        let client = backup::connect(&nodes).await;
        until("every node doubts the stop", async || {
            let mut statuses = client.status().await.members.into_iter().map(|it| it.status);
            statuses.all(|it| it.is_ok_and(|it| it.clocks.state == ClockState::Unconfirmed))
        })
        .await;
    }
}

#[tokio::test]
async fn what_was_written_while_a_stop_was_in_doubt_opens_whole() {
    let _room = Kore::room().await;
    for is_restored in [false, true] {
        let options = Options { flags: vec!["--single-node".into()], ..Kore::options(1) };
        let (mut nodes, stored): (_, kore_stored::InDoubt) =
            unpack_for(&archive("in-doubt/aee78dda"), options);
        if is_restored {
            fs::remove_dir_all(nodes.data_dir(0)).unwrap();
            let backups = nodes.dir().join(BACKUPS).display().to_string();
            finish(&mut command(&backup::restore(&backups, &stored.backup_name, &nodes))).text();
        }
        start_old(&mut nodes);
        stored.check(&Shell::of(&mut nodes)).unwrap();
    }
}

#[tokio::test]
async fn streams_just_under_their_limits_lose_nothing_in_an_upgrade_or_a_restore() {
    let _room = Kore::room().await;
    let releases = ["5e9d2a8b", "aee78dda", "42b4994d"].into_iter();
    for (release, is_restored) in releases.flat_map(|it| [(it, false), (it, true)]) {
        let options = Options { flags: vec!["--single-node".into()], ..Kore::options(1) };
        let (mut nodes, stored): (_, kore_stored::NearLimits) =
            unpack_for(&archive(&format!("near-limits/{release}")), options);
        if is_restored {
            fs::remove_dir_all(nodes.data_dir(0)).unwrap();
            let backups = nodes.dir().join(BACKUPS).display().to_string();
            finish(&mut command(&backup::restore(&backups, &stored.backup_name, &nodes))).text();
        } else {
            let tier = format!("--tier={}", nodes.dir().join(kore_stored::TIER).display());
            nodes.options_mut().flags.push(tier);
        }
        start_old(&mut nodes);
        stored.check(&Shell::of(&mut nodes)).unwrap();
    }
}

#[tokio::test]
async fn a_copy_that_rehearses_an_upgrade_deletes_no_object_until_an_operator_confirms() {
    let _room = Kore::room().await;
    let options = Options { flags: vec!["--single-node".into()], ..Kore::options(1) };
    let (mut nodes, _): (_, kore_stored::NearLimits) =
        unpack_for(&archive("near-limits/5e9d2a8b"), options);
    // After this start, nothing on the disk or the machine shows that it is a copy.
    start_old(&mut nodes);
    nodes.stop(0);
    let store = nodes.dir().join(kore_stored::TIER);
    let flags = [format!("--tier={}", store.display()), "--tier-after=1s".into()];
    nodes.options_mut().flags.extend(flags);
    let stored = objects(&store);
    let are_all_kept = || stored.iter().all(|it| it.exists());
    backup::start(&mut nodes);
    let run = |line| finish(command(line).env("KORE_SERVERS", nodes.address(0)));
    run("stream drop tiered --yes").text();
    until("it awaits an operator", async || {
        assert!(are_all_kept(), "the copy deleted an object");
        run("cluster status").stdout.contains("deletes no object")
    })
    .await;
    confirm_places(&store);
    until("it deletes", async || !are_all_kept()).await;
}

pub fn archive(name: &str) -> PathBuf {
    format!("{}/../../testing/stored/{name}.tar.zst", env!("CARGO_MANIFEST_DIR")).into()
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

/// Starts nodes from an archive's data. Its machines are gone, so an operator says what time it is.
pub fn start_old(nodes: &mut Cluster) {
    backup::start(nodes);
    Shell::of(nodes).accept_clocks().unwrap();
}

/// Starts the nodes of a brief archive, and checks their contents.
pub fn open_brief(name: &str, options: Options) -> (Cluster, Brief) {
    let archive = archive(&format!("brief/7e9ce451-{name}"));
    let (mut nodes, brief): (_, Brief) = unpack_for(&archive, options);
    start_old(&mut nodes);
    brief.check(&Shell::of(&mut nodes)).unwrap();
    (nodes, brief)
}

pub fn unpack_for<T: DeserializeOwned>(archive: &Path, mut options: Options) -> (Cluster, T) {
    // A directory or a backup from before release 0.2.0 is taken for that of a secured cluster.
    let name = archive.file_name().unwrap().to_string_lossy();
    let is_unmarked = ["b0ff177b", "7e9ce451"].iter().any(|it| name.starts_with(it));
    options.flags.extend((is_unmarked && !options.secure).then(|| "--insecure".into()));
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
    start_old(&mut nodes);
    check(&mut nodes, &fixture.directories, Duration::ZERO).await;
}

async fn open_years_later(archive: &Path) {
    let Some(library) = kore_local::libfaketime() else {
        return kore_local::skip_test_without("libfaketime");
    };
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(archive);
    nodes.options_mut().env = vec![
        ("LD_PRELOAD".into(), library.display().to_string()),
        ("FAKETIME".into(), format!("+{}", YEARS.as_secs())),
        ("FAKETIME_DISABLE_SHM".into(), "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC".into(), "1".into()),
    ];
    start_old(&mut nodes);
    check(&mut nodes, &fixture.directories, YEARS).await;
}

fn start_restored(nodes: &mut Cluster, fixture: &Fixture, flags: &str) {
    write_restored(nodes, fixture, flags);
    start_old(nodes);
}

fn write_restored(nodes: &Cluster, fixture: &Fixture, flags: &str) {
    (0..NODES).for_each(|node| fs::remove_dir_all(nodes.data_dir(node)).unwrap());
    let (location, name) = (nodes.dir().join(BACKUPS).display().to_string(), &fixture.backup_name);
    finish(&mut command(&format!("backup verify {location} {name}"))).text();
    finish(&mut command(&(backup::restore(&location, name, nodes) + flags))).text();
}

async fn restore(archive: &Path) {
    restore_with(archive, "").await;
}

async fn regroup(archive: &Path) {
    restore_with(archive, " --raft-groups 2").await;
}

async fn restore_with(archive: &Path, flags: &str) {
    let _room = Kore::room().await;
    let (mut nodes, fixture) = unpack(archive);
    start_restored(&mut nodes, &fixture, flags);
    fixture.backup.check_expiries(&Shell::of(&mut nodes)).unwrap();
    check(&mut nodes, &fixture.backup, Duration::ZERO).await;
}

/// Reads everything at the first start, and again once this release's records follow the old ones.
async fn check(nodes: &mut Cluster, contents: &Contents, ahead: Duration) {
    let shell = Shell::of(nodes);
    let _logs = LogsOnPanic((0..NODES).map(|node| nodes.log_file(node)).collect());
    let version = &shell.run("cluster version").unwrap()[0]["cluster_version"];
    assert_eq!(version, ClusterVersion::latest().0, "it rises by itself");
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
