//! Reads the fenced code blocks of `docs/` and of the pages beside the code. The build script uses
//! this file too.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};

/// The pages outside `docs/`.
pub const OTHER_PAGES: [&str; 14] = [
    "CHANGELOG.md",
    "CONTRIBUTING.md",
    "README.md",
    "compare/README.md",
    "crates/README.md",
    "crates/core/commit/README.md",
    "crates/io/storage/README.md",
    "crates/testing/faults/README.md",
    "crates/testing/fuzz/README.md",
    "crates/testing/kafka-clients/README.md",
    "crates/testing/sim/README.md",
    "crates/tools/bench/README.md",
    "proto/README.md",
    "xtask/fleet/README.md",
];

/// One fenced code block.
#[derive(Clone, Debug)]
pub struct Block {
    /// The page's path from the repository's root.
    pub page: String,
    pub line: usize,
    pub language: String,
    pub code: String,
    /// The code of a `<!-- setup: ... -->` comment before the block, which readers do not see.
    pub setup: String,
}

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

/// Returns every block, in the order of its page.
pub fn blocks() -> Vec<Block> {
    let docs = fs::read_dir(root().join("docs")).expect("the repository has docs");
    let names =
        docs.map(|entry| format!("docs/{}", entry.expect("it is readable").file_name().display()));
    let mut pages: Vec<_> = names.filter(|name| name.ends_with(".md")).collect();
    pages.extend(OTHER_PAGES.map(String::from));
    pages.sort();
    let read =
        |page: &String| parse(page, &fs::read_to_string(root().join(page)).expect("it is text"));
    pages.iter().flat_map(read).collect()
}

pub fn parse(page: &str, text: &str) -> Vec<Block> {
    let (mut blocks, mut setup, mut lines) = (Vec::new(), String::new(), (1..).zip(text.lines()));
    while let Some((line, text)) = lines.next() {
        let indent = &text[..text.len() - text.trim_start().len()];
        if let Some(code) = text.trim().strip_prefix("<!-- setup:") {
            setup += code.strip_suffix("-->").expect("a setup comment has one line").trim();
            setup += "\n";
        } else if let Some(language) = text.trim().strip_prefix("```") {
            let body = lines.by_ref().map(|(_, text)| text).take_while(|text| text.trim() != "```");
            let code = body
                .map(|text| format!("{}\n", text.strip_prefix(indent).unwrap_or(text)))
                .collect();
            let setup = std::mem::take(&mut setup);
            blocks.push(Block { page: page.into(), line, language: language.into(), code, setup });
        }
    }
    blocks
}

impl Block {
    /// Whether its first line is a comment that tells the reader that no test covers it.
    pub fn is_marked_untested(&self) -> bool {
        self.code.trim_start_matches(['#', '/', '-', ' ']).starts_with("Untested: ")
    }

    /// The source file that the block says it quotes, in a first line such as `// From PATH`.
    pub fn quoted_file(&self) -> Option<&str> {
        self.code
            .lines()
            .next()?
            .trim_start_matches(['#', '/', ' '])
            .strip_prefix("From ")
            .filter(|it| !it.contains(' '))
    }
}

impl fmt::Display for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.page, self.line)
    }
}
