//! The node's second port, for Kafka's clients. They are served on threads of their own.

use std::io::ErrorKind::AddrInUse;
use std::net::SocketAddr;
use std::sync::Arc;

use kore_kafka::Broker;
use tokio::net::TcpListener;
use tracing::warn;

use crate::Error;
use crate::api::KafkaHost;
use crate::args::Options;
use crate::door::{self, Door};

const USUAL_PORT: u16 = 9092;

pub struct KafkaDoor {
    listener: TcpListener,
    /// Where clients are told to connect.
    pub address: String,
}

impl KafkaDoor {
    /// The node's first port is `bound`, and others reach that at `address`. `None` if the port is
    /// turned off.
    pub async fn bind(
        options: &Options,
        door: &Door,
        bound: SocketAddr,
        address: &str,
    ) -> Result<Option<Self>, Error> {
        if options.kafka_listen.as_deref() == Some("off") || door.security.is_on() {
            return Ok(None);
        }
        let beside = |port| SocketAddr::new(bound.ip(), port).to_string();
        let wanted = options.kafka_listen.clone().unwrap_or_else(|| beside(USUAL_PORT));
        let listening = match door::listen(&wanted).await {
            // So that several nodes can share a machine with no word about Kafka.
            Err(error) if error.kind() == AddrInUse && options.kafka_listen.is_none() => {
                warn!("{wanted} is taken, so Kafka's clients are served on a free port");
                door::listen(&beside(0)).await
            }
            listening => listening,
        };
        let cannot_listen = |cause| Error::Listen { address: wanted.clone(), cause };
        let listener = listening.map_err(cannot_listen)?;
        let own = listener.local_addr().map_err(cannot_listen)?;
        door.security.check_exposure(own)?;
        let address = match (&options.kafka_advertise, address.rsplit_once(':')) {
            (Some(given), _) => given.clone(),
            (None, Some((host, _))) if own.ip() == bound.ip() || own.ip().is_unspecified() => {
                format!("{host}:{}", own.port())
            }
            (None, _) => own.to_string(),
        };
        Ok(Some(Self { listener, address }))
    }

    pub async fn accept(self, door: Arc<Door>, host: KafkaHost) {
        let memory = host.0.memory.clone();
        let broker = Broker::new(host, memory);
        loop {
            let (socket, caller) = door::next_caller(&self.listener).await;
            if socket.set_nodelay(true).and_then(|()| door.takes_client(&socket)).unwrap_or(false) {
                let (incoming, outgoing) = socket.into_split();
                tokio::spawn(broker.clone().serve(incoming, outgoing, caller));
            }
        }
    }
}
