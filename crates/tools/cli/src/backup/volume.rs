//! Keeps a backup off a bare mount point, where the volume would hide it later.
//!
//! Nothing in such a directory tells it from a new location, so this goes by `/etc/fstab`.

use std::fs;
use std::path::{Path, PathBuf};

use crate::failure::{Failure, Kind};

/// Fails if the directory belongs on a volume that is not mounted. It need not exist.
pub fn require_mounted(dir: &Path) -> Result<(), Failure> {
    let (Ok(expected), Ok(mounted)) =
        (fs::read_to_string("/etc/fstab"), fs::read_to_string("/proc/self/mounts"))
    else {
        return Ok(());
    };
    match missing_volume(&std::path::absolute(dir)?, &expected, &mounted) {
        None => Ok(()),
        Some(point) => {
            let why =
                format!("/etc/fstab has a volume at {}, which is not mounted", point.display());
            Err(Failure::new(Kind::Failed, why).advise("Nothing was written. Mount it first."))
        }
    }
}

fn missing_volume(dir: &Path, expected: &str, mounted: &str) -> Option<PathBuf> {
    let dir = resolve(dir)?;
    let is_above = |point: &PathBuf| dir.starts_with(point);
    let on = mount_points(mounted).filter(is_above).max()?;
    let mut expected = mount_points(expected).filter_map(|it| resolve(&it));
    expected.find(|it| is_above(it) && *it > on)
}

/// Follows the links in as much of the path as exists. A mount point may be made only at the mount.
fn resolve(path: &Path) -> Option<PathBuf> {
    path.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)))
}

fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    let entries = table.lines().filter(|it| !it.trim_start().starts_with('#'));
    let points = entries.filter_map(|it| it.split_whitespace().nth(1));
    points.filter(|it| it.starts_with('/')).map(|it| it.replace("\\040", " ").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_directory_beneath_a_listed_volume_that_is_not_mounted_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let point = root.path().canonicalize().unwrap().join("my backups");
        fs::create_dir(&point).unwrap();
        std::os::unix::fs::symlink(&point, root.path().join("link")).unwrap();
        let bare = "/dev/a / ext4 rw 0 0\n/dev/c none swap sw 0 0\n";
        let entry =
            format!("/dev/b {}/ xfs rw 0 0\n", point.to_str().unwrap().replace(' ', "\\040"));
        let (both, commented) = (&format!("{bare}{entry}"), &format!("{bare}#{entry}"));
        let missing =
            |dir, expected, mounted| missing_volume(&root.path().join(dir), expected, mounted);
        assert_eq!(missing("my backups/kore", both, bare).as_ref(), Some(&point));
        assert_eq!(missing("link", both, bare).as_ref(), Some(&point));
        assert_eq!(missing("link/kore", both, both), None);
        assert_eq!(missing("link/kore", commented, bare), None);
        assert_eq!(missing("my backups 2", both, bare), None);
        fs::remove_dir(&point).unwrap();
        assert_eq!(missing("my backups/kore", both, bare).as_ref(), Some(&point));
        assert_eq!(missing("my backups 2", both, bare), None);
    }
}
