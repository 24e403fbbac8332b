//! Checks the rules of the repository that the compiler cannot.
//!
//! Each check is a pure function of the [`Tree`], so its tests can plant a violation. That the
//! crates in `crates/core` do no IO is checked by Clippy, with `crates/core/clippy.toml`.

mod dependencies;
mod doc_paths;
mod java_protos;
mod journal_index;
mod known_issues;
mod retired_words;
mod server_layers;
mod test_names;
mod tree;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xshell::Shell;

use self::tree::Tree;

/// Check the layers of crates and of the server, the journal's index, the known issues, paths in the docs, words, and the names of tests
#[derive(clap::Args)]
pub struct Args {}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        let tree = Tree::read(sh)?;
        let violations = [
            dependencies::violations(&tree)?,
            java_protos::violations(&tree),
            journal_index::violations(&tree),
            known_issues::violations(&tree),
            doc_paths::violations(&tree),
            retired_words::violations(&tree)?,
            test_names::violations(&tree),
        ]
        .concat();
        ensure!(violations.is_empty(), "the repository is not tidy:\n{}", violations.join("\n"));
        server_layers::check(sh)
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

fn is_in_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

#[cfg(test)]
mod tests {
    use xshell::cmd;

    use super::*;

    #[test]
    fn clippy_finds_io_in_a_pure_crate() -> Result<()> {
        let sh = Shell::new()?;
        crate::test::install(&sh, "clippy", "clippy")?;
        let out = sh.create_temp_dir()?;
        let out = out.path();
        let source = "use std::{fs::read as load, time};
            pub fn f() { _ = (load(\"a\"), time::Instant::now(), std::thread::spawn(f)); }";
        for pure in ["core/node", "io/health"] {
            let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates").join(pure);
            let clippy =
                cmd!(sh, "clippy-driver - --crate-type=lib --emit=metadata --out-dir {out}");
            let warnings = clippy.env("CARGO_MANIFEST_DIR", dir).stdin(source).read_stderr()?;
            for name in ["std::fs::read", "std::time::Instant", "std::thread::spawn"] {
                assert!(warnings.contains(&format!("`{name}`")), "{pure}: {warnings}");
            }
        }
        Ok(())
    }
}
