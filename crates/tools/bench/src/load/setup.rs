//! Makes the job's table and stream, and fills the table.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Error as ClientError};
use kore_model::{Batch, Invalid, Key, NotAttempted, Outcome, Retention};

use super::audit::retrying;
use super::plant::DECOY_STREAM;
use crate::Error;
use crate::job::{STREAM, TABLE, lasting_key, lasting_value};
use crate::plan::Plan;
use kore_progress::Progress;

/// Records are sorted by partition this many at a time, so that no batch spans two.
const ROUND_RECORDS: u64 = 1 << 16;
const BATCH_RECORDS: usize = 128;
const BATCHES_IN_FLIGHT: usize = 64;

/// What exists already is kept, so that several generators can share a cluster.
pub async fn create_names(client: &Client, plan: &Plan) -> Result<(), Error> {
    // No limit in bytes could trim the cold partitions and still leave the hot one a second.
    let age = plan.keep_for.unwrap_or(Retention::default().age);
    let retention = Retention { age, bytes: Some(plan.keep_bytes.as_u64()), compaction: None };
    if plan.is_ordered {
        create(retrying(|| client.create_ordered_table(TABLE, None)).await)?;
    } else {
        create_table(client).await?;
    }
    for name in [STREAM].into_iter().chain(plan.plant.map(|_| DECOY_STREAM)) {
        create(retrying(|| client.create_stream(name, None, retention)).await)?;
    }
    let map = client.describe().await.map_err(Error::cannot("get the cluster's map"))?;
    let spanned = map.catalog.streams.get(STREAM).map(|stream| stream.partitions);
    (spanned == Some(map.catalog.partitions)).then_some(()).ok_or(Error::NarrowStream)
}

pub async fn create_table(client: &Client) -> Result<(), Error> {
    create(retrying(|| client.create_table(TABLE)).await)
}

pub async fn preload(
    client: &Client,
    numbers: Range<u64>,
    progress: &Progress,
) -> Result<(), Error> {
    let (mut done, records, end) = (0, numbers.end - numbers.start, numbers.end);
    let rounds = numbers.step_by(ROUND_RECORDS as usize);
    let batches = rounds.flat_map(|first| batches(client, first..end.min(first + ROUND_RECORDS)));
    // Tasks of their own, so that making the values is not the work of one thread.
    let spawn =
        async |keys| tokio::spawn(put(client.clone(), keys)).await.expect("it does not panic");
    let mut puts = stream::iter(batches).map(spawn).buffer_unordered(BATCHES_IN_FLIGHT);

    while let Some(count) = puts.try_next().await.map_err(Error::cannot("preload the table"))? {
        done += count;
        progress.show(done, records, || format!("preloading: {done} of {records} records"));
    }
    Ok(())
}

fn create(result: Result<(), ClientError>) -> Result<(), Error> {
    match result {
        Err(ClientError::NotAttempted(NotAttempted::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other.map_err(Error::cannot("create the job's table and stream")),
    }
}

fn batches(client: &Client, numbers: Range<u64>) -> Vec<Vec<Key>> {
    let (map, mut by_partition) = (client.map(), BTreeMap::<_, Vec<Key>>::new());
    for key in numbers.map(lasting_key) {
        by_partition.entry(map.catalog.partition_of_row(&key)).or_default().push(key);
    }
    by_partition.values().flat_map(|keys| keys.chunks(BATCH_RECORDS)).map(<[Key]>::to_vec).collect()
}

async fn put(client: Client, keys: Vec<Key>) -> Result<u64, ClientError> {
    let send = || async {
        let salt = rand::random();
        let put = |batch: Batch, key: &Key| batch.put(key.clone(), lasting_value(key, salt));
        match client.commit_outcome(keys.iter().fold(Batch::new(), put)).await {
            Outcome::Committed(_) => Ok(keys.len() as u64),
            Outcome::Aborted(why) => Err(why.into()),
            Outcome::NotAttempted(why) => Err(why.into()),
            Outcome::Unknown(why) => Err(why.into()),
        }
    };
    retrying(send).await
}
