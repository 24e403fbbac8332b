//! A network namespace for each node, all on one bridge, and cuts that drop real packets.
//!
//! It is built inside the run's own namespaces, so it touches nothing of the machine's and goes
//! with the process. Clients sit on the bridge and reach every node: a leader that is cut off from
//! its peers is still asked.

use anyhow::Result;
use kore_local::Host;
use xshell::{Shell, cmd};

const PORT: u16 = 7420;

fn namespace(node: usize) -> String {
    format!("node{}", node + 1)
}

fn ip(node: usize) -> String {
    format!("10.74.20.{}", node + 1)
}

pub fn build(sh: &Shell, nodes: usize) -> Result<Vec<Host>> {
    let mut script = "mount -t tmpfs none /run
        mount -t tmpfs none /dev/shm
        ip link set lo up
        ip link add hub type bridge
        ip address add 10.74.20.254/24 dev hub
        ip link set hub up\n"
        .to_owned();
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
    cmd!(sh, "sh -ec {script}").quiet().run()?;
    Ok(hosts)
}

/// From now on, `to` gets nothing from `from`.
pub fn cut(sh: &Shell, from: usize, to: usize) -> Result<()> {
    nft(sh, to, &format!("add rule cuts in ip saddr {} drop", ip(from)))
}

/// Drops this share of all that the node is sent, by clients too.
pub fn lose(sh: &Shell, node: usize, percent: u32) -> Result<()> {
    nft(sh, node, &format!("add rule cuts in numgen random mod 100 < {percent} drop"))
}

pub fn mend(sh: &Shell, node: usize) -> Result<()> {
    nft(sh, node, "flush chain cuts in")
}

fn nft(sh: &Shell, node: usize, command: &str) -> Result<()> {
    let name = namespace(node);
    Ok(cmd!(sh, "nsenter --net=/run/netns/{name} nft {command}").quiet().run()?)
}
