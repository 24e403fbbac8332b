//! The Kafka port. Its connections are served on a runtime of their own.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;

use kore_control::Token;
use kore_kafka::{Broker, BrokerConfig, UnknownOffset};
use kore_tls::MaybeTlsStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tracing::warn;

use super::native::NativeListener;
use crate::Error;
use crate::api::{Api, KafkaBackend};
use crate::os::sockets;
use crate::security::{Principal, Protocol};
use crate::shared::node::Node;

const USUAL_PORT: u16 = 9092;

/// The bound Kafka port.
pub struct KafkaListener {
    tcp_listener: TcpListener,
    /// The advertised address, at which clients are told to connect.
    pub address: String,
}

impl KafkaListener {
    /// Binds the port as `--kafka-listen` and `--kafka-advertise` say. Returns `None` if it is
    /// turned off. The defaults follow the native port, which listens at `bound` and is advertised
    /// as `address`.
    pub async fn bind(
        listen: Option<&str>,
        advertise: Option<&str>,
        native: &NativeListener,
        bound: SocketAddr,
        address: &str,
    ) -> Result<Option<Self>, Error> {
        if listen == Some("off") {
            return Ok(None);
        }
        let beside = |port| SocketAddr::new(bound.ip(), port).to_string();
        let wanted = listen.map_or_else(|| beside(USUAL_PORT), String::from);
        let listening = match sockets::listen(&wanted).await {
            // Fall back to a free port, so that several nodes can share a machine with no flags.
            Err(error) if error.kind() == ErrorKind::AddrInUse && listen.is_none() => {
                warn!("{wanted} is taken, so Kafka's clients are served on a free port");
                sockets::listen(&beside(0)).await
            }
            listening => listening,
        };
        let cannot_listen = |cause| Error::Listen { address: wanted.clone(), cause };
        let tcp_listener = listening.map_err(cannot_listen)?;
        let own = tcp_listener.local_addr().map_err(cannot_listen)?;
        native.security.check_exposure(own)?;
        let address = match (advertise, address.rsplit_once(':')) {
            (Some(given), _) => given.into(),
            (None, Some((host, _))) if own.ip() == bound.ip() || own.ip().is_unspecified() => {
                format!("{host}:{}", own.port())
            }
            (None, _) => own.to_string(),
        };
        Ok(Some(Self { tcp_listener, address }))
    }

    pub async fn accept(
        self,
        native: Arc<NativeListener>,
        node: Arc<Node>,
        api: Arc<Api>,
        config: BrokerConfig,
    ) {
        let broker = Broker::new(
            KafkaBackend(api.clone(), Principal::UNCHECKED),
            api.memory.clone(),
            config,
        );
        loop {
            let (socket, caller) = sockets::accept_next(&self.tcp_listener).await;
            if socket
                .set_nodelay(true)
                .and_then(|()| native.descriptors.admits_client(&socket))
                .unwrap_or(false)
            {
                if node.security.is_on() {
                    let (broker, node, api) = (broker.clone(), node.clone(), api.clone());
                    tokio::spawn(serve_secured(broker, node, api, socket, caller));
                } else {
                    let (incoming, outgoing) = socket.into_split();
                    let has_hung_up = |it: &OwnedWriteHalf| sockets::has_hung_up(it.as_ref());
                    tokio::spawn(broker.clone().serve(
                        incoming,
                        outgoing,
                        has_hung_up,
                        caller,
                        UnknownOffset::default(),
                    ));
                }
            }
        }
    }
}

/// Logs the client in and serves it, until the connection ends or its token is revoked.
async fn serve_secured(
    broker: Arc<Broker<KafkaBackend>>,
    node: Arc<Node>,
    api: Arc<Api>,
    socket: TcpStream,
    from: SocketAddr,
) {
    let logged_in = node.security.begin_login(from).run(log_in(&node, socket, from)).await;
    let (socket, (principal, unknown_offset)) = match logged_in {
        Some(Ok(logged_in)) => logged_in,
        Some(Err(error)) if error.kind() == ErrorKind::InvalidData => {
            return node.security.audit_refusal(from, Protocol::Kafka, error);
        }
        _ => return,
    };
    let (broker, (incoming, outgoing)) =
        (broker.with_backend(KafkaBackend(api, principal.clone())), socket.into_split());
    tokio::select! {
        biased;
        () = node.auth.revocation(&principal) => {}
        () = broker.serve(incoming, outgoing, |it| sockets::has_hung_up(it.tcp().as_ref()), from, unknown_offset) => {}
    }
}

async fn log_in(
    node: &Node,
    socket: TcpStream,
    from: SocketAddr,
) -> io::Result<(MaybeTlsStream, (Principal, UnknownOffset))> {
    let mut socket = node.security.accept(socket).await?;
    let check = async |user: String, password: String| {
        let token = Token::from(&*password);
        let own = (token.user() == Some(&user)).then_some(&*password);
        let was_right =
            || node.view.map().users.get(&user).is_some_and(|it| it.has_token(&token.hash()));
        match node.auth.authenticate(own, from, Protocol::Kafka).await {
            Ok(principal) => match node.auth.count_connection(&principal) {
                Err(why) if why.is_retryable() => Ok(None),
                counted => counted.and(Ok(Some(principal))),
            },
            Err(why) if why.is_retryable() && was_right() => Ok(None),
            Err(why) => Err(why),
        }
    };
    let logged_in = kore_kafka::log_in(&mut socket, check).await?;
    Ok((socket, logged_in))
}
