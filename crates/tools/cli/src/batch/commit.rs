//! Sends a batch, and reports its outcome.
//!
//! A batch that writes gets its ID before it is sent, so that whatever cuts the wait short, even
//! Ctrl-C, the user is told how to find out what happened.

use std::time::Duration;

use futures::future::join_all;
use humantime::format_duration;
use kore_client::Client;
use kore_model::{Batch, Invalid, NotAttempted, Outcome, PartitionId, RequestId, UnknownOutcome};
use tokio::signal::ctrl_c;

use super::abort;
use super::chosen_id::Lifetime;
use super::receipt::Committed;
use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind, is_denied};
use crate::output::{Output, note};

/// How long an error message may be held up to learn which replicas are there.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

// The flags that give a write its request ID. A doc comment here would become help text.
#[derive(clap::Args)]
pub struct Retry {
    /// Apply at most once under this ID: one that an earlier attempt printed or, with --first-sent
    /// and --keep, any name of your own
    #[arg(long, value_name = "ID", help_heading = "Retries")]
    request_id: Option<String>,
    #[command(flatten)]
    lifetime: Lifetime,
}

impl Retry {
    pub async fn commit(
        &self,
        mut batch: Batch,
        connection: &Connection,
        output: Output,
    ) -> Result<(), Failure> {
        let given =
            self.request_id.clone().map(|it| self.lifetime.id(it.into(), None)).transpose()?;
        let client = connection.open().await?;
        let mut may_redate = given.is_none();
        let (outcome, is_replay) = loop {
            batch.id = given
                .clone()
                .or_else(|| (!batch.is_read_only()).then(|| client.generate_id(&batch)));
            let (outcome, is_replay) = tokio::select! {
                report = client.commit_with_report(batch.clone()) => (report.outcome, report.is_replay),
                Ok(()) = ctrl_c() => (Outcome::Unknown(UnknownOutcome::Interrupted), false),
            };
            if outcome != Outcome::NotAttempted(Invalid::IdFromFuture.into())
                || !std::mem::take(&mut may_redate)
            {
                break (outcome, is_replay);
            }
            // This machine's clock is fast. After a refresh, the client dates its IDs by cluster time.
            client.describe().await?;
        };
        let failure = match outcome {
            Outcome::Committed(receipt) => {
                // A failure to print must not look like a failure to commit.
                if let Err(why) = output.print(&Committed::new(&batch, receipt, is_replay)) {
                    note(format!("The batch committed, but its result cannot be printed: {why}"));
                }
                return Ok(());
            }
            Outcome::Aborted(why) if is_replay => abort::explain(&batch, why)
                .with_cause("a replay of an earlier attempt's outcome")
                .with_fact("replayed", true),
            Outcome::Aborted(why) => abort::explain(&batch, why).with_fact("replayed", false),
            Outcome::NotAttempted(refusal) => self.not_attempted(&client, refusal).await,
            Outcome::Unknown(unknown_outcome) => unknown(&client, &batch, unknown_outcome).await,
        };
        Err(failure.with_fact("request_id", batch.id.map(|id| id.to_string())))
    }

    async fn not_attempted(&self, client: &Client, refusal: NotAttempted) -> Failure {
        let effect = match self.request_id {
            None => "Nothing was written.",
            Some(_) => "This attempt wrote nothing. An earlier one with the same ID may have.",
        };
        let failure = Failure::not_attempted(&refusal, effect);
        match refusal {
            NotAttempted::Unavailable { partition: Some(partition) }
            | NotAttempted::NotLeader { partition: Some(partition), .. } => {
                failure.with_cause(reachable_replicas(client, partition).await)
            }
            _ => failure,
        }
    }
}

async fn unknown(client: &Client, batch: &Batch, unknown_outcome: UnknownOutcome) -> Failure {
    let Some(id) = &batch.id else { return kore_client::Error::Unknown(unknown_outcome).into() };
    let failure = Failure::new(Kind::Unknown, unknown_outcome);
    if unknown_outcome == UnknownOutcome::TooOld {
        return failure
            .advise("The batch may have committed, and will not now.")
            .advise("Read the batch's keys to find out, before sending it under a new ID.");
    }
    let map = client.map();
    let rerun = match id {
        RequestId::Generated(_) => {
            format!(
                "Within {} of the first attempt, rerun with `--request-id {id}`",
                format_duration(map.settings.id_window)
            )
        }
        RequestId::Chosen { first_sent: Some(_), .. } => {
            "Rerun with the same --request-id, --first-sent and --keep".into()
        }
        RequestId::Chosen { first_sent: None, keep, .. } => format!(
            "Well within {} of the first attempt, rerun with the same --request-id",
            format_duration(*keep)
        ),
    };
    let failure = failure
        .advise("The batch may or may not have committed.")
        .advise(CHECK_NODES)
        .advise(format!("{rerun}."))
        .advise("It will be applied at most once.");
    match map.catalog.home(batch) {
        Ok(home) => failure.with_cause(reachable_replicas(client, home).await),
        Err(_) => failure,
    }
}

async fn reachable_replicas(client: &Client, partition: PartitionId) -> String {
    let (client, map) = (client.with_timeout(STATUS_TIMEOUT), client.map());
    let replicas =
        map.placement(map.group_of(partition)).into_iter().flat_map(|placed| &placed.replicas);
    let members = replicas.filter_map(|node| map.members.get(node));
    let answers = join_all(members.map(|member| client.node_status(&member.address))).await;
    let reachable = answers.iter().filter(|it| it.as_ref().err().is_none_or(is_denied)).count();
    format!("partition {partition} has {reachable} of {} replicas reachable", answers.len())
}
