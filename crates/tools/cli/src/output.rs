//! Prints results. Nothing else writes to stdout.
//!
//! A result is one value that is both `Display` and `Serialize`, so text and JSON cannot drift.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use kore_model::Timestamp;
use serde::{Serialize, Serializer};

use crate::data::is_hazard;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Output {
    /// Print each result as one line of JSON
    #[arg(long, global = true, help_heading = "Global options")]
    pub json: bool,
}

impl Output {
    /// Prints a result. Its text must end each of its own lines, so that an empty result prints
    /// nothing.
    pub fn print(self, result: &(impl Display + Serialize)) -> io::Result<()> {
        self.render([result])?.print()
    }

    /// Makes the text of many results, so that one write prints them all.
    pub fn render(
        self,
        results: impl IntoIterator<Item: Display + Serialize>,
    ) -> io::Result<Rendered> {
        let mut text = Vec::new();
        for result in results {
            if self.json {
                serde_json::to_writer(&mut text, &result)?;
                text.push(b'\n');
            } else {
                write!(text, "{result}")?;
            }
        }
        Ok(Rendered(escape_controls(String::from_utf8(text).map_err(io::Error::other)?)))
    }
}

/// Results that are safe to print.
pub struct Rendered(String);

impl Rendered {
    fn print(self) -> io::Result<()> {
        io::stdout().lock().write_all(self.0.as_bytes())
    }

    /// Prints on another thread, so that the calls under way go on while a slow reader holds this up.
    pub async fn print_aside(self) -> io::Result<()> {
        tokio::task::spawn_blocking(|| self.print()).await?
    }
}

/// Prints a warning, a hint or an error on stderr.
pub fn note(text: impl Display) {
    // With stderr gone, there is nowhere left to complain.
    _ = writeln!(io::stderr(), "{}", escape_controls(text.to_string()));
}

/// Escapes the characters that a terminal would act on. In JSON that can only be inside a string,
/// where the escape means the same.
fn escape_controls(text: String) -> String {
    // This does not stop early, so that it tests many bytes at once.
    if text.bytes().fold(true, |all, byte| all & matches!(byte, b' '..=b'~' | b'\n' | b'\t')) {
        return text;
    }
    let mut safe = String::with_capacity(text.len());
    for c in text.chars() {
        if is_hazard(c) && !matches!(c, '\n' | '\t') {
            safe += &format!("\\u{:04x}", u32::from(c));
        } else {
            safe.push(c);
        }
    }
    safe
}

/// Writes rows in aligned columns.
pub fn columns<const N: usize>(
    f: &mut fmt::Formatter<'_>,
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> fmt::Result {
    /// A longer cell shifts only its own row. A format panics at a width above 65,535.
    const WIDTH_MAX: usize = 512;
    let rows: Vec<_> = [heading.map(String::from)].into_iter().chain(rows).collect();
    let width = |at: usize| rows.iter().map(|row| row[at].chars().take(WIDTH_MAX).count()).max();
    let widths: Vec<usize> = (0..N - 1).filter_map(width).collect();
    for row in &rows {
        for (cell, &width) in row.iter().zip(&widths) {
            write!(f, "{cell:width$}  ")?;
        }
        writeln!(f, "{}", row[N - 1])?;
    }
    Ok(())
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// `1 node`, `3 nodes`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// A moment, shown in RFC 3339.
#[derive(Clone, Copy, Debug)]
pub struct Time(pub Timestamp);

impl Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// The end of the year 9999, and of what RFC 3339 can say.
        const LAST_MILLIS: u64 = 253_402_300_799_999;
        let time = UNIX_EPOCH + Duration::from_millis(self.0.0.min(LAST_MILLIS));
        humantime::format_rfc3339_millis(time).fmt(f)
    }
}

impl Serialize for Time {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_escapes_what_its_standard_leaves_raw() {
        let hostile = "\u{1b}\u{7f}\u{9b}\u{202e}";
        let Rendered(line) = Output { json: true }.render([hostile]).unwrap();
        assert_eq!(line, "\"\\u001b\\u007f\\u009b\\u202e\"\n");
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), hostile);
    }
}
