//! Fault injection for a memory disk.

use std::io;

use crate::{Error, Result};

/// The faults that a test has asked for.
#[derive(Debug, Default)]
pub struct InjectedFaults {
    pub full: bool,
    /// Whether the next write fails.
    pub write: bool,
    /// Whether the next sync fails.
    pub sync: bool,
    /// Whether a failed sync leaves its writes in the page cache.
    pub keeps_cache: bool,
    /// How many more changes or syncs succeed before the disk halts.
    pub steps_left: Option<u64>,
}

impl InjectedFaults {
    pub fn step(&mut self, path: &str) -> Result<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(1).ok_or_else(|| Error::io(path, injected_error("halted")))?;
        }
        Ok(())
    }

    pub fn check_space(&self) -> Result<()> {
        if self.full { Err(Error::Full) } else { Ok(()) }
    }

    pub fn write(&mut self, path: &str) -> Result<()> {
        if std::mem::take(&mut self.write) {
            return Err(Error::io(path, injected_error("failed a write")));
        }
        self.check_space()
    }

    pub fn sync(&mut self, path: &str) -> Result<()> {
        if std::mem::take(&mut self.sync) {
            return Err(Error::sync(path, injected_error("failed a sync")));
        }
        Ok(())
    }
}

fn injected_error(what: &str) -> io::Error {
    io::Error::other(format!("the simulated disk {what}"))
}
