//! An exact image of a cluster's machines runs on the tier of its stopped original.
//!
//! An image has even the original's inodes, so the original's own directory stands for it. Only its
//! boot differs, and these tests set that in a mount namespace of their own.

use std::process::Command;
use std::time::{Duration, Instant};

use kore_local::{Options, network};
use tempfile::{NamedTempFile, TempDir};

use crate::backup;
use crate::support::command::finish;
use crate::support::{Kore, STREAM, until};
use crate::tier::{confirm_places, objects, options, status_says, total, write};

/// The boot ID that a node finds as it starts.
struct BootId(NamedTempFile);

impl BootId {
    /// Returns `None` once it has run the test in namespaces.
    fn of_test(name: &str) -> Option<Self> {
        if !network::is_enclosed() {
            network::run_test_enclosed(&format!("tier_image::{name}"));
            return None;
        }
        finish(Command::new("ip").args(["link", "set", "lo", "up"])).text();
        let boot = Self(NamedTempFile::new().unwrap());
        boot.set(1);
        let mut mount = Command::new("mount");
        finish(mount.arg("--bind").arg(boot.0.path()).arg("/proc/sys/kernel/random/boot_id"))
            .text();
        Some(boot)
    }

    fn set(&self, number: usize) {
        std::fs::write(&self.0, format!("{number:08}-0000-4000-8000-000000000000\n")).unwrap();
    }
}

async fn until_confirmed(kore: &Kore) {
    let confirmed = async || total(kore, |it| it.is_confirmed.into()).await;
    until("every place is confirmed", async || confirmed().await == kore.nodes.nodes() as u64)
        .await;
}

async fn start_with_an_object(nodes: usize) -> (Kore, TempDir) {
    let store = TempDir::new().unwrap();
    let kore =
        Kore::start_with(Options { nodes, ..options(store.path().to_str().unwrap(), None) }).await;
    write(&kore, STREAM, 0..5).await;
    until("it has an object", async || total(&kore, |it| it.objects).await > 0).await;
    until_confirmed(&kore).await;
    (kore, store)
}

/// Drops the stream, and returns whether its objects outlast the wait that follows a node's start.
async fn keeps_objects_of_dropped_stream(kore: &Kore, store: &TempDir) -> bool {
    kore.run(&format!("stream drop {STREAM} --yes")).text();
    let deadline = Instant::now() + Duration::from_secs(18);
    until("the image deletes, or has long awaited an operator", async || {
        objects(store.path()).is_empty()
            || Instant::now() > deadline && status_says(kore, "deletes no object").await
    })
    .await;
    !objects(store.path()).is_empty()
}

/// An image of the memory has even the original's boot, so the original's own process stands for one
/// whose original stopped at once.
#[tokio::test]
#[should_panic(expected = "known issue 2210")]
async fn an_image_of_a_clusters_memory_deletes_none_of_its_objects() {
    let (kore, store) = start_with_an_object(1).await;
    assert!(keeps_objects_of_dropped_stream(&kore, &store).await, "known issue 2210");
}

#[tokio::test]
async fn an_image_of_a_stopped_clusters_machines_deletes_none_of_its_objects() {
    let name = "an_image_of_a_stopped_clusters_machines_deletes_none_of_its_objects";
    let Some(boot) = BootId::of_test(name) else { return };
    let (mut kore, store) = start_with_an_object(1).await;
    kore.nodes.stop(0);
    boot.set(2);
    backup::start(&mut kore.nodes);
    assert!(keeps_objects_of_dropped_stream(&kore, &store).await);
    confirm_places(store.path());
    until("it deletes", async || objects(store.path()).is_empty()).await;
}

/// The clone has the original's place, and its count from before the original's last signs.
#[tokio::test]
async fn a_clone_in_the_very_place_of_an_original_that_ran_on_deletes_no_object() {
    let (mut kore, store) = start_with_an_object(1).await;
    let file = kore.nodes.data_dir(0).join("tier-signs");
    let count = || std::fs::read_to_string(&file).unwrap();
    let cloned = count();
    let number = |text: &str| text.parse::<u64>().unwrap();
    until("the original has written a sign", async || number(&count()) > number(&cloned) + 2).await;
    kore.nodes.stop(0);
    std::fs::write(&file, cloned).unwrap();
    backup::start(&mut kore.nodes);
    assert!(keeps_objects_of_dropped_stream(&kore, &store).await);
    confirm_places(store.path());
    until("it deletes", async || objects(store.path()).is_empty()).await;
}

/// An overlay shows the same inodes on another device, as a clone of a volume does.
#[tokio::test]
async fn a_clone_of_a_volume_on_the_same_machine_deletes_no_object() {
    let name = "a_clone_of_a_volume_on_the_same_machine_deletes_no_object";
    let Some(_boot) = BootId::of_test(name) else { return };
    let (mut kore, store) = start_with_an_object(1).await;
    let (volume, data_dir) = (TempDir::new().unwrap(), kore.nodes.data_dir(0));
    let run = |script| {
        finish(Command::new("sh").args(["-ec", script]).arg(volume.path()).arg(&data_dir)).text();
    };
    kore.nodes.stop(0);
    run(r#"mount -t tmpfs none "$0"; cp -a "$1" "$0/data"; mount --bind "$0/data" "$1""#);
    confirm_places(store.path());
    backup::start(&mut kore.nodes);
    until_confirmed(&kore).await;
    kore.nodes.stop(0);
    run(r#"umount "$1"; cd "$0"; mkdir lower work
           mount -t overlay none -o lowerdir=lower,upperdir=data,workdir=work "$1""#);
    backup::start(&mut kore.nodes);
    assert!(keeps_objects_of_dropped_stream(&kore, &store).await);
    kore.nodes.stop(0);
    run(r#"umount "$1" "$0""#);
}

#[tokio::test]
async fn machines_that_reboot_in_turn_delete_objects_with_no_operator() {
    let name = "machines_that_reboot_in_turn_delete_objects_with_no_operator";
    let Some(boot) = BootId::of_test(name) else { return };
    let (mut kore, store) = start_with_an_object(3).await;
    for node in 0..3 {
        kore.nodes.stop(node);
        boot.set(2 + node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
        until_confirmed(&kore).await;
    }
    kore.client.drop_stream(STREAM).await.unwrap();
    until("it deletes", async || objects(store.path()).is_empty()).await;
}
