//! Checks that each layer of the server imports only the layers below it.
//!
//! The order comes from the list in the heading of the server's `lib.rs`, so that list cannot go
//! stale. Tests may use any layer.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use xshell::Shell;

use super::{is_in_word, sources};

const SOURCE_DIR: &str = "crates/io/server/src";
/// What `lib.rs` exports from the lowest layer, and so any layer may take from the crate's root.
const ROOT_EXPORTS: [&str; 2] = ["Error", "halt"];

pub fn check(sh: &Shell) -> Result<()> {
    let root = sh.current_dir().join(SOURCE_DIR);
    let lib = sh.read_file(root.join("lib.rs"))?;
    let layers = listed_layers(&lib);
    let mut violations = Vec::new();
    for file in sources(sh, &root)? {
        violations.extend(violations_in(
            &layers,
            file.strip_prefix(&root)?,
            &sh.read_file(&file)?,
        )?);
    }
    ensure!(violations.is_empty(), "the server's layers are broken:\n{}", violations.join("\n"));
    Ok(())
}

/// The layers that `lib.rs` lists, highest first.
fn listed_layers(lib: &str) -> Vec<&str> {
    lib.lines().filter_map(|line| Some(line.strip_prefix("//! - `")?.split_once("`:")?.0)).collect()
}

/// `file` is relative to [`SOURCE_DIR`].
fn violations_in(layers: &[&str], file: &Path, source: &str) -> Result<Vec<String>> {
    let file = file.to_string_lossy();
    if file == "lib.rs" || file.ends_with("tests.rs") {
        return Ok(Vec::new());
    }
    let module: Vec<_> = file.trim_end_matches(".rs").trim_end_matches("/mod").split('/').collect();
    let rank = layers.iter().position(|layer| *layer == module[0]);
    let rank =
        rank.with_context(|| format!("the server's lib.rs lists no layer `{}`", module[0]))?;

    let product = source.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
    let code: String = product.lines().filter_map(|line| line.split("//").next()).collect();
    // So many steps up from this module lead to the crate's root too.
    let code = code.replace(&"super::".repeat(module.len()), "crate::");
    let is_allowed = |name: &&str| layers[rank..].contains(name) || ROOT_EXPORTS.contains(name);
    let imported = code.split("crate::").skip(1).flat_map(first_segments);
    let describe = |name| format!("{file} imports `{name}`, which is not below `{}`", module[0]);
    Ok(imported.filter(|name| !is_allowed(name)).map(describe).collect())
}

/// The first segment of the path that `text` begins with, or of each path of a tree in braces.
fn first_segments(text: &str) -> Vec<&str> {
    fn first_segment(path: &str) -> Option<&str> {
        path.trim_start().split(|c| !is_in_word(c) && c != '*').next().filter(|it| !it.is_empty())
    }
    let (mut segments, mut depth) = (Vec::from_iter(first_segment(text)), 0);
    for (at, c) in text.char_indices() {
        depth += i32::from(c == '{') - i32::from(c == '}');
        match (depth, c) {
            (..=0, _) => break,
            (1, '{' | ',') => segments.extend(first_segment(&text[at + 1..])),
            _ => {}
        }
    }
    segments
}

#[cfg(test)]
mod tests {
    use super::*;

    fn violations(file: &str, source: &str) -> Result<Vec<String>> {
        let lib = include_str!("../../../crates/io/server/src/lib.rs");
        violations_in(&listed_layers(lib), Path::new(file), source)
    }

    #[test]
    fn an_import_from_shared_to_api_is_found_however_it_is_written() -> Result<()> {
        for (file, source) in [
            ("shared/inbox.rs", "use crate::api::Api;"),
            ("shared/inbox.rs", "use crate::{\n    os::{clock, machine},\n    api::Api,\n};"),
            ("shared/inbox.rs", "fn f(api: &crate::api::Api) {}"),
            ("shared/inbox.rs", "use super::super::api::Api;"),
            ("shared/mod.rs", "use super::api::Api;"),
        ] {
            let expected = format!("{file} imports `api`, which is not below `shared`");
            assert_eq!(violations(file, source)?, [expected]);
        }
        Ok(())
    }

    #[test]
    fn lower_layers_comments_and_tests_pass() -> Result<()> {
        let source = "use super::node::Node;\nuse crate::{Error, os::{clock, machine}};\n\
                      // See crate::api.\n#[cfg(test)]\nmod tests {\n    use crate::api::Api;\n}";
        assert!(violations("shared/inbox.rs", source)?.is_empty());
        assert!(violations("peer/tests.rs", "use crate::api::Api;")?.is_empty());
        Ok(())
    }

    #[test]
    fn a_module_that_is_in_no_layer_is_an_error() {
        assert!(violations("helpers.rs", "").is_err());
    }
}
