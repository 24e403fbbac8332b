//! Every chore of Kore's developers. CI runs the same commands, so a local pass means something.
//!
//! A chore is one file with an `Args` and its `run`. Chores call `cargo` instead of linking
//! Kore's crates, so that this one builds in seconds, and even when they do not.

mod test;
mod tidy;
mod tools;

use std::path::Path;

use anyhow::Result;
use clap::Parser;
use xshell::Shell;

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about = "Chores for Kore's developers")]
enum Chore {
    Test(test::Args),
    Tidy(tidy::Args),
}

fn main() -> Result<()> {
    let sh = Shell::new()?;
    sh.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    match Chore::parse() {
        Chore::Test(args) => args.run(&sh),
        Chore::Tidy(args) => args.run(&sh),
    }
}
