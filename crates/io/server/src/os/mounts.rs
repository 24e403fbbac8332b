//! Tells a volume that is not mounted yet from an empty disk, where `/etc/fstab` names the volume,
//! or peers remember it. See `journal/bug-031-two-late-volumes.md`.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// These kinds of entry hold no earlier data. A container's image may list them, and mount none.
const NO_VOLUMES: [&str; 4] = ["tmpfs", "ramfs", "swap", "ignore"];

/// Where a directory lies. A volume on `/data` makes `/data/kore` its `/kore`. Without the volume,
/// that path leads to `/data/kore` of the file system beneath. A container's bind mount shows the
/// same difference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryPaths {
    pub absolute: String,
    in_file_system: String,
}

impl DirectoryPaths {
    pub fn read(dir: &Path) -> Option<Self> {
        Self::parse(&dir.canonicalize().ok()?, &read("/proc/self/mountinfo")?)
    }

    pub fn is_on_volume(&self) -> bool {
        Path::new(&self.absolute) != Path::new(&self.in_file_system)
    }

    /// Whether this is what the path of `former` leads to while its volume is not mounted.
    pub fn lies_beneath(&self, former: &Self) -> bool {
        let (ours, theirs) = (Path::new(&self.in_file_system), Path::new(&former.in_file_system));
        self.absolute == former.absolute
            && ours != theirs
            && ours.ends_with(theirs.strip_prefix("/").unwrap_or(theirs))
    }

    /// The fourth and fifth columns say which part of a file system is mounted, and where.
    fn parse(dir: &Path, mountinfo: &str) -> Option<Self> {
        let mounts = mountinfo.lines().filter_map(|line| {
            let mut paths = line.split(' ').skip(3).map(unescape);
            paths.next().zip(paths.next()).filter(|(_, point)| dir.starts_with(point))
        });
        let (root, point) = mounts.max_by_key(|(_, point)| point.components().count())?;
        let inner = root.join(dir.strip_prefix(point).ok()?);
        Some(Self { absolute: dir.to_str()?.into(), in_file_system: inner.to_str()?.into() })
    }
}

fn read(path: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&std::fs::read(path).ok()?).into_owned())
}

fn unescape(path: &str) -> PathBuf {
    path.replace(r"\040", " ").into()
}

/// The mount point at or above `dir` that `/etc/fstab` lists, and on which nothing is mounted.
pub fn missing_volume(dir: &Path) -> Option<PathBuf> {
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
        [_, point, kind, ..] => Some((unescape(point), kind)),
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
    fn a_directory_lies_beneath_a_volume_only_if_that_is_not_mounted() {
        let at = |dir: &str, mount: &str| {
            let table = format!("2 1 8:2 {mount} rw - xfs b rw\n1 0 8:1 / / rw - ext4 a rw");
            DirectoryPaths::parse(dir.as_ref(), &table).unwrap()
        };
        for dir in ["/my data", "/my data/kore"] {
            let (mounted, bare) = (at(dir, r"/ /my\040data"), at(dir, "/ /other"));
            assert!(mounted.is_on_volume() && !bare.is_on_volume());
            assert!(bare.lies_beneath(&mounted));
            assert!(!mounted.lies_beneath(&mounted) && !mounted.lies_beneath(&bare));
            assert!(
                !at("/spare/kore", "/ /other").lies_beneath(&mounted),
                "it was moved on purpose"
            );
        }
        // A container has its host's directory bound to the same path either way.
        let bound = |root| at("/data", &format!("{root} /data"));
        assert!(bound("/mnt/disk/kore").lies_beneath(&bound("/kore")));
        assert!(!bound("/volumes/new/_data").lies_beneath(&bound("/volumes/old/_data")));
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
