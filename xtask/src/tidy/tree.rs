//! The repository's files, read into memory.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use xshell::Shell;

/// Other directories at the top level are not ours: a developer may keep a cluster's data there.
const TOP_LEVEL_DIRS: [&str; 9] =
    [".ci", "compare", "crates", "deploy", "docs", "journal", "proto", "sdk", "xtask"];
/// Builds and fuzzers write these.
const GENERATED_DIRS: [&str; 7] =
    ["target", "corpus", "artifacts", "__pycache__", ".venv", "node_modules", "typescript/dist"];

/// Each file's text by its path from the root. The text of a binary file is empty.
pub struct Tree(BTreeMap<String, String>);

impl Tree {
    pub fn read(sh: &Shell) -> Result<Self> {
        let (root, mut files) = (sh.current_dir(), BTreeMap::new());
        let is_in = |path: &Path, names: &[&str]| names.iter().any(|name| path.ends_with(name));
        let mut unread = sh.read_dir(&root)?;
        unread.retain(|path| path.is_file() || is_in(path, &TOP_LEVEL_DIRS));
        while let Some(path) = unread.pop() {
            if path.is_file() {
                let text = String::from_utf8(sh.read_binary_file(&path)?).unwrap_or_default();
                files.insert(path.strip_prefix(&root)?.to_string_lossy().into_owned(), text);
            } else if !is_in(&path, &GENERATED_DIRS) {
                unread.extend(sh.read_dir(&path)?);
            }
        }
        Ok(Self(files))
    }

    #[cfg(test)]
    pub fn of(files: &[(&str, &str)]) -> Self {
        Self(files.iter().map(|&(path, text)| (path.into(), text.into())).collect())
    }

    pub fn files(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(path, text)| (path.as_str(), text.as_str()))
    }

    pub fn text(&self, path: &str) -> Option<&str> {
        self.0.get(path).map(String::as_str)
    }
}
