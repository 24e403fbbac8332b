//! The plot of `journal/thousand.md`.

use std::collections::BTreeMap;

use kore_chart::{Axis, Chart, Line, Panel, Scale};

use super::{Costs, Point};

const FORM_WITHIN_S: f64 = 120.0;
const IDLE_CPU_PERCENT_MAX: f64 = 5.0;

pub fn draw(points: Vec<Point>) -> Chart {
    let mut sources = BTreeMap::<String, BTreeMap<u32, Point>>::new();
    for point in points {
        sources.entry(point.source.clone()).or_default().insert(point.nodes, point);
    }
    let lines = |suffix: &str, figure: &dyn Fn(&Point) -> Option<f64>| {
        let line = |(source, points): (&String, &BTreeMap<u32, Point>)| Line {
            name: format!("{source}{suffix}"),
            points: points.values().map(|it| (it.nodes.into(), figure(it))).collect(),
        };
        let has_figures = |line: &Line| line.points.iter().any(|it| it.1.is_some());
        sources.iter().map(line).filter(has_figures).collect::<Vec<_>>()
    };
    let panel = |title, cost: fn(&Costs) -> Option<f64>| {
        let mut both = lines("", &|it| cost(&it.node));
        both.extend(lines(", leader", &|it| cost(&it.control_leader)));
        Panel::new(title, Scale::Linear, both)
    };
    let forming = lines("", &|it| it.form_s);
    Chart {
        axis: Axis::Nodes(1..=3),
        panels: vec![
            Panel {
                limit: Some(FORM_WITHIN_S),
                ..Panel::new("Time to form, s", Scale::Logarithmic(-1..=3), forming)
            },
            Panel {
                limit: Some(IDLE_CPU_PERCENT_MAX),
                ..panel("Idle CPU, % of a core", |it| it.cpu_percent)
            },
            panel("Idle traffic sent, kB/s", |it| it.sent_kb_per_s),
            panel("Resident memory, MB", |it| it.memory_mb),
            panel("Connections", |it| it.connections),
        ],
        bands: Vec::new(),
        caption: "The median node, and the control group's leader. Processes share one machine. \
                  Simulated nodes have no CPU, memory or planner's polls."
            .into(),
    }
}
