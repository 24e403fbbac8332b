//! Harm to a data directory. It knows no file format, only that the log's files end in `.wal`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use xshell::{Shell, cmd};

const ROOMY: &str = "size=50%";
const HEADER_BYTES_MAX: u64 = 4096;
const BALLAST: &str = "ballast";

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit,
    /// In the last thing that the log wrote, where it looks like a torn write.
    FlipLastBit,
    Truncate,
    Delete,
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
    match io::copy(&mut io::repeat(0), &mut File::create(dir.join(BALLAST))?) {
        Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn make_room(sh: &Shell, dir: &Path) -> Result<()> {
    cmd!(sh, "mount -t tmpfs -o remount,{ROOMY} none {dir}").quiet().run()?;
    Ok(sh.remove_path(dir.join(BALLAST))?)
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

/// Harms one file, most often of the log, and says what it did.
pub fn damage(dir: &Path, damage: Damage, rng: &mut impl Rng) -> Result<String> {
    let is_last = matches!(damage, Damage::FlipLastBit);
    let mut files = files(dir)?;
    if is_last || rng.random_ratio(2, 3) {
        files.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    }
    let path = match is_last {
        true => {
            files.iter().rfind(|path| written(path).is_ok_and(|bytes| bytes > HEADER_BYTES_MAX))
        }
        false => files.choose(rng),
    };
    let path = path.context("no file to damage")?;
    let written = written(path)?;
    let at = if is_last { written } else { rng.random_range(0..=written) };

    let file = File::options().read(true).write(true).open(path)?;
    match damage {
        Damage::FlipBit | Damage::FlipLastBit => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)?;
        }
        Damage::Truncate => file.set_len(at)?,
        Damage::Delete => fs::remove_file(path)?,
    }
    Ok(format!("{damage:?} {} at byte {at} of {written}", path.strip_prefix(dir)?.display()))
}

/// Where its last byte other than zero is. Files are made long before they are written, and harm
/// to zeroes proves little.
fn written(path: &Path) -> io::Result<u64> {
    Ok(fs::read(path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64)
}

/// Those with anything in them, in a fixed order.
fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(files(&path)?);
        } else if path.metadata()?.len() > 0 {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}
