//! Installs each package in a temporary directory, as a user would, and puts it to work.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use xshell::{Shell, cmd};

use super::release::{CARGO_TARGET, CRATES, GO_MODULE, Release, VERSION, archive_folder, maven};
use crate::tools;

/// Installs a library in an empty directory, and has it commit one batch with an event in `payments`.
type Trial = fn(&Shell, &Release, &Path) -> Result<()>;

const NODE_PROGRAM: &str = r#"
    import { Batch, Client, Key } from "kore-client";
    const client = await Client.connect();
    await client.commit(new Batch().put(new Key("orders", "7"), "paid").append("payments", "paid"));
    await client.close();"#;

pub fn run(sh: &Shell, release: &Release) -> Result<()> {
    let scratch = sh.create_temp_dir()?;
    let home = |name: &str| sh.create_dir(scratch.path().join(name));
    let kore = unpack_archive(sh, release, &home("archive")?)?;
    for kore in [&kore, &unpack_debian_package(sh, release, &home("debian")?)?] {
        cmd!(sh, "{kore} demo --duration 3s").run()?;
    }

    let mut trials: Vec<(&str, Trial)> = vec![
        ("rust", rust),
        ("go", go_from_proxy),
        ("java", java),
        ("python", python),
        ("typescript", typescript),
    ];
    if release.go_module.is_some() {
        trials.push(("go-from-git", go_from_git));
    }
    let mut cluster = DevCluster::start(&kore, &home("state")?)?;
    let _servers = sh.push_env("KORE_SERVERS", cluster.address()?);
    for (batches, (name, trial)) in (1..).zip(trials) {
        trial(sh, release, &home(name)?).with_context(|| format!("try the {name} package"))?;
        let events = cmd!(sh, "{kore} stream fetch payments --json").read()?;
        ensure!(events.lines().count() == batches, "{name} did not publish one event:\n{events}");
    }
    Ok(())
}

fn unpack_archive(sh: &Shell, release: &Release, home: &Path) -> Result<PathBuf> {
    let archive = release.archive();
    cmd!(sh, "tar -xzf {archive} -C {home}").run()?;
    Ok(home.join(archive_folder()).join("kore"))
}

/// Returns the program that the package's unit starts.
fn unpack_debian_package(sh: &Shell, release: &Release, root: &Path) -> Result<PathBuf> {
    let package = release.debian_package(sh)?;
    cmd!(sh, "dpkg --extract {package} {root}").run()?;
    let unit = sh.read_file(root.join("usr/lib/systemd/system/kore.service"))?;
    let program = unit.split_whitespace().find_map(|word| word.strip_prefix("ExecStart=/"));
    Ok(root.join(program.context("the unit starts nothing")?))
}

fn rust(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    let mut patches = String::from("[patch.crates-io]\n");
    for name in CRATES {
        let file = release.crate_file(name);
        // Its files have a fixed date, by which Cargo would take an earlier build for current.
        cmd!(sh, "tar --touch -xzf {file} -C {home}").run()?;
        patches += &format!("{name}.path = '{name}-{VERSION}'\n");
    }
    sh.write_file(home.join(".cargo/config.toml"), patches)?;
    let (server, client) = (sh.var("KORE_SERVERS")?, home.join(format!("kore-client-{VERSION}")));
    // So that another project's new release cannot fail this check.
    sh.copy_file("Cargo.lock", &client)?;
    let target = sh.current_dir().join(CARGO_TARGET);
    let _dir = sh.push_dir(client);
    let run = cmd!(sh, "cargo run --quiet --target-dir {target} --example order_update {server}");
    Ok(run.env("CARGO_PROFILE_DEV_DEBUG", "false").run()?)
}

fn go_from_proxy(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    tools::go(sh)?;
    let others = cmd!(sh, "go env GOPROXY").read()?;
    let _proxy =
        sh.push_env("GOPROXY", format!("file://{},{others}", release.go_proxy().display()));
    let _unlisted = sh.push_env("GONOSUMDB", GO_MODULE);
    go(sh, GO_MODULE, home)
}

fn go_from_git(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    let module = release.go_module.as_deref().context("the release has no Go repository")?;
    let (repository, address) = (release.go_repository(), module.trim_end_matches(".git"));
    let config = home.join("gitconfig");
    cmd!(sh, "git config -f {config} url.file://{repository}.insteadOf https://{address}").run()?;
    let _config = sh.push_env("GIT_CONFIG_GLOBAL", config);
    let _private = ["GONOPROXY", "GONOSUMDB"].map(|name| sh.push_env(name, module));
    go(sh, module, home)
}

fn go(sh: &Shell, module: &str, home: &Path) -> Result<()> {
    // The usual cache may have an earlier build under the same version.
    let _cache = sh.push_env("GOMODCACHE", home.join("modules"));
    let _flags = sh.push_env("GOFLAGS", "-mod=mod -modcacherw -trimpath");
    let _dir = sh.push_dir(sh.create_dir(home.join("shop"))?);
    cmd!(sh, "go mod init shop").run()?;
    cmd!(sh, "go mod edit -require {module}@v{VERSION}").run()?;
    Ok(cmd!(sh, "go run {module}/examples/order_update").run()?)
}

fn java(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    sh.copy_file(release.library("pom"), home.join("pom.xml"))?;
    let fetch = ["dependency:copy-dependencies", "-DincludeScope=runtime"];
    maven(sh).arg("-f").arg(home).args(fetch).run()?;
    let (jar, example) = (release.library("jar"), "sdk/java/examples/OrderUpdate.java");
    Ok(cmd!(sh, "java -cp {jar}:{home}/target/dependency/* {example}").run()?)
}

fn python(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    let (python, wheel) = (home.join("bin/python"), release.wheel());
    cmd!(sh, "python3 -m venv {home}").run()?;
    cmd!(sh, "{python} -m pip install -qq {wheel}").run()?;
    Ok(cmd!(sh, "{python} -I sdk/python/examples/order_update.py").run()?)
}

fn typescript(sh: &Shell, release: &Release, home: &Path) -> Result<()> {
    let (_dir, tarball) = (sh.push_dir(home), release.library("tgz"));
    sh.write_file("package.json", "{}")?;
    sh.write_file("pay.mjs", NODE_PROGRAM)?;
    cmd!(sh, "npm install --loglevel=error --no-audit --no-fund {tarball}").run()?;
    Ok(cmd!(sh, "node pay.mjs").run()?)
}

/// A `kore dev`, which stops when this is dropped.
struct DevCluster(Child);

impl DevCluster {
    /// It advertises itself in `state_dir` and keeps off the usual port, so that no other command
    /// finds it by default.
    fn start(kore: &Path, state_dir: &Path) -> Result<Self> {
        let mut command = Command::new(kore);
        command.args(["dev", "--nodes=1", "--port=17420", "--json"]);
        Ok(Self(command.env("XDG_STATE_HOME", state_dir).stdout(Stdio::piped()).spawn()?))
    }

    /// Waits until the cluster is ready.
    fn address(&mut self) -> Result<String> {
        let output = BufReader::new(self.0.stdout.as_mut().context("its output is piped")?);
        let ready = output.lines().next().context("`kore dev` has stopped")??;
        let ready: serde_json::Value = serde_json::from_str(&ready)?;
        Ok(ready["nodes"][0]["address"].as_str().context("`kore dev` gave no address")?.into())
    }
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        _ = self.0.wait();
    }
}
