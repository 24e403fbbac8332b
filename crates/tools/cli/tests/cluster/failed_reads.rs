//! A device that fails reads while a node starts, and works again later.

use std::fs;
use std::path::PathBuf;

use kore_disk_faults::BadSectors;

use crate::disks::{assert_kept, start, write, write_until_trimmed};
use crate::support::{Kore, until};

fn checkpoint(kore: &Kore, node: usize) -> PathBuf {
    kore.nodes.data_dir(node).join("checkpoints/00000.checkpoint")
}

#[tokio::test]
async fn a_lone_node_leaves_a_checkpoint_that_it_cannot_read_as_it_is() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(1), bad_sectors.env()).await;
    write(&kore, 0).await;
    let count = write_until_trimmed(&kore, 0, 1).await;
    kore.nodes.kill(0);
    let (path, log) = (checkpoint(&kore, 0), kore.nodes.log_file(0));
    let before = fs::read(&path).ok();
    // The header, and then the first frame.
    for byte in [0, 4096] {
        bad_sectors.add(&path, byte).unwrap();
        kore.nodes.restart(0).unwrap();
        until("it stops", async || {
            let has_stopped = kore.nodes.exit_status(0).is_some();
            assert!(fs::read(&path).ok() == before, "the file was changed");
            has_stopped
        })
        .await;
        assert!(fs::read_to_string(&log).unwrap().contains("the file is left as it is"));
        bad_sectors.remove(|_| true).unwrap();
    }
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    assert_kept(&kore, count).await;
}

#[tokio::test]
async fn a_checkpoint_that_no_replica_can_read_at_its_start_is_kept() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(3), bad_sectors.env()).await;
    write(&kore, 0).await;
    let mut count = 1;
    for node in 0..3 {
        count = write_until_trimmed(&kore, node, count).await;
        until("it has a checkpoint", async || checkpoint(&kore, node).exists()).await;
    }
    kore.nodes.kill_all();
    for node in 0..3 {
        bad_sectors.add(&checkpoint(&kore, node), 0).unwrap();
        kore.nodes.restart(node).unwrap();
    }
    for node in 0..3 {
        until("it stops", async || {
            assert!(checkpoint(&kore, node).exists(), "the file was deleted");
            kore.nodes.exit_status(node).is_some()
        })
        .await;
    }
    // One sector is bad for good. Its node waits for the others, which then repair it.
    bad_sectors.remove(|_| true).unwrap();
    bad_sectors.add(&checkpoint(&kore, 0), 0).unwrap();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    assert_kept(&kore, count).await;
}

#[tokio::test]
async fn a_lone_node_starts_though_it_cannot_read_a_file_that_it_does_not_need() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(1), bad_sectors.env()).await;
    write(&kore, 0).await;
    let count = write_until_trimmed(&kore, 0, 1).await;
    let (dir, spare) = (kore.nodes.data_dir(0), "checkpoints/0.spare");
    for name in ["map", "map.copy", spare] {
        kore.nodes.kill(0);
        fs::write(dir.join(spare), [1; 4096]).unwrap();
        bad_sectors.add(&dir.join(name), 0).unwrap();
        kore.nodes.restart(0).unwrap();
        kore.nodes.wait_ready().unwrap();
        bad_sectors.remove(|_| true).unwrap();
    }
    assert_kept(&kore, count).await;
}

#[tokio::test]
async fn a_checkpoint_is_kept_if_the_only_replica_that_can_read_its_own_is_behind() {
    let mut bad_sectors = BadSectors::new().unwrap();
    let mut kore = start(Kore::options(3), bad_sectors.env()).await;
    kore.nodes.kill(2);
    write(&kore, 0).await;
    let mut count = 1;
    for node in 0..2 {
        count = write_until_trimmed(&kore, node, count).await;
        until("it has a checkpoint", async || checkpoint(&kore, node).exists()).await;
    }
    kore.nodes.kill_all();
    (0..2).for_each(|node| bad_sectors.add(&checkpoint(&kore, node), 0).unwrap());
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    for node in 0..2 {
        until("it stops", async || {
            assert!(
                checkpoint(&kore, node).exists(),
                "it was deleted on a lagging follower's word"
            );
            kore.nodes.exit_status(node).is_some()
        })
        .await;
    }
    // One peer that is not behind is enough, though it has no leader.
    kore.nodes.kill(2);
    bad_sectors.remove(|_| true).unwrap();
    bad_sectors.add(&checkpoint(&kore, 0), 0).unwrap();
    let unreadable = fs::read(checkpoint(&kore, 0)).ok();
    (0..2).for_each(|node| kore.nodes.restart(node).unwrap());
    until("it is discarded", async || fs::read(checkpoint(&kore, 0)).ok() != unreadable).await;
    kore.nodes.restart(2).unwrap();
    kore.settle().await;
    assert_kept(&kore, count).await;
}
