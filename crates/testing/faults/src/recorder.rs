//! Writes one recorder's share of the history.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use kore_check::record::{Micros, Record, Terms};
use parking_lot::Mutex;

pub struct Recorder {
    file: Mutex<BufWriter<File>>,
    /// The wall clock is read once, so that a step in it cannot reorder calls.
    origin: (Instant, Micros),
}

pub fn micros(span: Duration) -> Micros {
    span.as_micros() as Micros
}

impl Recorder {
    pub fn create(path: &Path, terms: Terms) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("create {}", path.display()))?;
        let recorder = Self {
            file: Mutex::new(BufWriter::with_capacity(1 << 20, file)),
            origin: (Instant::now(), micros(SystemTime::UNIX_EPOCH.elapsed()?)),
        };
        recorder.write(&Record::Terms(terms));
        Ok(recorder)
    }

    pub fn now(&self) -> Micros {
        self.origin.1 + micros(self.origin.0.elapsed())
    }

    /// Panics if the disk fails it: a history with a hole would blame the cluster.
    pub fn write(&self, record: &Record) {
        let mut line = serde_json::to_vec(record).expect("a record is plain data");
        line.push(b'\n');
        self.file.lock().write_all(&line).expect("the history must be written");
    }

    pub fn flush(&self) -> Result<()> {
        self.file.lock().flush().context("write the history")
    }
}
