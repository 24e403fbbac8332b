//! A network namespace for each node, all on one bridge, and cuts that drop real packets.
//!
//! It is built inside an [`enclosure`], so it touches nothing of the machine's and goes with the
//! process. Clients sit on the bridge and reach every node: a leader that is cut off from its peers
//! is still asked.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::{env, io};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::{Error, Host, skip_test_without};

/// Where each node listens at first.
pub const PORT: u16 = 7420;
/// The bridge's own address, from which clients come.
const CLIENTS: &str = "10.74.20.254";
const ENCLOSED: &str = "KORE_ENCLOSED";

/// A command that runs this program in network and mount namespaces of its own. It needs
/// `unshare`, `ip` and `nft`, and permission to make namespaces.
pub fn enclosure() -> Option<Command> {
    const TRIAL: &str =
        "mount -t tmpfs none /run && ip link add hub type bridge && nft add table t";
    [&[][..], &["--map-root-user"]].into_iter().find_map(|user| {
        let unshare = || {
            let mut command = Command::new("unshare");
            command.args(user).args(["--net", "--mount"]).env(ENCLOSED, "yes");
            command
        };
        let trial = unshare().args(["sh", "-c", TRIAL]).stderr(Stdio::null()).status().ok()?;
        let mut command = unshare();
        command.arg(env::current_exe().ok()?);
        trial.success().then_some(command)
    })
}

/// Runs one test of this test program again, in an [`enclosure`], and panics if it fails there.
pub fn run_test_enclosed(test: &str) {
    match enclosure() {
        Some(program) => run_test_by(program, test),
        None => skip_test_without("`ip`, `nft`, and permission to make namespaces"),
    }
}

/// Runs one test by a command that starts a test program. Panics unless that test exists and passes.
pub fn run_test_by(mut program: Command, test: &str) {
    let program = program.args(["--exact", test]).stderr(Stdio::inherit());
    let output = program.output().expect("the test program runs");
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(" 1 passed"), "{test} did not pass: {said}");
}

pub fn is_enclosed() -> bool {
    env::var_os(ENCLOSED).is_some()
}

pub fn build(nodes: usize) -> Result<Vec<Host>, Error> {
    assert!(is_enclosed(), "the machine's own network is not ours to change");
    let mut script = format!(
        "mount -t tmpfs none /run
        ip link set lo up
        ip link add hub type bridge
        ip address add {CLIENTS}/24 dev hub
        ip link set hub up\n"
    );
    let mut hosts = Vec::new();
    for node in 0..nodes {
        let (name, ip) = (namespace(node), ip(node));
        script += &format!(
            "ip netns add {name}
            ip link add name to-{name} type veth peer name eth0 netns {name}
            ip link set to-{name} master hub up
            ip -n {name} address add {ip}/24 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up
            nsenter --net=/run/netns/{name} nft 'add table cuts; \
                add chain cuts in {{ type filter hook input priority 0; }}'\n"
        );
        let prefix = vec!["nsenter".into(), format!("--net=/run/netns/{name}")];
        hosts.push(Host { address: format!("{ip}:{PORT}"), prefix });
    }
    run(&script).map(|()| hosts)
}

/// Listens at `address` in the node's namespace, so that the node can reach the caller on loopback.
pub fn listen_in(node: usize, address: SocketAddr) -> std::io::Result<TcpListener> {
    let namespace = std::fs::File::open(format!("/run/netns/{}", namespace(node)))?;
    // Only this thread enters the namespace, and its socket stays there.
    let listen = move || {
        move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        TcpListener::bind(address)
    };
    std::thread::spawn(listen).join().expect("it does not panic")
}

/// From now on, `to` gets nothing from `from`.
pub fn cut(from: usize, to: usize) -> Result<(), Error> {
    nft(to, &format!("add rule cuts in ip saddr {} drop", ip(from)))
}

/// As [`cut`], but each packet is answered by a reset.
pub fn refuse(from: usize, to: usize) -> Result<(), Error> {
    nft(
        to,
        &format!("add rule cuts in ip saddr {} meta l4proto tcp reject with tcp reset", ip(from)),
    )
}

/// From now on, the node gets nothing from clients, and still reaches its peers.
pub fn cut_clients(node: usize) -> Result<(), Error> {
    nft(node, &format!("add rule cuts in ip saddr {CLIENTS} drop"))
}

/// As [`cut_clients`], but each packet is answered by a reset.
pub fn refuse_clients(node: usize) -> Result<(), Error> {
    nft(
        node,
        &format!("add rule cuts in ip saddr {CLIENTS} meta l4proto tcp reject with tcp reset"),
    )
}

/// Drops all packets of the connections that clients now have to the node. New ones work.
pub fn forget_client_connections(node: usize) -> Result<(), Error> {
    let list = format!("ss -Htn dst {} | awk '{{ sub(/.*:/, \"\", $4); print $4 }}'", ip(node));
    let rule = format!("add rule cuts in ip saddr {CLIENTS} tcp sport $port drop");
    let name = namespace(node);
    run(&format!("for port in $({list}); do nsenter --net=/run/netns/{name} nft {rule}; done"))
}

/// From now on, all that the node is sent shares this rate.
pub fn limit_downlink(node: usize, mbit: u32) -> Result<(), Error> {
    let name = namespace(node);
    run(&format!("tc qdisc add dev to-{name} root tbf rate {mbit}mbit burst 16kb limit 100kb"))
}

/// Resets the connection of one in 300 of the packets that bring the node data.
pub fn reset_some(node: usize) -> Result<(), Error> {
    nft(
        node,
        "add rule cuts in tcp flags & psh != 0 numgen random mod 300 < 1 reject with tcp reset",
    )
}

/// From now on, `from` can open no connection to `to`. Those that are open go on.
pub fn block_new_connections(from: usize, to: usize) -> Result<(), Error> {
    nft(to, &format!("add rule cuts in ip saddr {} tcp flags == syn drop", ip(from)))
}

/// Cuts the node off from all the others of `nodes`, both ways and at one instant.
pub fn isolate(node: usize, nodes: usize) -> Result<(), Error> {
    let others: Vec<String> = (0..nodes).filter(|&other| other != node).map(ip).collect();
    let others = others.join(", ");
    nft(
        node,
        &format!(
            "add rule cuts in ip saddr {{ {others} }} drop; \
             add chain cuts out {{ type filter hook output priority 0; }}; \
             add rule cuts out ip daddr {{ {others} }} drop"
        ),
    )
}

/// Drops this share of all that the node is sent, by clients too.
pub fn lose(node: usize, percent: u32) -> Result<(), Error> {
    nft(node, &format!("add rule cuts in numgen random mod 100 < {percent} drop"))
}

/// As [`lose`], but bare acknowledgements arrive, so the node has nothing to send again.
pub fn lose_data(node: usize, percent: u32) -> Result<(), Error> {
    let chosen = format!("tcp flags & psh != 0 numgen random mod 100 < {percent}");
    nft(node, &format!("add rule cuts in {chosen} drop"))
}

/// Drops this share of all that the node sends, to clients too. The receivers drop it, because a
/// kernel that refuses to send a packet tells TCP so at once.
pub fn lose_from(node: usize, nodes: usize, percent: u32) -> Result<(), Error> {
    let rule =
        format!("add rule cuts in ip saddr {} numgen random mod 100 < {percent} drop", ip(node));
    (0..nodes).filter(|&other| other != node).try_for_each(|other| nft(other, &rule))?;
    run(&format!(
        "nft 'add table cuts; add chain cuts in {{ type filter hook input priority 0; }}; {rule}'"
    ))
}

/// From now on, new connections to the address of `meant` lead to `host`, as they would by a name
/// whose DNS record is wrong. Those that are open stay as they are. `from` is a node, or else the
/// clients.
pub fn misdirect(from: Option<usize>, meant: usize, host: usize) -> Result<(), Error> {
    let (meant, host) = (ip(meant), ip(host));
    let rule = format!("ip daddr {meant} tcp dport {PORT} tcp flags syn dnat to {host}");
    routes(from, &format!("flush chain routes stale; add rule routes out {rule}"))
}

/// Whether the kernel can translate addresses, which [`misdirect`] needs.
pub fn can_misdirect() -> bool {
    is_enclosed() && correct_routes(None).is_ok()
}

/// New connections go to the right place again. Those that went astray stay open.
pub fn correct_routes(from: Option<usize>) -> Result<(), Error> {
    // The kernel translates open connections only for as long as some rule asks for translation.
    let unused = format!("ip daddr 192.0.2.1 dnat to {}", ip(0));
    // For ten seconds after a server has reset a connection, the kernel applies its translation to
    // any new one from the same port. A client that keeps dialling a dead node finds such a port.
    let stale = "tcp flags == syn ct status dnat drop";
    routes(
        from,
        &format!("flush table routes; add rule routes out {unused}; add rule routes stale {stale}"),
    )
}

pub fn heal(node: usize) -> Result<(), Error> {
    nft(node, "flush table cuts")
}

fn namespace(node: usize) -> String {
    format!("node{}", node + 1)
}

fn ip(node: usize) -> String {
    format!("10.74.20.{}", node + 1)
}

fn nft(node: usize, command: &str) -> Result<(), Error> {
    run(&format!("nsenter --net=/run/netns/{} nft '{command}'", namespace(node)))
}

fn routes(from: Option<usize>, command: &str) -> Result<(), Error> {
    let command = format!(
        "add table routes; add chain routes out {{ type nat hook output priority -100; }}; \
         add chain routes stale {{ type filter hook output priority 0; }}; {command}"
    );
    match from {
        Some(node) => nft(node, &command),
        None => run(&format!("nft '{command}'")),
    }
}

fn run(script: &str) -> Result<(), Error> {
    let output = Command::new("sh").args(["-ec", script]).output().map_err(Error::Network)?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    output.status.success().then_some(()).ok_or_else(|| Error::Network(io::Error::other(complaint)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "absent did not pass")]
    fn a_name_that_matches_no_test_fails() {
        run_test_by(Command::new(env::current_exe().unwrap()), "absent");
    }
}
