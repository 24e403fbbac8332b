//! Checks that the Java library's copy of the protos, by which it builds alone, is up to date.

use super::Tree;

const ORIGINALS: &str = "proto/kore/";
const COPIES: &str = "sdk/java/src/main/proto/kore/";

pub fn violations(tree: &Tree) -> Vec<String> {
    let under = |folder: &'static str| {
        tree.files().filter_map(move |(path, text)| Some((path.strip_prefix(folder)?, text)))
    };
    let advice = || format!("{COPIES} is stale: run `rm -r {COPIES}; cp -r {ORIGINALS} {COPIES}`");
    Vec::from_iter(under(ORIGINALS).ne(under(COPIES)).then(advice))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_differs_or_is_missing_is_found() {
        let (original, copy) =
            (("proto/kore/a.proto", "new"), "sdk/java/src/main/proto/kore/a.proto");
        assert!(violations(&Tree::of(&[original, (copy, "new")])).is_empty());
        assert_eq!(violations(&Tree::of(&[original, (copy, "old")])).len(), 1);
        assert_eq!(violations(&Tree::of(&[original])).len(), 1);
    }
}
