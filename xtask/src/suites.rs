//! Kafka clients' own integration suites. `kore-suites` does the work.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::tools;

/// Fetch the integration suites of franz-go and sarama, and run them against a local cluster
#[derive(clap::Args)]
pub struct Args {
    /// Run them against Kafka instead, and print the tests that pass
    #[arg(long)]
    kafka: bool,
    /// For `kore-suites`, such as `--only sarama --filter Admin`
    #[arg(allow_hyphen_values = true)]
    flags: Vec<String>,
}

impl Args {
    pub fn run(self, sh: &Shell) -> Result<()> {
        tools::go(sh)?;
        let (program, mut flags) = (tools::testers(sh, "dev")?.join("kore-suites"), self.flags);
        if self.kafka {
            let jars =
                tools::jars(sh, "compare/kafka", sh.current_dir().join("target/suites/jars"))?;
            flags.push(format!("--kafka={}", jars.display()));
        }
        Ok(cmd!(sh, "{program} {flags...}").run()?)
    }
}
