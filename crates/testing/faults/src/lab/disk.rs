//! Damages a data directory. It knows no file format, only that the log's files end in `.wal`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kore_disk_faults::BadSectors;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use xshell::{Shell, cmd};

const ROOMY: &str = "size=50%";
const FILLER: &str = "filler";

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit,
    Truncate,
    Delete,
    /// Reads of one page fail.
    BadSector,
}

/// Gives the directory a file system of its own, which can be filled.
pub fn mount(sh: &Shell, dir: &Path) -> Result<()> {
    sh.create_dir(dir)?;
    Ok(cmd!(sh, "mount -t tmpfs -o {ROOMY} none {dir}").quiet().run()?)
}

/// Shrinks the file system to little more than it holds, and takes up the rest.
pub fn fill(sh: &Shell, dir: &Path) -> Result<()> {
    let usage = rustix::fs::statvfs(dir)?;
    let size = ((usage.f_blocks - usage.f_bfree) * usage.f_frsize + (128 << 20)).to_string();
    cmd!(sh, "mount -t tmpfs -o remount,size={size} none {dir}").quiet().run()?;
    match io::copy(&mut io::repeat(0), &mut File::create(dir.join(FILLER))?) {
        Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
        _ => Ok(()),
    }
}

/// Shrinks the file system until it has this much free, besides the twentieth that a node keeps.
pub fn shrink(sh: &Shell, dir: &Path, free_bytes: u64) -> Result<()> {
    let usage = rustix::fs::statvfs(dir)?;
    let used = (usage.f_blocks - usage.f_bfree) * usage.f_frsize;
    let size = ((used + free_bytes) / 19 * 20).to_string();
    Ok(cmd!(sh, "mount -t tmpfs -o remount,size={size} none {dir}").quiet().run()?)
}

pub fn grow(sh: &Shell, dir: &Path) -> Result<()> {
    Ok(cmd!(sh, "mount -t tmpfs -o remount,{ROOMY} none {dir}").quiet().run()?)
}

pub fn make_room(sh: &Shell, dir: &Path) -> Result<()> {
    grow(sh, dir)?;
    Ok(sh.remove_path(dir.join(FILLER))?)
}

/// Leaves the directory itself, which may be a mount point.
pub fn empty(sh: &Shell, dir: &Path) -> Result<()> {
    sh.create_dir(dir)?;
    Ok(sh.read_dir(dir)?.into_iter().try_for_each(|path| sh.remove_path(path))?)
}

pub fn copy(sh: &Shell, from: &Path, to: &Path) -> Result<()> {
    empty(sh, to)?;
    Ok(cmd!(sh, "cp -a {from}/. {to}").quiet().run()?)
}

/// Harms one file, of any kind alike, and says what it did. Bad sectors come in numbers, so one
/// file of each kind gets one.
pub fn damage(
    dir: &Path,
    damage: Damage,
    bad_sectors: &mut BadSectors,
    rng: &mut impl Rng,
) -> Result<String> {
    let files = files(dir)?;
    let mut kinds: BTreeSet<_> = files.iter().map(|path| kind(path)).collect();
    if !matches!(damage, Damage::BadSector) {
        kinds = [kinds.into_iter().choose(rng).context("no file to damage")?].into();
    }
    let mut places = Vec::new();
    for chosen in kinds {
        let of_kind: Vec<_> = files.iter().filter(|path| kind(path) == chosen).collect();
        let path = of_kind.choose(rng).expect("each kind has a file");
        // Files are made long before they are written, and harm to zeroes proves little.
        let written = last_change(&[], &fs::read(path)?);
        let at = rng.random_range(0..=written);
        match damage {
            Damage::FlipBit => flip(path, at, rng)?,
            Damage::Truncate => File::options().write(true).open(path)?.set_len(at)?,
            Damage::Delete => fs::remove_file(path)?,
            Damage::BadSector => bad_sectors.add(path, at)?,
        }
        places.push(format!("{} at byte {at} of {written}", path.strip_prefix(dir)?.display()));
    }
    Ok(format!("{damage:?} {}", places.join(", ")))
}

/// The log's newest files at one moment. They are made ahead of need and reused, so only a second
/// look tells where among them the log ends.
pub struct LogEnd(BTreeMap<PathBuf, Vec<u8>>);

impl LogEnd {
    /// More than the node makes ahead of need.
    const FILES: usize = 8;

    pub fn look(dir: &Path) -> Result<Self> {
        let newest = files(&dir.join("wal"))?.into_iter().filter(|path| is_log(path)).rev();
        // A node that runs may recycle a file meanwhile.
        let read = |path: PathBuf| fs::read(&path).ok().map(|bytes| (path, bytes));
        Ok(Self(newest.take(Self::FILES).filter_map(read).collect()))
    }

    pub fn put_back(self) -> Result<()> {
        let mut kept = self.0.into_iter().filter(|(path, _)| path.exists());
        Ok(kept.try_for_each(|(path, bytes)| fs::write(path, bytes))?)
    }

    /// The last byte that was written since `earlier`, if any was.
    pub fn written_since(self, earlier: &Self) -> Option<(PathBuf, u64)> {
        self.0.into_iter().rev().find_map(|(path, bytes)| {
            let before = earlier.0.get(&path).filter(|&before| *before != bytes)?;
            Some((path, last_change(before, &bytes)))
        })
    }
}

pub fn is_log(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "wal")
}

/// The log is one kind, and each directory's other files are another.
fn kind(path: &Path) -> (Option<PathBuf>, bool) {
    (path.parent().map(Path::to_owned), is_log(path))
}

/// Where `after` last differs from `before`, which is taken to go on in zeroes.
fn last_change(before: &[u8], after: &[u8]) -> u64 {
    (0..after.len()).rfind(|&at| after[at] != before.get(at).copied().unwrap_or(0)).unwrap_or(0)
        as u64
}

pub fn flip(path: &Path, at: u64, rng: &mut impl Rng) -> io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, at)?;
    file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)
}

/// Those with anything in them, in a fixed order.
fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(files(&path)?);
        } else if path.metadata().is_ok_and(|file| file.len() > 0) {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}
