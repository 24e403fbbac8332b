//! Checks that no name, comment or page uses a word that Kore has retired.
//!
//! The journal is exempt, because it is a record.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

use super::Tree;

const LIST: &str = "xtask/retired-words.toml";
const EXEMPT: [&str; 3] = ["journal/", LIST, "xtask/src/tidy/retired_words.rs"];
/// Other projects' names are in these.
const FOREIGN_FILES: [&str; 2] = ["Cargo.lock", "go.sum"];

pub fn violations(tree: &Tree) -> Result<Vec<String>> {
    let list = tree.text(LIST).with_context(|| format!("{LIST} is missing"))?;
    let list: BTreeMap<String, String> = toml::from_str(list)?;
    let mut retired = BTreeMap::new();
    for (word, instead) in &list {
        retired.extend(inflections(word).map(|form| (form, instead)));
    }

    let mut violations = Vec::new();
    for (file, text) in tree.files().filter(|(file, _)| !is_exempt(file)) {
        // Line 0 is the file's own name.
        for (number, line) in [file].into_iter().chain(text.lines()).enumerate() {
            // A format keeps its old names.
            let words = words(line.split("serde(rename").next().unwrap_or_default());
            let pairs = words.windows(2).map(|pair| pair.join(" "));
            for word in pairs.chain(words.iter().cloned()) {
                if let Some(instead) = retired.get(&word) {
                    violations.push(format!("{file}:{number}: for \"{word}\", say {instead}"));
                }
            }
        }
    }
    Ok(violations)
}

fn is_exempt(file: &str) -> bool {
    EXEMPT.iter().any(|prefix| file.starts_with(prefix))
        || FOREIGN_FILES.iter().any(|name| file.ends_with(name))
}

/// The regular forms of a word, among some that are no words at all and so do no harm.
fn inflections(word: &str) -> impl Iterator<Item = String> {
    let doubled = format!("{word}{}", word.chars().last().unwrap_or_default());
    let stems = [word.trim_end_matches('e').to_owned(), doubled];
    let suffixed = stems.into_iter().flat_map(|stem| ["ed", "ing"].map(|end| stem.clone() + end));
    ["", "s", "es"].map(|end| format!("{word}{end}")).into_iter().chain(suffixed)
}

/// A line's words in lower case, with `snake_case` and `CamelCase` taken apart. The names of
/// journal entries are left out, since those keep their old words.
fn words(line: &str) -> Vec<String> {
    let mut spaced = String::new();
    for token in line.split_whitespace().filter(|token| !token.contains("journal/")) {
        let mut previous = ' ';
        for c in [' '].into_iter().chain(token.chars()) {
            if c.is_uppercase() && previous.is_lowercase() {
                spaced.push(' ');
            }
            spaced.push(c.to_ascii_lowercase());
            previous = c;
        }
    }
    let words = spaced.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn planted(file: &str, text: &str) -> Vec<String> {
        let list = (LIST, include_str!("../../retired-words.toml"));
        violations(&Tree::of(&[list, (file, text)])).unwrap()
    }

    #[test]
    fn a_retired_word_is_found_in_any_form() {
        let expected = ["crates/a.rs:2: for \"roster\", say membership"];
        assert_eq!(planted("crates/a.rs", "\nlet new_roster = 1;"), expected);
        for text in ["struct RollCall;", "const HEIRS: u8", "// It is ceding.", "It napped."] {
            assert_eq!(planted("docs/a.md", text).len(), 1, "{text}");
        }
        assert_eq!(planted("crates/steward.rs", "").len(), 1);
    }

    #[test]
    fn parts_of_words_and_the_journal_pass() {
        assert!(planted("crates/a.rs", "// Their snapshot. See `journal/ceding.md`.").is_empty());
        assert!(planted("crates/a.rs", "#[serde(rename = 'minted')]").is_empty());
        assert!(planted("journal/a.md", "The steward has a roster.").is_empty());
    }
}
