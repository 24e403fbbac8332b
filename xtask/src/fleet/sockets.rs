//! Each process's TCP connections, as `ss` lists them.

use std::collections::BTreeMap;

use anyhow::Result;
use xshell::{Shell, cmd};

/// The bytes that have been sent on each connection, by process and then by the two addresses.
pub type Sockets = BTreeMap<u32, BTreeMap<String, u64>>;

pub fn list(sh: &Shell) -> Result<Sockets> {
    let listing = cmd!(sh, "ss --tcp --info --numeric --processes --oneline state established");
    let mut sockets = Sockets::new();
    for (pid, addresses, sent) in listing.quiet().read()?.lines().filter_map(parse) {
        sockets.entry(pid).or_default().insert(addresses, sent);
    }
    Ok(sockets)
}

fn parse(line: &str) -> Option<(u32, String, u64)> {
    let after = |key| line.split_once(key)?.1.split([',', ' ']).next();
    let addresses = line.split_whitespace().skip(2).take(2).collect();
    let sent = after("bytes_sent:").map_or(Some(0), |it| it.parse().ok())?;
    Some((after("pid=")?.parse().ok()?, addresses, sent))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_line_gives_its_process_and_what_it_has_sent() {
        let line = r#"0 0 a:1 b:2 users:(("kore",pid=7,fd=3)) cubic bytes_sent:90 bytes_acked:91"#;
        assert_eq!(super::parse(line), Some((7, "a:1b:2".into(), 90)));
    }
}
