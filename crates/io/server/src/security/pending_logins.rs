//! Bounds the connections that have yet to log in, in number and in time.
//!
//! When there are too many, the address that has the most loses its oldest. Refusing the newest
//! instead would let one attacker keep everybody out, including peers. Detours come from peers'
//! addresses on behalf of any user, so they have a bound of their own.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// The limit is high enough for every client to reconnect at once.
const PENDING_MAX: u64 = 8192;
/// About the most memory that TLS holds for one connection.
const CONNECTION_BYTES: u64 = 128 << 10;

/// How a connection has come. Anybody may claim to have come by a detour, so it grants nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Way {
    Direct,
    /// Another node copies a client's bytes, and the address is that node's.
    Detour,
}

/// The connections of a node that have yet to log in.
pub struct PendingLogins {
    limit: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each address's connections by serial number. Dropping a sender evicts its connection.
    by_address: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    last_serial: u64,
}

/// One connection that has yet to log in. The default one never expires.
#[derive(Default)]
pub struct PendingLogin(Option<Registration>);

/// A connection's entry in [`PendingLogins`], which is removed when this is dropped.
struct Registration {
    logins: Arc<PendingLogins>,
    address: IpAddr,
    serial: u64,
    deadline: Instant,
    evicted: oneshot::Receiver<()>,
}

impl PendingLogins {
    /// Direct logins may take a quarter of the file descriptors, and an eighth of the memory. Those
    /// by detours may take an eighth as much again.
    pub fn new(way: Way, memory_limit: u64) -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let limit = PENDING_MAX.min(descriptors / 4).min(memory_limit / 8 / CONNECTION_BYTES);
        let limit = if way == Way::Detour { limit / 8 } else { limit };
        Self::with_limit(limit.max(1) as usize)
    }

    pub fn with_limit(limit: usize) -> Self {
        Self { limit, state: Mutex::default() }
    }

    /// Registers a connection that must log in within `time`, and evicts another if necessary.
    pub fn enter(self: &Arc<Self>, address: IpAddr, time: Duration) -> PendingLogin {
        let (address, mut state) = (source(address), self.state.lock());
        if state.count >= self.limit {
            let busiest = state.by_address.iter().max_by_key(|(_, connections)| connections.len());
            if let Some((address, oldest)) = busiest
                .and_then(|(address, connections)| Some((*address, *connections.keys().next()?)))
            {
                state.remove(address, oldest);
            }
        }
        state.count += 1;
        state.last_serial += 1;
        assert!(state.count <= self.limit, "an eviction must make room for the new login");
        let ((sender, evicted), serial) = (oneshot::channel(), state.last_serial);
        state.by_address.entry(address).or_default().insert(serial, sender);
        let deadline = Instant::now() + time;
        PendingLogin(Some(Registration {
            logins: self.clone(),
            address,
            serial,
            deadline,
            evicted,
        }))
    }
}

/// The address under which a caller is counted. For IPv6 that is its /64, because one host can
/// usually send from all of it.
pub fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

impl State {
    fn remove(&mut self, address: IpAddr, serial: u64) {
        let Some(connections) = self.by_address.get_mut(&address) else { return };
        self.count -= usize::from(connections.remove(&serial).is_some());
        if connections.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl PendingLogin {
    /// Runs one step of the login. Returns `None` if the login has timed out or been evicted, and
    /// the connection must be closed.
    pub async fn run<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        let Some(ticket) = &mut self.0 else { return Some(step.await) };
        tokio::select! {
            done = timeout_at(ticket.deadline, step) => done.ok(),
            _ = &mut ticket.evicted => None,
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.logins.state.lock().remove(self.address, self.serial);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_address_evicts_only_its_own() {
        let logins = Arc::new(PendingLogins { limit: 4, state: Mutex::default() });
        let enter = |host| logins.enter([10, 0, 0, host].into(), Duration::from_secs(3600));
        let mut all = [1, 2, 2, 2, 2, 2].map(enter);
        let is_evicted =
            |it: &mut PendingLogin| it.run(std::future::pending::<()>()).now_or_never().is_some();
        assert_eq!(all.each_mut().map(is_evicted), [false, true, true, false, false, false]);
        drop(all);
        assert_eq!(logins.state.lock().count, 0);
    }

    #[tokio::test]
    async fn all_the_addresses_of_one_ipv6_network_count_as_one() {
        let logins = Arc::new(PendingLogins { limit: 5, state: Mutex::default() });
        let enter = |host: &str| logins.enter(host.parse().unwrap(), Duration::from_secs(3600));
        let mut users = ["::ffff:10.0.0.1"; 2].map(enter);
        let _flood: Vec<_> = (1..20).map(|host| enter(&format!("2001:db8::{host}"))).collect();
        let is_kept =
            |it: &mut PendingLogin| it.run(std::future::pending::<()>()).now_or_never().is_none();
        assert_eq!(users.each_mut().map(is_kept), [true; 2]);
    }
}
