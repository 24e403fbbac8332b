//! Checks that each journal entry has one row in its folder's index, and opens with its decision.

use super::Tree;

pub fn violations(tree: &Tree) -> Vec<String> {
    let mut violations = Vec::new();
    for (path, text) in tree.files().filter(|(path, _)| path.starts_with("journal/")) {
        let entry = path.strip_suffix(".md").and_then(|stem| stem.rsplit_once('/'));
        let Some((folder, entry)) = entry.filter(|&(_, entry)| entry != "README") else { continue };
        let index = format!("{folder}/README.md");
        let row = format!("\n| [{entry}]({entry}.md) |");
        match tree.text(&index).map_or(0, |rows| rows.matches(&row).count()) {
            0 => violations.push(format!("{path} has no row in {index}")),
            1 => {}
            rows => violations.push(format!("{path} has {rows} rows in {index}")),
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
    fn an_entry_with_two_rows_is_found() {
        let index = ("journal/README.md", "# Journal\n| [a](a.md) | Why? |\n| [a](a.md) | How? |");
        let tree = Tree::of(&[index, ("journal/a.md", "# A\n\n**Decision.** This.")]);
        assert_eq!(violations(&tree), ["journal/a.md has 2 rows in journal/README.md"]);
    }

    #[test]
    fn an_entry_with_no_row_or_no_decision_is_found() {
        let tree = Tree::of(&[
            (
                "journal/README.md",
                "# Journal\n| [a](a.md) | Why? |\n| [b](b.md) | How? |\nSee [c](c.md).",
            ),
            ("journal/a.md", "# A\n\n**Decision.** This."),
            ("journal/b.md", "# B\n\n## The problem"),
            ("journal/c.md", "# C\n\n**Decision.** That."),
            ("journal/runs/README.md", "# Runs\n| [d](d.md) | When? |"),
            ("journal/runs/a.md", "# A\n\n**Result.** This."),
            ("journal/runs/d.md", "# D\n\n**Result.** That."),
        ]);
        let expected = [
            "journal/b.md does not open with its decision, in bold",
            "journal/c.md has no row in journal/README.md",
            "journal/runs/a.md has no row in journal/runs/README.md",
        ];
        assert_eq!(violations(&tree), expected);
    }
}
