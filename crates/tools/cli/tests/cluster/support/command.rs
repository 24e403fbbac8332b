//! Runs the `kore` command, as a shell would.

use std::io::{Seek, Write};
use std::process::Command;

use serde_json::Value;

use super::{BINARY, Kore};

#[derive(Debug)]
pub struct Finished {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

/// With no cluster to talk to, unless `line` names one.
pub fn command(line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(shlex::split(line).unwrap()).env_remove("KORE_SERVERS");
    command
}

pub fn finish(command: &mut Command) -> Finished {
    command.output().unwrap().into()
}

impl From<std::process::Output> for Finished {
    fn from(output: std::process::Output) -> Self {
        let text = |bytes| String::from_utf8(bytes).expect("all output is UTF-8");
        let code = output.status.code().unwrap();
        Self { code, stdout: text(output.stdout), stderr: text(output.stderr) }
    }
}

/// Marks a directory for backups, and makes it if need be.
pub fn init_backups(dir: impl AsRef<std::ffi::OsStr>) {
    finish(command("backup init").arg(dir)).text();
}

/// A new directory that takes backups.
pub fn backup_dir() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    init_backups(dir.path());
    dir
}

impl Kore {
    /// It is patient, unless `line` sets a timeout.
    pub fn command(&self, line: &str) -> Command {
        let mut command = command(line);
        if !line.contains("--timeout") {
            command.arg("--timeout=60s");
        }
        command.env("KORE_SERVERS", self.nodes.addresses().join(","));
        if self.nodes.ca_file().exists() {
            command.env("KORE_CA", self.nodes.ca_file());
            command.env("KORE_TOKEN_FILE", self.nodes.root_token_file());
        }
        command
    }

    pub fn run(&self, line: &str) -> Finished {
        finish(&mut self.command(line))
    }

    pub fn feed(&self, line: &str, input: &[u8]) -> Finished {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(input).and_then(|()| file.rewind()).unwrap();
        finish(self.command(line).stdin(file))
    }
}

impl Finished {
    /// Its stdout, once it is known to have succeeded.
    #[track_caller]
    pub fn text(&self) -> &str {
        assert_eq!(self.code, 0, "{self:?}");
        &self.stdout
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(self.text()).unwrap()
    }

    /// What `cluster status --json` printed, once its exit code is known to agree with its verdict.
    #[track_caller]
    pub fn status(&self) -> Value {
        let status: Value = serde_json::from_str(&self.stdout).unwrap();
        assert_eq!(self.code, i32::from(status["healthy"] != true), "{self:?}");
        status
    }

    /// Checks the exit code, and that stderr says all of this.
    #[track_caller]
    pub fn failed(&self, code: i32, phrases: &[&str]) {
        assert_eq!(self.code, code, "{self:?}");
        for phrase in phrases {
            assert!(self.stderr.contains(phrase), "`{phrase}` is not in:\n{}", self.stderr);
        }
    }
}
