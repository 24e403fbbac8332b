//! Tests of TLS over real sockets.

use std::io::{self, ErrorKind, IoSlice};
use std::path::Path;
use std::time::Duration;

use socket2::SockRef;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{
    CA_CERTIFICATE, CA_KEY, CertificateAuthority, Connector, MaybeTlsStream, NODE_KEY,
    NodeCertificates,
};

const DAY: Duration = Duration::from_secs(24 * 3600);

fn cluster() -> (TempDir, CertificateAuthority, NodeCertificates) {
    let dir = tempfile::tempdir().unwrap();
    let authority = CertificateAuthority::create(dir.path()).unwrap();
    authority.issue_node(&dir.path().join("node"), &["127.0.0.1".into()], DAY).unwrap();
    let node = NodeCertificates::load(&dir.path().join("node")).unwrap();
    (dir, authority, node)
}

fn client(dir: &Path) -> Connector {
    Connector::trusting(dir.join(CA_CERTIFICATE)).unwrap()
}

/// The dialler's end, and the node's.
async fn connect(
    connector: &Connector,
    node: &NodeCertificates,
    as_host: &str,
) -> io::Result<(MaybeTlsStream, MaybeTlsStream)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let near = TcpStream::connect(listener.local_addr()?).await?;
    let (far, _) = listener.accept().await?;
    tokio::try_join!(connector.handshake(near, as_host), node.accept(far, true))
}

#[tokio::test]
async fn only_a_certificate_of_our_authority_with_the_nodes_name_makes_a_node() {
    let ((dir, authority, node), (_other_dir, _, stranger)) = (cluster(), cluster());
    let (_, far) = connect(&node.connector(), &node, "anywhere:1").await.unwrap();
    assert!(far.is_from_node());
    let (_, far) = connect(&client(dir.path()), &node, "127.0.0.1:1").await.unwrap();
    assert!(!far.is_from_node());
    assert!(connect(&client(dir.path()), &node, "elsewhere:1").await.is_err());
    assert!(connect(&node.connector(), &stranger, "127.0.0.1:1").await.is_err());

    // These two trust the node, so it is the node that must reject them as peers.
    let showing = |theirs: &Path| {
        use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
        let (ca, own) = (dir.path().join(CA_CERTIFICATE), theirs.join(crate::NODE_CERTIFICATE));
        let roots = crate::parse_roots(&crate::read(&ca).unwrap(), &ca).unwrap();
        let chain = crate::parse_certificates(&crate::read(&own).unwrap(), &own).unwrap();
        let key = PrivateKeyDer::from_pem_file(theirs.join(NODE_KEY)).unwrap();
        let config = crate::connector::builder(roots).with_client_auth_cert(chain, key).unwrap();
        Connector::of_node(arc_swap::ArcSwap::from_pointee(config).into(), Default::default())
    };
    assert!(connect(&showing(&_other_dir.path().join("node")), &node, "a:1").await.is_err());
    authority.issue(&dir.path().join("web"), vec!["web.example".into()], DAY).unwrap();
    let (_, far) = connect(&showing(&dir.path().join("web")), &node, "a:1").await.unwrap();
    assert!(!far.is_from_node());
}

#[tokio::test]
async fn a_reload_takes_a_sound_set_and_keeps_the_old_one_otherwise() {
    let (dir, authority, node) = cluster();
    let (own, client) = (dir.path().join("node"), client(dir.path()));
    assert!(!node.reload().unwrap());
    assert!(node.expiry().left() <= DAY);
    let old_key = std::fs::read(own.join(NODE_KEY)).unwrap();
    authority.issue_node(&own, &["renamed".into()], 3 * DAY).unwrap();
    let new_key = std::fs::read(own.join(NODE_KEY)).unwrap();

    std::fs::write(own.join(NODE_KEY), old_key).unwrap();
    assert!(node.reload().is_err());
    connect(&client, &node, "127.0.0.1:1").await.unwrap();
    std::fs::write(own.join(NODE_KEY), new_key).unwrap();
    assert!(node.reload().unwrap());
    connect(&client, &node, "renamed:1").await.unwrap();
    assert!(node.expiry().left() > 2 * DAY);
}

#[test]
fn an_authority_that_expires_before_the_certificate_counts_as_its_expiry() {
    let (dir, authority, node) = cluster();
    let own = dir.path().join("node");
    authority.issue_node(&own, &["a".into()], 100 * DAY).unwrap();
    assert!(node.reload().unwrap() && !node.expiry().is_near());

    let key = rcgen::KeyPair::from_pem(&std::fs::read_to_string(dir.path().join(CA_KEY)).unwrap());
    let mut same = crate::authority::params("Kore cluster authority", Vec::new(), DAY).unwrap();
    same.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let ending = same.self_signed(&key.unwrap()).unwrap().pem();
    // Another authority that lasts, as while one is being replaced, does not hide that.
    let other = std::fs::read_to_string(cluster().0.path().join(CA_CERTIFICATE)).unwrap();
    std::fs::write(own.join(CA_CERTIFICATE), ending + &other).unwrap();
    assert!(node.reload().unwrap());
    assert!(node.expiry().left() <= DAY && node.expiry().is_near());
}

#[tokio::test]
async fn a_client_follows_its_file_of_authorities_and_outlasts_an_empty_one() {
    let ((dir, _, old), (new_dir, _, new)) = (cluster(), cluster());
    let (client, file) = (client(dir.path()), dir.path().join(CA_CERTIFICATE));
    assert!(connect(&client, &new, "127.0.0.1:1").await.is_err());
    std::fs::write(&file, "").unwrap();
    connect(&client, &old, "127.0.0.1:1").await.unwrap();
    std::fs::copy(new_dir.path().join(CA_CERTIFICATE), file).unwrap();
    connect(&client, &new, "127.0.0.1:1").await.unwrap();
    assert!(connect(&client, &old, "127.0.0.1:1").await.is_err());
}

#[tokio::test]
async fn all_that_counts_as_written_arrives_though_the_writer_never_flushes() {
    let (_dir, _, node) = cluster();
    let (near, mut far) = connect(&node.connector(), &node, "a:1").await.unwrap();
    let bytes: Vec<u8> = (0..20_000_000_u32).map(|n| (n % 251) as u8).collect();
    let (mut written, mut read, mut blocks) = (0, 0, 0);
    let mut buffer = vec![0; 100_000];
    for size in [1, 70_000, 300, 16_384, 3_000_000].into_iter().cycle() {
        let next = &bytes[written..bytes.len().min(written + size)];
        let (first, second) = next.split_at(next.len() / 3);
        let result = near.try_write_vectored(&[IoSlice::new(first), IoSlice::new(second)]);
        let is_full = !result.as_ref().is_ok_and(|&len| len == next.len());
        written +=
            result.inspect_err(|it| assert_eq!(it.kind(), ErrorKind::WouldBlock)).unwrap_or(0);
        blocks += usize::from(is_full);
        while (is_full || written == bytes.len()) && read < written {
            let room = size.clamp(1000, buffer.len());
            let len = far.read(&mut buffer[..room]).await.unwrap();
            assert!(len > 0 && buffer[..len] == bytes[read..read + len]);
            read += len;
        }
        if written == bytes.len() {
            break;
        }
        near.tcp().writable().await.unwrap();
    }
    assert!(blocks > 0);
}

/// A quick election after a peer's death relies on this.
#[tokio::test]
async fn only_an_end_between_records_is_orderly() {
    let (_dir, _, node) = cluster();
    for (raw, reset, end) in [
        (&[][..], false, Ok(4)),
        (&[23, 3], false, Err(ErrorKind::UnexpectedEof)),
        (&[23, 3, 3, 0, 40, 1], false, Err(ErrorKind::UnexpectedEof)),
        (&[23, 3, 3, 0, 1, 1], false, Err(ErrorKind::InvalidData)),
        (&[], true, Err(ErrorKind::ConnectionReset)),
    ] {
        let (mut near, mut far) = connect(&node.connector(), &node, "a:1").await.unwrap();
        near.write_all(b"last").await.unwrap();
        near.tcp().try_write(raw).unwrap();
        SockRef::from(near.tcp()).set_linger(reset.then_some(Duration::ZERO)).unwrap();
        drop(near);
        assert_eq!(far.read_to_end(&mut Vec::new()).await.map_err(|it| it.kind()), end);
    }
}

/// A busy peer does this every few minutes, as a key may encrypt only 2^24 records.
#[tokio::test]
async fn keys_are_replaced_again_and_again_though_the_reader_never_writes() {
    let (_dir, _, node) = cluster();
    let (mut near, mut far) = connect(&node.connector(), &node, "a:1").await.unwrap();
    for round in 0..100 {
        near.session.as_ref().unwrap().lock().connection.refresh_traffic_keys().unwrap();
        near.write_u32(round).await.unwrap();
        assert_eq!(far.read_u32().await.unwrap(), round);
    }
    // With unread bytes, the writer's death would reset the connection.
    drop(near);
    assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn the_key_exchange_is_the_cheapest() {
    let (dir, _, node) = cluster();
    let (near, _far) = connect(&client(dir.path()), &node, "127.0.0.1:1").await.unwrap();
    let group = near.session.as_ref().unwrap().lock().connection.negotiated_key_exchange_group();
    assert_eq!(group.unwrap().name(), rustls::NamedGroup::X25519);
}

/// With P-384, the library's default, a client spent milliseconds on each handshake.
#[test]
fn every_key_is_on_the_curve_that_is_cheap_to_verify() {
    let (dir, ..) = cluster();
    for path in [dir.path().join(crate::CA_KEY), dir.path().join("node").join(NODE_KEY)] {
        let key = rcgen::KeyPair::from_pem(&std::fs::read_to_string(path).unwrap()).unwrap();
        assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}
