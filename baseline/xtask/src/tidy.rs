//! Keeps the crates that decide apart from the world.
//!
//! A simulation replays from its seed only if these crates get their time, their chance and
//! their bytes from the caller. The compiler cannot check that, so this looks for the names.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::Shell;

const PURE_CRATES: [&str; 5] = ["model", "control", "partition", "commit", "node"];

/// The modules and types of `std` that reach outside. `kore_model` has an `Instant` of its own.
const IMPURE_IN_STD: [&str; 7] = ["fs", "net", "thread", "process", "env", "Instant", "SystemTime"];
const IMPURE_ANYWHERE: [&str; 4] = ["tokio", "thread_rng", "from_os_rng", "OsRng"];

/// Check that the pure crates use no files, sockets, threads, clocks or unseeded chance
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let mut complaints = Vec::new();
        for name in PURE_CRATES {
            for file in sources(sh, &Path::new("crates").join(name).join("src"))? {
                let text = sh.read_file(&file)?;
                let complain = |name| format!("{} uses `{name}`", file.display());
                complaints.extend(impurities(&text).into_iter().map(complain));
            }
        }
        ensure!(complaints.is_empty(), "pure crates reach outside:\n{}", complaints.join("\n"));
        Ok(())
    }
}

fn sources(sh: &Shell, dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in sh.read_dir(dir)? {
        if path.is_dir() {
            files.extend(sources(sh, &path)?);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            files.push(path);
        }
    }
    Ok(files)
}

fn impurities(source: &str) -> Vec<&'static str> {
    let code: Vec<&str> = source.lines().filter_map(|line| line.split("//").next()).collect();
    let code = code.join(" ");
    let in_std = |name: &&str| std_paths(&code).any(|path| mentions(path, name));
    let anywhere = |name: &&str| mentions(&code, name);
    let found = IMPURE_IN_STD.into_iter().filter(in_std);
    found.chain(IMPURE_ANYWHERE.into_iter().filter(anywhere)).collect()
}

/// What follows each `std::`: one path, or a tree of them in braces.
fn std_paths(code: &str) -> impl Iterator<Item = &str> {
    code.split("std::").skip(1).map(|rest| {
        let end = rest.find(|c| !is_in_word(c) && c != ':').unwrap_or(rest.len());
        let is_tree = rest[end..].starts_with('{');
        &rest[..if is_tree { rest.find(';').unwrap_or(end) } else { end }]
    })
}

fn mentions(code: &str, name: &str) -> bool {
    code.split(|c| !is_in_word(c)).any(|word| word == name)
}

fn is_in_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_world_is_found_however_it_is_imported() {
        assert_eq!(impurities("let _ = std::fs::read(path);"), ["fs"]);
        assert_eq!(impurities("use std::{\n  fmt,\n  net::TcpStream,\n};"), ["net"]);
        assert_eq!(impurities("use std::time::{Duration, Instant};"), ["Instant"]);
        assert_eq!(impurities("tokio::spawn(work);"), ["tokio"]);
    }

    #[test]
    fn comments_and_our_own_instant_are_pure() {
        let source = "// No std::fs.\nfn f(span: std::time::Duration, now: Instant) {}";
        assert!(impurities(source).is_empty());
    }
}
