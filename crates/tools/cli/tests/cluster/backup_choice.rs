//! Which cut `--at` chooses, and what `list` shows, where a location holds more than one sound series.

use std::fs;
use std::path::{Path, PathBuf};

use kore_local::Cluster;

use crate::backup::{self, pay};
use crate::backup_follow::Store;
use crate::support::command::{command, finish};
use crate::support::{Kore, until};

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The manifests of the complete backups, in order.
pub fn manifests(store: &Store) -> Vec<PathBuf> {
    let all = fs::read_dir(store.location()).unwrap().map(|it| it.unwrap().path().join("manifest"));
    let mut all = Vec::from_iter(all.filter(|it| it.exists()));
    all.sort();
    all
}

/// Returns the time of the first point, which has ten payments.
async fn with_two_bases() -> (Store, String) {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..10).await;
    let _follower = store.follow(&kore, "--base-every 1s");
    let first = store.next_point().await;
    let bases = manifests(&store).len();
    until("it has another base", async || manifests(&store).len() > bases).await;
    store.next_point().await;
    (store, first)
}

#[tokio::test]
async fn the_latest_cut_is_that_of_a_backup_by_hand_until_a_later_point_is_stored() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let events = || store.run("verify", "--at latest --json").json()["events"].clone();
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    pay(&kore, 0..10).await;
    kore.run(&format!("backup create {}", store.location())).text();
    assert_eq!(events(), 10);
    pay(&kore, 10..20).await;
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert_eq!(events(), 20);
}

#[tokio::test]
async fn a_damaged_manifest_is_passed_over_with_a_warning_but_fails_a_plain_verify() {
    let (store, first) = with_two_bases().await;
    let newest = manifests(&store).pop().unwrap();
    // A base that the follower left incomplete must not hide the damage.
    fs::create_dir(Path::new(store.location()).join("9-base")).unwrap();
    fs::write(Path::new(store.location()).join("9-base/started"), "").unwrap();
    flip_a_bit(&newest);
    for time in [&first, "latest"] {
        let verified = store.run("verify", &format!("--at {time} --json"));
        assert_eq!(verified.json()["events"], 10);
        assert!(verified.stderr.contains("does not match its checksum"));
    }
    store.run("verify", "").failed(1, &["does not match its checksum"]);
}

#[tokio::test]
async fn machines_that_follow_the_advice_restore_one_cluster_though_a_base_ends_between_them() {
    let ((store, _), cluster) =
        (with_two_bases().await, Cluster::prepare(Kore::options(3)).unwrap());
    let restore = |choice: &str, node| {
        let (nodes, dir) = (cluster.addresses().join(","), cluster.data_dir(node));
        let flags = format!("--nodes {nodes} --into {}={}", cluster.address(node), dir.display());
        finish(&mut command(&format!("restore {} {choice} {flags} --json", store.location())))
    };
    let newest = manifests(&store).pop().unwrap();
    fs::rename(&newest, newest.with_extension("hidden")).unwrap();
    let first = restore("--at latest", 0);
    fs::rename(newest.with_extension("hidden"), &newest).unwrap();
    let advice = first.stderr.lines().find_map(|it| it.strip_prefix("Give every other machine "));
    assert_eq!(restore(advice.unwrap(), 1).json()["cluster"], first.json()["cluster"]);
}

#[tokio::test]
async fn a_window_ends_before_a_missing_point_and_the_next_follower_takes_a_base() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    for _ in 0..4 {
        store.next_point().await;
    }
    drop(follower);
    let [.., missing, _] = &store.objects("points")[..] else { panic!("it has four") };
    fs::remove_file(missing).unwrap();
    let end = store.list("windows").pop().unwrap()["to"].as_str().unwrap().to_owned();
    assert_eq!(store.run("verify", &format!("--at {end} --json")).json()["taken"], end);

    pay(&kore, 0..10).await;
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert_eq!(store.run("verify", "--at latest --json").json()["events"], 10);
}

#[tokio::test]
async fn a_flipped_bit_in_an_object_that_bases_share_does_not_spoil_them_for_ever() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..10).await;
    let _follower = store.follow(&kore, "--base-every 100ms");
    store.next_point().await;
    for file in fs::read_dir(manifests(&store)[0].parent().unwrap()).unwrap() {
        let path = file.unwrap().path();
        if !path.ends_with("manifest") && !path.ends_with("started") {
            flip_a_bit(&path);
        }
    }
    until("a base is sound", async || {
        store.run("verify", "--at latest").stdout.contains("verified")
    })
    .await;
}

#[tokio::test]
async fn a_directory_that_cannot_be_read_and_is_no_backup_fails_no_command() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let stranger = Path::new(store.location()).join("lost+found");
    fs::create_dir(&stranger).unwrap();
    // No mode keeps root out, but a link to itself does.
    std::os::unix::fs::symlink("started", stranger.join("started")).unwrap();
    let made = kore.run(&format!("backup create {} --incremental --json", store.location())).json();
    assert_eq!(store.list("backups").len(), 1);
    for choice in ["", "--at latest"] {
        assert!(store.run("verify", choice).text().contains(backup::name(&made)));
    }
}
