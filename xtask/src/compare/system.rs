//! The systems that are compared, and where each comes from.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;
use xshell::Shell;

use super::HOME;
use crate::tools;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    Kore,
    Postgres,
    Etcd,
    Kafka,
    KafkaNoFsync,
}

impl System {
    pub fn title(self) -> &'static str {
        match self {
            Self::Kore => "Kore",
            Self::Postgres => "PostgreSQL",
            Self::Etcd => "etcd",
            Self::Kafka => "Kafka",
            Self::KafkaNoFsync => "Kafka without fsync",
        }
    }

    /// Gives the path that the harness wants. It takes a moment if all is there already.
    pub fn install(self, sh: &Shell) -> Result<PathBuf> {
        let home = sh.current_dir().join(HOME);
        match self {
            Self::Kore => crate::dist::kore(sh),
            Self::Postgres => postgres(sh),
            Self::Etcd => {
                tools::go_build(sh, "compare", "go.etcd.io/etcd/server/v3", &home.join("etcd"))
            }
            Self::Kafka | Self::KafkaNoFsync => {
                tools::jars(sh, "compare/kafka", home.join("kafka"))
            }
        }
    }
}

/// The newest that Debian's packages have put here.
fn postgres(sh: &Shell) -> Result<PathBuf> {
    let newest = || {
        let versions = sh.read_dir("/usr/lib/postgresql").ok()?.into_iter();
        versions.map(|version| version.join("bin")).filter(|bin| bin.join("initdb").exists()).max()
    };
    if newest().is_none() {
        tools::debian(sh, &["postgresql"])?;
    }
    newest().context("install PostgreSQL 14 or later")
}
