//! One command reaches the store through a slow server, while the others use its directory.

use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use kore_backup::Repository;
use kore_model::{PromotionId, Timestamp};
use kore_objects::IfMissing;
use kore_s3::{S3Server, StoreCondition};
use tempfile::TempDir;

use crate::backup::pay;
use crate::backup_follow::{Running, Store};
use crate::lost_site::{knows_of_standby, tell_of_standby};
use crate::standby::{is_fenced, standby};
use crate::support::command::command;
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
        (Self { server, url }, Store(dir))
    }

    fn start(&self, mut command: Command) -> Running {
        command.arg(&self.url).envs(self.server.variables());
        Running::start(command)
    }
}

/// While a `promote` waits for the answer about `path`, another leaves a request, which is cancelled.
async fn cancel_while_promote_waits_for(path: &'static str) {
    race_promote(path, async |store| _ = standby(store, "cancel", "").text(), "it goes on").await;
}

async fn race_promote(path: &'static str, cancel: impl AsyncFnOnce(&Store), otherwise: &str) {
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
    assert!(slow.log().contains("another command has ended this promotion"), "{otherwise}");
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
#[should_panic(expected = "known issue 2550")]
async fn a_cancel_whose_clock_is_behind_ends_a_promotion_that_has_yet_to_read_the_record() {
    let cancel = async |store: &Store| {
        let objects = kore_objects::open(store.location(), IfMissing::Fail, Duration::ZERO);
        let now = Timestamp(0) + UNIX_EPOCH.elapsed().unwrap();
        let repository = Repository::new(objects.unwrap());
        repository.cancel_promotion(PromotionId(1), now.moved(-3_600_000)).await.unwrap();
    };
    race_promote("", cancel, "known issue 2550: it goes on").await;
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
    (0..30).for_each(|_| _ = standby(&store, "cancel", ""));
    way.server.set_condition(StoreCondition::Slow(Duration::from_millis(100)));
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    let _follower = way.start(kore.command("backup follow"));
    pay(&kore, 0..10).await;
}
