//! Checks that each journal entry has a row in the index, and opens with its decision.

use super::Tree;

const INDEX: &str = "journal/README.md";

pub fn violations(tree: &Tree) -> Vec<String> {
    let index = tree.text(INDEX).unwrap_or_default();
    let mut violations = Vec::new();
    for (path, text) in tree.files().filter(|&(path, _)| path != INDEX) {
        let entry = path.strip_prefix("journal/").and_then(|file| file.strip_suffix(".md"));
        let Some(entry) = entry else { continue };
        if !index.contains(&format!("\n| [{entry}]({entry}.md) |")) {
            violations.push(format!("{path} has no row in {INDEX}"));
        }
        let mut paragraphs = text.split("\n\n").skip(1);
        if !paragraphs.next().is_some_and(is_decision) {
            violations.push(format!("{path} does not open with its decision, in bold"));
        }
    }
    violations
}

fn is_decision(paragraph: &str) -> bool {
    paragraph.starts_with("**") || paragraph.starts_with("## The decision")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_with_no_row_or_no_decision_is_found() {
        let tree = Tree::of(&[
            (INDEX, "# Journal\n| [a](a.md) | Why? |\n| [b](b.md) | How? |\nSee [c](c.md)."),
            ("journal/a.md", "# A\n\n**Decision.** This."),
            ("journal/b.md", "# B\n\n## The problem"),
            ("journal/c.md", "# C\n\n**Decision.** That."),
        ]);
        let expected = [
            "journal/b.md does not open with its decision, in bold",
            "journal/c.md has no row in journal/README.md",
        ];
        assert_eq!(violations(&tree), expected);
    }
}
