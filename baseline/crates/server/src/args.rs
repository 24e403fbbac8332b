//! What `kore serve` is told, by flags or by a file.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::thread::available_parallelism;
use std::time::Duration;

use kore_control::Settings;
use serde::Deserialize;

use crate::Error;

const LISTEN: &str = "127.0.0.1:7420";
const DATA_DIR: &str = "kore-data";
const FOUNDING: &str = "When a cluster is founded (ignored afterwards)";

/// Every flag is also a key of the config file. Where both are given, the flag wins.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct ServeArgs {
    /// A TOML file whose keys are these flags
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Where to listen, for clients and peers alike [default: 127.0.0.1:7420]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where others reach this node [default: where it listens]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The founding nodes, in the same order on every node [default: a cluster of one]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub seeds: Option<Vec<String>>,
    /// Where this node keeps its data [default: kore-data]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Threads that run partitions; as many again serve clients [default: half the cores]
    #[arg(long, value_name = "N")]
    pub shards: Option<NonZero<usize>>,
    /// Add this to every sync of the log, to try out a slower disk
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub fsync_delay: Option<Duration>,
    /// How many partitions the cluster has, for ever [default: 512]
    #[arg(long, value_name = "N", help_heading = FOUNDING)]
    pub partitions: Option<u32>,
    /// Copies of each partition: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N", help_heading = FOUNDING)]
    pub replicas: Option<u32>,
    /// Place partitions once this many nodes have joined [default: the number of seeds]
    #[arg(long, value_name = "N", help_heading = FOUNDING)]
    pub nodes: Option<u32>,
    /// How long a minted request ID is remembered [default: 60s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[arg(help_heading = FOUNDING)]
    #[serde(with = "humantime_serde")]
    pub id_window: Option<Duration>,
}

/// [`ServeArgs`], checked and with every default filled in.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Options {
    pub listen: String,
    pub advertise: Option<String>,
    pub seeds: Vec<String>,
    pub data_dir: PathBuf,
    pub shards: usize,
    pub fsync_delay: Duration,
    pub settings: Settings,
}

impl ServeArgs {
    pub(crate) fn resolve(self) -> Result<Options, Error> {
        let file = self.config.as_deref().map(Self::read).transpose()?.unwrap_or_default();
        let seeds = self.seeds.or(file.seeds).unwrap_or_default();
        let advertise = self.advertise.or(file.advertise);
        seeds.iter().chain(&advertise).try_for_each(|address| check_address(address))?;
        let usual = Settings::default();
        let settings = Settings {
            partitions: self.partitions.or(file.partitions).unwrap_or(usual.partitions),
            replicas: self.replicas.or(file.replicas).unwrap_or(usual.replicas),
            nodes: self.nodes.or(file.nodes).unwrap_or(seeds.len() as u32).max(1),
            id_window: self.id_window.or(file.id_window).unwrap_or(usual.id_window),
        };
        settings.check().map_err(Error::Settings)?;
        let half_the_cores = available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        Ok(Options {
            listen: self.listen.or(file.listen).unwrap_or_else(|| LISTEN.into()),
            advertise,
            seeds,
            data_dir: self.data_dir.or(file.data_dir).unwrap_or_else(|| DATA_DIR.into()),
            shards: self.shards.or(file.shards).map_or(half_the_cores, NonZero::get),
            fsync_delay: self.fsync_delay.or(file.fsync_delay).unwrap_or_default(),
            settings,
        })
    }

    fn read(path: &Path) -> Result<Self, Error> {
        let problem = |why: String| Error::ConfigFile { path: path.into(), why };
        let text = std::fs::read_to_string(path).map_err(|error| problem(error.to_string()))?;
        toml::from_str(&text).map_err(|error| problem(error.to_string()))
    }
}

impl Options {
    /// The address that goes in the cluster's map.
    pub fn address(&self, bound: SocketAddr) -> Result<String, Error> {
        let address = self.advertise.clone().unwrap_or_else(|| bound.to_string());
        match address.parse::<SocketAddr>() {
            Ok(parsed) if parsed.ip().is_unspecified() => Err(Error::Unreachable(address)),
            _ => Ok(address),
        }
    }
}

fn check_address(address: &str) -> Result<(), Error> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<NonZero<u16>>().is_ok() => Ok(()),
        _ => Err(Error::Address(address.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve(flags: ServeArgs, file: &str) -> Result<Options, Error> {
        let config = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&config, file).unwrap();
        ServeArgs { config: Some(config.path().into()), ..flags }.resolve()
    }

    #[test]
    fn a_flag_beats_the_file_and_the_file_beats_the_default() {
        let flags = ServeArgs { partitions: Some(8), ..ServeArgs::default() };
        let file = "partitions = 64\nid-window = '2m'\nseeds = ['a:1', 'b:1']";
        let id_window = Duration::from_secs(120);
        let expected = Settings { partitions: 8, replicas: 3, nodes: 2, id_window };
        assert_eq!(resolve(flags, file).unwrap().settings, expected);
    }

    #[test]
    fn mistakes_are_named() {
        let error = |file| resolve(ServeArgs::default(), file).unwrap_err().to_string();
        assert!(error("seed = ['a:1']").contains("unknown field `seed`"));
        assert!(error("seeds = ['a']").contains("`a` is not an address"));
        assert!(error("replicas = 2").contains("1, 3 or 5"));
    }

    #[test]
    fn listening_everywhere_needs_an_address_to_advertise() {
        let options = ServeArgs::default().resolve().unwrap();
        let address = options.address("0.0.0.0:7420".parse().unwrap());
        assert!(matches!(address, Err(Error::Unreachable(_))));
    }
}
