//! Tells a volume that is not mounted yet from an empty disk, where `/etc/fstab` names the volume.
//! See `journal/bugs/bug-031-two-late-volumes.md`.

use std::path::{Path, PathBuf};

/// These kinds of entry hold no earlier data. A container's image may list them, and mount none.
const NO_VOLUMES: [&str; 4] = ["tmpfs", "ramfs", "swap", "ignore"];

/// The mount point at or above `dir` that `/etc/fstab` lists, and on which nothing is mounted.
pub fn missing_volume(dir: &Path) -> Option<PathBuf> {
    let read = |path| Some(String::from_utf8_lossy(&std::fs::read(path).ok()?).into_owned());
    missing(&std::path::absolute(dir).ok()?, &read("/etc/fstab")?, &read("/proc/self/mounts")?)
}

/// Only the innermost mount point counts, since that decides where the files go.
fn missing(given: &Path, fstab: &str, mounts: &str) -> Option<PathBuf> {
    let resolve = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
    let dir = resolve(given);
    // No other path is resolved, since a look at a dead network mount never ends.
    let listed = mount_points(fstab).filter(|(_, kind)| !NO_VOLUMES.contains(kind));
    let listed = listed.map(|(it, _)| if given.starts_with(&it) { resolve(&it) } else { it });
    let wanted = listed.filter(|it| dir.starts_with(it)).max()?;
    let is_mounted = |(it, _): (PathBuf, _)| dir.starts_with(&it) && it.starts_with(&wanted);
    (wanted.parent().is_some() && !mount_points(mounts).any(is_mounted)).then_some(wanted)
}

/// The second and third columns, but for the lines of volumes that are mounted only by hand.
fn mount_points(table: &str) -> impl Iterator<Item = (PathBuf, &str)> {
    table.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [source, ..] if source.starts_with('#') => None,
        [_, _, _, options, ..] if options.split(',').any(|it| it == "noauto") => None,
        [_, point, kind, ..] => Some((point.replace(r"\040", " ").into(), kind)),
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

    #[test]
    fn an_entry_that_can_hold_no_data_holds_up_no_node() {
        for entry in ["tmpfs /scratch tmpfs defaults 0 0", "/dev/sdb /scratch ignore defaults"] {
            assert_eq!(missing("/scratch/kore".as_ref(), entry, "overlay / overlay rw 0 0"), None);
        }
    }

    #[test]
    fn a_mount_point_may_be_a_symbolic_link() {
        let parent = tempfile::tempdir().unwrap();
        let [link, real] =
            ["data", "real"].map(|it| parent.path().canonicalize().unwrap().join(it));
        std::fs::create_dir_all(real.join("kore")).unwrap();
        std::os::unix::fs::symlink(&real, &link).unwrap();
        let entry = |point: &Path| format!("/dev/sdb {} xfs rw 0 0", point.display());
        for listed in [&link, &real] {
            assert_eq!(missing(&link.join("kore"), &entry(listed), ""), Some(real.clone()));
            assert_eq!(missing(&link.join("kore"), &entry(listed), &entry(&real)), None);
        }
    }
}
