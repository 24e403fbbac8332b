//! `kore standby`: keeps a second site's disks at the latest restore point, and has it take over. See
//! `docs/second-site.md`.

mod directory;
mod forget;
mod memory;
mod promote;
mod renewals;
mod run;

use tokio::runtime::Runtime;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Keep this machine's data directories at a continuous backup's latest cut, until the promotion
    #[command(after_help = "\
Run it on each machine with the same --nodes. When it succeeds, start `kore serve` there.

Example:
  kore standby run s3://backups/kore \\
    --nodes 10.1.0.1:7420,10.1.0.2:7420,10.1.0.3:7420 --into 10.1.0.2:7420=/var/lib/kore")]
    Run(run::Run),
    /// Stop the old cluster's commits, and have the standby take over
    #[command(after_help = "\
Examples:
  kore standby promote s3://backups/kore
  kore standby promote s3://backups/kore --site-is-lost")]
    Promote(promote::Promote),
    /// Give up a promotion that has not chosen its cut, so that the old cluster commits again
    #[command(after_help = "Example:\n  kore standby cancel s3://backups/kore")]
    Cancel(promote::Cancel),
    /// Tell a cluster that no standby has taken over or will, so that it serves with no site lease
    #[command(after_help = "\
Examples:
  kore standby forget
  kore standby forget s3://backups/kore")]
    Forget(forget::Forget),
}

impl Verb {
    pub fn run(self, output: Output) -> Result<(), Failure> {
        let runtime = Runtime::new()?;
        match self {
            Self::Run(run) => run.run(&runtime, output),
            Self::Promote(promote) => Ok(output.print(&runtime.block_on(promote.run())?)?),
            Self::Forget(forget) => Ok(output.print(&runtime.block_on(forget.run())?)?),
            Self::Cancel(cancel) => Ok(output.print(&runtime.block_on(cancel.run())?)?),
        }
    }
}
