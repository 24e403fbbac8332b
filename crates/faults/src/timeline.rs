//! Draws a history: what was answered in each moment, how fast, and under which fault.

use std::fmt::{self, Write};
use std::ops::RangeInclusive;

use kore_check::History;
use kore_check::record::{Answer, Call, Micros, Request};

const SECOND: Micros = 1_000_000;
const POINTS_MAX: u64 = 1200;
const LEFT: f64 = 70.0;
const TOP: f64 = 190.0;
const PANEL: f64 = 200.0;
const GAP: f64 = 50.0;
const BOTTOM: f64 = TOP + 2.0 * PANEL + GAP;

#[derive(Clone, Default)]
struct Moment {
    /// Of the batches that committed a change.
    latencies: Vec<Micros>,
    reads: usize,
    failures: usize,
}

struct Chart {
    svg: String,
    start: Micros,
    step: Micros,
    moments: Vec<Moment>,
    width: f64,
}

/// A name, a colour, and a figure for each moment that has one.
type Line<'a> = (&'a str, &'a str, &'a dyn Fn(&Moment) -> Option<f64>);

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
    let width = (history.faults.len() as f64 * 24.0).max(1200.0);
    let mut chart = Chart { svg: String::new(), start, step, moments, width };
    chart.render(history).expect("a string takes all that is written to it");
    chart.svg
}

fn is_write(call: &Call) -> bool {
    matches!(&call.request, Request::Batch(batch) if !batch.partitions.is_empty())
}

impl Chart {
    fn x(&self, time: Micros) -> f64 {
        let span = self.step * self.moments.len() as u64;
        LEFT + self.width * time.saturating_sub(self.start).min(span) as f64 / span as f64
    }

    fn render(&mut self, history: &History) -> fmt::Result {
        let (width, height) = (LEFT + self.width + 110.0, BOTTOM + 50.0);
        writeln!(
            self.svg,
            "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' font-family='sans-serif' font-size='12'>"
        )?;
        writeln!(self.svg, "<rect width='100%' height='100%' fill='white'/>")?;
        for fault in &history.faults {
            self.band(fault.from, fault.until, "#e69f00")?;
            let (x, y, what) = (self.x(fault.from) + 8.0, TOP - 30.0, &fault.what);
            writeln!(
                self.svg,
                "<text transform='translate({x:.1} {y}) rotate(-60)'>{what}</text>"
            )?;
        }
        history
            .outages
            .iter()
            .try_for_each(|outage| self.band(outage.from, outage.until, "#c00"))?;

        let step = self.step;
        let rate = move |count: usize| Some((count as u64 * SECOND) as f64 / step as f64);
        let throughput: [Line; 3] = [
            ("commits", "#0072b2", &|moment| rate(moment.latencies.len())),
            ("reads and rejections", "#009e73", &|moment| rate(moment.reads)),
            ("refused or unknown", "#d55e00", &|moment| rate(moment.failures)),
        ];
        self.panel(TOP, "calls a second", 1..=4, &throughput)?;
        let quantile = |share: f64, moment: &Moment| {
            let latency = moment.latencies.get((moment.latencies.len() as f64 * share) as usize)?;
            Some(*latency as f64 / 1000.0)
        };
        let latency: [Line; 2] = [
            ("median", "#0072b2", &|moment| quantile(0.5, moment)),
            ("99th percentile", "#cc79a7", &|moment| quantile(0.99, moment)),
        ];
        self.panel(TOP + PANEL + GAP, "ms to commit", -1..=4, &latency)?;

        let seconds = step * self.moments.len() as u64 / SECOND;
        let every = [5, 10, 30, 60].into_iter().find(|every| seconds / every <= 30).unwrap_or(120);
        for second in (0..=seconds).step_by(every as usize) {
            let x = self.x(self.start + second * SECOND);
            self.text(x, BOTTOM + 16.0, "middle", "#444", &format!("{second} s"))?;
        }
        let key = "Amber: a fault, until its recovery. Red: some partition had no majority.";
        self.text(LEFT, BOTTOM + 38.0, "start", "#444", key)?;
        writeln!(self.svg, "</svg>")
    }

    /// The scale is logarithmic, between these powers of ten.
    fn panel(
        &mut self,
        top: f64,
        title: &str,
        powers: RangeInclusive<i32>,
        lines: &[Line],
    ) -> fmt::Result {
        let (low, high) = (f64::from(*powers.start()), f64::from(*powers.end()));
        let y = |value: f64| top + PANEL * (high - value.log10().clamp(low, high)) / (high - low);
        for value in powers.map(|power| 10_f64.powi(power)) {
            let (y, width) = (y(value), self.width);
            writeln!(self.svg, "<path d='M{LEFT} {y:.1}h{width}' stroke='#ccc'/>")?;
            self.text(LEFT - 6.0, y + 4.0, "end", "#444", &value.to_string())?;
        }
        self.text(LEFT, top - 10.0, "start", "black", title)?;
        for (n, &(name, colour, figure)) in lines.iter().enumerate() {
            self.text(LEFT + 150.0 * (n + 1) as f64, top - 10.0, "start", colour, name)?;
            let (mut path, mut pen) = (String::new(), 'M');
            for (index, moment) in self.moments.iter().enumerate() {
                let x = self.x(self.start + self.step * index as u64 + self.step / 2);
                let value = figure(moment);
                value.map(|value| write!(path, "{pen}{x:.1} {:.1}", y(value))).transpose()?;
                pen = if value.is_some() { 'L' } else { 'M' };
            }
            writeln!(self.svg, "<path d='{path}' fill='none' stroke='{colour}'/>")?;
        }
        Ok(())
    }

    fn band(&mut self, from: Micros, until: Micros, colour: &str) -> fmt::Result {
        let (x, width) = (self.x(from), self.x(until) - self.x(from));
        [TOP, TOP + PANEL + GAP].iter().try_for_each(|y| {
            writeln!(self.svg, "<rect x='{x:.1}' y='{y}' width='{width:.1}' height='{PANEL}' fill='{colour}' opacity='0.15'/>")
        })
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, colour: &str, text: &str) -> fmt::Result {
        writeln!(
            self.svg,
            "<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{text}</text>"
        )
    }
}
