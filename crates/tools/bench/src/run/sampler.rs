//! Samples each node's memory and disk, and the latency of updates, every few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_chart::{Axis, Chart, Line, Panel, Scale};
use kore_client::Client;
use kore_model::Instant;
use parking_lot::Mutex;
use serde::Serialize;

use super::Run;
use crate::report::Millis;

const PERIOD: Duration = Duration::from_secs(5);
/// For a node's answer, so that one that is frozen leaves a gap in its own line only.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Sampler(Mutex<Vec<Sample>>);

#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    second: u64,
    /// Of the updates that ended since the last sample.
    p50_ms: Option<Millis>,
    p99_ms: Option<Millis>,
    /// By address, of those that answered.
    nodes: BTreeMap<String, Use>,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Use {
    rss_mb: u64,
    disk_mb: u64,
}

impl Run<'_> {
    pub(super) async fn take_samples(&self) -> ! {
        let (client, mut now) = (self.client.with_timeout(STATUS_TIMEOUT), Instant(0));
        loop {
            now = now + PERIOD;
            self.load.shared.clock.sleep_until(now).await;
            let latencies = self.load.take(|tally| &mut tally.since_sample);
            let [p50_ms, p99_ms] = [0.5, 0.99].map(|q| latencies.quantile_ms(q).map(Millis));
            let (second, nodes) = ((now - Instant(0)).as_secs(), uses(&client).await);
            self.sampler.0.lock().push(Sample { second, p50_ms, p99_ms, nodes });
        }
    }
}

impl Sampler {
    pub fn samples(&self) -> Vec<Sample> {
        self.0.lock().clone()
    }
}

async fn uses(client: &Client) -> BTreeMap<String, Use> {
    let members = client.status().await.members.into_iter();
    let answers = members.filter_map(|member| Some((member.address, member.status.ok()?)));
    let of = |rss: u64, disk: u64| Use { rss_mb: rss >> 20, disk_mb: disk >> 20 };
    answers.map(|(address, status)| (address, of(status.memory.used, status.disk.used))).collect()
}

pub fn draw(samples: &[Sample], caption: String) -> Chart {
    let line = |name: &str, figure: &dyn Fn(&Sample) -> Option<f64>| Line {
        name: name.into(),
        points: samples.iter().map(|sample| (sample.second as f64, figure(sample))).collect(),
    };
    let addresses: BTreeSet<_> = samples.iter().flat_map(|sample| sample.nodes.keys()).collect();
    let by_node = |title, figure: fn(&Use) -> u64| {
        let lines = (1..).zip(&addresses).map(|(number, &address)| {
            line(&format!("node {number}"), &|it| Some(figure(it.nodes.get(address)?) as f64))
        });
        Panel::new(title, Scale::Linear, lines.collect())
    };
    let lines = vec![
        line("median", &|sample| Some(sample.p50_ms?.0)),
        line("99th percentile", &|sample| Some(sample.p99_ms?.0)),
    ];
    let seconds = samples.last().map_or(PERIOD.as_secs(), |sample| sample.second);
    Chart {
        axis: Axis::Seconds(0.0..seconds as f64),
        panels: vec![
            by_node("memory, MiB", |it| it.rss_mb),
            by_node("disk, MiB", |it| it.disk_mb),
            Panel::new("ms for an update", Scale::Logarithmic(-1..=4), lines),
        ],
        bands: Vec::new(),
        caption,
    }
}
