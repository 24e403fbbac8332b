//! `kore cluster forget`: frees the memory that chosen request IDs hold.

use std::fmt;
use std::time::Duration;

use futures::{StreamExt, stream};
use kore_client::{Client, Error};
use kore_model::forgetting::{Forget, ForgetOrder};
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

pub const WARNING: &str = "\
This cannot be undone, and it concerns the IDs of all users. After `values`, a retry is still not \
applied, but its receipt may have no reads. After `ids`, a retry gets \"too old\", and UNDER AN \
UNDATED ID IT IS APPLIED A SECOND TIME.";

const PARTITIONS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Order {
    what: What,
    /// Only the IDs that have more than this left of their time to keep
    #[arg(long, value_name = "DURATION", value_parser = kore_wire::json::duration::parse)]
    kept_longer_than: Duration,
    /// You have read the warning
    #[arg(long)]
    yes: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum What {
    /// The values that their batches read. Try this first
    Values,
    /// The IDs themselves, from three minutes after each was stored
    Ids,
}

#[derive(Serialize)]
struct Forgotten {
    partitions: usize,
}

impl Order {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        if !self.yes {
            return Err(Failure::new(Kind::Malformed, "forgetting needs --yes")
                .advise(WARNING)
                .advise("Nothing was changed."));
        }
        let what = match self.what {
            What::Values => Forget::Values,
            What::Ids => Forget::Ids,
        };
        let order = ForgetOrder { what, kept_longer_than: self.kept_longer_than };
        let commits = order.batches(&client.map().catalog).into_iter().map(|it| client.commit(it));
        let results: Vec<_> =
            stream::iter(commits).buffer_unordered(PARTITIONS_AT_ONCE).collect().await;
        let partitions = results.len();
        let mut errors: Vec<Error> =
            results.into_iter().filter_map(|it| Some(it.err()?.into())).collect();
        let (done, is_refused) = (
            partitions - errors.len(),
            errors.iter().all(|it| matches!(it, Error::NotAttempted(_))),
        );
        match errors.pop() {
            None => Ok(output.print(&Forgotten { partitions })?),
            Some(error) if done == 0 && is_refused => Err(error.into()),
            Some(error) => Err(Failure::new(Kind::Unknown, error)
                .advise(format!(
                    "Only {done} of {partitions} partitions are known to have done it."
                ))
                .advise(
                    "If you repeat this, it also applies to the IDs that were stored meanwhile.",
                )
                .advise(CHECK_NODES)),
        }
    }
}

impl fmt::Display for Forgotten {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "all {} partitions have done it", self.partitions)
    }
}
