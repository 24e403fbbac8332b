//! A lost site's promotion, and its standby, meet a damaged base or a damaged record.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use kore_local::Cluster;

use crate::backup::pay;
use crate::backup_choice::{flip_a_bit, manifests};
use crate::backup_follow::{Running, Store, cause_gap, events};
use crate::standby::{catch_up, fence, is_fenced, stand_by, standby, take_over};
use crate::support::{Kore, until};

/// These promotions do not wait for the first site's lease, which `lost_site` tests.
const LOST: &str = "--yes --site-is-stopped --no-other-promoted";
const FALL_BACK: &str = "--yes --site-is-stopped --no-other-promoted --on-damage fall-back";
const WAIT_FOR_MACHINES: Duration = Duration::from_secs(3);

fn signal(process: &Running, name: &str) {
    let line = format!("kill -{name} {}", process.child.id());
    assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
}

fn damage_objects(path: &Path) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|it| damage_objects(&it.unwrap().path()));
    } else if !path.ends_with("manifest") && path.metadata().unwrap().len() > 0 {
        flip_a_bit(path);
    }
}

/// On a busy host, the machine may not answer while one run waits. That run then meets the damage.
async fn promote_with_answer(store: &Store, flags: &str) {
    until("it is promoted", async || {
        let (began, run) = (Instant::now(), standby(store, "promote", flags));
        if run.code != 0 {
            run.failed(1, &["damaged"]);
            assert!(began.elapsed() >= WAIT_FOR_MACHINES, "it did not wait: {run:?}");
        }
        run.code == 0
    })
    .await;
}

/// Leaves a request, and waits until the machine has answered it.
async fn request_and_await_answer(store: &Store) {
    standby(store, "promote", "--yes --wait 1ms --on-damage ignore").failed(1, &["--site-is-lost"]);
    let files_in = |dir| fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let is_copies = |dir: &PathBuf| dir.to_str().unwrap().contains("/copies-");
    let answers =
        || files_in(store.0.path().join("log/standby")).filter(is_copies).flat_map(files_in);
    until("it answers", async || answers().any(|it| !it.to_str().unwrap().contains('#'))).await;
}

#[tokio::test]
async fn a_standby_keeps_its_copy_at_a_gap_if_the_new_base_is_damaged() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..5).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    signal(&machine, "STOP");
    drop(follower);
    pay(&kore, 5..10).await;
    cause_gap(&kore).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    manifests(&store).iter().for_each(|it| damage_objects(it.parent().unwrap()));
    signal(&machine, "CONT");
    until("it meets the damage", async || machine.log().contains("is damaged")).await;
    assert!(!machine.log().contains("begins again"), "it gave up its copy");

    request_and_await_answer(&store).await;
    standby(&store, "promote", LOST).failed(1, &["--on-damage fall-back"]);
    promote_with_answer(&store, FALL_BACK).await;
    take_over(vec![machine], &mut second).await;
    assert_eq!(events(&second), 5);
}

#[tokio::test]
async fn a_lost_sites_promotion_chooses_no_cut_that_needs_a_damaged_base() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    for payments in [0..5, 5..10] {
        cause_gap(&kore).await;
        pay(&kore, payments).await;
        let _follower = store.follow(&kore, "");
        store.next_point().await;
    }
    damage_objects(manifests(&store).pop().unwrap().parent().unwrap());
    standby(&store, "promote", LOST).failed(1, &["does not match its checksum", "fall-back"]);
    standby(&store, "promote", FALL_BACK).text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    assert_eq!(events(&second), 5);
}

#[tokio::test]
async fn a_lost_sites_promotion_reads_no_base_that_no_machine_needs() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    pay(&kore, 0..10).await;
    catch_up(&machine).await;
    drop(follower);
    damage_objects(manifests(&store)[0].parent().unwrap());
    request_and_await_answer(&store).await;
    promote_with_answer(&store, LOST).await;
    take_over(vec![machine], &mut second).await;
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_lost_sites_promotion_believes_no_old_answer_of_a_machine_that_is_down() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    let second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    request_and_await_answer(&store).await;
    drop(machine);
    damage_objects(manifests(&store)[0].parent().unwrap());
    standby(&store, "promote", LOST).failed(1, &["does not match its checksum"]);
}

#[tokio::test]
async fn a_lost_sites_promotion_reads_the_base_for_a_machine_that_is_stuck_before_it() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..5).await;
    let follower = store.follow(&kore, "--base-every 2s");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    signal(&machine, "STOP");
    // No base that stays sound may be later than the damaged point.
    let sound = manifests(&store).len();
    store.next_point().await;
    let point = store.objects("points").pop().unwrap();
    store.next_point().await;
    let bases = manifests(&store).len();
    until("a later base is complete", async || manifests(&store).len() > bases + 1).await;
    store.next_point().await;
    drop(follower);
    flip_a_bit(&point);
    manifests(&store)[sound..].iter().for_each(|it| damage_objects(it.parent().unwrap()));
    signal(&machine, "CONT");
    until("it meets the damage", async || machine.log().contains("is damaged")).await;

    request_and_await_answer(&store).await;
    standby(&store, "promote", LOST).failed(1, &["--on-damage fall-back"]);
    promote_with_answer(&store, FALL_BACK).await;
    take_over(vec![machine], &mut second).await;
    assert_eq!(events(&second), 5);
}

async fn falls_back_from(damage: fn(&Store)) {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    pay(&kore, 0..10).await;
    store.next_point().await;
    kore.client.create_table("later").await.unwrap();
    store.next_point().await;
    drop(follower);
    damage(&store);
    standby(&store, "promote", LOST).failed(1, &["--on-damage fall-back"]);
    standby(&store, "promote", FALL_BACK).text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_promotion_falls_back_from_a_flipped_bit_in_a_points_format_number() {
    falls_back_from(|store| {
        let point = store.objects("points").pop().unwrap();
        let text = fs::read_to_string(&point).unwrap();
        fs::write(point, text.replacen("kore-backup 2", "kore-backup 3", 1)).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_promotion_falls_back_from_an_object_that_has_been_cut_short() {
    falls_back_from(|store| {
        for path in store.objects("data") {
            if String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("\"later\"") {
                fs::write(path, "").unwrap();
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_cancellation_and_a_decision_stand_though_their_objects_are_damaged_or_missing() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let step = |number| store.0.path().join(format!("log/promotion-{number}"));
    fence(&kore, &store).await;
    standby(&store, "cancel", "").text();
    flip_a_bit(&step(3));
    standby(&store, "promote", LOST).text();
    flip_a_bit(&step(5));
    standby(&store, "cancel", "").failed(1, &["has been promoted"]);
    fs::remove_file(step(5)).unwrap();
    standby(&store, "cancel", "").failed(1, &["has been promoted"]);
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
}

#[tokio::test]
async fn a_record_with_no_sound_copy_stops_no_backup_and_lifts_no_fence() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    fence(&kore, &store).await;
    let both = ["log/promotion-1", "log/promotion-1.copy"].map(|it| store.0.path().join(it));
    both.iter().for_each(|it| fs::write(it, "").unwrap());
    standby(&store, "promote", FALL_BACK).failed(1, &["no sound copy", "delete that object"]);
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert!(is_fenced(&kore.client).await);
    both.iter().for_each(|it| fs::remove_file(it).unwrap());
    standby(&store, "cancel", "").text();
    until("it commits again", async || !is_fenced(&kore.client).await).await;
}

#[tokio::test]
async fn a_fall_back_takes_a_sound_base_that_is_later_than_the_damaged_point() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..5).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    pay(&kore, 5..10).await;
    cause_gap(&kore).await;
    let (bases, follower) = (manifests(&store).len(), store.follow(&kore, ""));
    until("it has another base", async || manifests(&store).len() > bases).await;
    drop(follower);

    // The site was lost before it stored a point after that base.
    let from = store.list("windows").pop().unwrap()["from"].as_str().map(humantime::parse_rfc3339);
    let from = from.unwrap().unwrap().duration_since(UNIX_EPOCH).unwrap().as_millis();
    let mut points = store.objects("points");
    let date = |it: &PathBuf| it.file_name().unwrap().to_str().unwrap()[..14].parse::<u128>();
    for later in points.extract_if(.., |it| date(it).unwrap() > from) {
        fs::remove_file(later).unwrap();
    }
    flip_a_bit(points.last().unwrap());
    standby(&store, "promote", FALL_BACK).text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    assert_eq!(events(&second), 10);
}
