//! `kore bench` and `kore demo`.

use kore_bench::{Demo, Orders, Report};

use crate::failure::{Failure, Kind};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Job {
    Orders(Box<Orders>),
}

impl Job {
    pub async fn run(self, output: Output) -> Result<(), Failure> {
        let Self::Orders(orders) = self;
        let report = orders.run().await?;
        output.print(&report)?;
        require_verified(&report)
    }
}

pub async fn demo(demo: Demo, output: Output) -> Result<(), Failure> {
    let story = demo.run().await?;
    output.print(&story)?;
    require_verified(&story.report)
}

fn require_verified(report: &Report) -> Result<(), Failure> {
    let failure = || Failure::new(Kind::Failed, "the run was not verified").after_result();
    report.verified.then_some(()).ok_or_else(failure)
}

impl From<kore_bench::Error> for Failure {
    fn from(error: kore_bench::Error) -> Self {
        Self::new(Kind::Failed, error)
    }
}
