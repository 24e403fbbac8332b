//! The gRPC service of `proto/`. Refusals and doubts are answers, and never gRPC errors.

mod admin;
mod calls;
mod fetch;
mod pages;
mod pipeline;
mod service;
mod tail;

use std::sync::Arc;
use std::time::Duration;

use futures::stream;
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{Invalid, Refusal};
use kore_wire::MESSAGE_BYTES_MAX;
use kore_wire::pb::kore_server::KoreServer;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tonic::transport::Server;

pub use self::pipeline::ReplyTo;
use self::service::Service;
use crate::node::Node;
use crate::threads::{BUSY, Charge};

/// For requests that have a task of their own: all but a pipeline's `direct` calls.
const TASK_BYTES_MAX: usize = 64 << 20;
/// On one connection.
const STREAMS_MAX: u32 = 1024;
/// Beyond this, the door waits.
const ARRIVALS_MAX: usize = 1024;
/// How long a name that was just created may take to reach this node.
const NEW_NAME_PATIENCE: Duration = Duration::from_millis(500);

struct Api {
    node: Arc<Node>,
    room: Arc<Semaphore>,
    /// Made when first needed, and again for each new map.
    forwarder: Mutex<Option<(u64, Client)>>,
}

/// A request's part of [`TASK_BYTES_MAX`], for as long as it is kept.
struct Room {
    charge: Charge,
    _permit: OwnedSemaphorePermit,
}

/// Serves every connection that is sent to the returned channel.
pub fn start(node: Arc<Node>, runtime: &Handle) -> mpsc::Sender<std::net::TcpStream> {
    let room = Arc::new(Semaphore::new(TASK_BYTES_MAX));
    let api = Arc::new(Api { node, room, forwarder: Mutex::default() });
    let service = KoreServer::new(Service(api)).max_decoding_message_size(MESSAGE_BYTES_MAX);
    let (door, mut arrivals) = mpsc::channel(ARRIVALS_MAX);
    let sockets =
        stream::poll_fn(move |cx| arrivals.poll_recv(cx).map(|s| s.map(TcpStream::from_std)));
    runtime.spawn(async move {
        let server = Server::builder().max_concurrent_streams(STREAMS_MAX);
        server
            .serve_with_incoming(service, sockets)
            .await
            .expect("the service has no settings to fail");
    });
    door
}

impl Api {
    fn make_room(&self, charge: Charge) -> Result<Room, Refusal> {
        let permit = self.room.clone().try_acquire_many_owned(charge.0 as u32).map_err(|_| BUSY)?;
        Ok(Room { charge, _permit: permit })
    }

    /// It sends only `direct` requests, so nothing is forwarded twice.
    fn forwarder(&self) -> Client {
        let map = self.node.view.map();
        match &mut *self.forwarder.lock() {
            Some((version, client)) if *version >= map.version => client.clone(),
            stale => stale.insert((map.version, Client::builder().with_map(map))).1.clone(),
        }
    }

    /// Looks names up in the map, and in any newer one that comes soon if they are not in it.
    async fn look_up<T>(
        &self,
        patience: Duration,
        find: impl Fn(&Arc<ClusterMap>) -> Result<T, Invalid>,
    ) -> Result<T, Invalid> {
        let give_up = Instant::now() + patience.min(NEW_NAME_PATIENCE);
        let mut map = self.node.view.map();
        loop {
            match find(&map) {
                Err(invalid) if may_be_new_name(&invalid) => {
                    let newer = timeout_at(give_up, self.node.view.map_after(map.version));
                    map = newer.await.map_err(|_| invalid)?;
                }
                found => return found,
            }
        }
    }
}

fn may_be_new_name(invalid: &Invalid) -> bool {
    matches!(invalid, Invalid::UnknownTable(_) | Invalid::UnknownStream(_))
}
