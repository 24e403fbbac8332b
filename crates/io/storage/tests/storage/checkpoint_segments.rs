//! Whatever happens while segments are started, dropped and reused, what loads is a base with exactly
//! the segments that it needs.

use std::sync::Arc;

use bytes::Bytes;
use kore_model::CheckpointTarget::{self, Base, BaseDropping, Head, NewBase, NewSegment};
use kore_model::RaftGroupId;
use kore_storage::{Checkpoints, Disk, Error, MemoryDisk, Result};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::checkpoints::{PARTITION, SALT, open, read};
use crate::log::noise;

/// The blocks of the base, and of each segment.
type Files = Vec<Vec<Bytes>>;

/// One checkpoint, as a shard would write it.
#[derive(Clone, Copy, Debug)]
struct Round {
    target: CheckpointTarget,
    /// It drops this many segments, or as many as it can.
    drops: Option<usize>,
    meets_full_disk: bool,
    releases_room: bool,
}

struct Scenario {
    disk: MemoryDisk,
    /// The files of which one set must load.
    allowed: Vec<Files>,
    /// All that have ever been whole.
    history: Vec<Vec<Bytes>>,
    blocks_made: u64,
}

const fn round(target: CheckpointTarget, drops: Option<usize>) -> Round {
    Round { target, drops, meets_full_disk: false, releases_room: false }
}

/// It leaves a base that has had two promotions, and two segments, of which one is a reused file.
const USUAL: [Round; 8] = [
    round(NewBase, None),
    round(NewSegment, None),
    round(NewSegment, None),
    round(NewSegment, Some(1)),
    round(Head, None),
    round(NewSegment, Some(1)),
    round(Head, None),
    round(Head, None),
];

fn rounds() -> impl Strategy<Value = Vec<Round>> {
    let (often, drops) = (proptest::bool::weighted, prop::option::of(0..3_usize));
    let target = prop_oneof![1 => Just(NewBase), 6 => Just(NewSegment), 3 => Just(Head)];
    let round = (target, drops, often(0.2), often(0.1)).prop_map(
        |(target, drops, meets_full_disk, releases_room)| Round {
            target,
            drops,
            meets_full_disk,
            releases_room,
        },
    );
    vec(round, 0..8)
}

impl Scenario {
    fn new() -> Self {
        let (disk, history) = (MemoryDisk::new(), vec![Vec::new()]);
        Self { disk, allowed: vec![Vec::new()], history, blocks_made: 0 }
    }

    /// One run of a process: loads, checks what it finds, and writes the checkpoints.
    fn run(&mut self, rounds: &[Round]) -> Result<Checkpoints> {
        let (store, loaded) = open(&self.disk)?;
        let found = self.allowed.iter().find(|it| it.concat() == loaded);
        let mut files = found.expect("a checkpoint was lost, split or invented").clone();
        self.allowed = vec![files.clone()];
        for &Round { target, drops, meets_full_disk, releases_room } in rounds {
            let target = if files.is_empty() { NewBase } else { target };
            let drops = drops.filter(|_| target != NewBase && files.len() > 1);
            let mut next = files.clone();
            let promoted = drops.map(|_| self.block());
            let disk = self.disk.clone();
            let write = |target, block: &Bytes, ends| {
                let write = || store.write(PARTITION, target, std::slice::from_ref(block), ends);
                disk.set_full(meets_full_disk);
                let tried = write();
                disk.set_full(false);
                if releases_room {
                    store.release_spare_room()?;
                    store.reuse_files(SALT);
                }
                if matches!(tried, Err(Error::Full)) { write() } else { tried }
            };
            promoted.iter().try_for_each(|block| write(Base, block, false))?;
            match target {
                NewBase => next = vec![Vec::new()],
                NewSegment => next.push(Vec::new()),
                _ => {}
            }
            let blocks = [self.block(), self.block()];
            write(target, &blocks[0], false)?;
            assert_eq!(read(&store)?, files.concat(), "a peer gets only what is complete");
            next.last_mut().unwrap().extend(blocks.clone());
            self.settle(&next, || write(Head, &blocks[1], true))?;
            if let Some(count) = drops.map(|count| count.min(next.len() - 2)) {
                let last = self.block();
                next.drain(1..=count);
                next[0].extend(promoted.into_iter().chain([last.clone()]));
                self.settle(&next, || write(BaseDropping(count), &last, false))?;
            }
            files = next;
            assert_eq!(read(&store)?, files.concat(), "a peer gets all that is complete");
        }
        Ok(store)
    }

    /// Makes a write after which only `next` may load.
    fn settle(&mut self, next: &Files, write: impl FnOnce() -> Result<()>) -> Result<()> {
        self.allowed.push(next.clone());
        self.history.push(next.concat());
        write().map(|()| self.allowed = vec![next.clone()])
    }

    /// Blocks are all different, and of one size. So a reused file has old frames just where new ones go.
    fn block(&mut self) -> Bytes {
        self.blocks_made += 1;
        noise(self.blocks_made, 700)
    }

    fn paths(&self, suffix: &str) -> Vec<String> {
        self.disk
            .files()
            .into_iter()
            .map(|(path, _)| path)
            .filter(|it| it.ends_with(suffix))
            .collect()
    }
}

fn replace(disk: &MemoryDisk, path: &str, from: &MemoryDisk) {
    let Ok(old) = from.open(path) else { return disk.delete(path) };
    let bytes = old.read(0, old.size().unwrap() as usize).unwrap();
    disk.create(path).unwrap().write_at(0, &bytes).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_power_cut_at_every_step_of_starting_dropping_and_reusing_segments(rounds in rounds(), seed: u64) {
        let rounds = [&USUAL[..4], &rounds].concat();
        for halt in 0.. {
            let mut scenario = Scenario::new();
            scenario.disk.halt_after(halt);
            let finished = scenario.run(&rounds).is_ok();
            scenario.disk.crash(seed ^ halt);
            scenario.run(&USUAL[4..6]).unwrap();
            scenario.disk.crash(seed);
            scenario.run(&[]).unwrap();
            let files = scenario.paths("").len();
            assert_eq!(files, scenario.allowed[0].len(), "only the files in use are left");
            if finished {
                break;
            }
        }
    }
}

proptest! {
    #[test]
    fn segments_outlast_crashes_and_power_cuts_one_after_another(
        runs in vec((rounds(), 0..80_u64, any::<Option<u64>>()), 1..20),
    ) {
        let mut scenario = Scenario::new();
        for (rounds, halt, power_cut) in runs {
            scenario.disk.halt_after(halt);
            let _ = scenario.run(&rounds);
            scenario.disk.set_full(false);
            power_cut.map_or_else(|| scenario.disk.resume(), |seed| scenario.disk.crash(seed));
        }
        scenario.run(&[]).unwrap();
    }

    #[test]
    fn damage_to_any_file_is_found_by_a_read_and_leaves_an_earlier_checkpoint(
        (file, at) in any::<(prop::sample::Index, prop::sample::Index)>(),
        kind in 0..3,
    ) {
        let mut scenario = Scenario::new();
        let store = scenario.run(&USUAL).unwrap();
        let (path, size) = file.get(&scenario.disk.files()).clone();
        let bit = at.index(8 * size as usize) as u64;
        match kind {
            0 => scenario.disk.truncate(&path, bit / 8),
            1 => scenario.disk.flip_bit(&path, bit),
            _ => scenario.disk.delete(&path),
        }
        match read(&store) {
            Ok(found) => assert_eq!(found, scenario.allowed[0].concat()),
            Err(error) => assert!(error.is_damage(), "{error}"),
        }
        assert!(scenario.history.contains(&open(&scenario.disk).unwrap().1));
    }
}

#[test]
fn an_old_copy_of_any_one_file_leaves_an_earlier_checkpoint() {
    let mut scenario = Scenario::new();
    let copies = USUAL.map(|round| scenario.run(&[round]).map(|_| scenario.disk.copy()).unwrap());
    for path in scenario.paths("") {
        for copy in &copies {
            let disk = scenario.disk.copy();
            replace(&disk, &path, copy);
            assert!(scenario.history.contains(&open(&disk).unwrap().1), "{path}");
        }
    }
}

#[test]
fn a_segment_does_not_follow_another_checkpoint_that_ended_in_the_same_place() {
    let mut scenario = Scenario::new();
    scenario.run(&USUAL[..2]).unwrap();
    let (disk, path) = (scenario.disk.copy(), scenario.paths(".segment").remove(0));
    let mut other = Scenario { disk, allowed: scenario.allowed.clone(), ..Scenario::new() };
    other.run(&[round(Head, None)]).unwrap();
    scenario.run(&[round(Head, None), round(NewSegment, None)]).unwrap();
    replace(&scenario.disk, &path, &other.disk);
    assert_eq!(open(&scenario.disk).unwrap().1, other.allowed[0].concat());
}

#[test]
fn a_segment_or_a_drop_that_is_only_cached_is_not_loaded() {
    for (target, ends) in [(NewSegment, true), (Head, true), (BaseDropping(1), false)] {
        let mut scenario = Scenario::new();
        let store = scenario.run(&USUAL).unwrap();
        scenario.disk.fail_next_sync_and_keep_cache();
        let failed = store.write(PARTITION, target, &[noise(0, 600)], ends);
        assert!(matches!(failed, Err(Error::Sync { .. })));
        scenario.run(&[]).unwrap();
        scenario.disk.crash(0);
        scenario.run(&[]).unwrap();
    }
}

#[test]
fn a_reader_in_the_base_outlasts_a_drop_and_one_among_the_segments_learns_of_it() {
    let mut scenario = Scenario::new();
    let store = scenario.run(&USUAL[..3]).unwrap();
    let (mut blocks, end_of_base) = store.read(PARTITION, None, 1000).unwrap().unwrap();
    let (_, in_segment) = store.read(PARTITION, Some(end_of_base), 1).unwrap().unwrap();
    store.write(PARTITION, BaseDropping(1), &[noise(0, 600)], false).unwrap();
    assert!(store.read(PARTITION, Some(in_segment), 1).unwrap().is_none());
    blocks.extend(store.read(PARTITION, Some(end_of_base), usize::MAX).unwrap().unwrap().0);
    assert_eq!((blocks.len(), &blocks), (5, &read(&store).unwrap()));
}

#[test]
fn steady_checkpoints_go_round_the_same_few_files() {
    let mut scenario = Scenario::new();
    let steady = [round(NewSegment, Some(1)); 20];
    let store = scenario.run(&[&USUAL[..], &steady].concat()).unwrap();
    assert_eq!([".segment", ".spare"].map(|it| scenario.paths(it).len()), [2, 1]);
    store.remove(PARTITION).unwrap();
    assert_eq!(scenario.paths(".segment"), [""; 0]);
}

#[test]
fn segments_of_another_cluster_are_refused() {
    let ours = MemoryDisk::new();
    let [_, theirs] = [(1, ours.clone()), (2, MemoryDisk::new())].map(|(cluster, disk)| {
        let store = Checkpoints::open(Arc::new(disk.clone())).unwrap();
        store.claim(cluster).unwrap();
        for target in [NewBase, NewSegment] {
            store.write(RaftGroupId(0), target, &[noise(0, 600)], true).unwrap();
        }
        disk
    });
    let (path, _) = theirs.files().into_iter().find(|it| it.0.ends_with(".segment")).unwrap();
    replace(&ours, &path, &theirs);
    let claimed = Checkpoints::open(Arc::new(ours)).unwrap().claim(1);
    assert!(matches!(claimed, Err(Error::Foreign { .. })));
}
