//! A golden file, and the rule that says which version a change to it needs.
//!
//! - A line that is only added is a new variant, field or type. An earlier release never meets it, if
//!   it comes with a new cluster version.
//! - A line that changes or goes means that old bytes would be misread. On disk, keep the old layout
//!   as a frozen type. The peer protocol's version rises with the cluster version.

use std::collections::BTreeSet;
use std::fmt;

/// The layouts of one format, and the versions under which they were recorded.
#[derive(Clone, Debug, PartialEq)]
pub struct Golden {
    pub format: u32,
    pub cluster_version: u32,
    pub lines: BTreeSet<String>,
}

impl Golden {
    pub fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let mut number = |label| lines.next()?.strip_prefix(label)?.parse().ok();
        let (format, cluster_version) = (number("format ")?, number("cluster version ")?);
        Some(Self { format, cluster_version, lines: lines.map(String::from).collect() })
    }

    /// The lines that differ, marked as in a patch.
    pub fn changes_since(&self, old: &Self) -> String {
        let removed = old.lines.difference(&self.lines).map(|line| format!("- {line}\n"));
        let added = self.lines.difference(&old.lines).map(|line| format!("+ {line}\n"));
        removed.chain(added).collect()
    }

    /// Says which version must be raised before this may replace `old`. `constant` names the format's.
    pub fn check_versions(&self, old: &Self, constant: &str) -> Result<(), String> {
        if self.format < old.format || self.cluster_version < old.cluster_version {
            Err("a version must not fall".into())
        } else if self.format > old.format || self.lines == old.lines {
            Ok(())
        } else if !self.lines.is_superset(&old.lines) {
            Err(format!("a layout has changed: use a new variant instead, or raise {constant}"))
        } else if self.cluster_version == old.cluster_version {
            Err("something is new: raise ClusterVersion::latest".into())
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Golden {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "# Written by `cargo xtask formats`. See CONTRIBUTING.md.")?;
        writeln!(f, "format {}\ncluster version {}\n", self.format, self.cluster_version)?;
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn golden(format: u32, cluster_version: u32, lines: &[&str]) -> Golden {
        Golden { format, cluster_version, lines: lines.iter().map(|&it| it.into()).collect() }
    }

    #[test]
    fn an_addition_needs_a_cluster_version_and_a_change_needs_a_format() {
        let is_allowed = |new: Golden| new.check_versions(&golden(4, 2, &["A #00 B"]), "").is_ok();
        assert!(is_allowed(golden(4, 2, &["A #00 B"])));
        assert!(!is_allowed(golden(4, 2, &["A #00 B", "A #01 C"])));
        assert!(is_allowed(golden(4, 3, &["A #00 B", "A #01 C"])));
        assert!(!is_allowed(golden(4, 3, &["A #00 C", "A #01 B"])));
        assert!(is_allowed(golden(5, 2, &["A #00 C", "A #01 B"])));
        assert!(!is_allowed(golden(3, 2, &["A #00 B"])));
    }
}
