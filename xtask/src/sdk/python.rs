//! The Python library. It is built as a wheel and installed in a virtual environment, so the tests
//! and the drivers run what would be published.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::tools;

const HOME: &str = "target/sdk/python";
const REQUIREMENTS: &str = "sdk/python/requirements-dev.txt";

pub fn build(sh: &Shell) -> Result<Vec<String>> {
    create_environment(sh)?;
    let python = interpreter(sh);
    let flags = ["--no-deps", "--no-build-isolation", "--force-reinstall"];
    cmd!(sh, "{python} -m pip install -qq {flags...} ./sdk/python").run()?;
    let driver = sh.current_dir().join("sdk/python/driver/main.py");
    Ok(vec![python.display().to_string(), driver.display().to_string()])
}

pub fn build_blocking(sh: &Shell) -> Result<Vec<String>> {
    Ok([build(sh)?, vec!["--blocking".into()]].concat())
}

pub fn test(sh: &Shell) -> Result<()> {
    let python = interpreter(sh);
    let _dir = sh.push_dir("sdk/python");
    Ok(cmd!(sh, "{python} -m pytest -q").run()?)
}

/// Holds `files` to the library's own lints, and checks the types of the library and of the fleet's rig.
pub fn lint(sh: &Shell, files: &[String]) -> Result<()> {
    create_environment(sh)?;
    let (python, cache) = (interpreter(sh), sh.current_dir().join(HOME).join("mypy"));
    let files = Vec::from_iter(files.iter().map(|file| sh.current_dir().join(file)));
    let _dir = sh.push_dir("sdk/python");
    let (files, flags) =
        (&files, ["-q", "--no-cache", "--force-exclude", "--config=pyproject.toml"]);
    cmd!(sh, "{python} -m ruff format {flags...} --diff {files...}").run()?;
    cmd!(sh, "{python} -m ruff check {flags...} {files...}").run()?;
    cmd!(sh, "{python} -m mypy --cache-dir {cache}").run()?;
    Ok(cmd!(sh, "{python} -m mypy --cache-dir {cache} ../../xtask/fleet").run()?)
}

fn interpreter(sh: &Shell) -> PathBuf {
    sh.current_dir().join(HOME).join("bin/python")
}

fn create_environment(sh: &Shell) -> Result<()> {
    let (python, wanted) = (interpreter(sh), sh.read_file(REQUIREMENTS)?);
    let installed = format!("{HOME}/requirements.txt");
    if python.exists() && sh.read_file(&installed).is_ok_and(|it| it == wanted) {
        return Ok(());
    }
    let runs = |code: &str| cmd!(sh, "python3 -c {code}").ignore_stderr().read().is_ok();
    if !runs("import ensurepip, venv") {
        tools::debian(sh, &["python3-venv"]).context("install Python 3.11 or later, with venv")?;
    }
    let is_recent = runs("import sys; assert sys.version_info >= (3, 11)");
    ensure!(is_recent, "python3 is too old: install 3.11 or later, and put it on the path");
    cmd!(sh, "python3 -m venv --clear {HOME}").run()?;
    cmd!(sh, "{python} -m pip install -qq -r {REQUIREMENTS}").run()?;
    Ok(sh.write_file(installed, wanted)?)
}
