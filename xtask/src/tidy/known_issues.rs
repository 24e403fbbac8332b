//! Checks that each known issue has a test that is expected to fail, and the other way round.
//! See "Open bugs" in `CONTRIBUTING.md`.

use std::collections::BTreeSet;

use super::Tree;

const PAGE: &str = "docs/known-issues.md";
const MARK: &str = "#[should_panic(expected = \"known issue ";
const PYTHON_MARK: &str = "@pytest.mark.xfail(reason=\"known issue ";

pub fn violations(tree: &Tree) -> Vec<String> {
    let listed = numbers_after("| [", tree.text(PAGE).unwrap_or_default());
    let marked_in = |extension: &'static str, mark: &'static str| {
        let sources = tree.files().filter(move |(path, _)| path.ends_with(extension));
        sources.flat_map(move |(_, text)| numbers_after(mark, text))
    };
    let marked: BTreeSet<u32> =
        marked_in(".rs", MARK).chain(marked_in(".py", PYTHON_MARK)).collect();

    let untested = listed.difference(&marked);
    let untested =
        untested.map(|bug| format!("known issue {bug} has no test that is expected to fail"));
    let unlisted = marked.difference(&listed);
    let unlisted = unlisted.map(|bug| format!("known issue {bug} has no row in {PAGE}"));
    untested.chain(unlisted).collect()
}

/// The number that follows the prefix, in each line that starts with it.
fn numbers_after(prefix: &str, text: &str) -> BTreeSet<u32> {
    let rests = text.lines().filter_map(|line| line.trim_start().strip_prefix(prefix));
    rests
        .filter_map(|rest| rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_with_no_test_and_a_test_with_no_row_are_found() {
        let page = "# Known issues\n| bug |\n| [1](a.md) | a |\n| [2](b.md) | b |";
        let tests = format!("{MARK}2\")]\n    {MARK}3\")]");
        let tree = Tree::of(&[(PAGE, page), ("crates/a/tests/b.rs", &tests)]);
        let expected = [
            "known issue 1 has no test that is expected to fail",
            "known issue 3 has no row in docs/known-issues.md",
        ];
        assert_eq!(violations(&tree), expected);
    }

    #[test]
    fn a_page_with_no_rows_passes_only_if_no_test_is_expected_to_fail() {
        let (page, test) = ((PAGE, "# Known issues\n\nNone."), format!("{MARK}3\")]"));
        assert!(violations(&Tree::of(&[page])).is_empty());
        assert_eq!(violations(&Tree::of(&[page, ("crates/a/tests/b.rs", &test)])).len(), 1);
    }
}
