//! The stages that build and test the Rust code.
//!
//! Every command selects the whole workspace. Cargo then gives each crate the same features, so one
//! build serves them all.

use anyhow::Result;
use serde::Deserialize;
use xshell::{Shell, cmd};

use super::scratch::{TEST_BYTES, require_room};

/// The longest test programs. Cargo runs programs in turn, so each of these is a stage of its own.
const CLUSTER: &str = "cluster";
const SIMULATOR: &str = "sim";

#[derive(Deserialize)]
struct Workspace {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    manifest_path: String,
    targets: Vec<Target>,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
}

/// All that the later stages run, so that none of them compiles it or replaces a program in use.
pub fn build(sh: &Shell) -> Result<()> {
    cmd!(sh, "cargo build --locked --workspace --bins --examples --tests").run()?;
    require_room(&std::env::temp_dir(), TEST_BYTES)
}

pub fn cluster_tests(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo test --locked --workspace --test {CLUSTER}").run()?)
}

pub fn simulator_tests(sh: &Shell) -> Result<()> {
    Ok(cmd!(sh, "cargo test --locked --workspace --test {SIMULATOR}").run()?)
}

/// Every test that has no stage of its own.
pub fn other_tests(sh: &Shell) -> Result<()> {
    let targets = packages(sh)?.into_iter().flat_map(|package| package.targets);
    let others =
        targets.filter(|it| it.kind == ["test"] && ![CLUSTER, SIMULATOR].contains(&&*it.name));
    let others = others.map(|it| format!("--test={}", it.name));
    cmd!(sh, "cargo test --locked --workspace --no-fail-fast --lib --bins {others...}").run()?;
    Ok(cmd!(sh, "cargo test --locked --workspace --no-fail-fast --doc").run()?)
}

/// The tests of the crates that do no IO, and the simulator's fixed seeds. This builds no server.
pub fn quick_tests(sh: &Shell) -> Result<()> {
    let core = packages(sh)?.into_iter().filter(|it| it.manifest_path.contains("/crates/core/"));
    let core = core.map(|it| format!("--package={}", it.name));
    cmd!(sh, "cargo test --locked --no-fail-fast --lib {core...}").run()?;
    Ok(cmd!(sh, "cargo test --locked --package=kore-sim --test {SIMULATOR} seeds::").run()?)
}

pub fn docs(sh: &Shell) -> Result<()> {
    let doc = cmd!(sh, "cargo doc --locked --workspace --no-deps --document-private-items");
    Ok(doc.args(crate::lints::OWN_TARGET).env("RUSTDOCFLAGS", "-D warnings").run()?)
}

fn packages(sh: &Shell) -> Result<Vec<Package>> {
    let json = cmd!(sh, "cargo metadata --locked --no-deps --format-version=1").read()?;
    Ok(serde_json::from_str::<Workspace>(&json)?.packages)
}
