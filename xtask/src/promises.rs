//! The independent check of promises, on real processes. `crates/testing/promises` does the work.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::tools;

const SOURCE: &str = "crates/testing/promises";

/// Record what clients get while real nodes fail, and check that against the numbered promises
#[derive(clap::Args)]
pub struct Args {
    /// The binary to check [default: a release build]
    #[arg(long)]
    kore: Option<PathBuf>,
    /// The check's own flags, a seed, and the seconds of faults
    #[arg(allow_hyphen_values = true, required = true)]
    flags: Vec<String>,
}

/// One short seed with power cuts, under a load that a busy machine can bear, with the build that the tests made.
pub fn briefly(sh: &Shell) -> Result<()> {
    if !is_root() {
        eprintln!("WARNING: NOT TESTED, for want of root: the check of promises");
        return Ok(());
    }
    let flags = "-nodes 3 -shards 1 -with none -slow 4 -families 32 -rate 100 \
                 -only power-all,power-one,kill,isolate,old-disk-trap 1 30";
    let (kore, flags) = (tools::testers(sh, "dev")?.join("kore"), flags.split_whitespace());
    Args { kore: Some(kore), flags: flags.map(String::from).collect() }.run(sh)
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        ensure!(is_root(), "this needs root, for namespaces and loop devices");
        let Self { kore, flags } = self;
        let kore = kore.map_or_else(|| tools::kore(sh), Ok)?.canonicalize()?;
        tools::for_faults(sh);
        let check = tools::go_build(sh, SOURCE, ".", Path::new("target/promises/check"))?;
        let shim = check.with_file_name("shim.so");
        cmd!(sh, "cc -shared -fPIC -O1 -o {shim} {SOURCE}/shim/shim.c -ldl").run()?;
        // Every process, mount and address ends with these namespaces.
        let enclosed = cmd!(sh, "unshare --mount --net --pid --fork --kill-child --mount-proc");
        Ok(enclosed.arg(check).args(flags).env("KORE", kore).env("SHIM", shim).run()?)
    }
}
