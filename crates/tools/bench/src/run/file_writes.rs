//! What a local cluster's nodes have written to each kind of file, by their own metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);

/// Bytes, by kind of file.
pub type ByKind = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileWrites {
    pub written: ByKind,
    /// The part of `written` that was new data, and overwrote nothing.
    pub allocated: ByKind,
}

impl FileWrites {
    /// The sums over the nodes that serve plain HTTP at these addresses, if all do.
    pub async fn read(addresses: Vec<String>) -> Option<Self> {
        let mut sum = Self::default();
        for address in addresses {
            sum.add(&timeout(SCRAPE_TIMEOUT, scrape(&address)).await.ok()?.ok()?)?;
        }
        Some(sum)
    }

    pub fn since(&self, earlier: &Self) -> Option<Self> {
        let less = |now: &ByKind, then: &ByKind| {
            let of = |(kind, bytes): (&String, &u64)| {
                Some((kind.clone(), bytes.checked_sub(*then.get(kind)?)?))
            };
            now.iter().map(of).collect::<Option<_>>()
        };
        let written = less(&self.written, &earlier.written)?;
        Some(Self { written, allocated: less(&self.allocated, &earlier.allocated)? })
    }

    fn add(&mut self, metrics: &str) -> Option<()> {
        for (name, sums) in [("written", &mut self.written), ("allocated", &mut self.allocated)] {
            let prefix = format!("kore_file_{name}_bytes_total{{kind=\"");
            let mut series = metrics.lines().filter_map(|it| it.strip_prefix(&prefix)).peekable();
            series.peek()?;
            for line in series {
                let (kind, bytes) = line.split_once("\"} ")?;
                *sums.entry(kind.into()).or_default() += bytes.parse::<u64>().ok()?;
            }
        }
        Some(())
    }
}

async fn scrape(address: &str) -> std::io::Result<String> {
    let (mut socket, mut text) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    socket.read_to_string(&mut text).await.map(|_| text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_summed_over_nodes_and_unknown_if_one_does_not_give_them() {
        let node = "kore_file_written_bytes_total{kind=\"log\"} 70\n\
                    kore_file_allocated_bytes_total{kind=\"log\"} 20\n";
        let mut sum = FileWrites::default();
        sum.add(node).unwrap();
        let first = sum.clone();
        [node; 2].iter().for_each(|it| sum.add(it).unwrap());
        let span = sum.since(&first).unwrap();
        assert_eq!((span.written["log"], span.allocated["log"]), (140, 40));
        assert_eq!((first.since(&sum), sum.add("HTTP/1.0 401 Unauthorized")), (None, None));
    }
}
