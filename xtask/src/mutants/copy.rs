//! A scratch copy of the working tree. It is kept between runs, so that builds are incremental.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use super::catalogue::Edit;
use super::judge::{Finding, Judge};

pub const LOGS: &str = "target/mutants/logs";

pub struct Copy {
    original: Shell,
    scratch: Shell,
}

impl Copy {
    pub fn new(root: &Path, number: usize) -> Result<Self> {
        let (original, scratch) = (Shell::new()?, Shell::new()?);
        original.change_dir(root);
        let dir = original.create_dir(format!("target/mutants/{number}"))?;
        scratch.change_dir(original.create_dir(dir.join("source"))?);
        scratch.set_var("CARGO_TARGET_DIR", dir.join("target"));
        // Each build is run once, so it had better be quick to make.
        scratch.set_var("CARGO_INCREMENTAL", "1");
        scratch.set_var("CARGO_PROFILE_RELEASE_LTO", "off");
        scratch.set_var("CARGO_PROFILE_RELEASE_DEBUG", "none");
        Ok(Self { original, scratch })
    }

    /// Puts the source with these edits before the judge, and keeps its output under `name`.
    pub fn try_out(&self, name: &str, edits: &[Edit], judge: &Judge) -> Result<(Finding, String)> {
        self.mirror(edits).with_context(|| format!("planting {name}"))?;
        let (finding, log) = judge.hear(&self.scratch)?;
        self.original.write_file(Path::new(LOGS).join(name), &log)?;
        Ok((finding, log))
    }

    /// Touches only the files that differ, as cargo goes by their times.
    fn mirror(&self, edits: &[Edit]) -> Result<()> {
        let listed =
            cmd!(self.original, "git ls-files --cached --others --exclude-standard").read()?;
        let (source, mut wanted) = (self.original.current_dir(), BTreeSet::new());
        // Git lists a link to a directory as one file.
        for path in listed.lines().map(|it| source.join(it)).filter(|it| it.exists()) {
            for file in files_at(path)? {
                wanted.insert(file.strip_prefix(&source)?.to_owned());
            }
        }
        for file in &wanted {
            let mut contents = self.original.read_binary_file(file)?;
            for edit in edits.iter().filter(|edit| edit.0 == *file) {
                contents = edit.apply(str::from_utf8(&contents)?)?.into();
            }
            if self.scratch.read_binary_file(file).ok().as_ref() != Some(&contents) {
                self.scratch.write_file(file, contents)?;
            }
        }
        let root = self.scratch.current_dir();
        for file in files_at(root.clone())? {
            if !wanted.contains(file.strip_prefix(&root)?) {
                fs::remove_file(file)?;
            }
        }
        Ok(())
    }
}

/// The file itself, or all that are under the directory.
fn files_at(path: PathBuf) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path]);
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        files.extend(files_at(entry?.path())?);
    }
    Ok(files)
}
