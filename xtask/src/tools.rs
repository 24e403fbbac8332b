//! Gets the programs that the chores run.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

/// Builds a plain release binary, and says where it is.
pub fn kore(sh: &Shell) -> Result<PathBuf> {
    cmd!(sh, "cargo build --locked --release -p kore-cli").run()?;
    Ok(target(sh).join("release/kore"))
}

/// Builds the server and the programs that put it to the test, and says in which directory they are.
pub fn testers(sh: &Shell, profile: &str) -> Result<PathBuf> {
    // With the whole workspace's features, so that what the tests have built serves again.
    let testers = [
        "--bin=kore-faults",
        "--bin=kore-conformance",
        "--bin=kore-suites",
        "--bin=kore-sdk-tests",
        "--example=ledger",
    ];
    // A release build of the server is measured, so it has only its own features.
    let server = (profile == "dev").then_some("--bin=kore");
    cmd!(sh, "cargo build --locked --profile {profile} --workspace {testers...} {server...}")
        .run()?;
    if server.is_none() {
        cmd!(sh, "cargo build --locked --profile {profile} -p kore-cli").run()?;
    }
    Ok(target(sh).join(if profile == "dev" { "debug" } else { profile }))
}

pub fn target(sh: &Shell) -> PathBuf {
    sh.current_dir().join(sh.var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// For Porcupine, which the history checker runs, and for the Go clients. From 1.21 on, Go itself
/// fetches any later version that a module needs.
pub fn go(sh: &Shell) -> Result<()> {
    let version = || cmd!(sh, "go env GOVERSION").ignore_stderr().read();
    if version().is_err() {
        debian(sh, &["golang-go"]).context("install Go 1.21 or later")?;
    }
    let version = version()?;
    let minor = version.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty()).nth(1);
    let is_recent = minor.and_then(|it| it.parse::<u32>().ok()).is_none_or(|minor| minor >= 21);
    ensure!(is_recent, "{version} is too old: install Go 1.21 or later, and put it on the path");
    Ok(())
}

/// For the commands in the docs.
pub fn for_docs(sh: &Shell) -> Result<()> {
    for program in ["curl", "kcat"] {
        if cmd!(sh, "{program} -V").ignore_stderr().read().is_err() {
            debian(sh, &[program]).with_context(|| format!("install {program}"))?;
        }
    }
    Ok(())
}

/// Builds a package that the module has or requires, and says where the program is.
pub fn go_build(sh: &Shell, module: &str, package: &str, program: &Path) -> Result<PathBuf> {
    go(sh)?;
    let program = sh.current_dir().join(program);
    cmd!(sh, "go -C {module} build -o {program} {package}").run()?;
    Ok(program)
}

/// And Maven.
pub fn java(sh: &Shell) -> Result<()> {
    for (program, package) in [("javac", "default-jdk-headless"), ("mvn", "maven")] {
        if cmd!(sh, "{program} --version").ignore_stderr().read().is_err() {
            debian(sh, &[package]).context("install Java 17 or later, and Maven")?;
        }
    }
    Ok(())
}

/// Fetches all that the Maven project depends on into `jars`, and leaves nothing else there.
pub fn jars(sh: &Shell, project: &str, jars: PathBuf) -> Result<PathBuf> {
    java(sh)?;
    // Or two versions of a jar would be on the class path, after an upgrade.
    sh.remove_path(&jars)?;
    let _turn = maven_turn(sh)?;
    let maven = cmd!(sh, "mvn -q -B -f {project} dependency:copy-dependencies");
    let fetched =
        maven.arg(format!("-DoutputDirectory={}", jars.display())).ignore_status().output()?;
    ensure!(fetched.status.success(), "fetch jars:\n{}", String::from_utf8_lossy(&fetched.stdout));
    Ok(jars)
}

/// Copies the files of an npm package to `home`, and installs its dependencies there.
pub fn npm_install(sh: &Shell, package: &Path, home: &Path) -> Result<()> {
    if cmd!(sh, "npm --version").ignore_stderr().read().is_err() {
        debian(sh, &["npm"]).context("install Node.js 18 or later, and npm")?;
    }
    sh.create_dir(home)?;
    for file in sh.read_dir(package)? {
        sh.copy_file(file, home)?;
    }
    let flags = ["--silent", "--no-audit", "--no-fund", "--no-package-lock", "--ignore-scripts"];
    Ok(cmd!(sh, "npm install --prefix {home} {flags...}").run()?)
}

/// For cuts and wrong clocks. Without them the fault suite goes on, and says what it left out.
pub fn for_faults(sh: &Shell) {
    let packages = ["iproute2", "nftables", "libfaketime"];
    if cmd!(sh, "dpkg --status {packages...}").ignore_stderr().read().is_err()
        && let Err(error) = debian(sh, &packages)
    {
        eprintln!("warning: could not install {}: {error}", packages.join(", "));
    }
}

/// And the nightly toolchain that it builds with.
pub fn cargo_fuzz(sh: &Shell) -> Result<()> {
    if cmd!(sh, "cargo +nightly --version").ignore_stderr().read().is_err() {
        cmd!(sh, "rustup toolchain install nightly --profile minimal").run()?;
    }
    if cmd!(sh, "cargo fuzz --version").ignore_stderr().read().is_err() {
        cmd!(sh, "cargo install --locked cargo-fuzz").run()?;
    }
    if cmd!(sh, "c++ --version").ignore_stderr().read().is_err() {
        debian(sh, &["g++"]).context("install a C++ compiler, for libFuzzer")?;
    }
    Ok(())
}

pub fn debian(sh: &Shell, packages: &[&str]) -> Result<()> {
    // apt-get fails if another holds its lock.
    let _turn = take_turn(Path::new("/var/lib/apt")).context("this machine has no apt-get")?;
    // Never asks for a password: a chore that hangs is worse than one that says what is missing.
    let sudo = if cmd!(sh, "id -u").read()? == "0" { &[][..] } else { &["sudo", "-n"] };
    eprintln!("Installing {} with apt-get, as root.", packages.join(", "));
    cmd!(sh, "env {sudo...} apt-get update -qq").run()?;
    Ok(cmd!(sh, "env {sudo...} apt-get install -qq -y {packages...}").run()?)
}

/// Maven does not lock its local repository, so whoever may download holds this.
pub fn maven_turn(sh: &Shell) -> Result<File> {
    take_turn(&sh.create_dir(Path::new(&sh.var("HOME")?).join(".m2"))?)
}

/// Locks a directory against the other stages, and against the runs of other clones.
fn take_turn(dir: &Path) -> Result<File> {
    let turn = File::open(dir)?;
    turn.lock()?;
    Ok(turn)
}
