//! The failures that a memory disk has been asked for.

use std::io;

use crate::{Error, Result};

#[derive(Debug, Default)]
pub struct Faults {
    pub full: bool,
    pub write: bool,
    pub sync: bool,
    pub steps_left: Option<u64>,
}

impl Faults {
    pub fn step(&mut self, path: &str) -> Result<()> {
        if let Some(left) = &mut self.steps_left {
            *left = left.checked_sub(1).ok_or_else(|| Error::io(path, planted("halted")))?;
        }
        Ok(())
    }

    pub fn room(&self) -> Result<()> {
        if self.full { Err(Error::Full) } else { Ok(()) }
    }

    pub fn write(&mut self, path: &str) -> Result<()> {
        if std::mem::take(&mut self.write) {
            return Err(Error::io(path, planted("failed a write")));
        }
        self.room()
    }

    pub fn sync(&mut self, path: &str) -> Result<()> {
        if std::mem::take(&mut self.sync) {
            return Err(Error::sync(path, planted("failed a sync")));
        }
        Ok(())
    }
}

fn planted(what: &str) -> io::Error {
    io::Error::other(format!("the simulated disk {what}"))
}
