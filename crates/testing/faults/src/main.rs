//! Tries to break Kore's promises on real processes.
//!
//! The [`load`] and the [`audit`] make calls through [`clients`], which records them. The [`lab`]
//! injects faults, as each [`scenario`] tells it. `kore-check` alone says whether an answer was
//! right. A run also fails if a node ends by itself, or if the cluster does not recover without
//! help.
//!
//! The [`ledger`] is a test of its own, of an application as a user would write it. So is
//! [`backup`], of backups and their restores, and [`compaction`], because the checker requires
//! offsets without gaps.
//!
//! See `journal/fault-suite.md`.

mod audit;
mod backup;
mod clients;
mod compaction;
mod lab;
mod ledger;
mod load;
mod node;
mod payload;
mod record;
mod recorder;
mod run;
mod scenario;
mod tier_speed;
mod timeline;
mod transcribe;
mod verdict;
mod wait;

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(name = "kore-faults", about = "Tries to break Kore's promises on real processes")]
enum Command {
    Run(run::Args),
    Record(record::Args),
    Check(verdict::Args),
    Ledger(ledger::Args),
    Backups(backup::Args),
    BackupSpeed(backup::speed::Args),
    Compaction(compaction::Args),
    TierSpeed(tier_speed::Args),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    kore_local::raise_open_files_limit();
    match Command::parse() {
        Command::Run(args) => args.run().await,
        Command::Record(args) => args.run().await,
        Command::Check(args) => args.run(),
        Command::Ledger(args) => args.run().await,
        Command::Backups(args) => args.run().await,
        Command::BackupSpeed(args) => args.run().await,
        Command::Compaction(args) => args.run().await,
        Command::TierSpeed(args) => args.run().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_use_in_the_docs_parses() {
        let mut uses = kore_docs::uses_of("cargo xtask faults");
        uses.iter_mut().for_each(|(_, arguments)| arguments.insert(0, "run".into()));
        uses.extend(kore_docs::uses_of("kore-faults"));
        for (place, arguments) in uses {
            let parsed =
                Command::try_parse_from(["kore-faults".into()].into_iter().chain(arguments));
            if let Some(error) = parsed.err().filter(clap::Error::use_stderr) {
                panic!("{place}: {error}");
            }
        }
    }
}
