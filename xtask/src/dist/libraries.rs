//! Packs the client libraries.
//!
//! All but Rust's are built from a copy of their sources outside the checkout. So nothing of an
//! earlier build gets into a package, and a build fails if it reads beyond the folders named here.

use std::path::{Path, PathBuf};

use anyhow::Result;
use xshell::{Shell, TempDir, cmd};

use super::release::{CARGO_TARGET, CRATES, GO_MODULE, Release, VERSION, maven};
use crate::{sdk, tools};

pub fn pack(sh: &Shell, release: &Release) -> Result<()> {
    [rust, go, java, python, typescript].iter().try_for_each(|pack| pack(sh, release))
}

fn rust(sh: &Shell, release: &Release) -> Result<()> {
    let (packages, target) = (CRATES.map(|name| format!("--package={name}")), CARGO_TARGET);
    let flags = ["--quiet", "--allow-dirty", "--no-verify", "--exclude-lockfile"];
    cmd!(sh, "cargo package {flags...} --target-dir {target} {packages...}").run()?;
    for name in CRATES {
        let file = release.crate_file(name);
        cmd!(sh, "install -D -m 644 {target}/package/{name}-{VERSION}.crate {file}").run()?;
    }
    Ok(())
}

fn go(sh: &Shell, release: &Release) -> Result<()> {
    // A module's archive may not hold another module.
    let (scratch, files) = copy_sources(sh, &["sdk/go", ":!sdk/go/korepb/generate"])?;
    let _dir = sh.push_dir(scratch.path().join("sdk/go"));
    // Or the developer's hooks and signing would apply.
    let _config = sh.push_env("GIT_CONFIG_GLOBAL", "/dev/null");
    cmd!(sh, "git init --quiet --initial-branch=main").run()?;
    cmd!(sh, "git add .").run()?;

    let versions = sh.create_dir(release.go_proxy().join(GO_MODULE).join("@v"))?;
    let (tag, tree) = (format!("v{VERSION}"), cmd!(sh, "git write-tree").read()?);
    cmd!(sh, "git archive --prefix={GO_MODULE}@{tag}/ -o {versions}/{tag}.zip {tree}").run()?;
    sh.copy_file("go.mod", versions.join(format!("{tag}.mod")))?;
    sh.write_file(versions.join(format!("{tag}.info")), format!(r#"{{"Version":"{tag}"}}"#))?;
    sh.write_file(versions.join("list"), format!("{tag}\n"))?;

    // Go fetches a module from git only at the address that the module itself declares.
    let Some(module) = &release.go_module else { return Ok(()) };
    for file in files.iter().filter(|it| !it.to_string_lossy().ends_with(".pb.go")) {
        // The generated files have the path only in descriptors, after its length.
        sh.write_file(file, sh.read_file(file)?.replace(GO_MODULE, module))?;
    }
    let (author, repository) =
        (["-c", "user.name=Kore", "-c", "user.email="], release.go_repository());
    cmd!(sh, "git {author...} commit --quiet --all --message {tag}").run()?;
    cmd!(sh, "git tag {tag}").run()?;
    cmd!(sh, "git init --quiet --bare --initial-branch=main {repository}").run()?;
    Ok(cmd!(sh, "git push --quiet {repository} main {tag}").run()?)
}

fn java(sh: &Shell, release: &Release) -> Result<()> {
    tools::java(sh)?;
    let (scratch, _) = copy_sources(sh, &["sdk/java"])?;
    let project = scratch.path().join("sdk/java");
    maven(sh).arg("-f").arg(&project).args(["-Dmaven.test.skip", "package"]).run()?;
    let jar = project.join(format!("target/kore-client-{VERSION}.jar"));
    sh.copy_file(jar, release.library("jar"))?;
    Ok(sh.copy_file(project.join("pom.xml"), release.library("pom"))?)
}

fn python(sh: &Shell, release: &Release) -> Result<()> {
    let (python, packages) = (sdk::python::with_tools(sh)?, &release.dir);
    let (scratch, _) = copy_sources(sh, &["sdk/python"])?;
    let _dir = sh.push_dir(scratch.path().join("sdk/python"));
    Ok(cmd!(sh, "{python} -m hatchling build --directory {packages}").run()?)
}

fn typescript(sh: &Shell, release: &Release) -> Result<()> {
    let ((scratch, _), packages) = (copy_sources(sh, &["sdk/typescript", "proto"])?, &release.dir);
    let _root = sh.push_dir(scratch.path());
    sdk::typescript::build(sh)?;
    let _dir = sh.push_dir("sdk/typescript");
    Ok(cmd!(sh, "npm pack --silent --ignore-scripts --pack-destination {packages}").run()?)
}

/// Copies the files under `paths` that git does not ignore. Returns their new root, and the copies.
fn copy_sources(sh: &Shell, paths: &[&str]) -> Result<(TempDir, Vec<PathBuf>)> {
    let (scratch, mut copies) = (sh.create_temp_dir()?, Vec::new());
    let files = cmd!(sh, "git ls-files --cached --others --exclude-standard {paths...}").read()?;
    for file in files.lines().map(Path::new).filter(|file| sh.path_exists(file)) {
        let copy = scratch.path().join(file);
        sh.write_file(&copy, sh.read_binary_file(file)?)?;
        copies.push(copy);
    }
    Ok((scratch, copies))
}
