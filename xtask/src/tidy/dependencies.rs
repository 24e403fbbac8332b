//! Checks that the crates of each folder depend only on that folder and those below it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use toml::Table;

use super::Tree;

/// The folders of `crates/`, lowest first.
const FOLDERS: [&str; 4] = ["core", "io", "tools", "testing"];
/// Libraries that exist to do IO or run threads, and so have no place in `core`.
const IO_LIBRARIES: [&str; 7] = ["tokio", "mio", "rayon", "rustix", "libc", "socket2", "tonic"];

/// Dependencies of tests are free, since they are never in the binary.
pub fn violations(tree: &Tree) -> Result<Vec<String>> {
    let mut crates = BTreeMap::new();
    for (path, text) in tree.files().filter(|(path, _)| path.ends_with("/Cargo.toml")) {
        let Some(inside) = path.strip_prefix("crates/") else { continue };
        let rank = FOLDERS.iter().position(|folder| inside.split('/').next() == Some(folder));
        let rank = rank.with_context(|| format!("{path} is in none of {FOLDERS:?}"))?;
        let manifest: Table = text.parse().with_context(|| format!("in {path}"))?;
        let name = manifest.get("package").and_then(|package| package.get("name")?.as_str());
        let name = name.with_context(|| format!("{path} has no name"))?;
        crates.insert(name.to_owned(), (rank, dependencies(&manifest)));
    }

    let mut violations = Vec::new();
    for (name, (rank, dependencies)) in &crates {
        for dependency in dependencies {
            let why = match crates.get(dependency) {
                Some(_) if name == "kore-check" => {
                    "the checker must share no code with Kore".into()
                }
                Some((other, _)) if other > rank => {
                    format!("`{}` is above `{}`", FOLDERS[*other], FOLDERS[*rank])
                }
                None if *rank == 0 && IO_LIBRARIES.contains(&dependency.as_str()) => {
                    "`core` does no IO".into()
                }
                _ => continue,
            };
            violations.push(format!("{name} depends on {dependency}, but {why}"));
        }
    }
    Ok(violations)
}

fn dependencies(manifest: &Table) -> Vec<String> {
    let table = |name| manifest.get(name).and_then(toml::Value::as_table);
    let by_target = table("target").into_iter().flat_map(Table::values);
    let by_target = by_target.filter_map(|target| target.get("dependencies")?.as_table());
    table("dependencies").into_iter().chain(by_target).flat_map(Table::keys).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The violations of one more crate, beside `kore-wire` in `io`.
    fn planted(folder: &str, name: &str, dependencies: &str) -> Vec<String> {
        let (path, text) = (
            format!("crates/{folder}/new/Cargo.toml"),
            format!("package.name = '{name}'\n{dependencies}"),
        );
        let wire = ("crates/io/wire/Cargo.toml", "package.name = 'kore-wire'");
        violations(&Tree::of(&[wire, (&path, &text)])).unwrap()
    }

    #[test]
    fn a_dependency_on_a_higher_folder_is_found() {
        let expected = ["new depends on kore-wire, but `io` is above `core`"];
        assert_eq!(planted("core", "new", "dependencies.kore-wire = '1'"), expected);
        assert_eq!(planted("core", "new", "target.unix.dependencies.kore-wire = '1'"), expected);
    }

    #[test]
    fn core_has_no_runtime_and_the_checker_no_part_of_kore() {
        assert_eq!(planted("core", "new", "dependencies.tokio = '1'").len(), 1);
        assert_eq!(planted("testing", "kore-check", "dependencies.kore-wire = '1'").len(), 1);
    }

    #[test]
    fn lower_folders_and_dependencies_of_tests_pass() {
        assert!(planted("tools", "new", "dependencies.kore-wire = '1'").is_empty());
        assert!(planted("core", "new", "dev-dependencies.kore-wire = '1'").is_empty());
    }
}
