//! `kore group`.

mod consume;
mod reset;
mod status;

use kore_model::Name;

use self::consume::Consume;
use self::reset::Reset;
use self::status::{Described, Groups};
use crate::connection::Connection;
use crate::failure::Failure;
use crate::names;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// List the groups, both native and Kafka's
    #[command(after_help = "Example:\n  kore group list --json")]
    List,
    /// Show a group's members, its committed offset and lag in each partition, and its retries
    #[command(after_help = "\
Examples:
  kore group describe ledger
  kore group describe ledger --json")]
    Describe { group: Name },
    /// Change a group's settings. The group need not exist yet
    #[command(after_help = "Example:\n  kore group alter payer --unnamed-offsets accept")]
    Alter {
        group: Name,
        /// What to do with a Kafka transaction whose offsets name no member, once the group has had members.
        /// KafkaJS needs `accept`, with which a member that has lost its partition can still commit
        #[arg(long, value_name = "RULE", value_parser = ["refuse", "accept"])]
        unnamed_offsets: String,
    },
    /// Set a group's committed offsets, while it has no members
    #[command(after_help = "\
Examples:
  kore group reset ledger payments --to-oldest
  kore group reset ledger payments --to-time 2027-01-31T09:00:00Z --dry-run
  kore group reset ledger payments --partition 3 --to-offset 1200
  kore group reset ledger payments --partition 3 --skip 1200")]
    Reset(Reset),
    /// Delete a group and its committed offsets, while it has no members
    #[command(after_help = "Example:\n  kore group delete ledger")]
    Delete { group: Name },
    /// Join a group and print its share of the events, until Ctrl-C
    #[command(after_help = "\
Examples:
  kore group consume audit payments
  kore group consume audit payments --limit 10 --json

Each line has partition, offset, time, key, value and any headers, with tabs between.
Offsets are committed every second and on leaving, so only a crash repeats events.")]
    Consume(Consume),
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        match self {
            Self::List => Ok(output.print(&Groups::from(client.groups().await?))?),
            Self::Describe { group } => {
                let described = Described::from(client.describe_group(group.clone()).await?);
                Ok(output.print(&described.with_unnamed(client.unnamed_offsets(&group).await?))?)
            }
            Self::Alter { group: name, unnamed_offsets } => {
                let result =
                    client.accept_unnamed_offsets(&name, unnamed_offsets == "accept").await;
                names::Change { outcome: "altered", kind: "group", name }.report(result, output)
            }
            Self::Reset(reset) => reset.run(&client, output).await,
            Self::Delete { group: name } => {
                let result = client.delete_group(name.clone()).await;
                names::Change { outcome: "deleted", kind: "group", name }.report(result, output)
            }
            Self::Consume(consume) => consume.run(&client, output).await,
        }
    }
}
