//! A `cancel` during a promotion's check, damage to the newest objects, and a volume that is not mounted.

use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use kore_backup::{Error, OnDamage, Promoter, Promotion, Repository};
use kore_local::Cluster;
use kore_model::PromotionId;
use kore_objects::IfMissing;
use tempfile::TempDir;

use crate::backup::pay;
use crate::backup_choice::{flip_a_bit, manifests};
use crate::backup_follow::{Store, events};
use crate::standby::{stand_by, standby, take_over};
use crate::support::Kore;
use crate::support::command::{command, finish};

/// The check warns of a damaged manifest, and that warning runs the `cancel`.
#[tokio::test]
async fn a_cancel_ends_a_promotion_that_is_still_checking_the_base() {
    static CANCEL: Mutex<Option<String>> = Mutex::new(None);
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    let damaged = Path::new(store.location()).join("99990101T000000.000Z-0000-base/manifest");
    fs::create_dir(damaged.parent().unwrap()).unwrap();
    fs::copy(&manifests(&store)[0], &damaged).unwrap();
    flip_a_bit(&damaged);

    *CANCEL.lock().unwrap() = Some(format!("standby cancel {}", store.location()));
    let objects = kore_objects::open(store.location(), IfMissing::Fail, Duration::ZERO).unwrap();
    let repository = Repository::new(objects).with_warnings(|_| {
        if let Some(line) = CANCEL.lock().unwrap().take() {
            finish(&mut command(&line)).failed(1, &["no promotion has been asked for"]);
        }
    });
    let mut promoter = Promoter::new(repository.clone(), PromotionId(1), false, OnDamage::Refuse);
    let requested = promoter.request().await;
    assert!(matches!(requested, Err(Error::PromotionEnded)), "{requested:?}");
    assert!(matches!(repository.promotion().await, Ok(Some(Promotion::Cancelled(_)))));
}

#[tokio::test]
async fn a_lost_sites_promotion_falls_back_from_a_newest_point_that_is_itself_damaged() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    pay(&kore, 0..10).await;
    store.next_point().await;
    store.next_point().await;
    drop(follower);
    flip_a_bit(&store.objects("points").pop().unwrap());
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted")
        .failed(1, &["--on-damage fall-back"]);
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted --on-damage fall-back")
        .text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_backup_that_starts_on_a_bare_mount_point_is_refused() {
    let (kore, root) = (Kore::start(1).await, TempDir::new().unwrap());
    let mount_point = root.path().join("backups");
    let run = |verb| kore.run(&format!("backup {verb} {}/kore", mount_point.display()));
    run("create").failed(1, &["kore backup init"]);
    run("init").text();
    run("create").text();
    fs::rename(&mount_point, root.path().join("volume")).unwrap();
    fs::create_dir(&mount_point).unwrap();
    for verb in ["create", "create --incremental", "follow"] {
        run(verb).failed(1, &["mount it", "kore backup init"]);
    }
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0, "it wrote beneath the mount");
}

#[tokio::test]
async fn a_manifest_counts_as_the_marker_and_a_failed_backup_does_not() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let create = || kore.run(&format!("backup create {}", store.location()));
    create().text();
    fs::remove_file(store.0.path().join("kore-backups")).unwrap();
    create().text();
    manifests(&store).iter().for_each(|it| fs::remove_file(it).unwrap());
    create().failed(1, &["kore backup init"]);
}
