//! Draws a history: what was answered in each moment, how fast, and under which fault.

use kore_chart::{Axis, Band, Chart, Line, Panel, Scale};
use kore_check::History;
use kore_check::record::{Answer, Call, Micros, Request};

const SECOND: Micros = 1_000_000;
const POINTS_MAX: u64 = 1200;

#[derive(Clone, Default)]
struct Moment {
    /// Of the batches that committed a change.
    latencies: Vec<Micros>,
    reads: usize,
    failures: usize,
}

pub fn draw(history: &History) -> String {
    let writes = || history.calls.iter().filter(|call| is_write(call));
    let start = writes().map(|call| call.sent).min().unwrap_or(0);
    let span = writes().map(|call| call.answered - start).max().unwrap_or(0);
    let step = (span / POINTS_MAX).max(SECOND / 4);
    let mut moments = vec![Moment::default(); (span / step + 1) as usize];
    for call in &history.calls {
        let index = call.answered.saturating_sub(start) / step;
        let Some(moment) = moments.get_mut(index as usize) else { continue };
        match call.answer {
            Answer::Committed(_) if is_write(call) => {
                moment.latencies.push(call.answered - call.sent)
            }
            Answer::Refused(_) | Answer::Unknown => moment.failures += 1,
            _ => moment.reads += 1,
        }
    }
    moments.iter_mut().for_each(|moment| moment.latencies.sort_unstable());

    let seconds = |time: Micros| time.saturating_sub(start) as f64 / SECOND as f64;
    let time = |moment: usize| seconds(start + step * moment as u64 + step / 2);
    let line = |name: &str, figure: &dyn Fn(&Moment) -> Option<f64>| Line {
        name: name.into(),
        points: (0..).map(time).zip(moments.iter().map(figure)).collect(),
    };
    let rate = |count: usize| Some((count as u64 * SECOND) as f64 / step as f64);
    let quantile = |share: f64, moment: &Moment| {
        let latency = moment.latencies.get((moment.latencies.len() as f64 * share) as usize)?;
        Some(*latency as f64 / 1000.0)
    };
    let throughput = vec![
        line("commits", &|moment| rate(moment.latencies.len())),
        line("reads and aborts", &|moment| rate(moment.reads)),
        line("not attempted or unknown", &|moment| rate(moment.failures)),
    ];
    let latency = vec![
        line("median", &|moment| quantile(0.5, moment)),
        line("99th percentile", &|moment| quantile(0.99, moment)),
    ];
    let band =
        |from, until, colour, label| Band { span: seconds(from)..seconds(until), colour, label };
    let faults = history
        .faults
        .iter()
        .map(|it| band(it.from, it.until, "#e69f00", Some(it.what.to_string())));
    let outages = history.outages.iter().map(|it| band(it.from, it.until, "#c00", None));
    let chart = Chart {
        axis: Axis::Seconds(0.0..seconds(start + step * moments.len() as u64)),
        panels: vec![
            Panel::new("calls a second", Scale::Logarithmic(1..=4), throughput),
            Panel::new("ms to commit", Scale::Logarithmic(-1..=4), latency),
        ],
        bands: faults.chain(outages).collect(),
        caption: "Amber: a fault, until its recovery. Red: some partition had no majority.".into(),
    };
    chart.to_string()
}

fn is_write(call: &Call) -> bool {
    matches!(&call.request, Request::Batch(batch) if !batch.partitions.is_empty())
}
