//! The plots of the comparison. Each line is one sitting, never a blend of several.

use kore_chart::{Axis, Band, Chart, Line, Panel, Scale};

use super::result::{Sitting, Sittings, Trial};
use crate::figures::{INFINITE, number};

const ACKNOWLEDGED_WITHIN_MS: f64 = 20.0;
const DELIVERED_WITHIN_MS: f64 = 50.0;

pub fn latency(sittings: &Sittings) -> Chart {
    let panel = |title, limit, figure: fn(&Trial) -> f64| {
        let lines = sittings.typical(|it| it.capacity).map(|it| Line {
            name: it.system.title().into(),
            points: it.curve.iter().map(|trial| (trial.rate, Some(figure(trial)))).collect(),
        });
        Panel { title, scale: Scale::Logarithmic(-1..=3), lines: lines.collect(), limit }
    };
    Chart {
        axis: Axis::Rates(2..=6),
        panels: vec![
            panel("99th percentile of an update, ms", Some(ACKNOWLEDGED_WITHIN_MS), |it| it.p99_ms),
            panel("Median of an update, ms", None, |it| it.p50_ms),
            panel("99th percentile to consumers, ms", Some(DELIVERED_WITHIN_MS), |it| it.consumer_p99_ms),
        ],
        bands: Vec::new(),
        caption: "By the rate of updates offered. At the top edge are trials that were slower still, or swamped.".into(),
    }
}

pub fn failover(sittings: &Sittings) -> Chart {
    let lines = |figures: fn(&Sitting) -> &[f64]| {
        let line = |it: &Sitting| {
            let tenths = (-10..).map(|tenth| (f64::from(tenth) + 0.5) / 10.0);
            Line {
                name: format!("{}, {}/s", it.system.title(), number(it.fault_rate)),
                points: tenths.zip(figures(it).iter().copied().map(Some)).collect(),
            }
        };
        sittings.typical(|it| it.write_pause_ms.unwrap_or(INFINITE)).map(line).collect()
    };
    Chart {
        axis: Axis::Seconds(-1.0..7.0),
        panels: vec![
            Panel {
                title: "Slowest update, ms",
                scale: Scale::Logarithmic(0..=4),
                lines: lines(|it| &it.slowest_ms),
                limit: Some(ACKNOWLEDGED_WITHIN_MS),
            },
            Panel::new("Updates acknowledged within 20 ms, %", Scale::Linear, lines(|it| &it.on_time_percent)),
        ],
        bands: vec![Band { span: -1.0..0.0, colour: "#8c959f", label: None }],
        caption: "By the tenth of a second in which they were due. The hot merchant's leader is killed at 0 s, and stays down.".into(),
    }
}
