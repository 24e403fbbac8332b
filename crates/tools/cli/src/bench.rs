//! `kore bench` and `kore demo`.

use kore_bench::{Crowd, Demo, Footprint, Orders, RoundTrip, Transfers, Verdict};

use crate::failure::{Failure, Kind};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Job {
    Orders(Box<Orders>),
    Transfers(Box<Transfers>),
    Crowd(Box<Crowd>),
    Footprint(Box<Footprint>),
    RoundTrip(RoundTrip),
}

impl Job {
    pub async fn run(self, output: Output) -> Result<(), Failure> {
        match self {
            Self::Orders(orders) => {
                let report = orders.run().await?;
                output.print(&report)?;
                require_verified(report.verdict)
            }
            Self::Transfers(transfers) => {
                let summary = transfers.run().await?;
                output.print(&summary)?;
                require_verified(summary.verdict)
            }
            Self::Crowd(crowd) => {
                let report = crowd.run().await?;
                output.print(&report)?;
                require_verified(report.verdict)
            }
            Self::Footprint(footprint) => {
                let costs = footprint.run().await?;
                output.print(&costs)?;
                require_verified(costs.verdict)
            }
            Self::RoundTrip(round_trip) => {
                if let Some(times) = round_trip.run().await? {
                    output.print(&times)?;
                }
                Ok(())
            }
        }
    }
}

pub async fn demo(demo: Demo, output: Output) -> Result<(), Failure> {
    let story = demo.run().await?;
    output.print(&story)?;
    require_verified(story.report.verdict)
}

fn require_verified(verdict: Verdict) -> Result<(), Failure> {
    let why = match verdict {
        Verdict::Verified => return Ok(()),
        Verdict::Incomplete => "the run was not verified: some checks could not be made",
        Verdict::Violated => "the run was not verified: the cluster gave wrong answers",
    };
    Err(Failure::new(Kind::Failed, why).after_result())
}

impl From<kore_bench::Error> for Failure {
    fn from(error: kore_bench::Error) -> Self {
        Self::new(Kind::Failed, error)
    }
}
