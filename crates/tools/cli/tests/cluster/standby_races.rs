//! One command reaches the store through a slow server, while the others use its directory.

use std::process::Command;
use std::time::Duration;

use kore_backup::{Error, OnDamage, Promoter, Repository};
use kore_model::PromotionId;
use kore_objects::IfMissing;
use kore_s3::{S3Server, StoreCondition};
use tempfile::TempDir;

use crate::backup::pay;
use crate::backup_follow::{Running, Store};
use crate::clocks::WallClock;
use crate::lost_site::{knows_of_standby, tell_of_standby};
use crate::standby::{is_fenced, standby};
use crate::support::command::{command, finish, init_backups};
use crate::support::{Kore, soon, until};

struct SlowWay {
    server: S3Server,
    url: String,
}

impl SlowWay {
    fn new() -> (Self, Store) {
        let server = S3Server::start().unwrap();
        let dir = TempDir::with_prefix_in("east", server.bucket_directory()).unwrap();
        let url = server.url(dir.path().file_name().unwrap().to_str().unwrap());
        init_backups(dir.path());
        (Self { server, url }, Store(dir))
    }

    fn start(&self, mut command: Command) -> Running {
        command.arg(&self.url).envs(self.server.variables());
        Running::start(command)
    }
}

/// While a `promote` waits for the answer about `path`, another leaves a request, which is cancelled.
async fn cancel_while_promote_waits_for(path: &'static str) {
    race_promote(path, async |store| _ = standby(store, "cancel", "").text()).await;
}

async fn race_promote(path: &'static str, cancel: impl AsyncFnOnce(&Store)) {
    let (kore, (way, store)) = (Kore::start(1).await, SlowWay::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    let answer = way.server.hold_answer(path);
    let mut slow = way.start(command("standby promote --yes --wait 1ms"));
    soon(answer.wait()).await;
    standby(&store, "promote", "--yes --wait 1ms").failed(1, &["kore standby cancel"]);
    cancel(&store).await;
    answer.wait().await;
    until("it ends", async || slow.child.try_wait().unwrap().is_some()).await;
    assert!(slow.log().contains("another command has ended this promotion"), "it goes on");
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    assert!(!is_fenced(&kore.client).await);
}

#[tokio::test]
async fn a_cancel_ends_a_promotion_that_loses_its_step_to_another_request() {
    cancel_while_promote_waits_for("-base/0").await;
}

#[tokio::test]
async fn a_cancel_ends_a_promotion_that_has_yet_to_ask_for_confirmation() {
    cancel_while_promote_waits_for("/points/").await;
}

#[tokio::test]
async fn a_cancel_ends_a_promotion_that_has_yet_to_read_the_record() {
    cancel_while_promote_waits_for("").await;
}

#[tokio::test]
async fn a_cancel_whose_clock_is_wrong_ends_a_promotion_that_has_yet_to_read_the_record() {
    for seconds in [-3600, 3600] {
        let Some(clock) = WallClock::new(seconds) else { return };
        let cancel = async |store: &Store| {
            let line = format!("standby cancel {}", store.location());
            finish(command(&line).envs(clock.env())).text();
        };
        race_promote("", cancel).await;
    }
}

#[tokio::test]
async fn a_cancel_ends_a_promotion_that_first_reads_the_record_between_its_steps() {
    let (store, repository) = followed_store().await;
    let mut promoter = Promoter::new(repository.clone(), PromotionId(1), false, OnDamage::Refuse);
    standby(&store, "promote", "--yes --wait 1ms").failed(1, &["kore standby cancel"]);
    let read = async |_| promoter.begin(None, || Duration::ZERO).await.unwrap();
    repository.cancel_promotion(PromotionId(2), read).await.unwrap();
    assert!(matches!(promoter.request().await, Err(Error::PromotionEnded)));
}

#[tokio::test]
async fn a_promotion_through_a_slow_store_passes_only_the_cancellations_that_it_names() {
    let (store, repository) = followed_store().await;
    _ = repository.cancel_promotion(PromotionId(2), async |_| {}).await;
    let mut promoter = Promoter::new(repository.clone(), PromotionId(1), true, OnDamage::Refuse);
    let slow = || Duration::from_secs(60);
    assert!(matches!(promoter.begin(None, slow).await, Err(Error::MayBeCancelled(2))));
    promoter.begin(Some(2), slow).await.unwrap();
    promoter.request().await.unwrap();
    _ = repository.cancel_promotion(PromotionId(2), async |_| {}).await;
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted --after-step 2")
        .failed(1, &["--after-step 5"]);
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted --after-step 5").text();
}

async fn followed_store() -> (Store, Repository) {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    let repository = repository_of(&store);
    (store, repository)
}

fn repository_of(store: &Store) -> Repository {
    Repository::new(kore_objects::open(store.location(), IfMissing::Fail, Duration::ZERO).unwrap())
}

#[tokio::test]
async fn a_follower_that_has_just_seen_the_standbys_mark_does_not_undo_forget() {
    let (mut kore, (way, store)) = (Kore::start(1).await, SlowWay::new());
    tell_of_standby(&mut kore, &store).await;
    let mut answer = way.server.hold_answer("standby/follows");
    let _follower = way.start(kore.command("backup follow --every 100ms"));
    soon(answer.wait()).await;
    kore.run(&format!("standby forget {}", store.location())).text();
    // It has ended that round by the second time that it asks again.
    for _ in 0..2 {
        let next = way.server.hold_answer("standby/follows");
        std::mem::replace(&mut answer, next).wait().await;
        soon(answer.wait()).await;
    }
    assert!(!knows_of_standby(&kore).await);
}

#[tokio::test]
async fn a_site_gets_its_lease_though_the_record_takes_longer_to_read_than_that_lasts() {
    let (mut kore, (way, store)) = (Kore::start(1).await, SlowWay::new());
    tell_of_standby(&mut kore, &store).await;
    // Each takes two steps.
    for _ in 0..15 {
        _ = repository_of(&store).cancel_promotion(PromotionId(1), async |_| {}).await;
    }
    assert!(std::fs::exists(format!("{}/log/promotion-30", store.location())).unwrap());
    way.server.set_condition(StoreCondition::Slow(Duration::from_millis(100)));
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    let _follower = way.start(kore.command("backup follow"));
    pay(&kore, 0..10).await;
}
