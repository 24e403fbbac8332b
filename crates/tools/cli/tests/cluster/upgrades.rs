//! Rolling upgrades and rollbacks between cluster version 1 and the latest, whose logs differ.
//!
//! The old release is this build with `--max-cluster-version 1`. That obeys every rule of an old
//! release, but could still decode what version 2 adds. To run a program that cannot, name it in
//! `KORE_OLD_BIN`. `journal/upgrades.md` says how one was made.

use std::path::Path;

use kore_local::Options;
use kore_model::{Add, Batch};

use self::Release::{New, Old};
use crate::bad_input::refusal_at;
use crate::support::command::finish;
use crate::support::load::Load;
use crate::support::{BINARY, Kore, TEST_TIMEOUT, committed, key, until};

#[derive(Clone, Copy)]
enum Release {
    Old,
    New,
}

impl Release {
    /// Has nodes run this release from their next start. The log is small, so that checkpoints begin
    /// early.
    fn install(self, options: &mut Options) {
        options.flags = vec!["--log-size=1MiB".into()];
        options.binary = BINARY.into();
        match (self, std::env::var_os("KORE_OLD_BIN")) {
            (Old, Some(binary)) => options.binary = binary.into(),
            (Old, None) => options.flags.push("--max-cluster-version=1".into()),
            (New, _) => {}
        }
    }
}

async fn old_cluster() -> Kore {
    let mut options = Kore::options(3);
    Old.install(&mut options);
    Kore::start_with(options).await
}

/// One step of the procedure in `docs/operating.md`.
async fn restart(kore: &mut Kore, node: usize, release: Release) {
    kore.run("cluster status --wait 60s").text();
    assert!(kore.nodes.stop(node).unwrap().success());
    release.install(kore.nodes.options_mut());
    kore.nodes.restart(node).unwrap();
    kore.nodes.wait_ready().unwrap();
}

async fn roll(kore: &mut Kore, nodes: &[usize], release: Release, load: &Load) {
    for &node in nodes {
        restart(kore, node, release).await;
        load.advance().await;
    }
}

fn escrow() -> Batch {
    let add = Add { delta: 1, floor: Some(0), ceiling: Some(10) };
    Batch::new().escrow(key("stock"), add).escrow(key("other stock"), add)
}

async fn expect_nothing_new_is_allowed(kore: &Kore, backups: &Path) {
    // Each node is asked by plain gRPC. The library gives up on a copy if the leader changes before
    // the refusal comes, as it may just after a restart, and must then call the outcome unknown.
    // Its own requests are direct, which takes another path to the refusal.
    for (node, direct) in (0..3).flat_map(|node| [(node, true), (node, false)]) {
        let why = refusal_at(kore, node, direct, escrow()).await;
        assert!(why.to_string().contains("an escrow add needs cluster version 2"), "{why}");
    }
    let backup = kore.run(&format!("backup create {}", backups.display()));
    assert_ne!(backup.code, 0);
    assert!(backup.stderr.contains("a backup needs cluster version 2"), "{backup:?}");
}

fn expect_too_old(kore: &mut Kore, node: usize) {
    assert_eq!(kore.nodes.await_end(node).and_then(|it| it.code()), Some(1));
    let log = std::fs::read_to_string(kore.nodes.log_file(node)).unwrap();
    let last = log.lines().rev().take(5).collect::<String>();
    assert!(last.contains("too old: its cluster needs cluster version 4"), "{last}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_caller_sees_an_error_through_a_rollback_and_an_upgrade() {
    let (mut kore, backups) = (old_cluster().await, tempfile::tempdir().unwrap());
    let load = Load::with_timeout(&kore, TEST_TIMEOUT).await;
    load.advance().await;

    roll(&mut kore, &[0, 1], New, &load).await;
    kore.run("cluster upgrade --yes").failed(4, &["node 3 can follow cluster version 1"]);
    roll(&mut kore, &[2], New, &load).await;
    expect_nothing_new_is_allowed(&kore, backups.path()).await;
    kore.run("cluster upgrade").failed(2, &["cannot be undone", "--yes"]);

    roll(&mut kore, &[2, 1, 0], Old, &load).await;
    kore.run("cluster upgrade --to 2 --yes").failed(4, &["node 1 can follow cluster version 1"]);

    roll(&mut kore, &[0, 1, 2], New, &load).await;
    assert_eq!(kore.run("cluster version --json").json()["cluster_version"], 1);
    assert_eq!(kore.run("cluster upgrade --yes --json").json()["cluster_version"], 4);
    committed(kore.client.commit_outcome(escrow()).await);
    kore.run(&format!("backup create {}", backups.path().display())).text();
    roll(&mut kore, &[0], New, &load).await;

    assert_eq!(load.audit(&kore).await, 0, "a batch was not answered as committed");
    assert_eq!(kore.value(&key("stock")).await.unwrap(), "1");
}

#[tokio::test]
async fn the_old_release_refuses_a_cluster_whose_upgrade_is_final() {
    let mut kore = old_cluster().await;
    for node in 0..3 {
        restart(&mut kore, node, New).await;
    }
    kore.nodes.kill(2);
    let unmarked = kore.nodes.dir().join("unmarked");
    let mut copy = std::process::Command::new("cp");
    finish(copy.arg("-a").arg(kore.nodes.data_dir(2)).arg(&unmarked)).text();
    assert_ne!(kore.run("cluster upgrade --yes").code, 0, "a node is down");
    kore.nodes.restart(2).unwrap();
    until("no node is silent", async || kore.run("cluster upgrade --yes").code == 0).await;
    committed(kore.client.commit_outcome(escrow()).await);
    kore.run("cluster upgrade --to 1 --yes").failed(4, &["cannot go from 4 to 1"]);

    // The mark alone stops it, with no peer to ask, and before it opens its write-ahead log.
    kore.nodes.kill_all();
    std::fs::remove_file(kore.nodes.log_file(0)).unwrap();
    Old.install(kore.nodes.options_mut());
    kore.nodes.restart(0).unwrap();
    expect_too_old(&mut kore, 0);
    assert!(!std::fs::read_to_string(kore.nodes.log_file(0)).unwrap().contains("starting"));
    New.install(kore.nodes.options_mut());
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.value(&key("stock")).await.unwrap(), "1");

    // Its peers stop it where there is no mark: on an empty disk, and on a copy from before.
    Old.install(kore.nodes.options_mut());
    let newcomer = kore.nodes.add().unwrap();
    expect_too_old(&mut kore, newcomer);
    kore.nodes.wipe(2).unwrap();
    std::fs::rename(unmarked, kore.nodes.data_dir(2)).unwrap();
    kore.nodes.restart(2).unwrap();
    expect_too_old(&mut kore, 2);
    assert_eq!(kore.client.latest_map().await.unwrap().members.len(), 3);
}

/// The map has the node's last report until the control group leads again, and a little longer.
#[tokio::test]
async fn an_upgrade_succeeds_only_if_it_leaves_nothing_to_raise() {
    let mut options = Kore::options(1);
    Old.install(&mut options);
    let mut kore = Kore::start_with(options).await;
    kore.run("cluster upgrade --yes").failed(4, &["no node has reported", "above 1"]);
    assert_eq!(kore.run("cluster upgrade --to 1 --json").json()["cluster_version"], 1);

    kore.nodes.kill(0);
    kore.nodes.forget_flush_records();
    New.install(kore.nodes.options_mut());
    kore.nodes.restart(0).unwrap();
    until("the upgrade succeeds", async || kore.run("cluster upgrade --yes").code == 0).await;
    assert_eq!(kore.run("cluster version --json").json()["cluster_version"], 4);
    assert_eq!(kore.run("cluster upgrade --json").json()["cluster_version"], 4);
}
