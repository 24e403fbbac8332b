//! Builds what users install. Each package is made by its ecosystem's own tool. See
//! `journal/packages.md`.

mod check;
mod libraries;
mod release;
mod server;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use self::release::{Release, VERSION};
use crate::tools;

/// Build an archive of the binary, a Debian package and each library's package, in `dist/`
#[derive(clap::Args)]
pub struct Args {
    /// Package this binary, and do not build one
    #[arg(long)]
    kore: Option<PathBuf>,
    /// Also make the Go library a git repository for your own host, with this module path
    #[arg(long, value_name = "HOST/PATH.git", value_parser = module_path)]
    go_module: Option<String>,
    /// Then install each package outside the checkout, and run the demo or commit a batch with it
    #[arg(long)]
    check: bool,
}

fn module_path(path: &str) -> Result<String> {
    let is_valid = path.ends_with(".git") && path.contains('/') && !path.contains(':');
    ensure!(is_valid, "give it with no scheme, and end it in `.git`, which tells Go to use git");
    Ok(path.into())
}

/// Packages and checks the debug binary. A release in `dist/` is left alone.
pub fn briefly(sh: &Shell) -> Result<()> {
    let kore = Some(tools::testers(sh, "dev")?.join("kore"));
    let go_module = Some("git.invalid/kore-go.git".into());
    Args { kore, go_module, check: true }.write_to(sh, "target/dist/packages")
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        self.write_to(sh, "dist")
    }

    fn write_to(self, sh: &Shell, dir: &str) -> Result<()> {
        let kore = match self.kore {
            Some(kore) => std::path::absolute(kore)?,
            None => tools::kore(sh)?,
        };
        let found = cmd!(sh, "{kore} --version").read()?;
        ensure!(found == format!("kore {VERSION}"), "the binary is {found}, and not {VERSION}");

        sh.remove_path(dir)?;
        let release = Release { dir: sh.create_dir(dir)?, go_module: self.go_module };
        server::pack(sh, &kore, &release)?;
        libraries::pack(sh, &release)?;
        write_checksums(sh, &release)?;
        if self.check {
            check::run(sh, &release)?;
        }
        eprintln!("The packages are in {dir}.");
        Ok(())
    }
}

fn write_checksums(sh: &Shell, release: &Release) -> Result<()> {
    let _dir = sh.push_dir(&release.dir);
    let files = cmd!(sh, "find . -name *.git -prune -o -type f -print").read()?;
    let mut files = Vec::from_iter(files.lines());
    files.sort_unstable();
    Ok(sh.write_file("SHA256SUMS", cmd!(sh, "sha256sum {files...}").read()? + "\n")?)
}
