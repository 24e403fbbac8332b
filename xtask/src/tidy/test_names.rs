//! Checks that no test's name continues that of the test above it. A failure shows the name alone.

use super::Tree;

/// A name that begins with one of these has its subject, or half its claim, somewhere else.
const CONTINUATIONS: [&str; 18] = [
    "also", "and", "but", "even", "it", "its", "neither", "nor", "or", "so", "such", "that",
    "their", "then", "they", "though", "unless", "yet",
];

pub fn violations(tree: &Tree) -> Vec<String> {
    let mut violations = Vec::new();
    for (file, text) in tree.files().filter(|(file, _)| file.ends_with(".rs")) {
        for name in test_names(text) {
            if let Some(word) = name.split('_').next().filter(|it| CONTINUATIONS.contains(it)) {
                violations.push(format!("{file}: `{name}` begins with \"{word}\": say what holds"));
            }
        }
    }
    violations
}

fn test_names(source: &str) -> impl Iterator<Item = &str> {
    let mut is_test = false;
    source.lines().map(str::trim_start).filter_map(move |line| {
        is_test |= line == "#[test]" || line.starts_with("#[tokio::test");
        let name = line.trim_start_matches("async ").strip_prefix("fn ")?.split('(').next()?;
        std::mem::take(&mut is_test).then_some(name)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn planted(source: &str) -> Vec<String> {
        violations(&Tree::of(&[("a.rs", source)]))
    }

    #[test]
    fn a_name_that_continues_another_is_found() {
        let expected = ["a.rs: `nor_does_b` begins with \"nor\": say what holds"];
        assert_eq!(planted("#[test]\n#[should_panic]\nfn nor_does_b() {}"), expected);
        assert_eq!(planted("    #[tokio::test]\n    async fn nor_does_b() {}"), expected);
    }

    #[test]
    fn whole_claims_and_functions_that_are_no_tests_pass() {
        assert!(planted("#[test]\nfn some_nodes_vote() {}\nfn even_out() {}").is_empty());
    }
}
