//! Tells the system worker what share of this machine's TCP segments are retransmissions. See
//! `journal/slow-nodes.md`.
//!
//! Heartbeats are too few to show a loss of a few percent within a second. The kernel counts every
//! segment, including those to clients. It works only on Linux.

use std::fs::read_to_string;
use std::sync::Arc;
use std::time::Duration;

use kore_node::{Input, WorkerId};

use crate::shared::node::Node;
use crate::shared::pacing;

const PERIOD: Duration = Duration::from_millis(200);
/// Fewer retransmissions count as none, because one may be a probe of a peer that was only late.
const RETRANSMISSIONS_MIN: u64 = 2;

pub async fn run(node: Arc<Node>) {
    let read = || segments(&read_to_string("/proc/net/snmp").ok()?);
    let (Some(mut earlier), mut reported) = (read(), 0) else { return };
    loop {
        pacing::sleep_between_chores(PERIOD).await;
        let Some(counts) = read() else { continue };
        let [sent, retransmitted] = [0, 1].map(|nth| counts[nth].saturating_sub(earlier[nth]));
        let ppm = if retransmitted < RETRANSMISSIONS_MIN {
            0
        } else {
            1_000_000 * retransmitted / (sent + retransmitted)
        };
        earlier = counts;
        if std::mem::replace(&mut reported, ppm) != ppm {
            node.inboxes[WorkerId::SYSTEM.0].post([Input::PacketLoss { ppm: ppm as u32 }]);
        }
    }
}

/// Parses how many segments were sent for the first time, and how many were retransmitted.
fn segments(snmp: &str) -> Option<[u64; 2]> {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let counters = lines.next()?.zip(lines.next()?);
    let count = |name| counters.clone().find(|it| it.0 == name)?.1.parse().ok();
    Some([count("OutSegs")?, count("RetransSegs")?])
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_counters_are_found_by_name() {
        let snmp =
            "Ip: A\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 900 7\nUdp: B\nUdp: 2\n";
        assert_eq!(super::segments(snmp), Some([900, 7]));
    }
}
