//! Sends a batch, and tells its outcome.
//!
//! A batch that writes gets its ID before it is sent, so that whatever cuts the wait short, even
//! Ctrl-C, the user is told how to find out what happened.

use std::time::Duration;

use futures::future::join_all;
use humantime::format_duration;
use kore_client::Client;
use kore_model::{Batch, Doubt, Outcome, PartitionId, Refusal, RequestId};
use tokio::signal::ctrl_c;

use super::receipt::Committed;
use super::rejection;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, note};

/// How long an error message may be held up to learn which replicas are there.
const ROLL_CALL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Retry {
    /// Apply at most once under this ID: one that an earlier attempt printed or, with --keep, any
    /// name of your own
    #[arg(long, value_name = "ID", help_heading = "Retries")]
    request_id: Option<String>,
    /// How long the cluster is to remember a name of your own, such as `24h`
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[arg(requires = "request_id", help_heading = "Retries")]
    keep: Option<Duration>,
}

impl Retry {
    pub async fn commit(
        &self,
        mut batch: Batch,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let given = self.id()?;
        let client = connection.open().await?;
        batch.id = given.or_else(|| (!batch.is_read_only()).then(|| client.mint_id(&batch)));
        let outcome = tokio::select! {
            outcome = client.commit(batch.clone()) => outcome,
            Ok(()) = ctrl_c() => Outcome::Unknown(Doubt::Interrupted),
        };
        let failure = match outcome {
            Outcome::Committed(receipt) => {
                // Failing to say so must not pass for failing to commit.
                if let Err(why) = output.print(&Committed::new(&batch, receipt)) {
                    note(format!("The batch committed, but its result cannot be printed: {why}"));
                }
                return Ok(());
            }
            Outcome::Rejected(why) => rejection::explain(&batch, why),
            Outcome::Refused(refusal) => self.refused(&client, refusal).await,
            Outcome::Unknown(doubt) => unknown(&client, &batch, doubt).await,
        };
        Err(failure.with_fact("request_id", batch.id.map(|id| id.to_string())))
    }

    fn id(&self) -> Result<Option<RequestId>, Failure> {
        let Some(text) = self.request_id.clone() else { return Ok(None) };
        match (self.keep, text.parse()) {
            (Some(keep), _) => Ok(Some(RequestId::Chosen { name: text.into(), keep })),
            (None, Ok(minted)) => Ok(Some(RequestId::Minted(minted))),
            (None, Err(_)) => Err(Failure::usage(format!(
                "`{text}` is a name of your own, so say how long to remember it with --keep"
            ))),
        }
    }

    async fn refused(&self, client: &Client, refusal: Refusal) -> Failure {
        let effect = match self.request_id {
            None => "Nothing was written.",
            Some(_) => "This attempt wrote nothing. An earlier one with the same ID may have.",
        };
        let failure = Failure::refused(&refusal, effect);
        match refusal {
            Refusal::Unavailable { partition: Some(partition) }
            | Refusal::NotLeader { partition: Some(partition), .. } => {
                failure.with_cause(roll_call(client, partition).await)
            }
            _ => failure,
        }
    }
}

async fn unknown(client: &Client, batch: &Batch, doubt: Doubt) -> Failure {
    let Some(id) = &batch.id else { return kore_client::Error::Unknown(doubt).into() };
    let failure = Failure::new(Kind::Unknown, doubt);
    if doubt == Doubt::TooOld {
        return failure
            .advise("This attempt wrote nothing. An earlier one may have committed.")
            .advise("Read the batch's keys to find out, before sending it under a new ID.");
    }
    let map = client.map();
    let rerun = match id {
        RequestId::Minted(_) => {
            format!(
                "Rerun within {} with `--request-id {id}`",
                format_duration(map.settings.id_window)
            )
        }
        RequestId::Chosen { .. } => "Rerun with the same --request-id".into(),
    };
    let failure = failure
        .advise("The batch may or may not have committed.")
        .advise(CHECK_NODES)
        .advise(format!("{rerun}: it will be applied at most once."));
    match map.catalog.home(batch) {
        Ok(home) => failure.with_cause(roll_call(client, home).await),
        Err(_) => failure,
    }
}

async fn roll_call(client: &Client, partition: PartitionId) -> String {
    let (client, map) = (client.with_timeout(ROLL_CALL), client.map());
    let replicas = map.placement(partition.into()).into_iter().flat_map(|placed| &placed.replicas);
    let members = replicas.filter_map(|node| map.members.get(node));
    let answers = join_all(members.map(|member| client.node_status(&member.address))).await;
    let reachable = answers.iter().flatten().count();
    format!("partition {partition} has {reachable} of {} replicas reachable", answers.len())
}
