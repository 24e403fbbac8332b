//! The metrics of a command that follows a cluster, in Prometheus's format.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use kore_backup::Progress;
use kore_model::Timestamp;
use kore_server::exposition::{self, Exposition};
use tokio::net::TcpListener;

use crate::failure::{Failure, Kind};
use crate::output::note;

/// A connection is closed after one answer, or after this long.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Metrics {
    /// The date of the newest cut that can be restored, and its age at some instant.
    restorable: Mutex<Option<(Timestamp, Duration, Instant)>>,
    points: AtomicU64,
    bytes: AtomicU64,
    gaps: AtomicU64,
    pause_micros: AtomicU64,
    renewals: AtomicU64,
}

impl Metrics {
    pub fn note(&self, progress: Progress<'_>) {
        match progress {
            Progress::Restorable { taken, age } => {
                let mut newest = self.restorable.lock().expect("none panics");
                *newest = newest.filter(|it| taken <= it.0).or(Some((taken, age, Instant::now())));
            }
            Progress::Unrestorable => *self.restorable.lock().expect("none panics") = None,
            Progress::PointStored { bytes } => {
                self.points.fetch_add(1, Relaxed);
                self.bytes.fetch_add(bytes, Relaxed);
            }
            Progress::BaseStored { bytes, .. } => _ = self.bytes.fetch_add(bytes, Relaxed),
            Progress::SeriesEnded => _ = self.gaps.fetch_add(1, Relaxed),
            Progress::Cut { pause } => self.pause_micros.store(pause.as_micros() as u64, Relaxed),
            _ => {}
        }
    }

    pub fn note_renewal(&self) {
        self.renewals.fetch_add(1, Relaxed);
    }

    /// Answers every request at this address with the metrics, from now on.
    pub async fn serve(self: Arc<Self>, address: SocketAddr) -> Result<(), Failure> {
        let failed =
            |error| Failure::new(Kind::Failed, format!("cannot listen on {address}: {error}"));
        let listener = TcpListener::bind(address).await.map_err(failed)?;
        note(format!("Metrics are at http://{}/metrics", listener.local_addr()?));
        tokio::spawn(async move {
            loop {
                let Ok((socket, _)) = listener.accept().await else {
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                };
                let metrics = self.clone();
                let answer = move |_| std::future::ready(Ok::<_, Infallible>(metrics.response()));
                let serving = http1::Builder::new()
                    .keep_alive(false)
                    .serve_connection(TokioIo::new(socket), service_fn(answer));
                tokio::spawn(tokio::time::timeout(SCRAPE_TIMEOUT, serving));
            }
        });
        Ok(())
    }

    fn response(&self) -> hyper::Response<String> {
        let mut out = Exposition::default();
        let restorable = *self.restorable.lock().expect("none panics");
        let lag = restorable.map(|(_, age, at)| (age + at.elapsed()).as_secs_f64().to_string());
        out.gauge("kore_backup_lag_seconds", "The age of the newest cut that can be restored.")
            .value(lag.as_deref().unwrap_or("+Inf"));
        out.gauge("kore_backup_pause_seconds", "How long the last cut paused writes, at most.")
            .value(Duration::from_micros(self.pause_micros.load(Relaxed)).as_secs_f64());
        out.counter("kore_backup_points_total", "Restore points.").value(self.points.load(Relaxed));
        out.counter("kore_backup_bytes_total", "Bytes of entries and bases.")
            .value(self.bytes.load(Relaxed));
        out.counter("kore_backup_gaps_total", "Times that a new base was needed to go on.")
            .value(self.gaps.load(Relaxed));
        out.counter(
            "kore_standby_renewals_total",
            "Times that this machine has renewed the first site's lease.",
        )
        .value(self.renewals.load(Relaxed));
        let response = hyper::Response::builder().header(CONTENT_TYPE, exposition::CONTENT_TYPE);
        response.body(out.finish()).expect("the header is valid")
    }
}
