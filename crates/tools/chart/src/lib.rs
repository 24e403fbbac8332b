//! Draws figures against time or load: panels one above another, with bands across them all.
//!
//! A [`Chart`] displays as SVG.

mod ruler;
mod svg;

use std::ops::{Range, RangeInclusive};

pub struct Chart {
    pub axis: Axis,
    pub panels: Vec<Panel>,
    pub bands: Vec<Band>,
    pub caption: String,
}

/// What runs from left to right.
pub enum Axis {
    Seconds(Range<f64>),
    /// So many a second, between these powers of ten. Each point is a run, and is marked.
    Rates(RangeInclusive<i32>),
    /// The size of a cluster, between these powers of ten. Each point is marked.
    Nodes(RangeInclusive<i32>),
}

pub struct Panel {
    pub title: &'static str,
    pub scale: Scale,
    pub lines: Vec<Line>,
    /// A figure to rule across it, in dashes.
    pub limit: Option<f64>,
}

pub enum Scale {
    /// From zero.
    Linear,
    /// Between these powers of ten. What lies outside is drawn at the edge.
    Logarithmic(RangeInclusive<i32>),
}

pub struct Line {
    pub name: String,
    /// It breaks where a point has no figure.
    pub points: Vec<(f64, Option<f64>)>,
}

pub struct Band {
    pub span: Range<f64>,
    pub colour: &'static str,
    pub label: Option<String>,
}

impl Panel {
    pub fn new(title: &'static str, scale: Scale, lines: Vec<Line>) -> Self {
        Self { title, scale, lines, limit: None }
    }
}
