//! An import of rows with expiry times, from a machine with a slow link to the cluster.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::TryStreamExt;
use kore_local::Options;
use kore_model::{Scan, ScannedRow, Timestamp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

use crate::support::{Kore, TABLE};

const ROWS: usize = 7000;
const BYTES_PER_SECOND: f64 = 2e6;

/// Carries connections to the node. All that they send to it shares one rate.
async fn slow_link(listener: TcpListener, node: String) {
    let link = Arc::new(Mutex::new(()));
    while let Ok((near, _)) = listener.accept().await {
        let Ok(far) = TcpStream::connect(&node).await else { continue };
        let ((mut requests, mut to_client), (mut responses, mut to_node)) =
            (near.into_split(), far.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut responses, &mut to_client).await });
        let (link, mut buffer) = (link.clone(), vec![0; 64 << 10]);
        tokio::spawn(async move {
            while let Ok(size @ 1..) = requests.read(&mut buffer).await {
                let _turn = link.lock().await;
                tokio::time::sleep(Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND)).await;
                _ = to_node.write_all(&buffer[..size]).await;
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_over_a_slow_link_is_whole_and_keeps_its_expiry_times() {
    let room = Kore::room().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let flags = vec![format!("--advertise={address}"), format!("--seeds={address}")];
    let mut nodes = kore_local::Cluster::launch(Options { flags, ..Kore::options(1) }).unwrap();
    tokio::spawn(slow_link(listener, nodes.address(0).to_string()));
    nodes.init().unwrap();
    nodes.wait_ready().unwrap();
    let kore = Kore::connect(nodes, room).await;
    kore.client.create_table(TABLE).await.unwrap();

    let expires = SystemTime::now() + Duration::from_secs(3600);
    let row = |key| format!("{key},{:>1000},{}\n", "paid", humantime::format_rfc3339(expires));
    let file = format!("key,value,expires\n{}", String::from_iter((0..ROWS).map(row)));
    kore.feed("table import orders - --timeout 55s", file.as_bytes()).text();

    let rows: Vec<ScannedRow> = kore.client.scan(Scan::new(TABLE)).try_collect().await.unwrap();
    let latest = rows.iter().map(|it| it.row.expires.unwrap()).max().unwrap();
    let late = latest - (Timestamp(0) + expires.duration_since(UNIX_EPOCH).unwrap());
    assert!(rows.len() == ROWS && late < Duration::from_secs(2), "{}, {late:?}", rows.len());
}
