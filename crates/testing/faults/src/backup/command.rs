//! Runs the `kore` commands that the backup tests need, as an operator would.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use kore_local::Cluster;
use serde_json::Value;
use tokio::process::{Child, Command};

/// The `kore` program, with the variables and the log that all its runs share.
#[derive(Clone)]
pub struct Kore {
    pub program: PathBuf,
    pub variables: Vec<(String, String)>,
    log: PathBuf,
}

impl Kore {
    /// Empties `out`, and keeps the log there.
    pub fn new(out: &Path) -> Result<Self> {
        _ = std::fs::remove_dir_all(out);
        std::fs::create_dir_all(out)?;
        let program = std::env::current_exe()?.with_file_name("kore");
        Ok(Self { program, variables: Vec::new(), log: out.join("commands.log") })
    }

    /// Starts a command, which is killed when it is dropped.
    pub fn spawn(&self, words: &[&str]) -> Result<Child> {
        let mut command = Command::new(&self.program);
        command.args(words).arg("--json").envs(self.variables.clone()).kill_on_drop(true);
        command.stderr(File::options().create(true).append(true).open(&self.log)?);
        Ok(command.stdout(Stdio::piped()).spawn()?)
    }

    /// Runs a command that must succeed, and returns the JSON that it printed.
    pub async fn run(&self, words: &[&str]) -> Result<Value> {
        let (succeeded, result) = self.try_run(words).await?;
        ensure!(succeeded, "`kore {}` failed: {result}", words.join(" "));
        Ok(result)
    }

    /// Returns whether the command succeeded, and the first line that it printed.
    pub async fn try_run(&self, words: &[&str]) -> Result<(bool, Value)> {
        let output = self.spawn(words)?.wait_with_output().await?;
        let line = output.stdout.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let unclear = || format!("`kore {}` failed: see {}", words.join(" "), self.log.display());
        Ok((output.status.success(), serde_json::from_slice(line).with_context(unclear)?))
    }

    /// Restores a backup into the directories of these nodes of a cluster that has not started.
    pub async fn restore(
        &self,
        location: &str,
        name: &str,
        cluster: &Cluster,
        nodes: impl IntoIterator<Item = usize>,
    ) -> Result<Value> {
        let into =
            |node| format!("--into={}={}", cluster.address(node), cluster.data_dir(node).display());
        let (all, into) =
            (cluster.addresses().join(","), nodes.into_iter().map(into).collect::<Vec<_>>());
        let mut words = vec!["restore", location, name, "--nodes", &all];
        words.extend(into.iter().map(String::as_str));
        let groups = cluster.options().raft_groups.map(|it| format!("--raft-groups={it}"));
        words.extend(groups.as_deref());
        self.run(&words).await
    }
}

/// Starts every node of a cluster that has been restored, and waits until it serves.
pub fn start(cluster: &mut Cluster) -> Result<()> {
    (0..cluster.nodes()).try_for_each(|node| cluster.restart(node))?;
    Ok(tokio::task::block_in_place(|| cluster.wait_ready())?)
}

/// A figure of a command's result, or NaN. JSON has no infinity, so the benchmark writes 1e308.
pub fn figure(result: &Value, name: &str) -> f64 {
    result[name].as_f64().map_or(f64::NAN, |it| if it < 1e308 { it } else { f64::INFINITY })
}
