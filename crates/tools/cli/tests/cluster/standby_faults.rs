//! A promotion that meets damage, an unfit store, or a supervisor that runs the standby again. The
//! simulator has the races.

use std::fs;

use kore_local::Cluster;
use kore_s3::{Quirks, S3Server};

use crate::backup::pay;
use crate::backup_choice::flip_a_bit;
use crate::backup_follow::{Running, Store, events};
use crate::standby::{catch_up, is_fenced, stand_by, standby, take_over};
use crate::support::command::{command, finish};
use crate::support::{Kore, until};

fn flags_of(cluster: &Cluster) -> String {
    format!("--nodes {0} --into {0}={1}", cluster.address(0), cluster.data_dir(0).display())
}

/// Flips a bit in the entries of the newest point.
fn damage_newest_point(store: &Store) {
    let point = store.objects("points").pop().unwrap();
    let time = &point.file_name().unwrap().to_str().unwrap()[..14];
    flip_a_bit(
        store.objects("data").iter().rfind(|it| it.to_str().unwrap().contains(time)).unwrap(),
    );
}

#[tokio::test]
async fn a_promotion_at_a_damaged_cut_stops_no_site_and_falls_back_only_if_told_to() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    pay(&kore, 0..10).await;
    let follower = store.follow(&kore, "");
    store.next_point().await;
    drop(follower);
    damage_newest_point(&store);
    let follower = store.follow(&kore, "");
    standby(&store, "promote", "--yes").failed(1, &["does not match its checksum"]);
    store.next_point().await;
    assert!(!is_fenced(&kore.client).await);
    pay(&kore, 10..20).await;
    store.next_point().await;
    drop(follower);

    standby(&store, "promote", "--yes --site-is-stopped").failed(1, &["--on-damage fall-back"]);
    standby(&store, "promote", "--yes --site-is-stopped --no-other-promoted --on-damage fall-back")
        .text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_standby_that_has_passed_the_damage_can_be_promoted_with_all_that_it_has() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follower = store.follow(&kore, "");
    store.next_point().await;
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let machine = stand_by(&store, &second, 0).await;
    pay(&kore, 0..10).await;
    store.next_point().await;
    let passed = store.objects("data");
    catch_up(&machine).await;
    drop(follower);
    passed.iter().for_each(|it| flip_a_bit(it));
    standby(&store, "promote", "--yes --site-is-stopped --on-damage ignore").text();
    take_over(vec![machine], &mut second).await;
    assert_eq!(events(&second), 10);
}

#[tokio::test]
async fn a_standby_that_runs_again_accepts_its_promoted_directory_and_refuses_an_empty_one() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    standby(&store, "promote", "--yes").text();
    let mut second = Cluster::prepare(Kore::options(1)).unwrap();
    let client = take_over(vec![stand_by(&store, &second, 0).await], &mut second).await;
    client.commit(crate::backup::payment(0)).await.unwrap();
    second.kill(0);
    let (flags, dir) = (flags_of(&second), second.data_dir(0));

    fs::rename(&dir, dir.with_extension("volume")).unwrap();
    standby(&store, "run", &flags)
        .failed(1, &["promoted in another directory", "Mount its volume"]);
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(dir.with_extension("volume"), &dir).unwrap();
    standby(&store, "run", &format!("{flags} --label other")).failed(1, &["is not empty"]);
    assert!(standby(&store, "run", &flags).text().contains("ready to serve"));
    let gone = format!("standby run {} {flags}", dir.with_extension("gone").display());
    assert!(finish(&mut command(&gone)).text().contains("ready to serve"));
    take_over(Vec::new(), &mut second).await;
    assert_eq!(events(&second), 1);
}

#[tokio::test]
async fn a_second_site_refuses_a_store_that_ignores_conditions_or_takes_no_writes() {
    let (kore, server) = (Kore::start(1).await, S3Server::start().unwrap());
    let (url, second) = (server.url("east"), Cluster::prepare(Kore::options(1)).unwrap());
    let run = |verb: &str, flags: &str| {
        finish(command(&format!("{verb} {url} {flags}")).envs(server.variables()))
    };
    let mut follow = kore.command(&format!("backup follow {url} --every 100ms"));
    follow.envs(server.variables());
    let _follower = Running::start(follow);
    until("it has a base", async || run("backup list", "").stdout.contains("restore points")).await;
    for (ignores_conditions, denies_writes) in [(true, false), (false, true)] {
        server.set_quirks(Quirks { ignores_conditions, denies_writes, ..Quirks::default() });
        run("standby promote", "--yes").failed(1, &["If-None-Match", "kore restore"]);
        run("standby run", &flags_of(&second)).failed(1, &["If-None-Match", "s3:PutObject"]);
    }
    assert!(!is_fenced(&kore.client).await);
    server.set_quirks(Quirks::default());
    run("standby promote", "--yes").text();
    run("standby run", &flags_of(&second)).text();
}

#[tokio::test]
async fn a_planned_switch_does_not_wait_for_rare_restore_points() {
    let (kore, store) = (Kore::start(1).await, Store::new());
    let follow = format!("backup follow {} --every 1m", store.location());
    let follower = Running::start(kore.command(&follow));
    until("it has a base", async || follower.log().contains("of which")).await;
    assert_eq!(standby(&store, "promote", "--yes --json").json()["nothing_lost"], true);
}
