//! Tells a volume that is not mounted yet from an empty disk, where `/etc/fstab` names the volume.
//! See `journal/bug-031-two-late-volumes.md`.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// The mount point at or above `dir` that `/etc/fstab` lists, and on which nothing is mounted.
pub fn missing_volume(dir: &Path) -> Option<PathBuf> {
    let (fstab, mounts) = (read_to_string("/etc/fstab"), read_to_string("/proc/self/mounts"));
    missing(&dir.canonicalize().ok()?, &fstab.ok()?, &mounts.ok()?)
}

/// Only the innermost mount point counts, since that decides where the files go.
fn missing(dir: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let innermost = |table| mount_points(table).filter(|it| dir.starts_with(it)).max();
    innermost(fstab)
        .filter(|wanted| wanted.parent().is_some() && Some(wanted) > innermost(mounts).as_ref())
}

/// The second column, but for the lines of volumes that are mounted only by hand.
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    table.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [source, ..] if source.starts_with('#') => None,
        [_, _, _, options, ..] if options.split(',').any(|it| it == "noauto") => None,
        [_, point, _, ..] => Some(point.replace(r"\040", " ").into()),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_missing_if_the_directory_would_lie_on_it() {
        let fstab = "# /dev/sdz /var ext4 defaults 0 0\n/dev/sda / ext4 defaults 0 1\n\
                     /dev/sdb /var/lib/kore/ xfs nofail 0 2\n/dev/sdc /spare xfs rw,noauto 0 0\n\
                     /dev/sdd none swap sw 0 0\n/dev/sde /my\\040disk xfs";
        let missing = |dir: &str, mounts| missing(dir.as_ref(), fstab, mounts);
        let root = "/dev/sda / ext4 rw 0 0";
        for dir in ["/var/lib/kore", "/var/lib/kore/data"] {
            assert_eq!(missing(dir, root), Some("/var/lib/kore".into()));
            assert_eq!(missing(dir, "/dev/sdb /var/lib/kore xfs rw 0 0"), None);
        }
        assert_eq!(missing("/my disk/kore", root), Some("/my disk".into()));
        assert_eq!(missing("/var/lib/kore/data", "/dev/sdf /var/lib/kore/data xfs rw 0 0"), None);
        for dir in ["/var/lib/kore2", "/spare/kore", "/home"] {
            assert_eq!(missing(dir, root).or(missing(dir, "")), None);
        }
    }
}
