//! A program that is spoken to in lines.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{self, ChildStdin, ChildStdout, Command};

const LOG_LINES_SHOWN: usize = 12;

/// Dropping it kills the program.
#[derive(Debug)]
pub struct Child {
    process: process::Child,
    input: Option<ChildStdin>,
    output: Lines<BufReader<ChildStdout>>,
    log: PathBuf,
}

impl Child {
    /// Its standard error is added to `log`.
    pub fn spawn(mut command: Command, log: &Path) -> Result<Self> {
        let complaints = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(complaints).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("run {:?}", command.as_std()))?;
        let output = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        Ok(Self { input: process.stdin.take(), output, process, log: log.into() })
    }

    pub async fn tell(&mut self, line: &str) -> Result<()> {
        let input = self.input.as_mut().context("its input is closed")?;
        let told = input.write_all(format!("{line}\n").as_bytes()).await;
        told.map_err(|error| self.failure(&error.to_string()))
    }

    /// The next line. It is an error that there are no more. Dropping the future loses nothing.
    pub async fn hear(&mut self) -> Result<String> {
        if let Some(line) = self.output.next_line().await? {
            return Ok(line);
        }
        let status = self.process.wait().await?;
        Err(self.failure(&format!("it ended by itself, with {status}")))
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            _ = kill_process(pid, signal);
        }
    }

    /// Closes its input, which tells a driver to end in good order.
    pub fn close(&mut self) {
        self.input = None;
    }

    pub fn is_closed(&self) -> bool {
        self.input.is_none()
    }

    /// Closes its input, and gives all that it says until it ends.
    pub async fn drain(&mut self) -> Result<Vec<String>> {
        self.close();
        let mut lines = Vec::new();
        while let Some(line) = self.output.next_line().await? {
            lines.push(line);
        }
        Ok(lines)
    }

    /// The same, and it must end in success.
    pub async fn finish(&mut self) -> Result<Vec<String>> {
        let lines = self.drain().await?;
        let status = self.process.wait().await?;
        ensure!(status.success(), self.failure(&format!("{status}, after it said {lines:?}")));
        Ok(lines)
    }

    pub fn complaints(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into()
    }

    fn failure(&self, what: &str) -> anyhow::Error {
        let complaints = self.complaints();
        let lines: Vec<&str> = complaints.lines().collect();
        let end = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
        anyhow!("{what}. {} ends:\n{end}", self.log.display())
    }
}
