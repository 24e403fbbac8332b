//! A client that tails the partition from its present end.

use std::pin::pin;

use bytes::Buf;
use futures::{StreamExt, TryStreamExt};
use kore_client::{Error, ReadPosition, Start};
use kore_model::Instant;

use super::digest::{PARTITION, Reading};
use super::{Brief, Score};
use crate::job::{STREAM, fingerprint};
use crate::load::audit::retrying;

pub async fn read(
    Brief { seeds, clock, mut is_over }: Brief,
    score: Score,
) -> Result<Reading, Error> {
    let client = retrying(|| seeds.connect()).await?;
    let first = retrying(|| client.end_offset(STREAM, PARTITION)).await?;
    let from = vec![ReadPosition { partition: PARTITION, start: Start::Offset(first) }];
    let mut pages = pin!(client.tail_pages(STREAM, from).await?.take_until(is_over.changed()));
    let mut reading = Reading::from(first);
    while let Some(page) = pages.try_next().await? {
        let (mut records, mut score, now) = (page.records(), score.lock(), clock.now());
        while let Some(record) = records.next_ref().transpose()? {
            reading.note(record.offset, fingerprint(record.key, record.value));
            let intended = record.value.and_then(|mut value| value.try_get_u64().ok());
            score.record(intended.map(|intended| now - Instant(intended)));
        }
    }
    Ok(reading)
}
