//! The `kore` command: a node, a local cluster, and a client for people and scripts.
//!
//! - Results go to stdout, through [`output`], and all else goes to stderr.
//! - The exit code tells the four outcomes apart. [`failure`] has the list.

mod batch;
mod bench;
mod cluster;
mod connection;
mod data;
mod dev;
mod discovery;
mod failure;
mod names;
mod output;
mod serve;
mod stream;
mod table;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::connection::Connection;
use crate::failure::Failure;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Event streams and key-value tables that change together, atomically
#[derive(Parser)]
#[command(
    name = "kore",
    version,
    max_term_width = 100,
    after_help = "\
Examples:
  kore dev                       # and then, in another terminal:
  kore table create orders
  kore stream create payments
  kore batch --put orders order/7 paid --append payments merchant/3 'order 7 is paid'

Exit codes:
  0  done: a write has committed
  1  failed on this machine, or a check did not pass
  2  the command is malformed
  3  rejected: nothing was written, and this request ID never will be
  4  refused: this attempt was not run
  5  unknown: the write may have committed, or may yet"
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    Demo(kore_bench::Demo),
    Dev(dev::Args),
    /// Run one node of a cluster
    #[command(after_help = "\
Examples:
  kore serve --listen 10.0.0.1:7420 --seeds 10.0.0.1:7420,10.0.0.2:7420,10.0.0.3:7420
  kore serve --config kore.toml")]
    Serve(Box<kore_server::ServeArgs>),
    /// Create tables, and read and write their keys
    #[command(after_help = "Example:\n  kore table put orders order/7 paid --if-absent")]
    Table(Noun<table::Verb>),
    /// Create streams, and append and read their events
    #[command(after_help = "Example:\n  kore stream tail payments --since 5m")]
    Stream(Noun<stream::Verb>),
    Batch(Box<batch::Args>),
    /// Look after a cluster
    #[command(after_help = "Example:\n  kore cluster status --servers 10.0.0.1:7420")]
    Cluster(Noun<cluster::Verb>),
    /// Measure a cluster, and verify its answers
    #[command(subcommand, after_help = "Example:\n  kore bench orders --local 3 --rate 10000")]
    Bench(bench::Job),
}

#[derive(clap::Args)]
struct Noun<Verb: Subcommand> {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    connection: Connection,
}

fn main() -> ExitCode {
    let Cli { command, output } = Cli::parse();
    command.run(output).map_or_else(|failure| failure.report(output), |()| ExitCode::SUCCESS)
}

impl Command {
    fn run(self, output: Output) -> Result<(), Failure> {
        match self {
            Self::Demo(demo) => block_on(bench::demo(demo, output)),
            Self::Dev(args) => block_on(args.run(output)),
            Self::Serve(args) => Err(serve::run(*args)),
            Self::Table(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Stream(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Batch(args) => block_on(args.run(output)),
            Self::Cluster(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Bench(job) => block_on(job.run(output)),
        }
    }
}

/// One thread is enough for a command that waits on the cluster.
fn block_on(command: impl Future<Output = Result<(), Failure>>) -> Result<(), Failure> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    /// The commands in a help page's examples, each joined onto one line.
    fn examples(command: &clap::Command) -> Vec<String> {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let lines = help.replace("\\\n", "");
        lines.lines().filter(|line| line.starts_with("  kore ")).map(String::from).collect()
    }

    #[test]
    fn every_help_page_has_examples_that_parse() {
        let mut commands = vec![Cli::command()];
        while let Some(command) = commands.pop() {
            assert!(!examples(&command).is_empty(), "`{command}` has no example");
            for example in examples(&command) {
                let words = shlex::split(&example).expect("quotes are balanced");
                if let Err(error) = Cli::try_parse_from(words) {
                    panic!("{example}\n{error}");
                }
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
