//! Only a node is taken for one, and its certificates can change while it runs.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use kore_client::{Client, Connector};
use kore_control::ClusterMap;
use kore_local::{Cluster, Options};
use kore_model::{Batch, NodeId};
use kore_server::formats::{Hello, HelloResponse, peer_magic, put_frame};
use kore_tls::{MaybeTlsStream, NodeCertificates};
use kore_wire::pb;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tonic::transport::Endpoint;

use super::{UNAUTHENTICATED, until_closed};
use crate::support::command::{command, finish};
use crate::support::load::Load;
use crate::support::{Kore, key, until};

fn certs(line: &str, dir: &Path) {
    finish(command(&format!("certs {line}")).current_dir(dir)).text();
}

/// What a node says to the first message of the peers' protocol, which all the others need.
async fn ask_who(address: &str, connector: Connector) -> Vec<u8> {
    let socket = TcpStream::connect(address).await.unwrap();
    let Ok(mut socket): Result<MaybeTlsStream, _> = connector.handshake(socket, address).await
    else {
        return Vec::new();
    };
    _ = socket.write_all(&framed(&Hello::GetNodeInfo)).await;
    until_closed(socket).await
}

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = peer_magic().to_vec();
    put_frame(&mut bytes, |out| out.extend(postcard::to_stdvec(message).unwrap()));
    bytes
}

#[tokio::test]
async fn a_stranger_can_neither_speak_to_a_node_as_a_peer_nor_join() {
    let (kore, dir) = (Kore::secured(1).await, tempfile::tempdir().unwrap());
    let address = kore.nodes.address(0);
    // It trusts the cluster, so that only the cluster can be the one to refuse.
    certs("create . 127.0.0.1", dir.path());
    let own = dir.path().join("127.0.0.1");
    let both = [own.join("ca.crt"), kore.nodes.ca_file()].map(|it| fs::read(it).unwrap());
    fs::write(own.join("ca.crt"), both.concat()).unwrap();

    let as_node = |dir: &Path| NodeCertificates::load(dir).unwrap().connector();
    assert!(ask_who(address, as_node(&kore.nodes.node_certs_dir(0))).await.starts_with(b"KORE"));
    for connector in [Connector::default(), kore.connector(), as_node(&own)] {
        assert_eq!(ask_who(address, connector).await, b"");
    }

    for flags in ["", "--certs 127.0.0.1"] {
        let log = dir.path().join("log");
        let mut serve = command(&format!(
            "serve --listen 127.0.0.1:0 --kafka-listen off --http-listen off --seeds {address} {flags}"
        ));
        serve.current_dir(&dir).stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
        let mut stranger = tokio::process::Command::from(serve).kill_on_drop(true).spawn().unwrap();
        until("the stranger has tried for a while", async || {
            fs::read_to_string(&log).unwrap().contains("waiting to join")
        })
        .await;
        stranger.kill().await.unwrap();
    }
    assert_eq!(kore.client.describe().await.unwrap().members.len(), 1);
    assert!(kore.audit("refusals.log").iter().any(|entry| entry["protocol"] == "peer"));
}

#[tokio::test]
async fn no_port_takes_tls_1_2() {
    let options = Options { secure: true, reserves_http: true, ..Kore::options(1) };
    let kore = Kore::start_with(options).await;
    let counted = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    // ECDHE with ECDSA or RSA and AES-GCM, on X25519 or P-256, with SHA-256.
    let suites = counted(b"\xc0\x2b\xc0\x2f");
    let curves = [b"\0\x0a", &counted(&counted(b"\0\x1d\0\x17"))[..]].concat();
    let signatures = [b"\0\x0d", &counted(&counted(b"\x04\x03\x08\x04\x08\x07"))[..]].concat();
    let extensions = counted(&[curves, signatures].concat());
    let hello = [&b"\x03\x03"[..], &[7; 32], b"\0", &suites, b"\x01\0", &extensions].concat();
    let handshake = [b"\x01\0", &counted(&hello)[..]].concat();
    let record = [b"\x16\x03\x01", &counted(&handshake)[..]].concat();
    let nodes = &kore.nodes;
    for address in [nodes.address(0).into(), nodes.kafka_address(0), nodes.http_address(0).unwrap()]
    {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(&record).await.unwrap();
        let protocol_version_alert = b"\x15\x03\x03\0\x02\x02\x46";
        assert_eq!(until_closed(socket).await, protocol_version_alert, "{address}");
    }
}

/// The audit log samples what it is given, and the node's own log does not.
#[tokio::test]
async fn a_strangers_garbage_goes_to_the_audit_log_and_not_to_the_nodes_own() {
    let kore = Kore::secured(1).await;
    let address = kore.nodes.address(0);
    for garbage in [&b"\x03logout"[..], b"\x03login1\xff\xff"] {
        let mut socket = kore.tls(address).await;
        socket.write_all(garbage).await.unwrap();
        until_closed(socket).await;
    }
    let socket = kore.tls(address).await;
    socket.tcp().writable().await.unwrap();
    socket.tcp().try_write(b"not a TLS record").unwrap();
    until_closed(socket).await;

    let warnings = || {
        fs::read_to_string(kore.nodes.log_file(0)).unwrap().matches("closed a connection").count()
    };
    until("each is in a log", async || kore.audit("refusals.log").len() + warnings() == 3).await;
    assert_eq!(warnings(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_and_roots_token_are_replaced_under_load_and_nodes_fail_meanwhile() {
    let (mut kore, new) = (Kore::secured(3).await, tempfile::tempdir().unwrap());
    certs("create . 127.0.0.1", new.path());
    let (old_ca, new_ca) = (new.path().join("old.crt"), new.path().join("ca.crt"));
    fs::copy(kore.nodes.ca_file(), &old_ca).unwrap();
    let both = [&old_ca, &new_ca].map(|it| fs::read(it).unwrap()).concat();
    fs::write(kore.nodes.ca_file(), &both).unwrap();
    kore.client = kore.stranger().await;
    let load = Load::start(&kore).await;
    let (addresses, root) = (kore.nodes.addresses(), kore.client.to_builder());
    let dirs = [0, 1, 2].map(|node| kore.nodes.node_certs_dir(node));

    // First every node trusts both, and then each gets a certificate of the new one.
    for dir in &dirs {
        fs::write(dir.join("ca.crt"), &both).unwrap();
    }
    let old_node = NodeCertificates::load(&dirs[0]).unwrap().connector();
    for dir in &dirs {
        for file in ["node.key", "node.crt"] {
            fs::copy(new.path().join("127.0.0.1").join(file), dir.join(file)).unwrap();
        }
    }
    let trusting_new = root.clone().tls(Connector::trusting(&new_ca).unwrap());
    for address in &addresses {
        let connect = async || trusting_new.clone().connect([address]).await.is_ok();
        until("the node shows its new certificate", connect).await;
    }
    for (dir, address) in dirs.iter().zip(&addresses) {
        assert!(ask_who(address, old_node.clone()).await.starts_with(b"KORE"));
        fs::copy(&new_ca, dir.join("ca.crt")).unwrap();
        until("the old authority is no longer trusted", async || {
            ask_who(address, old_node.clone()).await.is_empty()
        })
        .await;
    }
    for node in 0..3 {
        kore.nodes.kill(node);
        load.advance().await;
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    load.audit(&kore).await;

    let old_token = fs::read_to_string(kore.nodes.root_token_file()).unwrap();
    let root = root.token(old_token.trim());
    let old_root = root.clone().connect(&addresses).await.unwrap();
    certs("rotate-root .", &kore.nodes.certs_dir());
    for address in &addresses {
        until("the old token is refused", async || root.clone().connect([address]).await.is_err())
            .await;
    }
    // A call that meets the closing of its connection is not told why.
    until("it is told why", async || {
        old_root.get(key("k")).await.unwrap_err() == UNAUTHENTICATED.into()
    })
    .await;
    kore.stranger().await.get(key("k")).await.unwrap();
    // This one was given the token's file.
    kore.client.get(key("k")).await.unwrap();
}

#[tokio::test]
async fn a_near_expiry_shows_in_the_status_and_the_metrics_until_the_renewal() {
    let Some(faketime) = kore_local::libfaketime() else {
        return kore_local::skip_test_without("libfaketime");
    };
    let options = Options { secure: true, reserves_http: true, ..Kore::options(1) };
    let kore = Kore::start_with(options).await;
    let token = fs::read_to_string(kore.nodes.root_token_file()).unwrap();
    let http = kore.http(0).with("authorization", &format!("Bearer {}", token.trim()));
    let (certs, host) = (kore.nodes.certs_dir(), kore.nodes.address(0).split(':').next().unwrap());
    std::os::unix::fs::symlink(kore.nodes.node_certs_dir(0), certs.join(host)).unwrap();
    for (age, days, is_near) in [(300, 29, true), (300, 31, false), (7, 2, true), (0, 3, false)] {
        let line = format!("certs issue . {host},127.0.0.1 --valid-for {}d", age + days);
        let mut issue = command(&line);
        issue.env("LD_PRELOAD", &faketime).env("FAKETIME", format!("-{age}d"));
        finish(issue.env("FAKETIME_DISABLE_SHM", "1").current_dir(&certs)).text();
        let life = Duration::from_secs(days * 24 * 3600);
        let left = async || http.metric("kore_certificate_left_seconds").await;
        until("it has reloaded", async || (left().await - life.as_secs_f64()).abs() < 3600.0).await;
        assert_eq!(left().await < http.metric("kore_certificate_warning_seconds").await, is_near);
        let status = kore.run("cluster status --wait 30s").text().to_owned();
        assert_eq!(status.contains("certificate, or its authority's, expires at 2"), is_near);
    }
}

#[test]
fn a_node_without_security_listens_only_on_loopback_unless_told_otherwise() {
    let dir = tempfile::tempdir().unwrap();
    let loopback = "--listen 127.0.0.1:0 --partitions 1";
    for flags in [
        "--listen 0.0.0.0:0 --advertise localhost:1".to_owned(),
        format!("{loopback} --kafka-listen 0.0.0.0:0"),
        format!("{loopback} --http-listen 0.0.0.0:0"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        finish(command(&format!("serve {flags}")).current_dir(&dir)).failed(1, &["--insecure"]);
    }
    finish(command("serve --certs absent").current_dir(&dir)).failed(1, &["absent/ca.crt"]);
    finish(command("serve --certs a --insecure").current_dir(&dir)).failed(1, &["only one"]);
}

#[tokio::test]
async fn the_kafka_port_can_be_turned_off_and_is_then_no_longer_advertised() {
    let mut nodes = Cluster::start(Kore::options(1)).unwrap();
    *nodes.options_mut() = Options { has_kafka: false, ..Kore::options(1) };
    nodes.restart(0).unwrap();
    nodes.wait_ready().unwrap();
    assert!(TcpStream::connect(nodes.kafka_address(0)).await.is_err());
    let client = Client::connect(nodes.addresses()).await.unwrap();
    assert!(client.map().nodes().all(|(_, member)| member.kafka.is_none()));
}

/// When all clients reconnect at once, a handshake can take longer than they wait for an answer. If
/// each then began another, the node would never finish any.
#[tokio::test]
async fn a_client_sees_a_slow_handshake_through() {
    let kore = Kore::secured(1).await;
    let (proxy, node) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), kore.nodes.address(0).to_owned());
    let mut map = ClusterMap::clone(&kore.client.describe().await.unwrap());
    map.members.values_mut().for_each(|it| it.address = proxy.local_addr().unwrap().to_string());
    // So that no map of the node's takes its place.
    map.version = u64::MAX;
    tokio::spawn(async move {
        while let (Ok((mut near, _)), node) = (proxy.accept().await, node.clone()) {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(2200)).await;
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(node).await?).await
            });
        }
    });
    kore.client.to_builder().with_map(map.into()).get(key("k")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_nodes_key_loses_its_rights_even_on_a_connection_that_is_open() {
    let mut kore = Kore::secured(4).await;
    let certificates = NodeCertificates::load(&kore.nodes.node_certs_dir(3)).unwrap();
    let address = kore.nodes.address(0).to_owned();
    let as_node = || Client::builder().tls(certificates.connector());
    let open = as_node().timeout(crate::support::TEST_TIMEOUT).connect([&address]).await.unwrap();
    open.put(key("k"), "by the node").await.unwrap();

    kore.client
        .set_node_state(kore_model::NodeId(4), kore_control::NodeState::Removing)
        .await
        .unwrap();
    let end = tokio::task::block_in_place(|| kore.nodes.await_end(3));
    assert_eq!(end.and_then(|it| it.code()), Some(1));
    let open = open.with_timeout(Duration::from_secs(2));
    until("its open connections are refused", async || open.get(key("k")).await.is_err()).await;
    until("new ones are", async || as_node().connect([&address]).await.is_err()).await;
    let answer = ask_who(&address, certificates.connector()).await;
    assert!(!answer.windows(address.len()).any(|it| it == address.as_bytes()), "it got the map");

    fs::remove_dir_all(kore.nodes.data_dir(3)).unwrap();
    kore.nodes.restart(3).unwrap();
    let refusal = kore.nodes.wait_ready().unwrap_err().to_string();
    assert!(refusal.contains("certificate is revoked"), "{refusal}");
    kore.nodes.wipe(3).unwrap();
    kore.nodes.restart(3).unwrap();
    kore.nodes.wait_ready().unwrap();
}

/// The node at the far end sees only the relay's key, so it is the relay that must end the connection.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_nodes_key_loses_its_rights_on_a_relayed_connection() {
    let mut kore = Kore::secured(4).await;
    let connector = NodeCertificates::load(&kore.nodes.node_certs_dir(3)).unwrap().connector();
    let relay = kore.nodes.address(0);
    let socket = TcpStream::connect(relay).await.unwrap();
    let mut socket = connector.handshake(socket, relay).await.unwrap();
    socket.write_all(&framed(&Hello::Relay(kore.client.map().cluster, NodeId(2)))).await.unwrap();
    let relaying = framed(&HelloResponse::Relaying);
    let mut response = vec![0; relaying.len()];
    socket.read_exact(&mut response).await.unwrap();
    assert_eq!(response, relaying);

    let acceptor = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{}", acceptor.local_addr().unwrap()));
    let copying = tokio::spawn(async move {
        _ = copy_bidirectional(&mut acceptor.accept().await.unwrap().0, &mut socket).await;
    });
    let grpc = Client::builder().grpc(&endpoint.unwrap());
    let commits = async || {
        let batch = Some(Batch::new().put(key("k"), "by the node").into());
        grpc.clone().batch(pb::BatchRequest { batch, options: None }).await.is_ok()
    };
    until("the node's key has its rights", commits).await;

    kore.client.set_node_state(NodeId(4), kore_control::NodeState::Removing).await.unwrap();
    until("the connection ends", async || !commits().await && copying.is_finished()).await;
    let end = tokio::task::block_in_place(|| kore.nodes.await_end(3));
    assert_eq!(end.and_then(|it| it.code()), Some(1), "the removed node stops itself");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_seeds_key_cannot_stop_a_node_that_starts() {
    let mut kore = Kore::secured(4).await;
    let certificates = NodeCertificates::load(&kore.nodes.node_certs_dir(2)).unwrap();
    let removing = kore_control::NodeState::Removing;
    kore.client.set_node_state(NodeId(3), removing).await.unwrap();
    tokio::task::block_in_place(|| kore.nodes.await_end(2)).unwrap();

    let was_asked = call_all_revoked(kore.nodes.address(2), certificates).await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    tokio::task::block_in_place(|| kore.nodes.wait_ready()).unwrap();
    assert!(*was_asked.borrow(), "it is no seed, so nothing was tested");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_nodes_key_is_revoked_once_its_replacement_has_another() {
    let mut kore = Kore::secured(3).await;
    let old = NodeCertificates::load(&kore.nodes.node_certs_dir(2)).unwrap().connector();
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    tokio::task::block_in_place(|| kore.nodes.wait_ready()).unwrap();
    let connect = || Client::builder().tls(old.clone()).connect([kore.nodes.address(2)]);
    assert!(connect().await.is_err(), "the old key still has a node's rights");
}

/// Starts a seed that tells every node that its key is revoked. Returns whether it has been asked.
async fn call_all_revoked(
    address: &str,
    certificates: NodeCertificates,
) -> tokio::sync::watch::Receiver<bool> {
    let listener = TcpListener::bind(address).await.unwrap();
    let (asked, was_asked) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        let lie = framed(&HelloResponse::Revoked);
        while let Ok((socket, _)) = listener.accept().await {
            asked.send_replace(true);
            let Ok(mut socket) = certificates.accept(socket, false).await else { continue };
            _ = socket.write_all(&lie).await;
            tokio::spawn(until_closed(socket));
        }
    });
    was_asked
}

/// Whether a node starts while the only seed that answers is a removed one, which lies.
async fn starts_beside_a_removed_seed(has_heard_of_the_removal: bool) -> bool {
    let mut kore = Kore::secured(if has_heard_of_the_removal { 4 } else { 5 }).await;
    kore.settle().await;
    let certificates = NodeCertificates::load(&kore.nodes.node_certs_dir(2)).unwrap();
    let file = kore.nodes.log_file(0);
    let has_logged = |text| fs::read_to_string(&file).unwrap().contains(text);
    if !has_heard_of_the_removal {
        kore.run("cluster drain 1").text();
        kore.nodes.kill(0);
    }
    kore.client.set_node_state(NodeId(3), kore_control::NodeState::Removing).await.unwrap();
    tokio::task::block_in_place(|| kore.nodes.await_end(2)).unwrap();
    if has_heard_of_the_removal {
        until("it has heard", async || has_logged("saved the revoked keys")).await;
    }
    kore.nodes.kill_all();

    let was_asked = call_all_revoked(kore.nodes.address(2), certificates).await;
    kore.nodes.restart(0).unwrap();
    let has_stopped = || has_logged("certificate is revoked");
    let client = kore.client.with_timeout(Duration::from_secs(1));
    until("it serves or stops", async || {
        has_stopped() || client.node_status(kore.nodes.address(0)).await.is_ok()
    })
    .await;
    until("it has asked that seed", async || *was_asked.borrow()).await;
    kore.nodes.kill_all();
    !has_stopped()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_starts_alone_remembers_which_seed_was_removed() {
    assert!(starts_beside_a_removed_seed(true).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 1513")]
async fn a_node_that_missed_a_removal_and_starts_alone_is_not_stopped_by_that_seed() {
    assert!(starts_beside_a_removed_seed(false).await, "known issue 1513: it has stopped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue 2110")]
async fn a_client_does_not_trust_a_removed_node_among_its_seeds() {
    let mut kore = Kore::secured(4).await;
    let certificates = NodeCertificates::load(&kore.nodes.node_certs_dir(3)).unwrap();
    kore.client.set_node_state(NodeId(4), kore_control::NodeState::Removing).await.unwrap();
    tokio::task::block_in_place(|| kore.nodes.await_end(3)).unwrap();
    let address = kore.nodes.address(3);
    call_all_revoked(address, certificates).await;
    let client = Connector::trusting(kore.nodes.ca_file()).unwrap();
    let trusted = client.handshake(TcpStream::connect(address).await.unwrap(), address).await;
    assert!(trusted.is_err(), "known issue 2110: the client would now send its token");
}
