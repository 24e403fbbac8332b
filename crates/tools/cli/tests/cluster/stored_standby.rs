//! An earlier release's standby goes on in its directory under this one, and is promoted whole.

use std::fs;
use std::path::Path;

use kore_local::{Cluster, Options};
use kore_stored::{BACKUPS, STANDBY, Shell, StoredStandby};
use test_each_file::test_each_path;

use crate::backup_follow::{Running, Store};
use crate::standby::standby;
use crate::stored_data::{start_old, unpack_for};
use crate::support::command::command;
use crate::support::{Kore, until};

test_each_path! { #[tokio::test] async in "crates/testing/stored/standby" as an_earlier_releases_standby_follows_the_upgrade_and_is_promoted_whole => upgrade }
test_each_path! { #[tokio::test] async in "crates/testing/stored/standby" as an_earlier_releases_standby_is_promoted_whole_at_that_releases_last_restore_point => lose_site }

/// `promote` gets the first site, which is stopped. Returns the second, once that has been checked.
async fn take_over(archive: &Path, promote: impl AsyncFnOnce(&mut Cluster, &Store)) -> Cluster {
    let options = || Options { flags: vec!["--single-node".into()], ..Kore::options(1) };
    let (mut first, stored): (_, StoredStandby) = unpack_for(archive, options());
    // That release wrote no marker, so its manifests must do.
    let store = Store(tempfile::tempdir().unwrap());
    let (dir, address) = (first.dir().join(STANDBY), &stored.address);
    fs::rename(first.dir().join(BACKUPS), store.location()).unwrap();
    let flags = format!("--nodes {address} --into {address}={}", dir.display());
    let mut machine = Running::start(command(&format!("standby run {} {flags}", store.location())));
    until("it has a cut", async || machine.log().contains("follows the backup")).await;
    promote(&mut first, &store).await;
    until("it is promoted", async || machine.child.try_wait().unwrap().is_some()).await;
    assert!(machine.child.wait().unwrap().success());

    let mut second = Cluster::prepare(options()).unwrap();
    // An earlier release's cut that has users is taken for that of a secured cluster.
    let insecure = machine.log().contains("--certs CERTS").then(|| "--insecure".into());
    let runtime_dir = format!("--runtime-dir={}", second.dir().display());
    second.options_mut().flags.extend(insecure.into_iter().chain([runtime_dir]));
    fs::rename(dir, second.data_dir(0)).unwrap();
    start_old(&mut second);
    stored.contents.check(&Shell::of(&mut second)).unwrap();
    second
}

async fn upgrade(archive: &Path) {
    let _room = Kore::room().await;
    let mut second = take_over(archive, async |first, store| {
        start_old(first);
        let follow = format!("backup follow {} --servers {}", store.location(), first.address(0));
        let _follower = Running::start(command(&follow));
        let shell = Shell::of(first);
        shell.run("cluster status --wait 60s").unwrap();
        shell.run("table put last upgraded yes").unwrap();
        store.next_point().await;
        assert_eq!(standby(store, "promote", "--yes --json").json()["nothing_lost"], true);
    })
    .await;
    let row = Shell::of(&mut second).read("table get last upgraded").unwrap()[0].to_string();
    assert!(row.contains(r#""value":"yes""#), "{row}");
}

async fn lose_site(archive: &Path) {
    let _room = Kore::room().await;
    take_over(archive, async |_, store| {
        _ = standby(store, "promote", "--yes --site-is-stopped --no-other-promoted").text()
    })
    .await;
}
