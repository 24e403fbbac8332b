//! The tests that must catch a mutant.

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use xshell::{Shell, cmd};

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Judge {
    /// A file in `crates/core/commit/tests/stories`.
    Story(String),
    /// A scenario of the commit protocol's model.
    Model(String),
    /// Another test in `crates/core/commit/tests/protocol`, with its module.
    Protocol(String),
    /// A script in `crates/testing/sim/tests/sim`.
    Trap(String),
    /// A unit test of `crates/core/node`.
    Unit(String),
    /// A unit test of another crate: the package, and the test.
    Lib(String, String),
    /// A test in `crates/io/storage/tests/storage`.
    Storage(String),
    /// A test in `crates/core/partition/tests/checkpoint.rs`.
    Checkpoint(String),
    /// A test in `crates/core/time/tests/model`.
    Time(String),
    /// A test in `crates/core/transactions/tests/races`.
    Race(String),
    /// A test on real processes, in `crates/tools/cli/tests/cluster`.
    Cluster(String),
    /// A test of `crates/core/control`.
    Control(String),
    /// The simulator, on this many seeds from the first.
    Seeds(u64),
    /// The same, with timers and a change stream in the workload.
    Timers(u64),
    /// The same, with runs that take backups and restore them.
    Backups(u64),
    /// The same, with transfers and snapshot scans in the workload.
    Snapshots(u64),
    /// The same, with indexes and look-ups in the workload.
    Indexes(u64),
    /// The same, with Kafka's transactions in the workload.
    Transactions(u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    Passed,
    Failed,
    /// It does not compile, which proves nothing of the test.
    Unbuilt,
}

impl Judge {
    /// Builds and runs the test in `sh`'s directory. Returns its output too.
    pub fn hear(&self, sh: &Shell) -> Result<(Finding, String)> {
        let (build, run) = self.commands(sh)?;
        let (built, log) = cargo(sh, &build)?;
        if !built {
            return Ok((Finding::Unbuilt, log));
        }
        let (passed, log) = cargo(sh, &run)?;
        ensure!(!passed || !ran_no_test(&log), "{self} does not exist, or is ignored");
        Ok((if passed { Finding::Passed } else { Finding::Failed }, log))
    }

    /// The words that build the test, and those that run it.
    pub(super) fn commands(&self, sh: &Shell) -> Result<(String, String)> {
        let test = |target: &str, name: &str| {
            (format!("test {target} --no-run"), format!("test {target} -- --exact {name}"))
        };
        let protocol = |name: String| test("-p kore-commit --test protocol", &name);
        Ok(match self {
            Self::Story(name) => protocol(format!("stories::{name}")),
            Self::Model(name) => protocol(format!("model::scenarios::{name}")),
            Self::Protocol(name) => protocol(name.clone()),
            Self::Trap(name) => {
                let module = module_of_script(sh, name)?;
                test("--release -p kore-sim --test sim", &format!("{module}::{name}"))
            }
            Self::Unit(name) => test("-p kore-node --lib", name),
            // With the features that the cluster tests have, so that both share one build.
            Self::Lib(package, name) => test(&format!("-p kore-cli -p {package} --lib"), name),
            Self::Storage(name) => test("-p kore-storage --test storage", name),
            Self::Checkpoint(name) => test("-p kore-partition --test checkpoint", name),
            Self::Time(name) => test("-p kore-time --test model", name),
            Self::Race(name) => test("-p kore-transactions --test races", name),
            Self::Cluster(name) => test("-p kore-cli --test cluster", name),
            Self::Control(name) => test("-p kore-control --tests", name),
            Self::Timers(seeds) => {
                let (build, run) = Self::Seeds(*seeds).commands(sh)?;
                (build, format!("{run} --timers"))
            }
            Self::Seeds(seeds) => {
                let target = "--release -p kore-sim";
                (format!("build {target}"), format!("run {target} -- --seeds {seeds} --failures 1"))
            }
            Self::Snapshots(seeds) => {
                let (build, run) = Self::Seeds(*seeds).commands(sh)?;
                (build, run + " --snapshots")
            }
            Self::Indexes(seeds) => {
                let (build, run) = Self::Seeds(*seeds).commands(sh)?;
                (build, run + " --indexes")
            }
            Self::Transactions(seeds) => {
                let (build, run) = Self::Seeds(*seeds).commands(sh)?;
                (build, run + " --transactions")
            }
            Self::Backups(seeds) => {
                let (build, run) = Self::Seeds(*seeds).commands(sh)?;
                (build, run + " --backups")
            }
        })
    }
}

impl fmt::Display for Judge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Story(name) => write!(f, "story {name}"),
            Self::Model(name) => write!(f, "the model of {name}"),
            Self::Trap(name) => write!(f, "the simulator's {name}"),
            Self::Unit(name)
            | Self::Protocol(name)
            | Self::Control(name)
            | Self::Lib(_, name)
            | Self::Storage(name)
            | Self::Checkpoint(name)
            | Self::Time(name)
            | Self::Race(name)
            | Self::Cluster(name) => {
                write!(f, "the test {name}")
            }
            Self::Seeds(seeds) => write!(f, "the simulator, within {seeds} seeds"),
            Self::Timers(seeds) => write!(f, "the simulator with timers, within {seeds} seeds"),
            Self::Indexes(seeds) => write!(f, "the simulator's look-ups, within {seeds} seeds"),
            Self::Snapshots(seeds) => write!(f, "the simulator's scans, within {seeds} seeds"),
            Self::Transactions(seeds) => write!(f, "simulated transactions, within {seeds} seeds"),
            Self::Backups(seeds) => write!(f, "the simulator's backups, within {seeds} seeds"),
        }
    }
}

/// The module of the simulator's tests that has this script.
fn module_of_script(sh: &Shell, name: &str) -> Result<String> {
    let has_it = |text: String| text.contains(&format!("fn {name}("));
    let root = sh.current_dir().join("crates/testing/sim/tests/sim");
    let mut files = sh
        .read_dir(&root)?
        .into_iter()
        .flat_map(|it| sh.read_dir(&it).unwrap_or_else(|_| vec![it]));
    let file = files.find(|it| sh.read_file(it).is_ok_and(has_it));
    let file = file.with_context(|| format!("the simulator has no test {name}"))?;
    Ok(file.strip_prefix(root)?.with_extension("").to_string_lossy().replace('/', "::"))
}

/// A test program succeeds if no test has the name that it is given.
fn ran_no_test(log: &str) -> bool {
    let mut results = log.lines().filter_map(|it| it.strip_prefix("test result: ok. ")).peekable();
    results.peek().is_some() && results.all(|it| it.starts_with("0 passed"))
}

fn cargo(sh: &Shell, words: &str) -> Result<(bool, String)> {
    let words = words.split(' ');
    let command = cmd!(sh, "cargo --quiet {words...}").env_remove("UPDATE_GOLDENFILES");
    let output = command.quiet().ignore_status().output()?;
    let log = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    Ok((output.status.success(), log))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_judge_must_run_a_test_in_one_of_its_programs() {
        let result = |passed| format!("test result: ok. {passed} passed; 0 failed\n");
        assert!(ran_no_test(&(result(0) + &result(0))));
        assert!(!ran_no_test(&(result(0) + &result(1))));
        assert!(!ran_no_test("200 seeds passed"));
    }
}
