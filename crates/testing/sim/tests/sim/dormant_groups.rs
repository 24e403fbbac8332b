//! More groups than a partition has slots for keep their offsets, while their coordinators fail.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::group::{GroupRequest, GroupResponse, StreamPartitionRef};
use kore_model::{CommittedOffset, Name, Offset, PartitionId, StreamPartition};
use kore_sim::{Judgement, STREAM, Shape, World};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// With this many, a partition has the fewest slots.
const PARTITIONS: u32 = 256;
const SLOTS: usize = 64;
const GROUPS: usize = 100;
const HOME: PartitionId = PartitionId(0);

/// Each group commits only this, so a late copy of its commit changes nothing.
fn offsets(group: usize) -> Vec<(StreamPartitionRef, CommittedOffset)> {
    let partition = StreamPartitionRef { stream: STREAM.into(), partition: StreamPartition(0) };
    vec![(partition, CommittedOffset::at(Offset(group as u64 + 1)))]
}

struct Story {
    world: World,
    rng: ChaCha8Rng,
    names: Vec<Name>,
    committed: BTreeSet<usize>,
}

impl Story {
    /// Has each group commit, or fetch what it has committed, and returns the groups that fetched.
    fn round(&mut self, groups: &[usize], has_fault: bool) -> Judgement<Vec<usize>> {
        let Self { world, rng, names, committed } = self;
        let Some(&host) = world.cluster.leaders_of(HOME).first() else {
            return world.run_for(Duration::from_millis(200)).map(|()| Vec::new());
        };
        let mut callers = Vec::new();
        for &group in groups {
            let request = match committed.contains(&group) {
                true => GroupRequest::FetchOffsets(None),
                false => GroupRequest::CommitOffsets {
                    is_native: false,
                    identity: None,
                    offsets: offsets(group),
                },
            };
            callers.push((group, world.ask_group(host, names[group].clone(), request)));
            world.run_for(Duration::from_millis(rng.random_range(0..10)))?;
        }
        if has_fault && rng.random() {
            world.cluster.cut_power(host);
            world.run_for(Duration::from_secs(1))?;
            world.cluster.start(host);
            world.run_for(Duration::from_secs(2))?;
        } else if has_fault {
            world.cluster.pause(host);
            world.run_for(Duration::from_secs(2))?;
            world.cluster.resume(host);
        }
        world.run_for(Duration::from_millis(300))?;
        let mut fetched = Vec::new();
        for (group, caller) in callers {
            match world.history.groups.reply(caller) {
                Some(Ok(GroupResponse::Done)) => _ = committed.insert(group),
                Some(Ok(found)) => {
                    assert_eq!(*found, GroupResponse::Offsets(offsets(group)), "of group {group}");
                    fetched.push(group);
                }
                _ => {}
            }
        }
        Ok(fetched)
    }
}

#[test]
fn dormant_groups_keep_their_offsets_through_power_cuts_and_pauses() -> Judgement {
    for seed in 0..3 {
        let mut world = World::new(Shape::plain(3, PARTITIONS), seed)?;
        world.run_for(Duration::from_secs(3))?;
        let catalog = &world.cluster.map().catalog;
        let names = (0..).map(|n| Name::from(format!("group {n}")));
        let names =
            names.filter(|it| catalog.partition_of_group(it) == HOME).take(GROUPS).collect();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let mut story = Story { world, rng, names, committed: BTreeSet::new() };

        for round in 0..40 {
            let groups = [(); 14].map(|()| story.rng.random_range(0..GROUPS));
            story.round(&groups, round % 4 == 3)?;
        }
        assert!(story.committed.len() > SLOTS, "no group had to become dormant");

        let mut unread = BTreeSet::from_iter(0..GROUPS);
        for _ in 0..100 {
            let groups = Vec::from_iter(unread.iter().copied().take(14));
            for group in story.round(&groups, false)? {
                unread.remove(&group);
            }
        }
        assert_eq!(unread, BTreeSet::new(), "these groups are locked out");
        story.world.recover_and_judge()?;
    }
    Ok(())
}
