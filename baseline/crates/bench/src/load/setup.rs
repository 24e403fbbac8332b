//! Makes the job's table and stream, and fills the table.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use kore_client::{Client, Error as ClientError};
use kore_model::{Batch, Invalid, Key, Outcome, Refusal, Retention};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::audit::patiently;
use super::plant::DECOY_STREAM;
use crate::Error;
use crate::job::{STREAM, TABLE, lasting_key, lasting_value};
use crate::plan::Plan;
use crate::progress::Progress;

/// Of each stream partition: some twenty seconds of the hot one at 250,000 updates a second.
const KEPT_BYTES: u64 = 512 << 20;
/// Records are sorted by partition this many at a time, so that no batch spans two.
const ROUND_RECORDS: u64 = 1 << 16;
const BATCH_RECORDS: usize = 128;
const BATCHES_IN_FLIGHT: usize = 64;

/// What exists already is kept, so that several generators can share a cluster.
pub async fn create_names(client: &Client, plan: &Plan) -> Result<(), Error> {
    let retention = Retention { bytes: Some(KEPT_BYTES), ..Retention::default() };
    create(patiently(|| client.create_table(TABLE)).await)?;
    for name in [STREAM].into_iter().chain(plan.plant.map(|_| DECOY_STREAM)) {
        create(patiently(|| client.create_stream(name, None, retention)).await)?;
    }
    let map = client.describe().await.map_err(Error::cannot("get the cluster's map"))?;
    let spanned = map.catalog.streams.get(STREAM).map(|stream| stream.partitions);
    (spanned == Some(map.catalog.partitions)).then_some(()).ok_or(Error::NarrowStream)
}

pub async fn preload(client: &Client, records: u64, progress: &Progress) -> Result<(), Error> {
    let rounds = (0..records).step_by(ROUND_RECORDS as usize);
    let batches =
        rounds.flat_map(|first| batches(client, first..records.min(first + ROUND_RECORDS)));
    let mut puts =
        stream::iter(batches).map(|keys| put(client, keys)).buffer_unordered(BATCHES_IN_FLIGHT);
    let mut done = 0;
    while let Some(count) = puts.try_next().await.map_err(Error::cannot("preload the table"))? {
        done += count;
        progress.show(done, records, || format!("preloading: {done} of {records} records"));
    }
    Ok(())
}

fn create(result: Result<(), ClientError>) -> Result<(), Error> {
    match result {
        Err(ClientError::Refused(Refusal::Invalid(Invalid::AlreadyExists(_)))) => Ok(()),
        other => other.map_err(Error::cannot("create the job's table and stream")),
    }
}

fn batches(client: &Client, numbers: Range<u64>) -> Vec<Vec<Key>> {
    let (map, mut by_partition) = (client.map(), BTreeMap::<_, Vec<Key>>::new());
    for key in numbers.map(lasting_key) {
        by_partition.entry(map.catalog.partition_of_key(&key.bytes)).or_default().push(key);
    }
    by_partition.values().flat_map(|keys| keys.chunks(BATCH_RECORDS)).map(<[Key]>::to_vec).collect()
}

async fn put(client: &Client, keys: Vec<Key>) -> Result<u64, ClientError> {
    let send = || async {
        let mut rng = SmallRng::from_rng(&mut rand::rng());
        let put = |batch: Batch, key: &Key| batch.put(key.clone(), lasting_value(&mut rng));
        match client.commit(keys.iter().fold(Batch::new(), put)).await {
            Outcome::Committed(_) => Ok(keys.len() as u64),
            Outcome::Rejected(why) => Err(why.into()),
            Outcome::Refused(why) => Err(why.into()),
            Outcome::Unknown(why) => Err(why.into()),
        }
    };
    patiently(send).await
}
