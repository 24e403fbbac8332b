//! Tells the system worker what share of this machine's TCP segments are sent again, and what share
//! arrive out of order. See `journal/slow-nodes.md`.
//!
//! Heartbeats are too few to show a loss of a few percent within a second. The kernel counts every
//! segment, including those of clients. Dials that are repeated do not count, because a dead node
//! answers none. It works only on Linux.

use std::fs::read_to_string;
use std::sync::Arc;
use std::time::Duration;

use kore_node::{Input, WorkerId};
use tokio::time::sleep;

use crate::shared::node::Node;

const PERIOD: Duration = Duration::from_millis(200);
/// Fewer segments count as none, because one may be a probe of a peer that was only late.
const SEGMENTS_MIN: u64 = 2;

pub async fn run(node: Arc<Node>) {
    let (Some(mut earlier), mut reported) = (read_counters(), [0; 2]) else { return };
    loop {
        sleep(PERIOD).await;
        let Some(counts) = read_counters() else { continue };
        let [sent, retransmitted, received, out_of_order] =
            std::array::from_fn(|nth| counts[nth].saturating_sub(earlier[nth]));
        earlier = counts;
        let shares @ [ppm, out_of_order_ppm] =
            [per_million(retransmitted, sent + retransmitted), per_million(out_of_order, received)];
        if std::mem::replace(&mut reported, shares) != shares {
            node.inboxes[WorkerId::SYSTEM.0].post([Input::PacketLoss { ppm, out_of_order_ppm }]);
        }
    }
}

/// The counters are not read at one instant, so the part can exceed the whole.
fn per_million(part: u64, whole: u64) -> u32 {
    if part < SEGMENTS_MIN { 0 } else { (1_000_000 * part / whole.max(part)) as u32 }
}

/// How many segments were sent for the first time, sent again, received, and received out of order.
fn read_counters() -> Option<[u64; 4]> {
    // Some sandboxes lack the extended counters.
    let netstat = read_to_string("/proc/net/netstat").unwrap_or_default();
    parse_counters(&read_to_string("/proc/net/snmp").ok()?, &netstat)
}

fn parse_counters(snmp: &str, netstat: &str) -> Option<[u64; 4]> {
    let tcp = |name| counter(snmp, "Tcp:", name);
    let extended = |name| counter(netstat, "TcpExt:", name).unwrap_or(0);
    let retransmitted = tcp("RetransSegs")?.saturating_sub(extended("TCPSynRetrans"));
    Some([tcp("OutSegs")?, retransmitted, tcp("InSegs")?, extended("TCPOFOQueue")])
}

/// A section of these files has a line of names, and then a line of values.
fn counter(file: &str, section: &str, name: &str) -> Option<u64> {
    let mut lines = file.lines().filter(|it| it.starts_with(section)).map(str::split_whitespace);
    lines.next()?.zip(lines.next()?).find(|it| it.0 == name)?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_counters_are_found_by_name() {
        let snmp =
            "Ip: A\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 900 7\nUdp: B\nUdp: 2\n";
        let found = ["OutSegs", "RetransSegs", "B"].map(|name| super::counter(snmp, "Tcp:", name));
        assert_eq!(found, [Some(900), Some(7), None]);
    }

    #[test]
    fn repeated_dials_are_not_counted_as_loss() {
        let snmp = "Tcp: InSegs OutSegs RetransSegs\nTcp: 800 900 7\n";
        let netstat = "TcpExt: TCPOFOQueue TCPSynRetrans\nTcpExt: 1 5\n";
        assert_eq!(super::parse_counters(snmp, netstat), Some([900, 2, 800, 1]));
    }
}
