//! The first start of this release on the directories of an earlier one. `stored_data` checks their
//! contents.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use kore_control::ClusterVersion;
use kore_local::Cluster;
use kore_server::formats::{Identity, peer_magic, put_frame};
use kore_storage::RealDisk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::stored_data::unpack;
use crate::support::{Kore, until};

fn latest() -> u32 {
    ClusterVersion::latest().0
}

fn log(nodes: &Cluster, node: usize) -> String {
    fs::read_to_string(nodes.log_file(node)).unwrap()
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(dir).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

/// Answers each hello as a node of the release before does.
async fn serve_earlier_protocol(listener: TcpListener) {
    let mut answer = peer_magic().to_vec();
    answer[4] -= 1;
    put_frame(&mut answer, |_| {});
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        _ = socket.write_all(&answer).await;
        _ = socket.read_to_end(&mut Vec::new()).await;
    }
}

#[tokio::test]
async fn a_node_marks_its_directory_before_it_writes_and_only_once_the_old_nodes_have_stopped() {
    let _room = Kore::room().await;
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/stored/fixtures");
    let (mut nodes, _) = unpack(&fixtures.join("7e9ce451-killed.tar.zst"));
    let before = files(&nodes.data_dir(0));
    let listener = TcpListener::bind(nodes.address(1)).await.unwrap();
    let old_node = tokio::spawn(serve_earlier_protocol(listener));
    nodes.restart(0).unwrap();
    until("it waits", async || log(&nodes, 0).matches("runs an earlier release").count() > 1).await;
    assert!(files(&nodes.data_dir(0)) == before, "it can still go back");

    old_node.abort();
    until("it starts", async || log(&nodes, 0).contains("starting")).await;
    nodes.kill(0);
    let disk = RealDisk::open(nodes.data_dir(0)).unwrap();
    let identity = kore_storage::identity::read(&disk).unwrap().unwrap();
    assert!(postcard::from_bytes::<u64>(&identity).is_err(), "an earlier release cannot read it");
    let membership = Identity::decode(&identity).unwrap().membership.unwrap();
    assert_eq!(membership.min_version, ClusterVersion::latest());
}

/// The earlier release ignored the flag, so an upgrade is where an operator first meets the refusal.
#[tokio::test]
async fn a_node_that_refuses_a_founding_setting_can_still_go_back() {
    let _room = Kore::room().await;
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/stored/fixtures");
    let (mut nodes, _) = unpack(&fixtures.join("7e9ce451-killed.tar.zst"));
    let before = files(&nodes.data_dir(0));
    nodes.options_mut().flags.push("--replace-after=9h".into());
    nodes.restart(0).unwrap();
    assert_eq!(nodes.await_end(0).and_then(|it| it.code()), Some(1));
    assert!(log(&nodes, 0).contains("--replace-after is 9h"));
    assert!(files(&nodes.data_dir(0)) == before, "the directory was changed");
}

#[tokio::test]
async fn a_directory_that_a_later_release_has_marked_is_refused() {
    let mut kore = Kore::start(1).await;
    kore.nodes.kill(0);
    let dir = kore.nodes.data_dir(0);
    Identity::mark(&RealDisk::open(&dir).unwrap(), ClusterVersion(latest() + 1)).unwrap();
    let before = files(&dir);
    kore.nodes.restart(0).unwrap();
    assert_eq!(kore.nodes.await_end(0).and_then(|it| it.code()), Some(1));
    assert!(log(&kore.nodes, 0).contains("this program is too old"));
    assert!(files(&dir) == before);
}

#[tokio::test]
async fn a_script_that_finalizes_an_upgrade_still_succeeds() {
    let kore = Kore::start(1).await;
    for line in ["cluster upgrade --yes", "cluster upgrade --to 3 --yes", "cluster version"] {
        let versions = kore.run(&format!("{line} --json")).json();
        assert_eq!([&versions["cluster_version"], &versions["target"]], [latest(); 2]);
        assert_eq!(versions["nodes"][0]["max"], latest());
    }
    kore.run(&format!("cluster upgrade --to {}", latest() + 1))
        .failed(4, &["Install the new release"]);
}
