//! Where a figure falls along one side of a panel, and which figures are written there.

use std::ops::{Range, RangeInclusive};

use crate::{Axis, Panel, Scale};

pub struct Ruler {
    span: Range<f64>,
    is_logarithmic: bool,
    pub marks: Vec<f64>,
}

impl Ruler {
    pub fn across(axis: &Axis) -> Self {
        match axis {
            Axis::Rates(powers) | Axis::Nodes(powers) => Self::logarithmic(powers),
            Axis::Seconds(span) => {
                Self::linear(span.clone(), round_up((span.end - span.start) / 16.0))
            }
        }
    }

    pub fn up(panel: &Panel) -> Self {
        match &panel.scale {
            Scale::Logarithmic(powers) => Self::logarithmic(powers),
            Scale::Linear => {
                let points = panel.lines.iter().flat_map(|line| &line.points);
                let most = points.filter_map(|point| point.1).fold(1.0, f64::max);
                let step = round_up(most / 5.0);
                Self::linear(0.0..(most / step).ceil() * step, step)
            }
        }
    }

    /// From 0 at its start to 1 at its end.
    pub fn share(&self, figure: f64) -> f64 {
        let along = |figure: f64| if self.is_logarithmic { figure.log10() } else { figure };
        let (start, end) = (along(self.span.start), along(self.span.end));
        ((along(figure) - start) / (end - start)).clamp(0.0, 1.0)
    }

    fn linear(span: Range<f64>, step: f64) -> Self {
        let steps = (span.start / step).ceil() as i32..=(span.end / step).floor() as i32;
        Self { span, is_logarithmic: false, marks: steps.map(|n| f64::from(n) * step).collect() }
    }

    fn logarithmic(powers: &RangeInclusive<i32>) -> Self {
        let marks: Vec<f64> = powers.clone().map(|power| 10_f64.powi(power)).collect();
        Self { span: marks[0]..marks[marks.len() - 1], is_logarithmic: true, marks }
    }
}

/// To the next of 1, 2, 5, 10, 20, 50 and so on.
fn round_up(figure: f64) -> f64 {
    let mut steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|n| n * 10_f64.powi(power)));
    steps.find(|&step| step >= figure).expect("they grow without end")
}

/// A mark as it is written, with commas between thousands.
pub fn grouped(mark: f64) -> String {
    if mark < 1000.0 {
        return mark.to_string();
    }
    format!("{},{:03}", grouped((mark / 1000.0).floor()), mark % 1000.0)
}
