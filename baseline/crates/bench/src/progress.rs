//! Progress, on stderr: one live line on a terminal, and otherwise a plain one now and then.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

/// Just under five seconds, so that it is every fifth of a run's updates to the line.
const PLAIN_LINE_EVERY: Duration = Duration::from_millis(4500);

#[derive(Debug)]
pub enum Progress {
    Live(ProgressBar),
    Plain { last: Mutex<Instant> },
}

impl Progress {
    pub fn new() -> Self {
        if !io::stderr().is_terminal() {
            return Self::Plain { last: Mutex::new(Instant::now()) };
        }
        let style = ProgressStyle::with_template("{bar:16.cyan/blue} {wide_msg}");
        let style = style.expect("the template is valid").progress_chars("━╸─");
        Self::Live(ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear))
    }

    pub fn show(&self, done: u64, of: u64, line: impl FnOnce() -> String) {
        match self {
            Self::Live(bar) => {
                bar.set_length(of);
                bar.set_position(done);
                bar.set_message(line());
            }
            Self::Plain { last } => {
                let mut last = last.lock();
                if last.elapsed() >= PLAIN_LINE_EVERY {
                    *last = Instant::now();
                    note(line());
                }
            }
        }
    }

    /// A line that stays.
    pub fn say(&self, line: impl Display) {
        match self {
            Self::Live(bar) => bar.suspend(|| note(line)),
            Self::Plain { .. } => note(line),
        }
    }
}

pub fn note(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}
