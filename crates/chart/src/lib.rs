//! Draws figures against time: panels one above another, with bands across them all.
//!
//! A [`Chart`] displays as SVG. Times are seconds from its left edge.

use std::fmt::{self, Display, Formatter};
use std::ops::{Range, RangeInclusive};

const LEFT: f64 = 70.0;
const PANEL: f64 = 200.0;
const GAP: f64 = 50.0;
/// For the bands' slanted labels.
const HEADROOM: f64 = 140.0;
const COLOURS: [&str; 6] = ["#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00", "#56b4e9"];

pub struct Chart {
    pub seconds: f64,
    pub panels: Vec<Panel>,
    pub bands: Vec<Band>,
    pub caption: String,
}

pub struct Panel {
    pub title: &'static str,
    pub scale: Scale,
    pub lines: Vec<Line>,
}

pub enum Scale {
    /// From zero.
    Linear,
    /// Between these powers of ten. What lies outside is drawn at the edge.
    Logarithmic(RangeInclusive<i32>),
}

pub struct Line {
    pub name: String,
    /// It breaks where a time has no figure.
    pub points: Vec<(f64, Option<f64>)>,
}

pub struct Band {
    pub span: Range<f64>,
    pub colour: &'static str,
    pub label: Option<String>,
}

impl Chart {
    fn width(&self) -> f64 {
        (self.labels().count() as f64 * 24.0).max(1200.0)
    }

    fn labels(&self) -> impl Iterator<Item = (f64, &String)> {
        self.bands.iter().filter_map(|band| Some((band.span.start, band.label.as_ref()?)))
    }

    fn x(&self, time: f64) -> f64 {
        LEFT + self.width() * (time / self.seconds).clamp(0.0, 1.0)
    }

    fn top(&self, panel: usize) -> f64 {
        let headroom = if self.labels().next().is_some() { HEADROOM } else { 0.0 };
        headroom + GAP + panel as f64 * (PANEL + GAP)
    }

    fn draw_panel(&self, f: &mut Formatter, panel: &Panel, top: f64) -> fmt::Result {
        for Band { span, colour, .. } in &self.bands {
            let (x, width) = (self.x(span.start), self.x(span.end) - self.x(span.start));
            write!(f, "<rect x='{x:.1}' y='{top}' width='{width:.1}' height='{PANEL}' ")?;
            writeln!(f, "fill='{colour}' opacity='0.15'/>")?;
        }
        let rules = panel.rules();
        let [low, high] = [rules[0], rules[rules.len() - 1]].map(|rule| panel.scale.of(rule));
        let y =
            |value| top + PANEL * (high - panel.scale.of(value).clamp(low, high)) / (high - low);
        for rule in rules {
            writeln!(f, "<path d='M{LEFT} {:.1}h{}' stroke='#ccc'/>", y(rule), self.width())?;
            text(f, (LEFT - 6.0, y(rule) + 4.0), "end", "#444", rule)?;
        }
        text(f, (LEFT, top - 10.0), "start", "black", panel.title)?;
        for ((n, line), colour) in (1..).zip(&panel.lines).zip(COLOURS.iter().cycle()) {
            text(f, (LEFT + 150.0 * f64::from(n), top - 10.0), "start", colour, &line.name)?;
            write!(f, "<path fill='none' stroke='{colour}' d='")?;
            let mut pen = 'M';
            for &(time, value) in &line.points {
                value.map_or(Ok(()), |it| write!(f, "{pen}{:.1} {:.1}", self.x(time), y(it)))?;
                pen = if value.is_some() { 'L' } else { 'M' };
            }
            writeln!(f, "'/>")?;
        }
        Ok(())
    }
}

impl Display for Chart {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (width, height) = (LEFT + self.width() + 110.0, self.top(self.panels.len()));
        write!(f, "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' ")?;
        writeln!(f, "font-family='sans-serif' font-size='12'>")?;
        writeln!(f, "<rect width='100%' height='100%' fill='white'/>")?;
        for (time, label) in self.labels() {
            let (x, y) = (self.x(time) + 8.0, self.top(0) - 30.0);
            writeln!(f, "<text transform='translate({x:.1} {y}) rotate(-60)'>{label}</text>")?;
        }
        for (number, panel) in self.panels.iter().enumerate() {
            self.draw_panel(f, panel, self.top(number))?;
        }
        let every = round_up(self.seconds / 25.0) as usize;
        for second in (0..=self.seconds as u32).step_by(every) {
            let at = (self.x(second.into()), height - GAP + 16.0);
            text(f, at, "middle", "#444", format_args!("{second} s"))?;
        }
        text(f, (LEFT, height - GAP + 38.0), "start", "#444", &self.caption)?;
        writeln!(f, "</svg>")
    }
}

impl Panel {
    /// The figures at which it is ruled, from its bottom to its top.
    fn rules(&self) -> Vec<f64> {
        match &self.scale {
            Scale::Logarithmic(powers) => powers.clone().map(|power| 10_f64.powi(power)).collect(),
            Scale::Linear => {
                let points = self.lines.iter().flat_map(|line| &line.points);
                let most = points.filter_map(|point| point.1).fold(0.0, f64::max);
                let step = round_up(most / 5.0);
                (0..=(most / step) as u32 + 1).map(|n| f64::from(n) * step).collect()
            }
        }
    }
}

impl Scale {
    fn of(&self, value: f64) -> f64 {
        match self {
            Self::Linear => value,
            Self::Logarithmic(_) => value.log10(),
        }
    }
}

/// To the next of 1, 2, 5, 10, 20, 50 and so on.
fn round_up(figure: f64) -> f64 {
    let mut steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|n| n * 10_f64.powi(power)));
    steps.find(|&step| step >= figure).expect("they grow without end")
}

fn text(
    f: &mut Formatter,
    (x, y): (f64, f64),
    anchor: &str,
    colour: &str,
    words: impl Display,
) -> fmt::Result {
    writeln!(f, "<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{colour}'>{words}</text>")
}
