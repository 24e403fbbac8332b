//! The driver's `process`.

use std::time::Duration;

use kore_client::{Attempt, Client, ConsumerRecord, Error, EventError, RetryPolicy};
use kore_model::{Add, Batch, Key, RequestId, Scan};
use kore_sdk_tests::messages::ProcessorJob;
use tokio::time::timeout;

pub async fn run(client: Client, job: ProcessorJob) -> Result<(), Error> {
    let ProcessorJob { stream, group, table, dead_letters, gives_up_at, has_outage, .. } = job;
    let policy =
        RetryPolicy { backoff_max: Duration::from_millis(200), ..RetryPolicy::new(dead_letters) };
    let session_timeout = Duration::from_millis(job.session_timeout_ms);
    let member = client.consumer(group, stream).instance("only").session_timeout(session_timeout);
    let mut processor = member.join_processor(policy).await?;
    let stop = &tokio::sync::Notify::new();
    let mut handler = async move |events: &[ConsumerRecord], attempt: &Attempt| {
        if let Some(error) = attempt.last_error.as_ref().filter(|_| attempt.number == gives_up_at) {
            return Err(EventError::DeadLetter(format!("after {error}")));
        }
        let count = |batch: Batch, key| batch.add(Key::new(&*table, key), Add::unbounded(1));
        if job.stops {
            stop.notify_one();
            return std::future::pending().await;
        } else if has_outage {
            client.commit(count(Batch::new(), "outage".into())).await.map_err(Error::from)?;
            return Err(EventError::Retry("an outage".into()));
        }
        let values = events.iter().map(|it| it.record.event.value.clone().unwrap_or_default());
        if values.clone().any(|value| value == "crash") {
            std::panic::resume_unwind(Box::new("a crash"));
        }
        if values.clone().any(|value| value == "cancelled") && attempt.number == 1 {
            return Err(EventError::Retry("a task was cancelled".into()));
        }
        if values.clone().any(|value| value == "hopeless") {
            let found = client.get(Key::new(format!("{table}.missing"), "key")).await;
            found.map_err(|error| EventError::DeadLetter(error.to_string()))?;
        }
        if values.clone().any(|value| value == "slow") {
            _ = client.commit(count(Batch::new(), "calls".into())).await;
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        if values.clone().any(|value| value == "wrapped") {
            _ = client.commit(count(Batch::new(), "calls".into())).await;
            client.get(Key::new(&*table, "unreachable")).await?;
        }
        if values.clone().any(|value| value == "scanning") {
            _ = client.commit(count(Batch::new(), "calls".into())).await;
            if let Some(row) = client.get(Key::new(&*table, "cursor")).await? {
                let cursor = String::from_utf8_lossy(&row.value).parse().expect("it is a cursor");
                let scan = Scan::new("scanned").from_key("a").below_key("z").reversed();
                client.scan_page(&scan, cursor).await?;
            }
        }
        let too_late = |_| EventError::Retry("the lookup timed out".into());
        if values.clone().any(|value| value == "impatient") {
            _ = client.commit(count(Batch::new(), "calls".into())).await;
            let lookup = client.get(Key::new(&*table, "unreachable"));
            timeout(Duration::from_secs(1), lookup).await.map_err(too_late)??;
        }
        let id = values.clone().any(|value| value == "named");
        let id = id.then(|| RequestId::undated("named".into(), Duration::from_secs(600)));
        Ok(values.fold(Batch { id, ..Batch::new() }, count))
    };
    loop {
        tokio::select! {
            progress = processor.process(&mut handler) => drop(progress?),
            () = stop.notified() => break,
        }
    }
    Ok(())
}
