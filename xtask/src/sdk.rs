//! The client libraries in `sdk/`: their own tests, the conformance suite and their benchmark.
//! `kore-sdk-tests` does the work, and `sdk/README.md` describes it.

use std::path::Path;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::tools;

pub mod python;
pub mod typescript;

/// Builds a library and installs what it needs. Returns the command that starts its driver.
type Build = fn(&Shell) -> Result<Vec<String>>;
/// Runs a library's own tests. `KORE_BIN` names the `kore` program, for those that need a cluster.
type Test = fn(&Shell) -> Result<()>;

/// Every library but Rust's, which is always run, as the reference.
const LIBRARIES: &[(&str, Build, Test)] = &[
    // One line for each.
    ("go", build_go, test_go),
    ("python", python::build, python::test),
    ("python-sync", python::build_blocking, |_| Ok(())),
    ("java", build_java, test_java),
    ("typescript", typescript::build, typescript::test),
];

/// Test the client libraries, and run the conformance suite on all of them at once
#[derive(clap::Args)]
pub struct Args {
    /// Only these libraries, and Rust's
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Compare the libraries on the main job instead, with release builds
    #[arg(long)]
    bench: bool,
    /// Flags for the suite or the benchmark, such as `--strict` or `--help`
    #[arg(last = true)]
    flags: Vec<String>,
}

/// Fetches and compiles what the tests need, apart from the server.
pub fn build(sh: &Shell) -> Result<()> {
    LIBRARIES.iter().try_for_each(|(_, build, _)| build(sh).map(drop))
}

pub fn test(sh: &Shell) -> Result<()> {
    Args { only: Vec::new(), bench: false, flags: Vec::new() }.run(sh)
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let Self { only, bench, flags } = self;
        for name in &only {
            let is_known = name == "rust" || LIBRARIES.iter().any(|library| library.0 == name);
            ensure!(is_known, "there is no library named {name}");
        }
        tools::go(sh)?;
        tools::for_faults(sh);
        let programs = tools::testers(sh, if bench { "release" } else { "dev" })?;
        let (kore, suite) = (programs.join("kore"), programs.join("kore-sdk-tests"));
        let _kore = sh.push_env("KORE_BIN", &kore);

        let driver = |name, command: Vec<String>| format!("--driver={name}={command:?}");
        let mut drivers = vec![driver("rust", vec![suite.display().to_string(), "driver".into()])];
        for &(name, build, test) in LIBRARIES {
            if only.is_empty() || only.iter().any(|it| it == name) {
                drivers.push(driver(name, build(sh)?));
                if !bench {
                    test(sh)?;
                }
            }
        }
        let command = if bench { "bench" } else { "conformance" };
        Ok(cmd!(sh, "{suite} {command} --kore {kore} {drivers...} {flags...}").run()?)
    }
}

fn build_java(sh: &Shell) -> Result<Vec<String>> {
    tools::java(sh)?;
    let _turn = tools::maven_turn(sh)?;
    cmd!(sh, "mvn -q -B -f sdk/java -Dkore.strict=true test-compile").run()?;
    let built = sh.current_dir().join("sdk/java/target");
    let parts = ["classes", "test-classes", "dependency/*"].map(|part| built.join(part));
    let class_path = std::env::join_paths(parts)?.to_string_lossy().into_owned();
    // A parallel collector waits for all its threads, which is slow on a machine that is shared.
    let command = ["java", "-XX:+UseSerialGC", "-cp", &class_path, "dev.kore.driver.Driver"];
    Ok(command.map(String::from).into())
}

fn test_java(sh: &Shell) -> Result<()> {
    let _turn = tools::maven_turn(sh)?;
    Ok(cmd!(sh, "mvn -B --no-transfer-progress -f sdk/java surefire:test").run()?)
}

fn build_go(sh: &Shell) -> Result<Vec<String>> {
    let program = Path::new("target/sdk/go-driver");
    Ok(vec![tools::go_build(sh, "sdk/go", "./internal/driver", program)?.display().to_string()])
}

fn test_go(sh: &Shell) -> Result<()> {
    // Older messages still work, since the protos only grow, so this is no reason to fail.
    let fresh = sh.create_temp_dir()?;
    let fresh = fresh.path();
    cmd!(sh, "go -C sdk/go/korepb/generate run . ../../../../proto {fresh}").run()?;
    for file in sh.read_dir(fresh)? {
        let stored = Path::new("sdk/go/korepb").join(file.strip_prefix(fresh)?);
        if sh.read_file(&stored).ok() != Some(sh.read_file(&file)?) {
            eprintln!(
                "warning: {} is stale; run `go -C sdk/go generate ./korepb`",
                stored.display()
            );
        }
    }
    Ok(cmd!(sh, "go -C sdk/go test -race -count=1 ./...").run()?)
}
