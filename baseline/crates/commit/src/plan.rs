//! A batch, checked and split into shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_model::{Batch, Catalog, Condition, Invalid, Key, PartitionId, RequestId, limits};
use kore_partition::{Check, IdLifetime, IdShare, RowKey, Share, StagedEvent};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) home: PartitionId,
    pub(crate) own: Arc<Share>,
    pub(crate) away: Vec<(PartitionId, Arc<Share>)>,
    pub(crate) id: Option<IdShare>,
    pub(crate) bytes: usize,
}

impl Plan {
    pub fn new(catalog: &Catalog, batch: &Batch) -> Result<Self, Invalid> {
        let bytes = limits::check_batch(batch)?;
        if batch.id.is_none() && !batch.is_read_only() {
            return Err(Invalid::Malformed("a batch that writes needs a request ID".into()));
        }
        let home = catalog.home(batch)?;
        let locate = |key: &Key| -> Result<_, Invalid> {
            let row = RowKey { table: catalog.table(&key.table)?, bytes: key.bytes.clone() };
            Ok((catalog.partition_of_key(&key.bytes), row))
        };
        let mut shares = BTreeMap::<PartitionId, Share>::new();
        for (number, condition) in (0..).zip(&batch.conditions) {
            let (partition, check) = match condition {
                Condition::Key { key, expect } => {
                    let (partition, row) = locate(key)?;
                    (partition, Check::Row(row, expect.clone()))
                }
                Condition::NextOffset { stream, partition, offset } => {
                    let stream = catalog.stream(stream)?;
                    (catalog.locate(stream, *partition)?, Check::NextOffset(stream.id, *offset))
                }
            };
            shares.entry(partition).or_default().conditions.push((number, check));
        }
        for (number, key) in (0..).zip(&batch.reads) {
            let (partition, row) = locate(key)?;
            shares.entry(partition).or_default().reads.push((number, row));
        }
        for (number, write) in (0..).zip(&batch.writes) {
            let (partition, row) = locate(&write.key)?;
            shares.entry(partition).or_default().writes.push((number, row, write.change.clone()));
        }
        for (number, append) in (0..).zip(&batch.events) {
            let stream = catalog.stream(&append.stream)?;
            let partition = stream.partition_of(append);
            let staged = StagedEvent { stream: stream.id, partition, event: append.event.clone() };
            let share = shares.entry(catalog.locate(stream, partition)?).or_default();
            share.events.push((number, staged));
        }
        let id = batch.id.as_ref().map(|id| id_share(id, batch));
        if let Some(request_id) = &batch.id {
            shares.entry(catalog.partition_of_id(request_id)?).or_default().id = id;
        }
        let own = Arc::new(shares.remove(&home).unwrap_or_default());
        let away = shares.into_iter().map(|(partition, share)| (partition, Arc::new(share)));
        Ok(Self { home, own, away: away.collect(), id, bytes })
    }

    /// A get that has to lock its key.
    pub fn read(home: PartitionId, key: RowKey) -> Self {
        let bytes = key.bytes.len();
        let own = Arc::new(Share { reads: vec![(0, key)], ..Share::default() });
        Self { home, own, away: Vec::new(), id: None, bytes }
    }

    pub fn home(&self) -> PartitionId {
        self.home
    }

    pub fn id(&self) -> Option<&IdShare> {
        self.id.as_ref()
    }
}

fn id_share(id: &RequestId, batch: &Batch) -> IdShare {
    // Without the ID or the home, which do not change what the batch does.
    let body = (&batch.conditions, &batch.reads, &batch.writes, &batch.events);
    let body = postcard::to_extend(&body, Vec::with_capacity(1024)).expect("memory has no limit");
    let lifetime = match *id {
        RequestId::Minted(id) => IdLifetime::Minted { created: id.created() },
        RequestId::Chosen { keep, .. } => IdLifetime::Chosen { keep },
    };
    let (digest, fingerprint) = (id.digest().to_be_bytes(), xxh3_64(&body).to_le_bytes());
    IdShare { digest, fingerprint, lifetime }
}
