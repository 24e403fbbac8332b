//! The suites. Both are Go modules, whose packages include their tests.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::brokers::{self, Brokers, Daemon, Layout};

pub const TIMEOUT: &str = "3m";
/// A test that passes in this time with no broker is a unit test.
const UNIT_TEST_TIMEOUT: &str = "20s";
const TOXIPROXY: &str = "github.com/Shopify/toxiproxy/v2/cmd/server@v2.12.0";
const TOXIPROXY_ADDRESS: &str = "127.0.0.1:29090";
const KAFKA_VERSION: &str = "4.4.0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Suite {
    FranzGo,
    Sarama,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    Failed,
    /// It found that the broker lacks a feature.
    Skipped,
}

/// A suite that has been fetched and compiled.
pub struct BuiltSuite {
    suite: Suite,
    source: PathBuf,
    dir: PathBuf,
}

impl Suite {
    pub fn name(self) -> &'static str {
        match self {
            Self::FranzGo => "franz-go",
            Self::Sarama => "sarama",
        }
    }

    /// Each test in the suite's list, and why Kore does not pass it.
    pub fn listed(self) -> Vec<(String, Option<&'static str>)> {
        let list = match self {
            Self::FranzGo => include_str!("../lists/franz-go.txt"),
            Self::Sarama => include_str!("../lists/sarama.txt"),
        };
        let entry = |line: &'static str| match line.split_once(' ') {
            Some((name, reason)) => (name.into(), Some(reason.trim())),
            None => (line.into(), None),
        };
        list.lines().map(entry).collect()
    }

    pub fn layout(self) -> Layout {
        match self {
            Self::FranzGo => Layout {
                brokers: 3,
                first_proxy_port: None,
                auto_create: true,
                unnamed_offsets: &[],
            },
            Self::Sarama => Layout {
                brokers: 5,
                first_proxy_port: Some(29091),
                auto_create: false,
                unnamed_offsets: &["test-produce", "test-produce-2.1.0"],
            },
        }
    }

    /// Each test is a process, so that a panic fails only one. Sarama's all use the same topics.
    pub fn tests_at_once(self) -> usize {
        if self == Self::Sarama { 1 } else { 4 }
    }

    pub fn build(self, dir: PathBuf) -> Result<BuiltSuite> {
        let (module, package) = match self {
            Self::FranzGo => ("github.com/twmb/franz-go@v1.22.5", "pkg/kgo"),
            Self::Sarama => ("github.com/IBM/sarama@v1.62.0", "."),
        };
        let fetched = output(
            Command::new("go").args(["mod", "download", "-json", module]).current_dir(&dir),
        )?;
        let fetched: Value = serde_json::from_str(&fetched)?;
        let source =
            PathBuf::from(fetched["Dir"].as_str().context("Go names no directory")?).join(package);
        let mut compile = Command::new("go");
        compile.args(["test", "-c", "-tags=functional", "-o"]).arg(dir.join("suite.test"));
        output(compile.current_dir(&source))?;
        Ok(BuiltSuite { suite: self, source, dir })
    }
}

impl BuiltSuite {
    pub fn tests_that_need_a_broker(&self) -> Result<Vec<String>> {
        let mut tests = Vec::new();
        let prefix = if self.suite == Suite::Sarama { "functional_" } else { "" };
        for entry in fs::read_dir(&self.source)? {
            let (name, path) = entry.map(|it| (it.file_name().display().to_string(), it.path()))?;
            if name.starts_with(prefix) && name.ends_with("_test.go") {
                let text = fs::read_to_string(path)?;
                let functions = text
                    .lines()
                    .filter_map(|it| it.strip_prefix("func ")?.split_once("(t *testing.T)"));
                tests.extend(
                    functions.map(|(name, _)| name.to_owned()).filter(|it| it.starts_with("Test")),
                );
            }
        }
        tests.sort();
        if self.suite == Suite::FranzGo {
            let nowhere = kore_local::reserve()?;
            let fails = |name: &String| {
                !matches!(self.run(name, &nowhere.address, UNIT_TEST_TIMEOUT), Ok(Verdict::Passed))
            };
            let pool = ThreadPoolBuilder::new().num_threads(32).build()?;
            tests = pool.install(|| tests.into_par_iter().filter(fails).collect());
        }
        Ok(tests)
    }

    /// Puts Toxiproxy in front of the brokers, if the suite expects that.
    pub fn start_proxies(&self, brokers: &Brokers) -> Result<Option<Daemon>> {
        let layout = self.suite.layout();
        let proxy = |(broker, upstream)| {
            let (name, listen) = (format!("kafka{}", broker + 1), layout.proxy(broker)?);
            Some(json!({ "name": name, "listen": listen, "upstream": upstream, "enabled": true }))
        };
        let proxies: Option<Vec<_>> = brokers.addresses.iter().enumerate().map(proxy).collect();
        let Some(proxies) = proxies else { return Ok(None) };
        output(
            Command::new("go")
                .args(["install", TOXIPROXY])
                .env("GOBIN", &self.dir)
                .current_dir(&self.dir),
        )?;
        let config = self.dir.join("toxiproxy.json");
        fs::write(&config, Value::from(proxies).to_string())?;
        let (host, port) = TOXIPROXY_ADDRESS.split_once(':').expect("it is an address");
        let mut server = Command::new(self.dir.join("server"));
        server.args(["-host", host, "-port", port, "-config"]).arg(config);
        let daemon = Daemon::start(&mut server, &self.dir.join("toxiproxy.log"))?;
        brokers::connect(TOXIPROXY_ADDRESS).map(|_| Some(daemon))
    }

    /// Runs one test, and keeps what it printed.
    pub fn run(&self, test: &str, seeds: &str, timeout: &str) -> Result<Verdict> {
        let ran = Command::new(self.dir.join("suite.test"))
            .args(["-test.v", "-test.timeout", timeout, "-test.run", &format!("^{test}$")])
            .envs([
                ("KGO_SEEDS", seeds),
                ("KGO_TEST_RECORDS", "20000"),
                ("KAFKA_VERSION", KAFKA_VERSION),
            ])
            .env("TOXIPROXY_ADDR", format!("http://{TOXIPROXY_ADDRESS}"))
            .current_dir(&self.source)
            .output()?;
        let is_skipped =
            String::from_utf8_lossy(&ran.stdout).contains(&format!("--- SKIP: {test} "));
        fs::write(self.dir.join(format!("{test}.log")), [ran.stdout, ran.stderr].concat())?;
        Ok(match ran.status.success() {
            true if is_skipped => Verdict::Skipped,
            true => Verdict::Passed,
            false => Verdict::Failed,
        })
    }
}

fn output(command: &mut Command) -> Result<String> {
    let ran = command.output().with_context(|| format!("run {command:?}"))?;
    ensure!(ran.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&ran.stderr));
    Ok(String::from_utf8(ran.stdout)?)
}
