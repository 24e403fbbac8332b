//! Restarts while another node is down, at the same address or at another.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::{Epoch, Incarnation, Stamp, StampEcho};
use kore_server::formats::{
    ConnectionPurpose, DialerInfo, Hello, HelloResponse, peer_magic, put_frame,
};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::support::load::Load;
use crate::support::{Kore, key, until};

fn stop(kore: &mut Kore, node: usize) {
    assert!(kore.nodes.stop(node).unwrap().success());
}

async fn expect_health(kore: &mut Kore) {
    kore.client = kore.stranger().await;
    kore.run("cluster status --wait 60s").text();
}

#[tokio::test]
async fn a_node_that_stopped_cleanly_comes_back_at_another_address_while_one_is_down() {
    let mut kore = Kore::start(3).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.kill(2);
    for node in [0, 1] {
        load.advance().await;
        stop(&mut kore, node);
        kore.nodes.change_address(node).unwrap();
        kore.nodes.restart(node).unwrap();
        kore.nodes.wait_ready().unwrap();
    }
    load.advance().await;

    // Its map has neither of their addresses.
    kore.nodes.restart(2).unwrap();
    expect_health(&mut kore).await;
    load.audit(&kore).await;
}

#[tokio::test]
async fn all_the_nodes_that_are_left_can_restart_at_once_and_swap_addresses() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.nodes.kill(1);
    kore.client.put(key("other"), "kept").await.unwrap();
    [0, 2].into_iter().for_each(|node| stop(&mut kore, node));
    kore.nodes.swap_addresses(0, 2);
    [0, 2].into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");

    // Its replica of the control group replays the log from the first map.
    kore.nodes.wipe(1).unwrap();
    kore.nodes.restart(1).unwrap();
    kore.nodes.wait_ready().unwrap();
    expect_health(&mut kore).await;
}

#[tokio::test]
async fn one_command_lets_all_waiting_nodes_go_on_wherever_they_are() {
    let mut kore = Kore::start(5).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    assert!(kore.run("cluster trust-disk --all").text().contains("no node is waiting"));
    kore.nodes.forget_flush_records();
    kore.nodes.kill_all();
    (0..4).for_each(|node| kore.nodes.change_address(node).unwrap());
    (0..4).for_each(|node| kore.nodes.restart(node).unwrap());
    until("all four wait", async || {
        let status = kore.run("cluster status --timeout 2s").stdout;
        (1..=4).all(|node| status.contains(&format!("Node {node} waits to hear from node 5,")))
    })
    .await;

    kore.run("cluster trust-disk --all --timeout 2s").failed(2, &["Node 4 at", "--yes"]);
    kore.run("cluster trust-disk --all --yes --timeout 2s").text();
    kore.nodes.wait_ready().unwrap();
    kore.nodes.restart(4).unwrap();
    expect_health(&mut kore).await;
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

#[tokio::test]
async fn a_cluster_that_always_trusts_its_disks_needs_only_a_majority() {
    let mut kore = Kore::start(3).await;
    kore.run("cluster trust-disk --always on").failed(2, &["rolled back", "--yes"]);
    kore.run("cluster trust-disk --always on --yes").text();
    for address in kore.nodes.addresses() {
        until("the node has the setting", async || {
            let node = kore.client.to_builder().connect([address.clone()]).await.unwrap();
            node.map().trusts_disks
        })
        .await;
    }
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.forget_flush_records();
    kore.nodes.kill_all();
    [0, 1].into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test]
async fn trust_is_not_taken_back_until_every_node_knows() {
    let mut kore = Kore::start(3).await;
    kore.run("cluster trust-disk --always on --yes").text();
    kore.nodes.kill(2);
    until("the command names the node that is away", async || {
        let run = kore.run("cluster trust-disk --always off --timeout 2s");
        assert!(!run.stdout.contains("now waits"), "it was acknowledged");
        run.stderr.contains("may not have reached node 3")
    })
    .await;
    let library = kore.client.with_timeout(Duration::from_secs(2));
    assert!(library.always_trust_disks(false).await.is_err());

    kore.nodes.restart(2).unwrap();
    kore.run("cluster trust-disk --always off --timeout 60s").text();
    let node = kore.client.to_builder().connect([kore.nodes.address(2)]).await.unwrap();
    assert!(!node.map().trusts_disks);
}

#[tokio::test]
async fn trust_is_not_taken_back_while_a_power_cut_could_make_a_node_forget_it() {
    let dir = tempfile::tempdir().unwrap();
    let (mut kore, delay) = (Kore::start(3).await, dir.path().join("delay"));
    kore.nodes.options_mut().own_flags =
        vec![vec![], vec![], vec![format!("--fsync-delay-file={}", delay.display())]];
    kore.nodes.restart(2).unwrap();
    expect_health(&mut kore).await;
    kore.run("cluster trust-disk --always on --yes").text();
    fs::write(&delay, "1h").unwrap();
    let hangs = async || {
        let status = kore.client.member_status(&kore.client.map(), NodeId(3)).await;
        status.is_ok_and(|it| it.disk_is_hung)
    };
    until("its disk hangs", hangs).await;
    until("the command names the node whose disk hangs", async || {
        let run = kore.run("cluster trust-disk --always off --timeout 2s");
        assert!(!run.stdout.contains("now waits"), "it was acknowledged");
        run.stderr.contains("may not have reached node 3")
    })
    .await;
}

/// Node 1 is killed while node 3 is down, and starts from a copy at another path.
async fn start_a_copy_of_node_1(kore: &mut Kore, flags: &[String]) {
    kore.client.put(key("k"), "pending").await.unwrap();
    kore.run("cluster status --wait 60s").text();
    kore.nodes.kill(2);
    kore.nodes.kill(0);
    // The node follows a link to its data directory, and so has another path.
    let (dir, elsewhere) = (kore.nodes.data_dir(0), kore.nodes.dir().join("copy"));
    assert!(Command::new("cp").arg("-a").args([&dir, &elsewhere]).status().unwrap().success());
    fs::rename(&dir, kore.nodes.dir().join("original")).unwrap();
    symlink(elsewhere, dir).unwrap();
    kore.nodes.options_mut().own_flags = vec![flags.to_vec(), Vec::new(), Vec::new()];
    kore.nodes.restart(0).unwrap();
    expect_to_wait(kore, 3).await;
}

async fn expect_to_wait(kore: &Kore, for_node: u32) {
    until("node 1 waits", async || {
        let status = kore.run("cluster status --timeout 2s").stdout;
        status.contains(&format!("Node 1 waits to hear from node {for_node},"))
    })
    .await;
}

/// Every start waits for a moment, until it has heard a quorum.
async fn expect_to_keep_waiting(kore: &Kore, for_node: u32) {
    expect_to_wait(kore, for_node).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    expect_to_wait(kore, for_node).await;
}

#[tokio::test]
async fn an_original_undoes_nothing_that_its_trusted_copy_on_the_same_machine_wrote() {
    let mut kore = Kore::start(3).await;
    start_a_copy_of_node_1(&mut kore, &[]).await;
    kore.run(&format!("cluster trust-disk {} --yes", kore.nodes.address(0))).text();
    until("it commits", async || kore.client.put(key("k"), "paid").await.is_ok()).await;

    kore.nodes.kill_all();
    fs::remove_file(kore.nodes.data_dir(0)).unwrap();
    fs::rename(kore.nodes.dir().join("original"), kore.nodes.data_dir(0)).unwrap();
    [0, 2].into_iter().for_each(|node| kore.nodes.restart(node).unwrap());
    expect_to_keep_waiting(&kore, 2).await;
    kore.nodes.restart(1).unwrap();
    expect_health(&mut kore).await;
    assert_eq!(kore.value(&key("k")).await.unwrap(), "paid");
}

#[tokio::test]
async fn a_node_that_is_killed_as_trust_succeeds_does_not_wait_again() {
    let mut kore = Kore::start(1).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.nodes.kill(0);
    let (dir, copy) = (kore.nodes.data_dir(0), kore.nodes.dir().join("copy"));
    assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
    kore.nodes.restart(0).unwrap();
    until("it commits", async || kore.client.put(key("other"), "lost").await.is_ok()).await;
    kore.nodes.kill(0);
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(copy, dir).unwrap();
    kore.nodes.restart(0).unwrap();

    let address = kore.nodes.address(0).to_owned();
    until("it is trusted", async || kore.client.trust_disk(&address).await.is_ok()).await;
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

/// Another runtime directory is as far from the original's flush record as another machine is.
#[tokio::test]
async fn a_disk_from_another_machine_is_trusted_only_if_its_original_is_gone() {
    let (mut kore, memory) = (Kore::start(3).await, tempfile::tempdir_in("/dev/shm").unwrap());
    start_a_copy_of_node_1(&mut kore, &[format!("--runtime-dir={}", memory.path().display())])
        .await;
    let trust = format!("cluster trust-disk {} --yes", kore.nodes.address(0));
    kore.run(&trust).failed(4, &["another machine", "--original-is-gone"]);
    kore.nodes.restart(0).unwrap();
    expect_to_wait(&kore, 3).await;
    kore.run("cluster trust-disk --all --yes").failed(4, &["node 1", "--original-is-gone"]);
    kore.run("cluster trust-disk --all --yes --original-is-gone").text();
    until("it commits", async || kore.client.put(key("k"), "paid").await.is_ok()).await;

    // From now on this machine is the disk's own.
    until("the node has saved that", async || kore.run(&trust).code == 0).await;
    kore.nodes.forget_flush_records();
    kore.nodes.restart(0).unwrap();
    expect_to_wait(&kore, 3).await;
    kore.run(&trust).text();
}

#[tokio::test]
async fn a_node_that_has_forgotten_a_heartbeat_starts_again_and_waits_for_all_its_peers() {
    starts_again_and_waits_at(|stamp| StampEcho { stamp, age: Duration::ZERO }).await;
}

#[tokio::test]
async fn a_node_whose_clock_has_stood_still_starts_again_and_waits_for_its_peers() {
    starts_again_and_waits_at(|stamp| StampEcho {
        stamp: Stamp { incarnation: Incarnation(0), ..stamp },
        age: Duration::from_secs(10),
    })
    .await;
}

/// To a frozen node, a kernel that sends no keepalives is one that has not run.
#[tokio::test]
async fn a_node_whose_clock_ran_without_its_kernel_starts_again_and_waits_for_its_peers() {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.run("cluster status --wait 60s").text();
    let (first, pid) = (epoch_of_node_1(&kore), kore.nodes.pid(0).unwrap());
    kore.nodes.kill(2);
    // A pause of the process alone is no sign.
    pause_node_1(&mut kore).await;
    until("it commits", async || kore.client.put(key("k"), "kept").await.is_ok()).await;
    assert_eq!(epoch_of_node_1(&kore), first);

    let process = pidfd_open(Pid::from_raw(pid as i32).unwrap(), PidfdFlags::empty()).unwrap();
    for entry in fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten() {
        let number = entry.file_name().to_string_lossy().parse().unwrap();
        let socket = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF) => continue,
            Err(error) => return kore_local::skip_test_without(&format!("pidfd_getfd: {error}")),
            Ok(descriptor) => socket2::Socket::from(descriptor),
        };
        if socket.tcp_keepalive_retries().is_ok_and(|it| it == 127) {
            socket.set_keepalive(false).unwrap();
        }
    }
    pause_node_1(&mut kore).await;

    let log = || fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    until("it has started again", async || log().matches("replayed the log").count() > 1).await;
    expect_to_keep_waiting(&kore, 3).await;
    assert_ne!(epoch_of_node_1(&kore), first);
    kore.nodes.restart(2).unwrap();
    expect_health(&mut kore).await;
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

async fn pause_node_1(kore: &mut Kore) {
    kore.nodes.freeze(0);
    tokio::time::sleep(Duration::from_secs(7)).await;
    kore.nodes.thaw(0);
}

/// The files are put back as a snapshot of the machine would, so the flush record fits the disk.
#[tokio::test]
async fn a_resumed_machine_waits_though_its_process_has_restarted() {
    let mut kore = Kore::start(3).await;
    kore.run("cluster status --wait 60s").text();
    let prefix = format!("kore-flush-{:016x}-", kore.client.map().members[&NodeId(1)].disk.0);
    let mut records = fs::read_dir("/dev/shm").unwrap().flatten();
    let record = records.find(|it| it.file_name().to_string_lossy().starts_with(&prefix));
    let record = record.unwrap().path();
    let (dir, snapshot) = (kore.nodes.data_dir(0), kore.nodes.dir().join("snapshot"));
    kore.nodes.freeze(0);
    let memory = fs::read(&record).unwrap();
    assert!(Command::new("cp").arg("-a").args([&dir, &snapshot]).status().unwrap().success());
    kore.nodes.thaw(0);
    kore.nodes.kill(1);
    // Each takes a round trip between nodes 1 and 3, and stamps are 0.1 s apart.
    for _ in 0..10 {
        until("it commits", async || kore.client.put(key("k"), "paid").await.is_ok()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }

    kore.nodes.kill(0);
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(snapshot, dir).unwrap();
    fs::write(record, memory).unwrap();
    kore.nodes.restart(0).unwrap();
    expect_to_keep_waiting(&kore, 2).await;
    kore.nodes.restart(1).unwrap();
    expect_health(&mut kore).await;
    assert_eq!(kore.value(&key("k")).await.unwrap(), "paid");
}

#[tokio::test]
async fn no_pause_or_restart_of_a_process_is_taken_for_a_resume() {
    let mut kore = Kore::start(3).await;
    kore.run("cluster status --wait 60s").text();
    let first = epoch_of_node_1(&kore);
    kore.nodes.kill(2);
    kore.nodes.freeze(0);
    kore.nodes.restart(1).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    kore.nodes.thaw(0);
    until("it commits", async || kore.client.put(key("k"), "paid").await.is_ok()).await;
    assert_eq!(epoch_of_node_1(&kore), first);
}

fn epoch_of_node_1(kore: &Kore) -> Epoch {
    let disk = kore.client.map().members[&NodeId(1)].disk;
    match greet(kore.nodes.address(0), &Hello::GetEpoch(disk)) {
        Some(HelloResponse::Epoch(epoch)) => epoch,
        other => panic!("node 1 gave no epoch: {other:?}"),
    }
}

/// The test plays node 3, and makes its `echo` of a stamp that node 1 has yet to send.
async fn starts_again_and_waits_at(echo: fn(Stamp) -> StampEcho) {
    let mut kore = Kore::start(3).await;
    kore.client.put(key("k"), "kept").await.unwrap();
    kore.run("cluster status --wait 60s").text();
    kore.nodes.kill(2);
    let (map, address) = (kore.client.map(), kore.nodes.address(0));
    let (disk, epoch) = (map.members[&NodeId(1)].disk, epoch_of_node_1(&kore));
    let Epoch { incarnation, .. } = epoch;
    let hello = Hello::Envelopes(DialerInfo {
        cluster: map.cluster,
        node: NodeId(3),
        epoch,
        purpose: ConnectionPurpose::System,
        expected_disk: disk,
        accepted: Some(epoch),
        accepted_before: None,
        echo: Some(echo(Stamp {
            series: incarnation,
            incarnation,
            round: 0,
            sent: Instant(u64::MAX),
        })),
        address: kore.nodes.address(2).into(),
    });
    assert!(greet(address, &hello).is_none());

    expect_to_keep_waiting(&kore, 3).await;
    kore.nodes.restart(2).unwrap();
    expect_health(&mut kore).await;
    assert_eq!(kore.value(&key("k")).await.unwrap(), "kept");
}

fn greet(address: &str, hello: &Hello) -> Option<HelloResponse> {
    let (mut socket, mut bytes) = (TcpStream::connect(address).unwrap(), peer_magic().to_vec());
    put_frame(&mut bytes, |out| out.extend(postcard::to_stdvec(hello).unwrap()));
    socket.write_all(&bytes).unwrap();
    let mut response = Vec::new();
    _ = socket.read_to_end(&mut response);
    // A frame begins with its length and its checksum.
    postcard::from_bytes(response.get(peer_magic().len() + 8..)?).ok()
}
