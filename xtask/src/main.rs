//! Every chore of Kore's developers. CI runs the same commands, so a local pass means something.
//!
//! A chore is one file with an `Args` and its `run`. Chores call `cargo` instead of linking
//! the server's crates, so that this one builds in seconds, and even when they do not.

mod backups;
mod compaction;
mod compare;
mod conformance;
mod cost;
mod deny;
mod dist;
mod drivers;
mod faults;
mod figures;
mod fleet;
mod formats;
mod fuzz;
mod ledger;
mod lints;
mod monitoring;
mod mutants;
mod promises;
mod sdk;
mod sim;
mod suites;
mod targets;
mod test;
mod tidy;
mod tools;
mod watchdog;

use std::env;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use xshell::Shell;

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about = "Chores for Kore's developers")]
enum Chore {
    Alerts(monitoring::Alerts),
    BackupSpeed(backups::Speed),
    Backups(backups::Args),
    Compaction(compaction::Args),
    Compare(compare::Args),
    Conformance(conformance::Args),
    Console(monitoring::Console),
    Cost(cost::Args),
    Deny(deny::Args),
    Dist(dist::Args),
    Faults(faults::Args),
    Fleet(fleet::Args),
    Formats(formats::Args),
    Fuzz(fuzz::Args),
    Ledger(ledger::Args),
    Lints(lints::Args),
    Mutants(mutants::Args),
    Promises(promises::Args),
    Sdk(sdk::Args),
    Sim(sim::Args),
    Suites(suites::Args),
    Targets(targets::Args),
    Test(test::Args),
    Tidy(tidy::Args),
}

fn main() -> ExitCode {
    // With no backtrace, which would bury the output of the command that failed.
    run()
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

/// Removes the variables with which Cargo describes this package. `ring`'s build script watches them,
/// so each change between a build from here and a plain one would compile the server again.
#[expect(unsafe_code, reason = "a shell cannot remove a variable from all its commands")]
fn forget_own_package() {
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in names.filter(|it| it.starts_with("CARGO_PKG_") || it.starts_with("CARGO_MANIFEST_"))
    {
        // SAFETY: No other thread has started yet.
        unsafe { env::remove_var(name) };
    }
}

fn run() -> Result<()> {
    forget_own_package();
    let sh = Shell::new()?;
    sh.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    match Chore::parse() {
        Chore::Alerts(args) => args.run(&sh),
        Chore::BackupSpeed(args) => args.run(&sh),
        Chore::Backups(args) => args.run(&sh),
        Chore::Compaction(args) => args.run(&sh),
        Chore::Compare(args) => args.run(&sh),
        Chore::Conformance(args) => args.run(&sh),
        Chore::Console(args) => args.run(&sh),
        Chore::Cost(args) => args.run(&sh),
        Chore::Deny(args) => args.run(&sh),
        Chore::Dist(args) => args.run(&sh),
        Chore::Faults(args) => args.run(&sh),
        Chore::Fleet(args) => args.run(&sh),
        Chore::Formats(args) => args.run(&sh),
        Chore::Fuzz(args) => args.run(&sh),
        Chore::Ledger(args) => args.run(&sh),
        Chore::Lints(args) => args.run(&sh),
        Chore::Mutants(args) => args.run(&sh),
        Chore::Promises(args) => args.run(&sh),
        Chore::Sdk(args) => args.run(&sh),
        Chore::Sim(args) => args.run(&sh),
        Chore::Suites(args) => args.run(&sh),
        Chore::Targets(args) => args.run(&sh),
        Chore::Test(args) => args.run(&sh),
        Chore::Tidy(args) => args.run(&sh),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_block_in_the_docs_is_tested_or_says_that_it_is_not() {
        let unchecked = kore_docs::unchecked();
        assert!(unchecked.is_empty(), "see CONTRIBUTING.md\n{}", unchecked.join("\n"));
    }

    #[test]
    fn every_chore_in_the_docs_parses() {
        for (place, arguments) in kore_docs::uses_of("cargo xtask") {
            let parsed = Chore::try_parse_from(["xtask".into()].into_iter().chain(arguments));
            if let Some(error) = parsed.err().filter(clap::Error::use_stderr) {
                panic!("{place}: {error}");
            }
        }
    }
}
