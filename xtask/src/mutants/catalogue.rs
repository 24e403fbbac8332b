//! The list of bugs to plant.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use xshell::Shell;

use super::judge::Judge;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    pub name: String,
    pub caught_by: Judge,
    pub edits: Vec<Edit>,
}

/// In this file, the one place that has this text, and what to put there instead.
#[derive(Deserialize)]
pub struct Edit(pub PathBuf, String, String);

#[derive(Deserialize)]
struct Page {
    mutant: Vec<Mutant>,
}

pub fn read(sh: &Shell) -> Result<Vec<Mutant>> {
    let mut mutants = Vec::new();
    for path in sh.read_dir("xtask/mutants")? {
        let page: Page = toml::from_str(&sh.read_file(&path)?)
            .with_context(|| format!("in {}", path.display()))?;
        mutants.extend(page.mutant);
    }
    Ok(mutants)
}

impl Edit {
    pub fn apply(&self, source: &str) -> Result<String> {
        let Self(file, find, replace) = self;
        let matches = source.matches(find).count();
        ensure!(matches == 1, "{} has `{find}` {matches} times, not once", file.display());
        Ok(source.replace(find, replace))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_edit_still_fits_the_source() -> Result<()> {
        let sh = Shell::new()?;
        sh.change_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."));
        for Mutant { name, edits, caught_by } in read(&sh)? {
            caught_by.commands(&sh).with_context(|| format!("nothing judges `{name}`"))?;
            for edit in edits {
                let advice = || format!("move `{name}` in xtask/mutants/ along with the code");
                edit.apply(&sh.read_file(&edit.0)?).with_context(advice)?;
            }
        }
        Ok(())
    }
}
