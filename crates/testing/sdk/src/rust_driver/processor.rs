//! The driver's `process`.

use std::convert::Infallible;

use kore_client::{Client, ConsumerRecord, Error, EventError, RetryPolicy};
use kore_model::{Add, Batch, Key};
use kore_sdk_tests::messages::ProcessorJob;

pub async fn run(client: Client, job: ProcessorJob) -> Result<Infallible, Error> {
    let ProcessorJob { stream, group, table, dead_letters, attempts, has_outage } = job;
    let policy = RetryPolicy { attempts, ..RetryPolicy::new(dead_letters) };
    let mut processor =
        client.consumer(group, stream).instance("only").join_processor(policy).await?;
    let mut handler = async move |events: &[ConsumerRecord]| {
        let count = |batch: Batch, key| batch.add(Key::new(&*table, key), Add::unbounded(1));
        if has_outage {
            client.commit(count(Batch::new(), "outage".into())).await.map_err(Error::from)?;
            return Err(EventError::Unavailable("an outage".into()));
        }
        let values = events.iter().map(|it| it.record.event.value.clone().unwrap_or_default());
        if values.clone().any(|value| value == "crash") {
            std::process::exit(1);
        }
        Ok(values.fold(Batch::new(), count))
    };
    loop {
        processor.process(&mut handler).await?;
    }
}
