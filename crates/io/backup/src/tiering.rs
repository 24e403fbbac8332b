//! Restores a stream partition's events into the new cluster's tier, and not onto its disks.
//!
//! Each machine restores its own replicas, and they must all list the same objects. So the objects
//! depend only on the backup, and a machine skips any that another has already stored.

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::{NodeId, Offset, PartitionId, Retention, StreamId, TierObject, Timestamp};
use kore_tier::{NewObject, ObjectBuilder, TierLog, TierRoot, TierSettings};
use object_store::{ObjectStore, ObjectStoreExt};

use crate::Error;

/// Cuts one stream partition's record batches into objects, and stores them.
pub(crate) struct TierWriter<'a> {
    store: &'a dyn ObjectStore,
    log: TierLog,
    retention: Retention,
    /// Earlier events are left out.
    start: Offset,
    /// The end of the last record batch.
    end: Offset,
    /// The object that is being filled, and the commit time of its first event.
    open: Option<(ObjectBuilder, Timestamp)>,
    stored: Vec<TierObject>,
}

/// Makes `store` the tier of the cluster that is being restored. Two restores with the same arguments
/// get the same directory, and each cluster would delete the other's objects. So it fails if a node
/// has already run on that directory, or one of `nodes` has been [restored](mark_restored) to it.
pub async fn claim_tier(
    store: &dyn ObjectStore,
    map: &ClusterMap,
    nodes: &[NodeId],
) -> Result<(), Error> {
    let root = TierRoot::of(map).expect("the restored map has a tier");
    for marker in nodes.iter().map(|&it| root.restored_marker(it)).chain([root.in_use_marker()]) {
        match store.head(&marker).await {
            Ok(_) => return Err(Error::TierInUse(root.directory().to_string())),
            Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(store.put(&root.marker(), Default::default()).await.map(drop)?)
}

/// Call it just before the directories get their identities, so that a restore which failed earlier
/// can be repeated. It fails if another restore has finished meanwhile.
pub async fn mark_restored(
    store: &dyn ObjectStore,
    map: &ClusterMap,
    nodes: &[NodeId],
) -> Result<(), Error> {
    claim_tier(store, map, nodes).await?;
    let root = TierRoot::of(map).expect("the restored map has a tier");
    for &node in nodes {
        store.put(&root.restored_marker(node), Default::default()).await?;
    }
    Ok(())
}

impl<'a> TierWriter<'a> {
    /// Returns `None` for a stream that does not go to the tier.
    pub fn new(
        store: &'a dyn ObjectStore,
        map: &ClusterMap,
        (stream, partition): (StreamId, PartitionId),
        start: Offset,
    ) -> Option<Self> {
        let info = map.catalog.streams.values().find(|it| it.id == stream)?;
        let (log, retention) = (TierRoot::of(map)?.log(stream, partition), info.retention);
        let writer =
            Self { store, log, retention, start, end: start, open: None, stored: Vec::new() };
        TierSettings::default().takes(&map.catalog, info).then_some(writer)
    }

    /// Adds the verified record batches that begin at `next`, after the last.
    pub async fn push(&mut self, mut next: Offset, mut batches: Bytes) -> Result<(), Error> {
        let (settings, last) = (TierSettings::default(), Offset(u64::MAX));
        // No object may span an accepted gap.
        if next != self.end {
            self.store_open().await?;
        }
        while let Some((whole, mut bytes)) = kore_records::take_batch(&mut batches, next..last) {
            let kept = kore_records::take_batch(&mut bytes, next.max(self.start)..last);
            (next, self.end) = (whole.end(), whole.end());
            let Some((batch, bytes)) = kept else { continue };
            let is_full = |(builder, began): &(ObjectBuilder, Timestamp)| {
                settings.is_full(self.retention, builder.bytes(), *began..batch.time)
            };
            if self.open.as_ref().is_some_and(is_full) {
                self.store_open().await?;
            }
            let new = || (ObjectBuilder::new(settings.chunk_bytes, 0), batch.time);
            self.open.get_or_insert_with(new).0.push(&batch, &bytes);
        }
        Ok(())
    }

    /// Returns all the objects, which are now durable.
    pub async fn finish(mut self) -> Result<Vec<TierObject>, Error> {
        self.store_open().await.map(|()| self.stored)
    }

    async fn store_open(&mut self) -> Result<(), Error> {
        if let Some(NewObject { object, contents }) = self.open.take().and_then(|it| it.0.finish(0))
        {
            let path = self.log.path(&object);
            if !self.store.head(&path).await.is_ok_and(|it| it.size == contents.len() as u64) {
                self.store.put(&path, contents.into()).await?;
            }
            self.stored.push(object);
        }
        Ok(())
    }
}
