//! Wrong wall clocks, by preloading libfaketime, so that the server needs no hook for them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

pub struct Clocks {
    library: PathBuf,
    dir: PathBuf,
}

impl Clocks {
    /// `None` where libfaketime is not installed.
    pub fn find(dir: &Path) -> Option<Self> {
        Some(Self { library: kore_local::libfaketime()?, dir: dir.into() })
    }

    /// What goes before the node's command line. It keeps the library that makes bad sectors.
    pub fn prefix(&self, node: usize) -> Vec<String> {
        vec![
            "env".into(),
            format!("LD_PRELOAD={}:{}", self.library.display(), kore_disk_faults::LIBRARY),
            format!("FAKETIME_TIMESTAMP_FILE={}", self.file(node).display()),
            "FAKETIME_CACHE_DURATION=1".into(),
            "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
        ]
    }

    /// The node's clock jumps within two seconds.
    pub fn set(&self, node: usize, seconds_ahead: i64) -> Result<()> {
        let draft = self.dir.join("clock.draft");
        fs::write(&draft, format!("{seconds_ahead:+}\n"))?;
        Ok(fs::rename(draft, self.file(node))?)
    }

    fn file(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node{}.clock", node + 1))
    }
}
