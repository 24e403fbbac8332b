//! Checks that the links and paths in the docs lead somewhere.
//!
//! A link must name a file or directory, and its fragment a heading. A path in backticks, in
//! Markdown or in a Rust comment, may leave out its first directories, as `node/src/io.rs` does.

use super::Tree;

const SOURCE_EXTENSIONS: [&str; 5] = [".rs", ".md", ".toml", ".proto", ".go"];

pub fn violations(tree: &Tree) -> Vec<String> {
    let mut violations = Vec::new();
    for (file, text) in tree.files() {
        let is_markdown = file.ends_with(".md");
        let is_comment = |line: &str| file.ends_with(".rs") && line.trim_start().starts_with("//");
        for (number, line) in (1..).zip(text.lines()) {
            let links = links(line).filter(|link| is_markdown && !is_valid_link(tree, file, link));
            let is_prose = is_markdown || is_comment(line);
            let paths = paths(line).filter(|path| is_prose && !ends_some_path(tree, path));
            let describe = |target| format!("{file}:{number}: `{target}` does not exist");
            violations.extend(links.chain(paths).map(describe));
        }
    }
    violations
}

/// The targets of a line's links, except those to other sites.
fn links(line: &str) -> impl Iterator<Item = &str> {
    let targets = line.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    targets.filter(|target| !target.contains("://"))
}

/// The spans in backticks that look like the path of a source file.
fn paths(line: &str) -> impl Iterator<Item = &str> {
    line.split('`').skip(1).step_by(2).filter(|span| {
        let is_plain = span.chars().all(|c| c.is_alphanumeric() || "/._-".contains(c));
        let is_source = SOURCE_EXTENSIONS.iter().any(|extension| span.ends_with(extension));
        is_plain && span.contains('/') && (is_source || span.starts_with("crates/"))
    })
}

fn ends_some_path(tree: &Tree, path: &str) -> bool {
    let path = format!("/{}/", path.trim_start_matches("../").trim_end_matches('/'));
    tree.files().any(|(file, _)| format!("/{file}/").contains(&path))
}

fn is_valid_link(tree: &Tree, from: &str, link: &str) -> bool {
    let (relative, fragment) = link.split_once('#').unwrap_or((link, ""));
    let mut segments: Vec<_> = from.split('/').collect();
    if !relative.is_empty() {
        segments.pop();
    }
    for segment in relative.split('/') {
        match segment {
            "" | "." => {}
            ".." if segments.pop().is_some() => {}
            name => segments.push(name),
        }
    }
    let path = segments.join("/");
    match tree.text(&path) {
        Some(text) => fragment.is_empty() || fragments(text).any(|heading| heading == fragment),
        None => tree.files().any(|(file, _)| file.starts_with(&format!("{path}/"))),
    }
}

/// The fragment that links to each heading, as GitHub makes it.
fn fragments(markdown: &str) -> impl Iterator<Item = String> {
    markdown.lines().filter(|line| line.starts_with('#')).map(|heading| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|&c| c.is_alphanumeric() || "-_".contains(c)).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn planted(file: &str, text: &str) -> Vec<String> {
        let guide = ("docs/guide.md", "# Guide\n\n## A node's `--flags`");
        violations(&Tree::of(&[guide, ("crates/core/node/src/io.rs", ""), (file, text)]))
    }

    #[test]
    fn a_path_that_exists_is_no_violation() {
        let text = "# Top\n[a](guide.md#a-nodes---flags) [b](../crates/core) [c](#top) \
                    [d](https://example.com) `node/src/io.rs` `crates/core/node` `order/42`";
        assert_eq!(planted("docs/new.md", text), [""; 0]);
    }

    #[test]
    fn a_missing_file_or_heading_is_found() {
        for text in ["[a](gone.md)", "[a](guide.md#gone)", "[a](../guide.md)", "`ode/src/io.rs`"] {
            assert_eq!(planted("docs/new.md", text).len(), 1, "{text}");
        }
        let expected = ["crates/a.rs:2: `journal/gone.md` does not exist"];
        assert_eq!(planted("crates/a.rs", "\n//! See `journal/gone.md`."), expected);
    }
}
