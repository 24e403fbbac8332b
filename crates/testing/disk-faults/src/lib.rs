//! Disk faults for real processes, so that tests reach the code that makes the system calls.
//!
//! A small library is preloaded into each process. That needs neither root nor a special file
//! system, and the server has no hook for it. It is written for Linux.

mod bad_sectors;
mod power_cuts;
mod write_cache;

pub use bad_sectors::BadSectors;
pub use power_cuts::PowerCuts;
pub use write_cache::WriteCache;

/// The path to put in `LD_PRELOAD`.
pub const LIBRARY: &str = concat!(env!("OUT_DIR"), "/preload.so");

/// Environment variables, as names and values.
pub type Env = Vec<(String, String)>;

fn env(name: &str, directory: &std::path::Path) -> Env {
    vec![("LD_PRELOAD".into(), LIBRARY.into()), (name.into(), directory.display().to_string())]
}
