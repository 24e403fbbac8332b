//! The build that users install: it is compiled twice, and a profile of the first guides the second.
//! See `journal/guided-build.md`.

use std::env::consts::{ARCH, OS};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::tools;

/// The counters are mapped to their file, because the benchmarks end their nodes with SIGKILL.
const INSTRUMENT: [&str; 3] =
    ["-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", NO_VALUES];
/// A mapped file has no room for profiles of values, such as the targets of indirect calls.
const NO_VALUES: &str = "-Cllvm-args=-disable-vp";
/// The compiler optimizes for size whatever these do not run. Each follows `kore bench`.
const TRAINING: [&str; 4] = [
    "orders --rate {rate} --clients 200 --preload 50000 --warm-up 35s --duration 5s",
    "orders --rate {rate} --clients 200 --preload 1000 --warm-up 1s --duration 4s --hot-balance --secure",
    "transfers --duration 2s --accounts 10000 --clients 64",
    "transfers --duration 2s --accounts 1000 --clients 64 --swap --read-percent 50",
];
/// An instrumented node is slow, but it must be busy enough to batch its work.
const RATE_PER_CORE: usize = 2_500;
const CORES_MAX: usize = 8;

/// Build a release archive, guided by a profile of the benchmarks
#[derive(clap::Args)]
pub struct Args {
    /// Also put `kore` in Cargo's bin directory
    #[arg(long)]
    install: bool,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let (kore, dist) = (kore(sh)?, tools::target(sh).join("dist"));
        let name = format!("kore-{}-{ARCH}-{OS}", env!("CARGO_PKG_VERSION"));
        let (folder, archive) = (dist.join(&name), dist.join(format!("{name}.tar.gz")));
        cmd!(sh, "install -D -t {folder} {kore}").quiet().run()?;
        cmd!(sh, "cp -r README.md CHANGELOG.md LICENSE docs deploy {folder}").quiet().run()?;
        cmd!(sh, "tar -czf {archive} -C {dist} {name}").quiet().run()?;
        sh.remove_path(folder)?;
        println!("built {} and {}", kore.display(), archive.display());
        if self.install {
            let usual = || sh.var("HOME").map(|home| Path::new(&home).join(".cargo"));
            let bin = sh.var("CARGO_HOME").map(PathBuf::from).or_else(|_| usual())?.join("bin");
            cmd!(sh, "install -D -t {bin} {kore}").run()?;
        }
        Ok(())
    }
}

/// Builds the guided binary, and says where it is.
pub fn kore(sh: &Shell) -> Result<PathBuf> {
    let host = cmd!(sh, "rustc --print host-tuple").read()?;
    let merger = profile_merger(sh)?;
    let dist = sh.create_dir(tools::target(sh).join("dist"))?;
    let counts = tempfile::tempdir_in(&dist)?;

    let instrumented = build(sh, &host, &INSTRUMENT)?;
    let cores = std::thread::available_parallelism()?.get().min(CORES_MAX);
    for run in TRAINING {
        let run = run.replace("{rate}", &(cores * RATE_PER_CORE).to_string());
        let (run, data) = (run.split(' '), counts.path().join("data"));
        cmd!(sh, "{instrumented} bench {run...} --local 3 --shards 1 --dir {data}")
            .env("LLVM_PROFILE_FILE", counts.path().join("raw/%p%c.profraw"))
            .run()?;
    }
    // Cargo rebuilds when a flag changes, so the profile's name must be new.
    let (raw, profile) = (counts.path().join("raw"), counts.path().join("merged.profdata"));
    cmd!(sh, "{merger} merge --output {profile} {raw}").run()?;

    let guided = build(sh, &host, &[&format!("-Cprofile-use={}", profile.display()), NO_VALUES])?;
    cmd!(sh, "install -t {dist} {guided}").quiet().run()?;
    sh.remove_path(dist.join(host))?;
    Ok(dist.join("kore"))
}

/// Both builds have the same Cargo profile and directory. Otherwise their symbols would differ, and the
/// compiler would silently ignore the counts. Naming the target keeps the flags from build scripts.
fn build(sh: &Shell, host: &str, flags: &[&str]) -> Result<PathBuf> {
    let dist = tools::target(sh).join("dist");
    let config = format!("target.{host}.rustflags={}", serde_json::to_string(flags)?);
    let mut cargo = cmd!(sh, "cargo build --locked --release -p kore-cli --target {host}")
        .args(["--config", &config])
        .env("CARGO_TARGET_DIR", &dist);
    // This variable replaces all flags of the configuration.
    if let Ok(given) = sh.var("RUSTFLAGS") {
        let all: Vec<_> = given.split_whitespace().chain(flags.iter().copied()).collect();
        cargo = cargo.env("CARGO_ENCODED_RUSTFLAGS", all.join("\x1f"));
    }
    cargo.run()?;
    Ok(dist.join(host).join("release/kore"))
}

/// The `llvm-profdata` of the compiler's own version of LLVM.
fn profile_merger(sh: &Shell) -> Result<PathBuf> {
    let libraries = PathBuf::from(cmd!(sh, "rustc --print target-libdir").read()?);
    let merger = libraries.with_file_name("bin").join("llvm-profdata");
    if !merger.exists() {
        cmd!(sh, "rustup component add llvm-tools").run().context("install llvm-tools")?;
    }
    ensure!(merger.exists(), "{} is missing: install llvm-tools", merger.display());
    Ok(merger)
}
