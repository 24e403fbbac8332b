//! The `kore` command: a node, a local cluster, and a client for people and scripts.
//!
//! - Results go to stdout, through [`output`], and all else goes to stderr.
//! - The exit code tells the four outcomes apart. [`failure`] has the list.

mod backup;
mod batch;
mod bench;
mod certs;
mod cluster;
mod confirm;
mod connection;
mod dev;
mod discovery;
mod failure;
mod group;
mod index;
mod input;
mod kernel;
mod names;
mod new_cluster;
mod output;
mod restore;
mod scan;
mod serve;
mod standby;
mod stream;
mod table;
mod tokens;
mod user;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use kore_cli::{data, document};

use crate::connection::Connection;
use crate::failure::Failure;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: kore_heap::Allocator = kore_heap::Allocator;

/// Event streams and key-value tables that change together, atomically
#[derive(Parser)]
#[command(
    name = "kore",
    version,
    max_term_width = 100,
    after_help = "\
Examples:
  kore dev                       # and then, in another terminal:
  kore table create tickets
  kore stream create sales
  kore batch --put tickets ticket/7 sold --append sales shop/3 'ticket 7 is sold'

Exit codes:
  0  done: a write has committed
  1  failed on this machine, or a check did not pass
  2  the command is malformed
  3  aborted: this attempt wrote nothing, and no later one with its request ID will
  4  not attempted: this attempt changed nothing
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
  kore serve --listen 10.0.0.1:7420 --seeds 10.0.0.1:7420,10.0.0.2:7420,10.0.0.3:7420 \\
    --certs certs/10.0.0.1
  kore serve --config kore.toml

A node with an empty directory joins its seeds' cluster as a new member. It founds a cluster only on
`kore cluster init`, and takes a member's place only on `kore cluster replace`.")]
    Serve(Box<kore_server::ServeArgs>),
    /// Create tables, and read and write their keys
    #[command(after_help = "Example:\n  kore table put orders order/7 paid --if-absent")]
    Table(Noun<table::Verb>),
    /// Create, list and drop the indexes that find a table's rows by their JSON fields
    #[command(after_help = "Example:\n  kore index create orders by-merchant --on /merchant,/time")]
    Index(Noun<index::Verb>),
    /// Create streams, and append and read their events
    #[command(after_help = "Example:\n  kore stream tail payments --since 5m")]
    Stream(Noun<stream::Verb>),
    Batch(Box<batch::Args>),
    /// Read streams in consumer groups, and manage the groups
    #[command(after_help = "Example:\n  kore group describe ledger")]
    Group(Noun<group::Verb>),
    /// Show and change the nodes of a cluster
    #[command(after_help = "Example:\n  kore cluster status --servers 10.0.0.1:7420")]
    Cluster(Noun<cluster::Verb>),
    /// Take, list and verify backups
    #[command(after_help = "Example:\n  kore backup create s3://backups/kore --incremental")]
    Backup(Noun<backup::Verb>),
    Restore(restore::Args),
    /// Keep a second site ready, and have it take over
    #[command(subcommand, after_help = "Example:\n  kore standby promote s3://backups/kore")]
    Standby(standby::Verb),
    /// Manage users, their tokens and their rights
    #[command(
        after_help = "Example:\n  kore user create gateway --grant 'read,write:table:orders*'"
    )]
    User(Noun<user::Verb>),
    /// Make the certificates that secure a cluster
    #[command(subcommand)]
    #[command(after_help = "Example:\n  kore certs create certs 10.0.0.1 10.0.0.2 10.0.0.3")]
    Certs(certs::Verb),
    /// Measure a cluster, and verify its answers
    #[command(subcommand, after_help = "Example:\n  kore bench orders --local 3 --rate 10000")]
    Bench(bench::Job),
    /// Print a script that completes these commands in a shell
    #[command(after_help = "\
Example:
  kore completions bash

Load it from ~/.bashrc or ~/.zshrc with `source <(kore completions SHELL)`, or save it as
~/.config/fish/completions/kore.fish.")]
    Completions {
        shell: clap_complete::Shell,
    },
}

#[derive(clap::Args)]
struct Noun<Verb: Subcommand> {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    connection: Connection,
}

fn main() -> ExitCode {
    kore_heap::use_small_pages();
    kernel::request_short_time_slices();
    kernel::avoid_disk_interrupts();
    let Cli { command, output } =
        Cli::try_parse().unwrap_or_else(|error| without_tokens(error).exit());
    command.run(output).map_or_else(|failure| failure.report(output), |()| ExitCode::SUCCESS)
}

/// The parser repeats an argument that it does not expect.
fn without_tokens(error: clap::Error) -> clap::Error {
    let message = error.to_string();
    match kore_control::Token::hide_in(&message) {
        shown if shown == message => error,
        shown => clap::Error::raw(error.kind(), shown.trim_start_matches("error: ")),
    }
}

impl Command {
    fn run(self, output: Output) -> Result<(), Failure> {
        match self {
            Self::Demo(demo) => block_on(bench::demo(demo, output)),
            Self::Dev(args) => block_on(args.run(output)),
            Self::Serve(args) => serve::run(*args),
            Self::Table(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Index(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Stream(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Batch(args) => block_on(args.run(output)),
            Self::Group(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Cluster(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Backup(noun) => noun.verb.run(&noun.connection, output),
            Self::Restore(args) => args.run(output),
            Self::Standby(verb) => verb.run(output),
            Self::User(noun) => block_on(noun.verb.run(&noun.connection, output)),
            Self::Certs(verb) => verb.run(output),
            Self::Bench(job) => block_on(job.run(output)),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "kore", &mut script);
                Ok(std::io::stdout().write_all(&script)?)
            }
        }
    }
}

/// One thread is enough for a command that waits on the cluster.
fn block_on(command: impl Future<Output = Result<(), Failure>>) -> Result<(), Failure> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The commands in a help page's examples, each joined onto one line.
    fn examples(command: &clap::Command) -> Vec<String> {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let lines = help.replace("\\\n", "");
        lines.lines().filter(|line| line.starts_with("  kore ")).map(String::from).collect()
    }

    /// A configuration file's keys are the flags of `kore serve`.
    fn as_flags(block: &kore_docs::Block) -> (String, Vec<String>) {
        let config: toml::Table =
            block.code.parse().unwrap_or_else(|error| panic!("{block}: {error}"));
        let text =
            |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), String::from);
        let flag = |(key, value): (&String, &toml::Value)| match value {
            toml::Value::Boolean(_) => format!("--{key}"),
            toml::Value::Array(list) => {
                format!("--{key}={}", Vec::from_iter(list.iter().map(text)).join(","))
            }
            _ => format!("--{key}={}", text(value)),
        };
        (block.to_string(), ["serve".into()].into_iter().chain(config.iter().map(flag)).collect())
    }

    #[test]
    fn every_command_and_configuration_in_the_docs_parses() {
        let (mut uses, blocks) = (kore_docs::uses_of("kore"), kore_docs::blocks());
        let is_config = |it: &&kore_docs::Block| {
            it.language == "toml" && !it.is_marked_untested() && it.quoted_file().is_none()
        };
        uses.extend(blocks.iter().filter(is_config).map(as_flags));
        for (place, arguments) in uses {
            let parsed = Cli::try_parse_from(["kore".into()].into_iter().chain(arguments));
            if let Some(error) = parsed.err().filter(clap::Error::use_stderr) {
                panic!("{place}: {error}");
            }
        }
    }

    #[test]
    fn every_usage_line_has_its_arguments_in_the_order_that_is_parsed() {
        let mut commands = vec![Cli::command()];
        while let Some(mut command) = commands.pop() {
            let usage = command.render_usage().to_string();
            let place = |argument: &clap::Arg| {
                let name = argument.get_value_names()?.first()?;
                usage.rfind(&format!("<{name}")).or_else(|| usage.rfind(&format!("[{name}")))
            };
            assert!(command.get_positionals().filter_map(place).is_sorted(), "{usage}");
            commands.extend(command.get_subcommands().cloned());
        }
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
