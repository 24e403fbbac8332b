//! Finds the blocks that no test covers, and that do not say so.

use std::fs;
use std::path::Path;

use crate::{Block, blocks, root};

/// A test parses each use of these with the program's own parser.
const PARSED: [&str; 3] = ["kore", "kore-faults", "cargo xtask"];
/// A test runs each block that uses these. A variable reads as 1.
const RUN: [&str; 2] = ["deploy/patch.sh", "ssh 1 sudo install"];
/// The shell's own words, which need no test.
const BUILT_IN: [&str; 9] = ["for", "done", "if", "fi", "export", "echo", "exit", "cd", "sleep"];

/// Returns a sentence for each such block.
pub fn unchecked() -> Vec<String> {
    let describe = |block: &Block| check(block).err().map(|why| format!("{block}: {why}"));
    blocks().iter().filter(|block| !block.is_marked_untested()).filter_map(describe).collect()
}

fn check(block: &Block) -> Result<(), String> {
    if let Some(path) = block.quoted_file() {
        let source =
            fs::read_to_string(root().join(path)).map_err(|error| format!("{path}: {error}"))?;
        let quoted = block.code.split_once('\n').map_or("", |(_, rest)| rest);
        let words = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
        return words(&source)
            .contains(&words(quoted))
            .then_some(())
            .ok_or(format!("{path} does not have this code"));
    }
    match &*block.language {
        "text" | "mermaid" | "json" | "toml" | "rust" | "console" => Ok(()),
        "sh" => block.commands().iter().try_for_each(|words| check_command(words)),
        other => Err(format!(
            "no test reads `{other}`; start it with a comment `From PATH` or `Untested: WHY`"
        )),
    }
}

fn check_command(words: &[String]) -> Result<(), String> {
    let line = words.join(" ") + " ";
    if PARSED
        .iter()
        .chain(&RUN)
        .chain(&BUILT_IN)
        .any(|program| line.starts_with(&format!("{program} ")))
    {
        return Ok(());
    }
    if words[0] != "cargo" {
        return Err(format!(
            "no test knows `{}`; make it a `console` block, or start it with `# Untested: WHY`",
            words[0]
        ));
    }
    let value = |flag: &str| words.iter().skip_while(|word| *word != flag).nth(1);
    let Some(package) = value("-p").map_or(value("--path").map(|path| root().join(path)), |name| {
        find_package(&root().join("crates"), name)
    }) else {
        return Err(format!("`{line}` names no package of this workspace"));
    };
    let needed =
        value("--example").map_or("Cargo.toml".into(), |name| format!("examples/{name}.rs"));
    package
        .join(&needed)
        .exists()
        .then_some(())
        .ok_or(format!("`{line}` needs {needed}, which is missing"))
}

fn find_package(directory: &Path, name: &str) -> Option<std::path::PathBuf> {
    match fs::read_to_string(directory.join("Cargo.toml")) {
        Ok(manifest) => manifest.contains(&format!("name = \"{name}\"")).then(|| directory.into()),
        Err(_) => fs::read_dir(directory)
            .ok()?
            .flatten()
            .find_map(|entry| find_package(&entry.path(), name)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_programs_packages_and_quotations_are_found() {
        for (code, is_covered) in [
            ("sh\nkore dev", true),
            ("sh\nkore dev && rm x", false),
            ("sh\ncargo run -p kore-client --example ledger", true),
            ("sh\ncargo run -p kore-client --example absent", false),
            ("sh\ncargo test -p absent", false),
            ("go\nfunc main() {}", false),
            ("toml\n# From Cargo.toml\n[workspace]", true),
            ("toml\n# From Cargo.toml\n[absent]", false),
        ] {
            let block = &crate::blocks::parse("page", &format!("```{code}\n```"))[0];
            assert_eq!(check(block).is_ok(), is_covered, "{code}");
        }
    }
}
