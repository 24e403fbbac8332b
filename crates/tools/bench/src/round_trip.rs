//! `kore bench round-trip`: the time of a bare TCP round trip, with no Kore in it.
//!
//! Run beside a load, it shows how much of an update's latency the network alone accounts for.

use std::fmt::{self, Display};
use std::io;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{interval_at, timeout};

use crate::Error;
use crate::measure::Latencies;

/// About the size of a get and of its answer.
const PROBE_BYTES: usize = 256;
/// Each server is probed this often, whether or not it has answered the last probe.
const PROBE_PERIOD: Duration = Duration::from_millis(50);
/// A probe that takes longer counts as infinitely slow, as do all that follow it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Time bare TCP round trips between machines
#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("side").required(true))]
#[command(after_help = "Example:
  kore bench round-trip --listen 0.0.0.0:7300 --duration 10m    # beside each node
  kore bench round-trip --to kore-1:7300,kore-2:7300            # beside the load")]
pub struct RoundTrip {
    /// Echo the probes that arrive here
    #[arg(long, value_name = "HOST:PORT", group = "side")]
    listen: Option<String>,
    /// Probe each of these twenty times a second
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', group = "side")]
    to: Vec<String>,
    /// How long to go on
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// The round trips to all the servers together.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RoundTripTimes {
    probes: u64,
    unanswered: u64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl RoundTrip {
    /// The side that listens has nothing to report.
    pub async fn run(self) -> Result<Option<RoundTripTimes>, Error> {
        if let Some(address) = self.listen {
            let listener = TcpListener::bind(address).await?;
            timeout(self.duration, echo(listener)).await.unwrap_or(Ok(()))?;
            return Ok(None);
        }
        let probes = self.duration.div_duration_f64(PROBE_PERIOD) as u32;
        let offset = |nth: usize| PROBE_PERIOD * nth as u32 / self.to.len() as u32;
        let servers = self.to.iter().enumerate();
        let each = try_join_all(servers.map(|(nth, to)| probe(to, probes, offset(nth)))).await?;
        let mut all = Latencies::default();
        each.iter().for_each(|latencies| all.absorb(latencies));
        Ok(Some(RoundTripTimes {
            probes: all.count(),
            unanswered: all.infinite(),
            p50_ms: all.quantile_ms(0.5),
            p99_ms: all.quantile_ms(0.99),
        }))
    }
}

async fn echo(listener: TcpListener) -> io::Result<()> {
    loop {
        let (mut socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        tokio::spawn(async move {
            let (mut reader, mut writer) = socket.split();
            tokio::io::copy(&mut reader, &mut writer).await
        });
    }
}

/// Each probe carries the time at which it was sent.
async fn probe(address: &str, probes: u32, offset: Duration) -> io::Result<Latencies> {
    let mut socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let (mut reader, mut writer) = socket.split();
    let start = Instant::now();
    let send = async {
        let mut ticks = interval_at((start + offset).into(), PROBE_PERIOD);
        let mut message = [0; PROBE_BYTES];
        for _ in 0..probes {
            ticks.tick().await;
            message[..8].copy_from_slice(&(start.elapsed().as_nanos() as u64).to_le_bytes());
            if writer.write_all(&message).await.is_err() {
                break;
            }
        }
    };
    let receive = async {
        let (mut latencies, mut message) = (Latencies::default(), [0; PROBE_BYTES]);
        while latencies.count() < probes.into()
            && let Ok(Ok(_)) = timeout(ANSWER_TIMEOUT, reader.read_exact(&mut message)).await
        {
            let sent = u64::from_le_bytes(*message.first_chunk().expect("a probe is longer"));
            latencies.record(Some(start.elapsed().saturating_sub(Duration::from_nanos(sent))));
        }
        while latencies.count() < probes.into() {
            latencies.record(None);
        }
        latencies
    };
    Ok(tokio::join!(send, receive).1)
}

impl Display for RoundTripTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "probes      {}, of which {} were not answered", self.probes, self.unanswered)?;
        if let Some((p50, p99)) = self.p50_ms.zip(self.p99_ms) {
            writeln!(f, "round trip  p50 {p50} ms, p99 {p99} ms")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_probe_of_a_server_that_hangs_up_counts_as_unanswered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let hang_up = async { drop(listener.accept().await) };
        let (latencies, ()) = tokio::join!(probe(&address, 3, Duration::ZERO), hang_up);
        assert_eq!(latencies.unwrap().infinite(), 3);
    }
}
