//! A copy that a proxy holds up until its chosen ID has been forgotten must not be applied.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::{Client, Inspection};
use kore_local::{Cluster, Options};
use kore_model::RequestId;
use kore_sdk_tests::messages::{Batch, Id, Key, Op, Receipt, Write};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::driver::{Access, Driver, Library};

const TABLE: &str = "counters";
const KEEP: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(60);

/// The names of the IDs whose next copies the proxy is to hold, and who is to get each.
type Traps = Arc<Mutex<BTreeMap<String, oneshot::Sender<HeldCopy>>>>;

/// Bytes that the node has not been sent yet. The client's side of their connection is closed.
struct HeldCopy {
    to_node: TcpStream,
    bytes: Vec<u8>,
}

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    let flags = vec![format!("--advertise={address}"), format!("--seeds={address}")];
    let options = Options { nodes: 1, partitions: 1, shards: Some(1), flags, ..Options::new(kore) };
    let mut cluster = Cluster::prepare(Options { has_kafka: false, ..options })?;
    let traps = Traps::default();
    let proxy = tokio::spawn(proxy(listener, cluster.address(0).into(), traps.clone()));
    cluster.restart(0)?;
    cluster.init()?;
    cluster.wait_ready()?;
    let access = Access { servers: vec![address], login: None };
    let admin = Client::builder().timeout(TIMEOUT).connect(&access.servers).await?;
    admin.create_table(TABLE).await?;
    let drivers = try_join_all(libraries.iter().map(|it| Driver::start(it, &access))).await?;
    try_join_all(drivers.iter().map(async |driver| {
        let failure = format!("{} fails the case: a late copy is not applied", driver.name);
        pays_once(driver, &admin, &traps).await.context(failure)
    }))
    .await?;

    for driver in &drivers {
        let receipt: Receipt = driver.ok(add(driver, "next")).await?;
        let sum = receipt.writes[0].sum;
        ensure!(sum == Some(2), "{}'s late copy was applied: the sum is {sum:?}", driver.name);
    }
    println!("no library's late copy is applied");
    proxy.abort();
    Ok(cluster.check()?)
}

async fn pays_once(driver: &Driver, admin: &Client, traps: &Traps) -> Result<()> {
    let (name, (trap, caught)) = (id_name(driver, "held"), oneshot::channel());
    traps.lock().insert(name.clone(), trap);
    // The library sends it again on a new connection.
    driver.ok::<Receipt>(add(driver, "held")).await?;
    let HeldCopy { mut to_node, bytes } = timeout(TIMEOUT, caught).await??;

    let id = RequestId::undated(name.into(), KEEP);
    let forgetting = async {
        while admin.inspect(id.clone()).await? != Inspection::NoOutcome {
            sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    timeout(TIMEOUT, forgetting).await.context("the ID was never forgotten")??;
    to_node.write_all(&bytes).await?;
    timeout(TIMEOUT, to_node.read_u32()).await?.context("the late copy got no response")?;
    Ok(())
}

fn id_name(driver: &Driver, purpose: &str) -> String {
    format!("<{}/{purpose}>", driver.name)
}

fn add(driver: &Driver, purpose: &str) -> Op {
    let key = Key { table: TABLE.into(), key: driver.name.clone(), routing_key: None };
    let id = Id::Chosen {
        chosen: id_name(driver, purpose),
        keep_ms: KEEP.as_millis() as u64,
        first_sent_ms: Some(super::now_ms()),
    };
    // Only a bounded add returns its sum.
    let writes = vec![Write::Add { key, delta: 1, floor: Some(0), ceiling: None }];
    Op::Commit { batch: Batch { id: Some(id), writes, ..Batch::default() }, reader: None }
}

async fn proxy(listener: TcpListener, node: String, traps: Traps) {
    while let Ok((client, _)) = listener.accept().await {
        tokio::spawn(relay(client, node.clone(), traps.clone()));
    }
}

async fn relay(mut client: TcpStream, node: String, traps: Traps) -> Result<()> {
    let mut to_node = TcpStream::connect(node).await?;
    let (mut calls, mut responses) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    loop {
        tokio::select! {
            read = client.read(&mut calls) => {
                let bytes = &calls[..read?];
                ensure!(!bytes.is_empty(), "the client has closed");
                let text = String::from_utf8_lossy(bytes);
                let name = traps.lock().keys().find(|&name| text.contains(name)).cloned();
                if let Some(trap) = name.and_then(|name| traps.lock().remove(&name)) {
                    _ = trap.send(HeldCopy { to_node, bytes: bytes.into() });
                    return Ok(());
                }
                to_node.write_all(bytes).await?;
            }
            read = to_node.read(&mut responses) => {
                let bytes = &responses[..read?];
                ensure!(!bytes.is_empty(), "the node has closed");
                client.write_all(bytes).await?;
            }
        }
    }
}
