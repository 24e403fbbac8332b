//! Reads a backup back, and checks all that can be checked. Verifying and restoring share this, so a
//! backup that verifies can be restored.

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use kore_model::{EndOffsets, EventLogId, EventsChange, Offset, RaftGroupId};
use kore_partition::{CheckpointLoader, CutSummary, InFlight, RaftGroupState};

use crate::copy::are_whole_batches;
use crate::manifest::StreamBackup;
use crate::protocol::split_blocks;
use crate::{Error, Manifest, Object, Repository};

/// How many objects of one group are read at once.
const READ_AHEAD: usize = 4;

/// What one group of a backup was found to hold.
#[derive(Debug)]
pub struct Verified {
    pub partitions: usize,
    pub bytes: u64,
    pub keys: u64,
    pub request_ids: u64,
    pub events: u64,
    summary: CutSummary,
    pub(crate) in_flight: Option<InFlight>,
}

/// Reads one group's objects, and checks them. This computes for as long as it takes to load
/// the group, so give each concurrent call a thread.
pub async fn verify(
    repository: &Repository,
    manifest: &Manifest,
    group: RaftGroupId,
) -> Result<Verified, Error> {
    let verified =
        Verified::of(manifest, &load_state(repository, manifest, group, |_| Ok(())).await?);
    for stream in &manifest.groups[group.0 as usize].streams {
        load_events(repository, manifest, group, stream, async |_, _| Ok(())).await?;
    }
    Ok(verified)
}

impl Verified {
    /// `state` may be of another layout than the backup's.
    pub(crate) fn of(manifest: &Manifest, state: &RaftGroupState) -> Self {
        let (stats, partitions) = (state.stats(), state.partitions());
        let copies = Vec::from_iter(manifest.streams_of(state.id(), state.layout()));
        // Each of the backup's states counts with its first partition.
        let states = partitions.filter_map(|it| manifest.groups.get(it.0 as usize));
        let events = copies.iter().flat_map(|(_, it)| &it.objects).map(|(object, _)| object);
        let streams = manifest.catalog.retentions();
        let is_named = |log: &EventLogId| streams.contains_key(&log.stream);
        let ends = state.next_offsets().iter().filter(|it| is_named(it.0)).map(|(_, end)| end.0);
        Self {
            partitions: state.partitions().count(),
            bytes: states.flat_map(|it| it.state_objects()).chain(events).map(|it| it.bytes).sum(),
            keys: stats.keys as u64,
            request_ids: stats.request_ids as u64,
            events: ends
                .sum::<u64>()
                .saturating_sub(copies.iter().map(|it| it.1.start.0 + it.1.lost_events()).sum()),
            summary: state.cut_summary(),
            in_flight: None,
        }
    }

    /// Checks the groups against each other. `all` must have every one, in order.
    pub fn check_cut(manifest: &Manifest, all: Vec<Self>) -> Result<(), Error> {
        let summaries: Vec<_> = all.into_iter().map(|it| it.summary).collect();
        match CutSummary::find_torn_batch(&summaries) {
            Some(torn) => Err(Error::damaged(&manifest.name, format!("it is not one cut: {torn}"))),
            None => Ok(()),
        }
    }
}

/// `store` gets the events between the base and the restore point, if the manifest stands for one.
pub(crate) async fn load_state(
    repository: &Repository,
    manifest: &Manifest,
    id: RaftGroupId,
    store: impl FnMut(EventsChange) -> Result<(), Error>,
) -> Result<RaftGroupState, Error> {
    let backup = &manifest.groups[id.0 as usize];
    let damaged = |why: &str| Error::damaged(&manifest.name, format!("Raft group {id} {why}"));
    let mut loader =
        CheckpointLoader::new(id, manifest.settings.layout(), manifest.settings.id_window);
    let mut objects = pin!(read(repository, manifest, backup.state_objects()));
    while let Some(contents) = objects.try_next().await? {
        let load = |blocks: Vec<_>| blocks.into_iter().try_for_each(|it| loader.load(it).ok());
        split_blocks(&contents).and_then(load).ok_or_else(|| damaged("cannot be decoded"))?;
    }
    let at_cut = (backup.after.term, backup.after.index.next());
    let state = loader.finish().filter(|it| (it.term(), it.index()) == at_cut);
    let mut state = state.ok_or_else(|| damaged("is not the state at the cut"))?;
    let copied: EndOffsets = backup.streams.iter().map(|it| (it.log(id), it.end)).collect();
    for (name, stream) in &manifest.catalog.streams {
        let mut logs =
            state.partitions().map(|partition| EventLogId { stream: stream.id, partition });
        if logs.any(|log| state.next_offsets().get(&log) != copied.get(&log)) {
            return Err(damaged(&format!("lacks events of {name}")));
        }
    }
    if manifest.time.is_none() {
        state.distrust_event_dates();
    }
    if let Some(log) = &manifest.log {
        crate::log::replay(repository, log, &mut state, store).await?;
    }
    Ok(state)
}

/// Gives `take` each of the stream's objects of record batches, with its offsets, in order.
pub(crate) async fn load_events(
    repository: &Repository,
    manifest: &Manifest,
    id: RaftGroupId,
    stream: &StreamBackup,
    mut take: impl AsyncFnMut(std::ops::Range<Offset>, Bytes) -> Result<(), Error>,
) -> Result<(), Error> {
    let gap = |at| {
        let why = format!("Raft group {id} lacks the event at offset {at} of a stream");
        Error::damaged(&manifest.name, why)
    };
    let objects = read(repository, manifest, stream.objects.iter().map(|(object, _)| object));
    let (mut objects, mut from) = (pin!(objects), stream.past_gap(stream.start));
    for &(_, end) in &stream.objects {
        let contents = objects.try_next().await?.expect("each object is read");
        if !are_whole_batches(&contents, from, end) {
            return Err(gap(from));
        }
        take(from..end, contents).await?;
        from = stream.past_gap(end);
    }
    if from != stream.end {
        return Err(gap(from));
    }
    Ok(())
}

fn read<'a>(
    repository: &'a Repository,
    manifest: &'a Manifest,
    objects: impl Iterator<Item = &'a Object>,
) -> impl Stream<Item = Result<Bytes, Error>> {
    stream::iter(objects).map(|object| repository.get(manifest, object)).buffered(READ_AHEAD)
}
