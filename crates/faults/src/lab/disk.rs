//! Harm to a data directory. It knows no file format, only that the log is in `wal/`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use xshell::{Shell, cmd};

const ROOMY: &str = "size=50%";
const BALLAST: &str = "ballast";

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit,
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
    let among = if rng.random_ratio(2, 3) { dir.join("wal") } else { dir.into() };
    let files = files(&among)?;
    let path = files.choose(rng).context("no file to damage")?;
    // Files are made long before they are written, and harm to zeroes proves little.
    let written = fs::read(path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64;
    let from = if rng.random_ratio(1, 3) { written.saturating_sub(8192) } else { 0 };
    let at = rng.random_range(from..=written);

    let file = File::options().read(true).write(true).open(path)?;
    match damage {
        Damage::FlipBit => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], at)?;
        }
        Damage::Truncate => file.set_len(at)?,
        Damage::Delete => fs::remove_file(path)?,
    }
    Ok(format!("{damage:?} {} at byte {at} of {written}", path.strip_prefix(dir)?.display()))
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
