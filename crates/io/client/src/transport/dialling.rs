//! Turns a `host:port` into a socket, for clients and for nodes. Neither a silent name server nor a
//! dead address may stop that. See `journal/rotation-and-names.md`.
//!
//! A remembered address can be out of date. That is safe, because a connection names the node that
//! it is meant for, and any other closes it. One to a seed names none, so it never uses such an address.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

/// How long a look-up may take before the name's last addresses are used.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);
/// The limit for a name with no addresses yet. A resolver waits 5 s for each silent server.
const FIRST_LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long to wait for one seed or address before trying the next as well.
const NEXT_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// A connection whose bytes go unacknowledged for this long is dead. Redialling is quicker than
/// waiting for TCP's own ever rarer retries.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A process may have thousands of idle connections, so most are probed only after this long.
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(60);

/// Each name that this process has dialled. One has at most one look-up, and so one thread.
static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

type Found = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct Name {
    last: Vec<SocketAddr>,
    /// When the running look-up began. It outlives its callers, so that the next one has its answer.
    lookup: Option<(Instant, watch::Receiver<Option<Found>>)>,
}

/// The addresses of one `host:port`. There is at least one.
#[derive(Clone, Debug)]
pub struct Resolved {
    addresses: Vec<SocketAddr>,
    is_remembered: bool,
}

impl Resolved {
    /// Looks the name up. If that is slow or fails, it returns the name's last addresses.
    pub async fn of(address: &str) -> io::Result<Self> {
        Self::find(address, true).await
    }

    /// Waits for a look-up. The name's last addresses may belong to another cluster by now.
    pub(crate) async fn of_seed(address: &str) -> io::Result<Self> {
        Self::find(address, false).await
    }

    async fn find(address: &str, may_remember: bool) -> io::Result<Self> {
        if let Ok(literal) = address.parse() {
            return Ok(Self { addresses: vec![literal], is_remembered: false });
        }
        let (last, (began, mut answer)) = {
            let mut names = NAMES.lock();
            let name = names.entry(address.into()).or_default();
            let lookup = name.lookup.take().map_or_else(|| look_up(address.into()), Ok)?;
            (
                if may_remember { name.last.clone() } else { Vec::new() },
                name.lookup.insert(lookup).clone(),
            )
        };
        let limit = if last.is_empty() { FIRST_LOOKUP_TIMEOUT } else { LOOKUP_TIMEOUT };
        let found = match timeout_at(began + limit, answer.wait_for(Option::is_some)).await {
            Ok(Ok(found)) => found.clone(),
            _ => None,
        };
        match found.unwrap_or_else(|| Err("no name server answered".into())) {
            Ok(addresses) => Ok(Self { addresses, is_remembered: false }),
            Err(why) if last.is_empty() => Err(io::Error::other(why)),
            Err(_) => Ok(Self { addresses: last, is_remembered: true }),
        }
    }

    /// Each address by itself.
    pub(crate) fn split(self) -> Vec<Self> {
        let alone = |&address| Self { addresses: vec![address], ..self };
        self.addresses.iter().map(alone).collect()
    }

    /// Connects to whichever address accepts first, allowing each `limit`. It fails with
    /// `ConnectionRefused` only if nothing listens at any address that the name has now.
    pub async fn connect(self, limit: Duration) -> io::Result<TcpStream> {
        let attempt = async |address| timeout(limit, TcpStream::connect(address)).await?;
        let mut failures = match first_success(self.addresses, attempt).await {
            Ok(socket) => return socket.set_nodelay(true).and(Ok(socket)),
            Err(failures) => failures,
        };
        failures.sort_by_key(|it| it.kind() != ErrorKind::ConnectionRefused);
        let failure = failures.pop().expect("there is an address");
        Err(if self.is_remembered { io::Error::other(failure) } else { failure })
    }
}

/// Makes the socket fail if the other host vanishes, or the network forgets the connection. One that
/// `is_seldom_idle` is probed after a second.
pub fn fail_when_silent(socket: &TcpStream, is_seldom_idle: bool) -> io::Result<()> {
    let idle = if is_seldom_idle { KEEPALIVE_INTERVAL } else { IDLE_BEFORE_PROBE };
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle).with_interval(KEEPALIVE_INTERVAL))
}

/// It has a thread of its own, because a runtime would wait for it when it ends.
fn look_up(address: String) -> io::Result<(Instant, watch::Receiver<Option<Found>>)> {
    let (sender, answer) = watch::channel(None);
    std::thread::Builder::new().name("kore-lookup".into()).spawn(move || {
        let found = match address.to_socket_addrs().map(Vec::from_iter) {
            Ok(addresses) if addresses.is_empty() => Err("the name has no address".into()),
            found => found.map_err(|error| error.to_string()),
        };
        let mut names = NAMES.lock();
        let name = names.entry(address).or_default();
        name.lookup = None;
        if let Ok(addresses) = &found {
            name.last.clone_from(addresses);
        }
        sender.send_replace(Some(found));
    })?;
    Ok((Instant::now(), answer))
}

/// Tries the candidates in a random order. The next begins when one fails or is slow, and the first
/// success ends the others.
pub(crate) async fn first_success<C, T, E, F: Future<Output = Result<T, E>>>(
    mut candidates: Vec<C>,
    attempt: impl Fn(C) -> F,
) -> Result<T, Vec<E>> {
    candidates.shuffle(&mut rand::rng());
    let (mut running, mut failures) = (FuturesUnordered::new(), Vec::new());
    loop {
        running.extend(candidates.pop().map(&attempt));
        match timeout(NEXT_ATTEMPT_DELAY, running.next()).await {
            Ok(Some(Ok(success))) => return Ok(success),
            Ok(Some(Err(failure))) => failures.push(failure),
            Ok(None) => return Err(failures),
            Err(_still_waiting) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn a_seed_is_never_dialled_at_a_remembered_address() {
        // With no port, each look-up fails before it asks a name server.
        let (name, last) = ("seed", vec!["127.0.0.1:1".parse().unwrap()]);
        NAMES.lock().insert(name.into(), Name { last: last.clone(), lookup: None });
        assert_eq!(Resolved::of(name).await.unwrap().addresses, last);
        assert!(Resolved::of_seed(name).await.is_err());
    }

    #[tokio::test]
    async fn a_refusal_at_a_remembered_address_does_not_show_that_the_node_is_down() {
        // The port is ours, and refuses connections.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        for is_remembered in [false, true] {
            let found = Resolved { addresses: vec![socket.local_addr().unwrap()], is_remembered };
            let failure = found.connect(FIRST_LOOKUP_TIMEOUT).await.unwrap_err();
            assert_eq!(failure.kind() == ErrorKind::ConnectionRefused, !is_remembered);
        }
    }
}
