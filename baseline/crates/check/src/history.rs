//! The recordings of all recorders, merged onto one clock.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::Error;
use crate::record::{Call, Delivery, Fault, Record, Spell, Terms};

/// Where there are several recorders, every call has been stretched at both ends by its
/// recorder's clock error. So if one call ends before another begins here, it truly did.
#[derive(Clone, Debug)]
pub struct History {
    pub terms: Terms,
    pub calls: Vec<Call>,
    /// Each reader's are in the order in which it got them.
    pub deliveries: Vec<Delivery>,
    pub faults: Vec<Fault>,
    pub outages: Vec<Spell>,
    pub services: Vec<Spell>,
}

impl History {
    /// Merges the `.jsonl` files of the directories, one for each recorder.
    pub fn read(directories: &[PathBuf]) -> Result<Self, Error> {
        let mut recordings = Vec::new();
        for directory in directories {
            for entry in fs::read_dir(directory).map_err(unreadable(directory))? {
                let path = entry.map_err(unreadable(directory))?.path();
                if path.extension().is_some_and(|extension| extension == "jsonl") {
                    recordings.push(read_recording(&path)?);
                }
            }
        }
        Self::merge(recordings)
    }

    pub fn merge(recordings: Vec<Vec<Record>>) -> Result<Self, Error> {
        let one_clock = recordings.len() == 1;
        let mut history = Self {
            terms: terms_of(recordings.first().ok_or(Error::NoTerms)?)?,
            calls: Vec::new(),
            deliveries: Vec::new(),
            faults: Vec::new(),
            outages: Vec::new(),
            services: Vec::new(),
        };
        for recording in recordings {
            let error = if one_clock { 0 } else { terms_of(&recording)?.clock_error };
            recording.into_iter().for_each(|record| history.add(record, error));
        }
        Ok(history)
    }

    fn add(&mut self, record: Record, error: u64) {
        match record {
            Record::Terms(terms) => {
                self.terms.tolerance =
                    self.terms.tolerance.max(terms.tolerance + terms.clock_error);
            }
            Record::Call(call) => self.calls.push(Call {
                sent: call.sent.saturating_sub(error),
                answered: call.answered + error,
                due: call.due + error,
                ..call
            }),
            Record::Delivery(delivery) => {
                self.deliveries.push(Delivery { received: delivery.received + error, ..delivery });
            }
            Record::Fault(fault) => self.faults.push(fault),
            Record::Outage(spell) => self.outages.push(Spell {
                from: spell.from + error,
                until: spell.until.saturating_sub(error),
                ..spell
            }),
            Record::Service(spell) => self.services.push(Spell {
                from: spell.from.saturating_sub(error),
                until: spell.until + 2 * error,
                ..spell
            }),
        }
    }
}

fn terms_of(recording: &[Record]) -> Result<Terms, Error> {
    match recording.first() {
        Some(Record::Terms(terms)) => Ok(*terms),
        _ => Err(Error::NoTerms),
    }
}

fn read_recording(path: &Path) -> Result<Vec<Record>, Error> {
    const LINES_AT_ONCE: usize = 1 << 16;
    let mut lines = BufReader::new(File::open(path).map_err(unreadable(path))?).lines();
    let mut records = Vec::new();
    loop {
        let run: io::Result<Vec<String>> = lines.by_ref().take(LINES_AT_ONCE).collect();
        let run = run.map_err(unreadable(path))?;
        if run.is_empty() {
            return Ok(records);
        }
        let parse = |(index, text): (usize, &String)| {
            let line = records.len() + index + 1;
            serde_json::from_str(text).map_err(|source| Error::Parse {
                path: path.into(),
                line,
                source,
            })
        };
        let parsed: Result<Vec<Record>, Error> = run.par_iter().enumerate().map(parse).collect();
        records.extend(parsed?);
    }
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Error {
    move |source| Error::Read { path: path.into(), source }
}
