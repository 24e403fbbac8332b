//! Runs one release's `kore` command against a cluster.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kore_local::Cluster;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// For anything that should happen. Only a failure waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Some of the command's exit codes.
const USAGE: i32 = 2;
pub const ABORTED: i32 = 3;
const UNKNOWN: i32 = 5;
pub const NOT_ATTEMPTED: i32 = 4;

/// A `kore` program, and the cluster that it talks to.
#[derive(Clone)]
pub struct Shell {
    binary: PathBuf,
    env: Vec<(String, String)>,
    pub(crate) kafka_addresses: Vec<String>,
    timeout: Duration,
}

/// A command's exit code, and each line of JSON that it printed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed {
    pub code: i32,
    pub lines: Vec<Value>,
}

/// A command that is killed when this is dropped.
pub(crate) struct BackgroundCommand(Child);

impl BackgroundCommand {
    pub(crate) fn succeeds(mut self) -> Result<bool> {
        Ok(self.0.wait()?.success())
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Shell {
    /// It runs the nodes' own program, with their clock.
    pub fn of(nodes: &mut Cluster) -> Self {
        let (servers, kafka_addresses) = (nodes.addresses().join(","), nodes.kafka_addresses());
        let login = [("KORE_CA", nodes.ca_file()), ("KORE_TOKEN_FILE", nodes.root_token_file())];
        let options = nodes.options_mut();
        let mut env = options.env.clone();
        env.push(("KORE_SERVERS".into(), servers));
        if options.secure {
            env.extend(login.map(|(name, file)| (name.into(), file.display().to_string())));
        }
        Self { binary: options.binary.clone(), env, kafka_addresses, timeout: TIMEOUT }
    }

    /// Logs in with this token, and not as root.
    pub(crate) fn with_token(mut self, token: &str) -> Self {
        self.env.retain(|(name, _)| name != "KORE_TOKEN_FILE");
        self.env.push(("KORE_TOKEN".into(), token.into()));
        self
    }

    pub(crate) fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub(crate) fn start(&self, line: &str) -> Result<BackgroundCommand> {
        Ok(BackgroundCommand(self.command(line).spawn()?))
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(line.split_whitespace()).envs(self.env.iter().cloned());
        command
    }

    /// The arguments are split at spaces, and have no quoting. What follows ` < ` is the input.
    pub fn try_run(&self, line: &str) -> Result<Printed> {
        let (line, input) = line.split_once(" < ").unwrap_or((line, ""));
        let (stdin, mut feed) = std::io::pipe()?;
        feed.write_all(input.as_bytes())?;
        drop(feed);
        let timeout = format!("--timeout={}ms", self.timeout.as_millis());
        let output = self.command(line).stdin(stdin).args(["--json", &timeout]).output()?;
        // Since 0.3.0 a chosen ID needs a flag that earlier releases do not know.
        if output.status.code() == Some(USAGE)
            && line.starts_with("batch inspect")
            && !line.contains("--keep")
        {
            return self.try_run(&format!("{line} --keep 1h"));
        }
        let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let mut lines = lines.collect::<Result<Vec<Value>, _>>()?;
        if lines.is_empty() && !output.status.success() {
            lines.push(String::from_utf8_lossy(&output.stderr).into());
        }
        Ok(Printed { code: output.status.code().context("a signal ended `kore`")?, lines })
    }

    /// Fails unless the command succeeds.
    pub fn run(&self, line: &str) -> Result<Vec<Value>> {
        self.try_run(line)?.success(line)
    }

    /// Repeats a command for as long as it is not attempted.
    pub fn insist(&self, line: &str) -> Result<Printed> {
        let (began, mut printed) = (Instant::now(), self.try_run(line)?);
        while printed.code == NOT_ATTEMPTED && began.elapsed() < TIMEOUT {
            printed = self.try_run(line)?;
        }
        Ok(printed)
    }

    /// Insists on a command, and fails unless it succeeds.
    pub fn read(&self, line: &str) -> Result<Vec<Value>> {
        self.insist(line)?.success(line)
    }

    /// Readies a directory for backups. Releases before 0.3.0 neither have that command nor need it.
    pub(crate) fn init_backups(&self, dir: &Path) -> Result<()> {
        let line = format!("backup init {}", dir.display());
        let printed = self.try_run(&line)?;
        if printed.code == USAGE { Ok(()) } else { printed.success(&line).map(drop) }
    }

    pub fn accept_clocks(&self) -> Result<()> {
        until("the clocks are accepted", || {
            Ok(self.try_run("cluster accept-clocks --yes")?.code == 0)
        })
    }
}

impl Printed {
    /// Whether a chosen ID was found cancelled. Releases before 0.2.0 call that an abort.
    pub fn is_cancelled(&self) -> bool {
        let reason = self.lines.first().and_then(|line| line["reason"].as_str());
        matches!((self.code, reason), (ABORTED, Some("cancelled")) | (UNKNOWN, Some("too_old")))
    }

    fn success(self, line: &str) -> Result<Vec<Value>> {
        let Self { code, lines } = self;
        ensure!(code == 0, "`kore {line:.200}` ended with {code}: {lines:?}");
        Ok(lines)
    }
}

pub fn until(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed() < TIMEOUT, "waited in vain until {what}");
        sleep(Duration::from_millis(100));
    }
    Ok(())
}

/// A field of a line that `kore` printed, which must be a string.
pub fn text<'a>(line: &'a Value, field: &str) -> Result<&'a str> {
    line[field].as_str().with_context(|| format!("{line} has no {field}"))
}
