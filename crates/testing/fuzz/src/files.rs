//! A sound data directory, damaged as the bytes say, and then opened, read and written to.
//!
//! Besides plain damage, pieces are copied from one place to another and files are renamed. Those
//! pass a checksum that does not cover where they are.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Unstructured;
use bytes::Bytes;
use kore_model::{Event, Offset, PartitionId, RaftGroupId, Retention, StreamId, Timestamp};
use kore_storage::{
    Checkpoints, Disk, EventStore, EventStoreConfig, MemoryDisk, Result, StoreTime, Wal, WalConfig,
    identity,
};

const WAL: WalConfig = WalConfig { segment_bytes: 4096 };
const EVENTS: EventStoreConfig = EventStoreConfig {
    memory_bytes: 2000,
    segment_bytes: 1000,
    extent_bytes: 300,
    compresses: true,
};
const STREAM: StreamId = StreamId(1);
const PARTITION: PartitionId = PartitionId(0);
const ROUNDS: u64 = 16;
const HARMS_MAX: usize = 16;
const SECTOR_BYTES: u64 = 512;

static SOUND: LazyLock<MemoryDisk> = LazyLock::new(|| fill().expect("the disk is sound"));

pub fn run(bytes: &[u8]) {
    let (disk, mut choices) = (SOUND.copy(), Unstructured::new(bytes));
    for _ in 0..HARMS_MAX {
        if choices.is_empty() || damage(&disk, &mut choices).is_none() {
            break;
        }
    }
    let disk = Arc::new(disk);
    _ = identity::read(&*disk);
    _ = use_log(disk.clone());
    _ = use_checkpoints(disk.clone());
    _ = use_events(disk);
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::noise(200, 40)
}

fn fill() -> Result<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    identity::write(&*disk, b"who")?;
    let (mut wal, checkpoints) = (Wal::open(disk.clone(), WAL)?, Checkpoints::open(disk.clone())?);
    let events = EventStore::open(disk.clone(), EVENTS)?;
    events.set_salt(Some(7));
    for round in 0..ROUNDS {
        let bytes = Bytes::from(vec![round as u8; 50 * round as usize]);
        wal.flush(&[bytes.clone(), "chunk".into()])?;
        let (group, fresh) = (RaftGroupId(round as u32 % 2), round < 2);
        checkpoints.save(group, fresh, std::slice::from_ref(&bytes), round % 3 == 0)?;
        let event = Event::new("key", bytes.slice(..bytes.len() / 4));
        events.append(STREAM, PARTITION, Offset(round), Timestamp(round), &[event])?;
        if round % 3 == 0 {
            events.sync(STREAM, PARTITION)?;
            events.apply_retention(StoreTime::steady(Timestamp(round)), |_| None)?;
        }
    }
    Ok(disk.copy())
}

fn damage(disk: &MemoryDisk, choices: &mut Unstructured) -> Option<()> {
    let (path, at) = place(disk, choices)?;
    let file = disk.open(&path).ok()?;
    match choices.int_in_range(0..=5).ok()? {
        0 => file.write_at(at, &choices.arbitrary::<[u8; 4]>().ok()?).ok(),
        1 => file.write_at(at, &[0; SECTOR_BYTES as usize]).ok(),
        2 => file.resize(at).ok(),
        3 => disk.remove(&path).ok(),
        4 => {
            let ((source, from), len) = (place(disk, choices)?, choices.arbitrary::<u16>().ok()?);
            file.write_at(at, &disk.open(&source).ok()?.read(from, len.into()).ok()?).ok()
        }
        _ => disk.rename(&path, &misspell(&path, choices)?).ok(),
    }
}

/// In a file, and as often as not where a sector starts.
fn place(disk: &MemoryDisk, choices: &mut Unstructured) -> Option<(String, u64)> {
    let (path, size) = choices.choose_iter(disk.files()).ok()?;
    let at = choices.int_in_range(0..=size).ok()?;
    Some((path, if choices.arbitrary().ok()? { at } else { at - at % SECTOR_BYTES }))
}

/// Changes one digit of the file's name.
fn misspell(path: &str, choices: &mut Unstructured) -> Option<String> {
    let digits: Vec<_> = path.match_indices(|c: char| c.is_ascii_digit()).collect();
    let (at, _) = choices.choose(&digits).ok()?;
    Some(format!("{}{}{}", &path[..*at], choices.int_in_range(0..=9).ok()?, &path[at + 1..]))
}

fn use_log(disk: Arc<MemoryDisk>) -> Result<()> {
    let mut wal = Wal::open(disk, WAL)?;
    wal.flush(&["more".into()])?;
    for chunk in wal.replay() {
        let (position, chunk) = chunk.expect("what recovery kept can be replayed");
        assert_eq!(wal.reader().read([(position, chunk.len() as u32)])?, [chunk]);
    }
    wal.forget_damage()
}

fn use_checkpoints(disk: Arc<MemoryDisk>) -> Result<()> {
    let checkpoints = Checkpoints::open(disk)?;
    for group in checkpoints.groups() {
        let loaded = checkpoints.load(group)?;
        let read = checkpoints.read(group, None, usize::MAX)?;
        assert_eq!(read.map(|(blocks, _)| blocks), Some(loaded));
        checkpoints.save(group, false, &["more".into()], true)?;
    }
    Ok(())
}

fn use_events(disk: Arc<MemoryDisk>) -> Result<()> {
    let events = EventStore::open(disk, EVENTS)?;
    for round in 0..ROUNDS {
        _ = events.offset_at(STREAM, PARTITION, Timestamp(round))?;
        if let Ok(fetched) = events.read(STREAM, PARTITION, Offset(round), 500)? {
            let mut records = kore_records::decode(fetched.record_batches.concat().into());
            assert!(records.all(|record| record.is_ok()), "what is served is whole");
        }
    }
    events.scrub(500).try_for_each(|step| step.map(drop))?;
    events.missing_events();
    events.extend_to(STREAM, PARTITION, Offset(ROUNDS));
    events.append(STREAM, PARTITION, Offset(ROUNDS), Timestamp(ROUNDS), &[Event::default()])?;
    events.sync(STREAM, PARTITION)?;
    let retention =
        Retention { age: Duration::from_millis(ROUNDS / 2), bytes: Some(1500), compaction: None };
    events.apply_retention(StoreTime::steady(Timestamp(ROUNDS)), |_| Some(retention))
}
