//! From a command line to a running node.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_control::DiskId;
use kore_node::{Config, DiskState, Worker};
use kore_storage::{Disk, EventStore, EventStoreConfig, Health, RealDisk, Wal, WalConfig};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::runtime::{Builder, Runtime};
use tracing::{info, warn};

use crate::args::Options;
use crate::door::Door;
use crate::error::halt_on_panic;
use crate::identity::{Identity, Membership};
use crate::node::Node;
use crate::threads::{self, Runtimes};
use crate::{Error, ServeArgs, api, joining};

/// For all shards together: a second or so at full load.
const LOG_CACHE_BYTES: usize = 256 << 20;
/// Room for every client to reconnect at once.
const ACCEPT_BACKLOG: u32 = 4096;
/// For each runtime's reads of the disk. Further reads wait their turn.
const READERS_MAX: usize = 16;
const READY_POLL: Duration = Duration::from_millis(10);

/// Runs a node until the process ends, or returns why it cannot start. It makes its own runtimes,
/// so call it from outside any.
///
/// The node logs through `tracing`. On standard output it prints one line, which starts with
/// `ready`, once every partition that it holds has a leader.
pub fn run(args: ServeArgs) -> Result<Infallible, Error> {
    let options = args.resolve()?;
    halt_on_panic();
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(&options.data_dir)?);
    let clients = runtime("kore-clients", options.shards)?;
    let peers = runtime("kore-peers", options.shards.div_ceil(2))?;
    let listening = peers.block_on(listen(&options.listen));
    let cannot_listen = |cause| Error::Listen { address: options.listen.clone(), cause };
    let listener = listening.map_err(cannot_listen)?;
    let address = options.address(listener.local_addr().map_err(cannot_listen)?)?;

    let saved = Identity::load(&*disk)?;
    // An identity found on disk may be an old copy, even one that has yet to join.
    let is_new = saved.is_none();
    let identity = saved.unwrap_or(Identity { disk: DiskId(rand::random()), membership: None });
    let door = Arc::new(Door::new(identity.disk, address.clone(), options.seeds.clone()));
    let (Membership { node: id, map }, wal) = match identity.membership {
        Some(membership) => {
            door.identify(membership.map.clone());
            peers.spawn(door.clone().accept(listener));
            let fit = peers.block_on(joining::check_fit(&door.presence(), &membership.map));
            fit.map_err(Error::Misfit)?;
            (membership, Wal::open(disk.clone(), WalConfig::default())?)
        }
        None => {
            let wal = open_empty_log(&disk)?;
            identity.save(&*disk)?;
            peers.spawn(door.clone().accept(listener));
            (peers.block_on(join(&door, &*disk, &options))?, wal)
        }
    };
    info!(node = %id, cluster = %map.cluster, %address, "starting");

    let config = Config {
        id,
        incarnation: door.incarnation,
        disk: disk_state(&wal, is_new),
        shards: options.shards,
        seed: rand::random(),
        log_cache_bytes: LOG_CACHE_BYTES / options.shards,
    };
    let events = EventStore::open(disk, EventStoreConfig::default())?;
    let node = Arc::new(Node::new(&config, map.clone(), events));
    let runtimes = Runtimes { clients: clients.handle().clone(), peers: peers.handle().clone() };
    let began = Instant::now();
    threads::start(&node, Worker::all(&config, map), wal, &runtimes, &options)?;
    info!(took = ?began.elapsed(), "replayed the log");
    door.open(node.clone(), api::start(node.clone(), &runtimes.clients));

    while !node.is_ready() {
        std::thread::sleep(READY_POLL);
    }
    info!("ready");
    _ = writeln!(std::io::stdout(), "ready: node {id} is serving on {address}");
    loop {
        std::thread::park();
    }
}

fn runtime(name: &str, threads: usize) -> Result<Runtime, Error> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).max_blocking_threads(READERS_MAX);
    builder.enable_all().build().map_err(Error::Thread)
}

async fn listen(address: &str) -> std::io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(std::io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_BACKLOG)
}

/// A log with no member to own it holds another node's votes, which must not become this one's.
fn open_empty_log(disk: &Arc<dyn Disk>) -> Result<Wal, Error> {
    let wal = Wal::open(disk.clone(), WalConfig::default())?;
    let is_empty = wal.health() == Health::Intact && wal.replay().next().is_none();
    if is_empty { Ok(wal) } else { Err(Error::NoIdentity) }
}

async fn join(door: &Door, disk: &dyn Disk, options: &Options) -> Result<Membership, Error> {
    let map = joining::find_cluster(&door.presence(), options.settings).await;
    let node = map.node_with_disk(door.disk()).expect("it was found or joined with this disk");
    let membership = Membership { node, map };
    Identity { disk: door.disk(), membership: Some(membership.clone()) }.save(disk)?;
    door.identify(membership.map.clone());
    Ok(membership)
}

fn disk_state(wal: &Wal, is_new: bool) -> DiskState {
    match wal.health() {
        Health::Intact if is_new => DiskState::New,
        Health::Intact => DiskState::Intact,
        Health::Damaged => {
            warn!("the log was cut short at damage, and its peers must make up for the rest");
            DiskState::Damaged
        }
    }
}
