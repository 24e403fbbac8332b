//! Finds libfaketime, which gives a node a wrong wall clock with no hook in the server.

use std::env::consts::ARCH;
use std::path::{Path, PathBuf};

/// The library to preload. `None` where it is not installed.
pub fn libfaketime() -> Option<PathBuf> {
    let places = [format!("/usr/lib/{ARCH}-linux-gnu"), "/usr/lib64".into(), "/usr/lib".into()];
    let candidates = places.map(|place| Path::new(&place).join("faketime/libfaketimeMT.so.1"));
    candidates.into_iter().find(|path| path.exists())
}
