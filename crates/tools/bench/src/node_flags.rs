//! How the nodes of a local cluster are to be run.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::RangedU64ValueParser;

use crate::plan::Local;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Local cluster")]
pub struct NodeFlags {
    /// How many partitions it has
    #[arg(long, default_value_t = 512)]
    partitions: u32,
    /// How many Raft groups hold them [default: as `kore serve` chooses]
    #[arg(long)]
    raft_groups: Option<u32>,
    /// Add this to every sync of the write-ahead log
    #[arg(long, value_parser = humantime::parse_duration)]
    fsync_delay: Option<Duration>,
    /// Add this to every round trip, between nodes and from clients
    #[arg(long, value_parser = humantime::parse_duration)]
    network_delay: Option<Duration>,
    /// Shards for each node [default: as `kore serve` chooses]
    #[arg(long)]
    shards: Option<usize>,
    /// Share the cores out, and keep each shard and each of the generator's threads on its own
    #[arg(long)]
    pin: bool,
    /// The size of each node's write-ahead log [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    log_size: Option<ByteSize>,
    /// Turn security on: TLS everywhere, and clients that log in as a user with rights by prefix
    #[arg(long)]
    secure: bool,
    /// Any other flag of `kore serve`, as in --node-flag=--catch-up-rate=1GiB
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    node_flag: Vec<String>,
    /// Keep its data under this directory [default: the system's temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl NodeFlags {
    pub fn local(self, nodes: usize) -> Local {
        let usual = Local::new(nodes, self.partitions);
        Local {
            raft_groups: self.raft_groups,
            fsync_delay: self.fsync_delay,
            network_delay: self.network_delay,
            shards: self.shards,
            pins: self.pin,
            log_size: self.log_size.unwrap_or(usual.log_size),
            secure: self.secure,
            flags: self.node_flag,
            parent: self.dir.unwrap_or(usual.parent),
            ..usual
        }
    }
}

pub fn between(least: u64, most: u64) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(least..=most)
}

/// Parses a size in bytes, with or without a unit.
pub fn size_between(least: u64, most: u64) -> impl Fn(&str) -> Result<usize, String> + Clone {
    move |text| match text.parse::<ByteSize>()?.as_u64() {
        size if (least..=most).contains(&size) => Ok(size as usize),
        size => Err(format!("{size} is not in {least}..={most}")),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_size_may_have_a_unit_and_must_be_in_range() {
        let parsed = ["300", "4KiB", "15", "1MiB", "lots"].map(super::size_between(16, 1_000_000));
        assert_eq!(parsed.map(Result::ok), [Some(300), Some(4096), None, None, None]);
    }
}
