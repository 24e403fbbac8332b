//! Runs every `console` block of the README and docs, and compares what it prints. Each page has a
//! `kore dev` of its own.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::{env, thread};

use kore_docs::{Block, Step};
use regex::Regex;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::dev::Dev;
use crate::support::{BINARY, TEST_TIMEOUT};

/// What differs from run to run: request IDs, times and versions.
const VARIABLE: &str = r#"\b[0-9a-f]{32}\b|\d{4}-\d\d-\d\dT[0-9:.]+Z|version(":| )\d+"#;

struct Terminal {
    dev: Dev,
    home: tempfile::TempDir,
}

impl Terminal {
    /// Points the usual ports at this cluster, and runs an example without Cargo's output.
    fn translate(&self, command: &str) -> String {
        let mut command = command.to_owned();
        for (port, field) in [(7420, "address"), (9092, "kafka"), (7480, "http")] {
            let usual = Regex::new(&format!(r"(127\.0\.0\.1|localhost):{port}")).unwrap();
            command =
                usual.replace_all(&command, self.dev.nodes[0][field].as_str().unwrap()).into();
        }
        let example = Regex::new(r"^cargo run (?:-q )?-p \S+ --example (\S+)(?: --)?").unwrap();
        example.replace(&command, |found: &regex::Captures| build_example(&found[1])).into()
    }

    /// Returns what the step printed. A step that is interrupted runs until it has printed enough.
    fn run(&self, step: &Step) -> Result<String, String> {
        let bin = Path::new(BINARY).parent().unwrap();
        let mut shell = Command::new("bash")
            .args([
                "-c",
                &format!("exec 2>&1; set -eo pipefail; {}", self.translate(&step.command)),
            ])
            .env("PATH", format!("{}:{}", bin.display(), env::var("PATH").unwrap()))
            .env("KORE_SERVERS", self.dev.nodes[0]["address"].as_str().unwrap())
            .env("CURL_HOME", self.home.path())
            .env("no_proxy", "*")
            .current_dir(self.home.path())
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let ((send, lines), stdout) =
            (mpsc::channel(), BufReader::new(shell.stdout.take().unwrap()));
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| send.send(line))
        });
        let wanted =
            if step.is_interrupted { step.output.trim_end().lines().count() } else { usize::MAX };
        let mut printed = Vec::new();
        let has_ended = loop {
            if printed.len() == wanted {
                break false;
            }
            match lines.recv_timeout(TEST_TIMEOUT) {
                Ok(line) => printed.push(line),
                Err(error) => break error == mpsc::RecvTimeoutError::Disconnected,
            }
        };
        if !has_ended {
            kill_process_group(Pid::from_child(&shell), Signal::KILL).unwrap();
        }
        let (status, printed) = (shell.wait().unwrap(), printed.join("\n"));
        let should_fail = step.is_interrupted || step.output.starts_with("error");
        if status.success() == should_fail {
            Err(format!("{status}:\n{printed}"))
        } else {
            Ok(printed)
        }
    }

    fn check(&self, block: &Block) -> Result<(), String> {
        let setup =
            Step { command: block.setup.clone(), output: String::new(), is_interrupted: false };
        self.run(&setup).map_err(|why| format!("{block}: its setup failed, with {why}"))?;
        for step in block.steps() {
            let failed = |why| format!("{block}: $ {}\n{why}", step.command);
            let printed = self.run(&step).map_err(failed)?;
            if normalize(&printed) != normalize(&step.output) {
                return Err(failed(format!("printed:\n{printed}\nand not:\n{}", step.output)));
            }
        }
        Ok(())
    }
}

fn normalize(output: &str) -> String {
    let mut output = Regex::new(VARIABLE).unwrap().replace_all(output, "_").into_owned();
    if output.starts_with("KEY") {
        output = Regex::new(r"(?m)^(\S+) +\d+ ").unwrap().replace_all(&output, "$1 _ ").into();
    }
    Vec::from_iter(output.split_whitespace()).join(" ")
}

/// Returns the program's path. A run of the whole workspace's tests has built it already.
fn build_example(name: &str) -> String {
    let mut cargo = Command::new(env!("CARGO"));
    // Some build scripts watch the variables that Cargo sets for a test, and would run again.
    let is_set_for_test =
        |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    env::vars()
        .map(|(name, _)| name)
        .filter(is_set_for_test)
        .for_each(|name| _ = cargo.env_remove(name));
    cargo.args([
        "build",
        "--quiet",
        "--locked",
        "--workspace",
        "--message-format=json",
        "--example",
        name,
    ]);
    let built = crate::support::command::finish(cargo.current_dir(kore_docs::root()));
    let messages =
        built.text().lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    messages.filter_map(|it| it["executable"].as_str().map(String::from)).next_back().unwrap()
}

#[test]
fn every_console_block_prints_what_it_shows() {
    let mut blocks = kore_docs::blocks();
    blocks.retain(|block| block.language == "console" && !block.is_marked_untested());
    let mut failures = Vec::new();
    for page in blocks.chunk_by(|a, b| a.page == b.page) {
        let home = tempfile::tempdir().unwrap();
        // Away from a terminal, curl would print its progress.
        std::fs::write(home.path().join(".curlrc"), "silent\nshow-error\n").unwrap();
        let terminal = Terminal { dev: Dev::start("", home.path()), home };
        failures.extend(page.iter().try_for_each(|block| terminal.check(block)).err());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}
