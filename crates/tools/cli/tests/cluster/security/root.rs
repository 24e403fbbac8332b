//! Root stays off until somebody turns it on.

use std::fs;
use std::path::Path;

use kore_local::Options;

use crate::support::command::{command, finish};
use crate::support::{Kore, until};

/// Renews the node's certificate away from the node, and copies the directory to it.
fn renew(kore: &Kore, own: &Path) {
    let authority = kore.nodes.certs_dir();
    let host = kore.nodes.address(0).split(':').next().unwrap();
    finish(&mut command(&format!("certs issue {} {host}", authority.display()))).text();
    fs::create_dir_all(own).unwrap();
    for file in fs::read_dir(authority.join(host)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), own.join("next")).unwrap();
        fs::rename(own.join("next"), own.join(file.file_name())).unwrap();
    }
}

async fn await_root(kore: &Kore, is_on: bool) {
    until("root has changed", async || {
        let done = kore.run("user list");
        if is_on { done.code == 0 } else { done.stderr.contains("revoked") }
    })
    .await;
}

async fn await_refused_hash(kore: &Kore, node: usize, times: usize) {
    let log = || fs::read_to_string(kore.nodes.log_file(node)).unwrap();
    until("it has read the hash", async || log().matches("root stays off").count() >= times).await;
    let line = format!("user list --servers {}", kore.nodes.address(node));
    assert_ne!(kore.run(&line).code, 0);
}

fn restart(kore: &mut Kore) {
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
}

#[tokio::test]
async fn a_renewal_leaves_root_as_it_was_and_each_change_is_audited() {
    let mut kore = Kore::secured(1).await;
    let own = kore.nodes.node_certs_dir(0);
    kore.run("user create admin --grant admin:cluster").text();
    renew(&kore, &own);
    restart(&mut kore);
    kore.run("user list").text();

    fs::remove_file(own.join("root.hash")).unwrap();
    await_root(&kore, false).await;
    renew(&kore, &own);
    await_refused_hash(&kore, 0, 1).await;
    restart(&mut kore);
    await_refused_hash(&kore, 0, 2).await;

    fs::copy(kore.nodes.certs_dir().join("root.hash"), own.join("root.hash")).unwrap();
    await_root(&kore, true).await;
    for action in ["turn root off", "accept token"] {
        let has = |it: &serde_json::Value| it["action"].as_str().unwrap().starts_with(action);
        until(action, async || kore.audit("admin.log").iter().any(has)).await;
    }
}

#[tokio::test]
async fn a_new_node_takes_roots_token_only_if_root_is_the_only_admin() {
    let flags = vec!["--single-node=false".into()];
    let mut kore = Kore::start_with(Options { secure: true, flags, ..Kore::options(1) }).await;
    let add = |kore: &mut Kore| {
        renew(kore, &kore.nodes.node_certs_dir(kore.nodes.nodes()));
        let node = kore.nodes.add().unwrap();
        kore.nodes.wait_ready().unwrap();
        node
    };
    let node = add(&mut kore);
    kore.run(&format!("user list --servers {}", kore.nodes.address(node))).text();
    kore.run("user create admin --grant admin:cluster").text();
    let node = add(&mut kore);
    await_refused_hash(&kore, node, 1).await;
}

#[tokio::test]
async fn root_stays_on_while_the_whole_directory_is_away() {
    let kore = Kore::secured(1).await;
    fs::rename(kore.nodes.node_certs_dir(0), kore.nodes.dir().join("away")).unwrap();
    let log = || fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    until("it has noticed", async || log().contains("keeping the certificates")).await;
    kore.run("user list").text();
}

/// Three nodes with another admin, whose first has had root turned off and its certificate renewed.
async fn is_root_back(is_stopped_first: bool) -> bool {
    let mut kore = Kore::secured(3).await;
    let own = kore.nodes.node_certs_dir(0);
    let admin = kore.create_user("admin", "admin:cluster").await;
    let only_first = format!("table list --servers {}", kore.nodes.address(0));
    if is_stopped_first {
        kore.nodes.stop(0);
    }
    fs::remove_file(own.join("root.hash")).unwrap();
    if !is_stopped_first {
        until("root is off", async || kore.run(&only_first).stderr.contains("revoked")).await;
        kore.nodes.stop(0);
        let lost = ["wal", "checkpoints"].map(|it| kore.nodes.data_dir(0).join(it));
        lost.iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    }
    renew(&kore, &own);
    restart(&mut kore);
    let logs_in = async |token: &str| {
        let mut socket = kore.tls(kore.nodes.address(0)).await;
        kore_wire::login::log_in(&mut socket, Some(&token.into())).await.unwrap().is_ok()
    };
    until("it serves users", async || logs_in(admin.expose()).await).await;
    logs_in(fs::read_to_string(kore.nodes.root_token_file()).unwrap().trim()).await
}

#[tokio::test]
async fn root_stays_off_at_a_node_that_has_lost_its_log() {
    assert!(!is_root_back(false).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 9618")]
async fn root_stays_off_at_a_node_that_was_stopped_while_it_was_turned_off() {
    assert!(!is_root_back(true).await, "known issue 9618");
}
