//! Lays a chart out, and writes it.

use std::fmt::{self, Display, Formatter};

use crate::ruler::{Ruler, grouped};
use crate::{Axis, Band, Chart, Line, Panel};

const MARGIN: f64 = 64.0;
const PANEL: f64 = 240.0;
/// Between panels: the axis of one, and the title and legend of the next.
const GAP: f64 = 88.0;
/// For the bands' slanted labels.
const HEADROOM: f64 = 140.0;
/// A guess at a letter's width, as only the viewer knows the font.
const LETTER: f64 = 6.8;
const GREY: &str = "#57606a";
/// Told apart by the colour-blind too.
const COLOURS: [&str; 6] = ["#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00", "#56b4e9"];

/// A panel in its place.
struct Frame<'a> {
    chart: &'a Chart,
    panel: &'a Panel,
    top: f64,
    across: &'a Ruler,
    up: Ruler,
}

impl Display for Chart {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let (width, height) = (self.width() + 2.0 * MARGIN, self.top(self.panels.len()) - 22.0);
        write!(f, "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' ")?;
        writeln!(f, "viewBox='0 0 {width} {height}' font-family='sans-serif' font-size='12'>")?;
        writeln!(f, "<rect width='100%' height='100%' fill='white'/>")?;
        let across = &Ruler::across(&self.axis);
        for (at, label) in self.labels() {
            let (x, y) = (MARGIN + self.width() * across.share(at) + 8.0, HEADROOM);
            writeln!(f, "<text transform='translate({x:.1} {y}) rotate(-60)'>{label}</text>")?;
        }
        for (number, panel) in self.panels.iter().enumerate() {
            let (top, up) = (self.top(number), Ruler::up(panel));
            Frame { chart: self, panel, top, across, up }.draw(f)?;
        }
        text(f, (MARGIN, height - 18.0), "start", &self.caption)?;
        writeln!(f, "</svg>")
    }
}

impl Chart {
    fn width(&self) -> f64 {
        (self.labels().count() as f64 * 24.0).max(800.0)
    }

    fn labels(&self) -> impl Iterator<Item = (f64, &String)> {
        self.bands.iter().filter_map(|band| Some((band.span.start, band.label.as_ref()?)))
    }

    fn top(&self, panel: usize) -> f64 {
        let headroom = if self.labels().next().is_some() { HEADROOM } else { 0.0 };
        headroom + 56.0 + panel as f64 * (PANEL + GAP)
    }
}

impl Frame<'_> {
    fn x(&self, at: f64) -> f64 {
        MARGIN + self.chart.width() * self.across.share(at)
    }

    fn y(&self, figure: f64) -> f64 {
        self.top + PANEL * (1.0 - self.up.share(figure))
    }

    fn draw(&self, f: &mut Formatter) -> fmt::Result {
        for Band { span, colour, .. } in &self.chart.bands {
            let (x, width) = (self.x(span.start), self.x(span.end) - self.x(span.start));
            write!(f, "<rect x='{x:.1}' y='{}' width='{width:.1}' height='{PANEL}' ", self.top)?;
            writeln!(f, "fill='{colour}' opacity='0.15'/>")?;
        }
        self.draw_grid(f)?;
        self.draw_legend(f)?;
        // Backwards, so that the first is on top.
        let mut lines = self.panel.lines.iter().enumerate().rev();
        lines.try_for_each(|(number, line)| self.draw_line(f, line, colour(number)))
    }

    fn draw_grid(&self, f: &mut Formatter) -> fmt::Result {
        let (top, width) = (self.top, self.chart.width());
        let unit = match self.chart.axis {
            Axis::Seconds(_) => " s",
            Axis::Rates(_) => "/s",
            Axis::Nodes(_) => " nodes",
        };
        for &mark in &self.across.marks {
            let x = self.x(mark);
            writeln!(f, "<path d='M{x:.1} {top}v{PANEL}' stroke='#eaeef2'/>")?;
            text(f, (x, top + PANEL + 17.0), "middle", grouped(mark) + unit)?;
        }
        for &mark in &self.up.marks {
            let y = self.y(mark);
            writeln!(f, "<path d='M{MARGIN} {y:.1}h{width}' stroke='#d8dee4'/>")?;
            text(f, (MARGIN - 8.0, y + 4.0), "end", grouped(mark))?;
        }
        let Some(limit) = self.panel.limit else { return Ok(()) };
        let y = self.y(limit);
        writeln!(f, "<path d='M{MARGIN} {y:.1}h{width}' stroke='{GREY}' stroke-dasharray='5 4'/>")?;
        text(f, (MARGIN + width + 8.0, y + 4.0), "start", grouped(limit))
    }

    fn draw_legend(&self, f: &mut Formatter) -> fmt::Result {
        let (mut x, y) = (MARGIN, self.top - 12.0);
        write!(f, "<text x='{x}' y='{}' font-size='14' font-weight='bold'>", y - 19.0)?;
        writeln!(f, "{}</text>", self.panel.title)?;
        for (number, Line { name, .. }) in self.panel.lines.iter().enumerate() {
            let colour = colour(number);
            writeln!(f, "<path d='M{x:.1} {}h16' stroke='{colour}' stroke-width='3'/>", y - 4.0)?;
            text(f, (x + 22.0, y), "start", name)?;
            x += 44.0 + LETTER * name.len() as f64;
        }
        Ok(())
    }

    fn draw_line(&self, f: &mut Formatter, line: &Line, colour: &str) -> fmt::Result {
        let place = |&(at, figure): &(f64, Option<f64>)| Some((self.x(at), self.y(figure?)));
        // A crowded line would blot in a thick pen.
        let thickness = if line.points.len() > 200 { 1 } else { 2 };
        write!(f, "<path fill='none' stroke='{colour}' stroke-width='{thickness}' ")?;
        write!(f, "stroke-linejoin='round' d='")?;
        let mut pen = 'M';
        for point in line.points.iter().map(place) {
            point.map_or(Ok(()), |(x, y)| write!(f, "{pen}{x:.1} {y:.1}"))?;
            pen = if point.is_some() { 'L' } else { 'M' };
        }
        writeln!(f, "'/>")?;
        if !matches!(self.chart.axis, Axis::Seconds(_)) {
            for (x, y) in line.points.iter().filter_map(place) {
                writeln!(f, "<circle cx='{x:.1}' cy='{y:.1}' r='3' fill='{colour}'/>")?;
            }
        }
        Ok(())
    }
}

fn colour(line: usize) -> &'static str {
    COLOURS[line % COLOURS.len()]
}

fn text(f: &mut Formatter, (x, y): (f64, f64), anchor: &str, words: impl Display) -> fmt::Result {
    writeln!(f, "<text x='{x:.1}' y='{y:.1}' text-anchor='{anchor}' fill='{GREY}'>{words}</text>")
}
