//! Measurements as the chores keep and show them: lines of JSON, and tables of medians.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

/// How a report writes infinity, which JSON lacks.
pub const INFINITE: f64 = 1e308;

pub fn append(path: &Path, line: &str) -> Result<()> {
    let file = File::options().create(true).append(true).open(path);
    file.and_then(|mut file| writeln!(file, "{line}"))
        .with_context(|| format!("add to {}", path.display()))
}

/// Only lines that open an object count, so the file may be a copy of a terminal.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let context = || format!("read {}", path.display());
    let text = fs::read_to_string(path).with_context(context)?;
    let objects = text.lines().filter(|line| line.starts_with('{'));
    objects.map(|line| serde_json::from_str(line).with_context(context)).collect()
}

/// One figure, from several runs.
#[derive(Clone, Copy)]
pub struct Spread {
    pub least: f64,
    /// Of an even number of runs, the mean of the middle two.
    pub median: f64,
    pub most: f64,
}

impl Spread {
    pub fn of(figures: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut sorted: Vec<f64> = figures.into_iter().collect();
        sorted.sort_by(f64::total_cmp);
        let (least, most, count) = (*sorted.first()?, *sorted.last()?, sorted.len());
        let (below, above) = (sorted[(count - 1) / 2], sorted[count / 2]);
        let median = if above >= INFINITE { above } else { below.midpoint(above) };
        Some(Self { least, median, most })
    }

    pub fn show(self, unit: &str) -> String {
        let [least, median, most] = [self.least, self.median, self.most].map(number);
        let range = if least == most { String::new() } else { format!(" ({least} to {most})") };
        format!("{median}{unit}{range}")
    }
}

/// With as many decimals as are worth reading, and commas between thousands.
pub fn number(figure: f64) -> String {
    match figure {
        INFINITE.. => "∞".into(),
        999.5.. => {
            let whole = figure.round() as u64;
            format!("{},{:03}", number((whole / 1000) as f64), whole % 1000)
        }
        100.0.. => format!("{figure:.0}"),
        10.0.. => ((figure * 10.0).round() / 10.0).to_string(),
        _ => ((figure * 100.0).round() / 100.0).to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spread_reads_as_its_median_and_range() {
        let show = |figures: &[f64]| Spread::of(figures.to_vec()).map(|spread| spread.show(" ms"));
        assert_eq!(show(&[]), None);
        assert_eq!(show(&[12.34]).unwrap(), "12.3 ms");
        assert_eq!(show(&[1_200_004.2, 0.126, 999.7]).unwrap(), "1,000 ms (0.13 to 1,200,004)");
        assert_eq!(show(&[1.0, INFINITE]).unwrap(), "∞ ms (1 to ∞)");
    }
}
