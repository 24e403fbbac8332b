//! Runs the cases that change the network, each in a copy of this program that has namespaces of its own.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use kore_local::{network, skip_test_without};
use tokio::task::block_in_place;

use super::{cut_links, names};
use crate::driver::Library;

#[derive(Clone, Copy, Debug, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum EnclosedCase {
    Names,
    CutLinks,
}

impl EnclosedCase {
    pub fn run_in_copy(self, kore: &Path, libraries: &[Library]) -> Result<()> {
        let Some(mut program) = network::enclosure() else {
            skip_test_without("`ip`, `nft`, and permission to make namespaces");
            return Ok(());
        };
        program.args(["conformance", &format!("--enclosed={self:?}"), "--kore"]).arg(kore);
        for Library { name, command } in libraries {
            program.arg(format!("--driver={name}={}", serde_json::to_string(command)?));
        }
        ensure!(block_in_place(|| program.status())?.success(), "the case {self:?} failed");
        Ok(())
    }

    pub async fn run_here(self, kore: &Path, libraries: &[Library]) -> Result<()> {
        match self {
            Self::Names => names::run(kore, libraries).await,
            Self::CutLinks => cut_links::run(kore, libraries).await,
        }
    }
}
