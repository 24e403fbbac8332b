//! The TypeScript library. Its build generates the messages and checks the types.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

const HOME: &str = "sdk/typescript";

pub fn build(sh: &Shell) -> Result<Vec<String>> {
    npm_run(sh, "build")?;
    let driver = sh.current_dir().join(HOME).join("dist/driver/main.js");
    Ok(vec!["node".into(), driver.display().to_string()])
}

pub fn test(sh: &Shell) -> Result<()> {
    npm_run(sh, "test")
}

pub fn lint(sh: &Shell) -> Result<()> {
    npm_run(sh, "lint")
}

/// First installs the lock file's packages, unless they are there.
fn npm_run(sh: &Shell, script: &str) -> Result<()> {
    let _dir = sh.push_dir(HOME);
    let (wanted, installed) = (sh.read_file("package-lock.json")?, "node_modules/.installed");
    if !sh.read_file(installed).is_ok_and(|it| it == wanted) {
        let is_recent = cmd!(sh, "node -p process.features.require_module").read();
        ensure!(is_recent.is_ok_and(|it| it == "true"), "install Node.js 20.19 or later, and npm");
        cmd!(sh, "npm ci --loglevel=error --no-audit --no-fund --ignore-scripts").run()?;
        sh.write_file(installed, wanted)?;
    }
    Ok(cmd!(sh, "npm run --silent {script}").run()?)
}
