//! `kore stream replay`: sends dead letters to be processed again.

use std::fmt;

use kore_client::Client;
use kore_model::Name;
use serde::Serialize;

use crate::failure::{Failure, Kind};
use crate::output::{Output, count};

#[derive(clap::Args)]
pub struct Replay {
    dead_letters: Name,
    /// The stream to append the original events to. Every group that reads it gets them
    #[arg(long, value_name = "STREAM")]
    to: Name,
    /// Only the letters of this group. It is needed if the stream has those of several
    #[arg(long, value_name = "GROUP")]
    of: Option<Name>,
    /// The group whose offsets record what has been replayed [default: DEAD_LETTERS.replay]
    #[arg(long)]
    group: Option<Name>,
}

#[derive(Serialize)]
struct Replayed {
    replayed: u64,
    to: Name,
}

impl Replay {
    pub async fn run(self, client: &Client, output: Output) -> Result<(), Failure> {
        let Self { dead_letters, to, of, group } = self;
        client.stream(&dead_letters).await?;
        client.stream(&to).await?;
        let group = group.unwrap_or_else(|| format!("{dead_letters}.replay").into());
        let replaying = client.replay_dead_letters_of(of, group.clone(), dead_letters, to.clone());
        let replayed = replaying.await.map_err(|error| {
            Failure::new(Kind::Failed, error)
                .advise(format!(
                    "Some letters may have been replayed. See `kore group describe {group}`, \
                     or `{group}.OWNER` if several groups have shared the stream."
                ))
                .advise("It is safe to run this again: no letter is replayed twice.")
        })?;
        Ok(output.print(&Replayed { replayed, to })?)
    }
}

impl fmt::Display for Replayed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "replayed {} to {}", count(self.replayed as usize, "dead letter"), self.to)
    }
}
