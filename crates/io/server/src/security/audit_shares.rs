//! Keeps each user's latest entries when the oldest audit file is rotated away.
//!
//! They go to one more file, of a bounded size. When that is full, those who have the most in it
//! lose their oldest entries. So a flood pushes out only its own user's.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// The one field of an entry that matters here.
#[derive(serde::Deserialize)]
struct Author {
    user: String,
}

/// Adds the entries of `oldest` to `kept`, which stays within `bytes_max`. A crash before `oldest`
/// is removed may repeat entries, but loses none.
pub fn keep(oldest: &Path, kept: &Path, bytes_max: u64) -> io::Result<()> {
    let (sources, mut left) = ([kept, oldest], BTreeMap::<String, u64>::new());
    read_entries(sources, |user, line| {
        *left.entry(user).or_default() += line.len() as u64 + 1;
        Ok(())
    })?;
    if left.is_empty() {
        return Ok(());
    }
    let (share, new) =
        (share(left.values().copied().collect(), bytes_max), kept.with_extension("new"));
    let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&new)?;
    let mut file = BufWriter::new(file);
    read_entries(sources, |user, line| {
        let left = left.entry(user).or_default();
        let is_kept = *left <= share;
        *left = left.saturating_sub(line.len() as u64 + 1);
        if is_kept { file.write_all(&[line, b"\n"].concat()) } else { Ok(()) }
    })?;
    file.into_inner()?.sync_data()?;
    fs::rename(new, kept)?;
    kept.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

/// The most that any user may have, so that all together fit in `room`.
fn share(mut sizes: Vec<u64>, mut room: u64) -> u64 {
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    while let Some(&least) = sizes.last() {
        let equal = room / sizes.len() as u64;
        if least > equal {
            return equal;
        }
        room -= least;
        sizes.pop();
    }
    u64::MAX
}

/// Passes each entry's user and line to `take`. It skips a missing file, and a line that was cut short.
fn read_entries(
    paths: [&Path; 2],
    mut take: impl FnMut(String, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    for path in paths.into_iter().filter(|it| it.exists()) {
        for line in BufReader::new(File::open(path)?).split(b'\n') {
            let line = line?;
            if let Ok(Author { user }) = serde_json::from_slice(&line) {
                take(user, &line)?;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_user_who_floods_loses_entries_and_the_file_is_bounded() {
        let dir = tempfile::tempdir().unwrap();
        let (oldest, kept) = (dir.path().join("log.3"), dir.path().join("log.kept"));
        let line =
            |user: &str, action: u32| format!("{{\"user\":\"{user}\",\"action\":{action}}}\n");
        for round in 0..10 {
            let flood: String = (0..100).map(|it| line("app", 100 * round + it)).collect();
            fs::write(&oldest, line("root", round) + &flood).unwrap();
            keep(&oldest, &kept, 1000).unwrap();
        }
        let text = fs::read_to_string(&kept).unwrap();
        assert!((0..10).all(|round| text.contains(&line("root", round))), "{text}");
        assert!(text.ends_with(&line("app", 999)) && (950..=1000).contains(&text.len()));
    }
}
