//! The assignors, which compute each member's target from the subscriptions.
//!
//! Each gives every partition of a subscribed stream to exactly one of its subscribers.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::group::{Assignor, PartitionSet};
use kore_model::{StreamId, StreamPartition};

/// One member, as an assignor sees it.
pub struct Subscriber<'a> {
    pub streams: &'a BTreeSet<StreamId>,
    /// Its last target, which the assignor replaces.
    pub target: &'a mut PartitionSet,
}

/// A stream's number of partitions, and the indexes of its subscribers.
struct Demand {
    stream: StreamId,
    partitions: u32,
    subscribers: Vec<usize>,
}

/// `members` must be in an order that stays the same from one call to the next.
pub fn assign(
    assignor: Assignor,
    members: &mut [Subscriber],
    partitions_of: impl Fn(StreamId) -> u32,
) {
    let mut by_stream = BTreeMap::<_, Vec<_>>::new();
    for (index, member) in members.iter_mut().enumerate() {
        member.streams.iter().for_each(|&stream| by_stream.entry(stream).or_default().push(index));
        member.target.retain(|(stream, partition)| {
            member.streams.contains(stream) && partition.0 < partitions_of(*stream)
        });
    }
    let demands = by_stream.into_iter().map(|(stream, subscribers)| Demand {
        stream,
        partitions: partitions_of(stream),
        subscribers,
    });
    match assignor {
        Assignor::Range => assign_ranges(members, demands),
        Assignor::Uniform => {
            assign_free(members, demands.collect());
            while even_out(members) {}
        }
    }
}

fn assign_ranges(members: &mut [Subscriber], demands: impl Iterator<Item = Demand>) {
    members.iter_mut().for_each(|member| member.target.clear());
    for Demand { stream, partitions, subscribers } in demands {
        let (count, mut rest) = (subscribers.len() as u32, (0..partitions).map(StreamPartition));
        for (rank, index) in (0..).zip(subscribers) {
            let quota = partitions / count + u32::from(rank < partitions % count);
            members[index].target.extend(rest.by_ref().take(quota as usize).map(|it| (stream, it)));
        }
    }
}

/// Gives each partition that is in no target to its subscriber with the fewest. Streams with few
/// subscribers go first, since they leave the least choice.
fn assign_free(members: &mut [Subscriber], mut demands: Vec<Demand>) {
    let taken: PartitionSet = members.iter().flat_map(|it| it.target.iter().copied()).collect();
    demands.sort_by_key(|demand| demand.subscribers.len());
    for Demand { stream, partitions, subscribers } in demands {
        let all = (0..partitions).map(|partition| (stream, StreamPartition(partition)));
        let free: Vec<_> = all.filter(|it| !taken.contains(it)).collect();
        if free.is_empty() {
            continue;
        }
        let mut by_load: BTreeSet<_> =
            subscribers.into_iter().map(|index| (members[index].target.len(), index)).collect();
        for partition in free {
            let (load, index) = by_load.pop_first().expect("a demand has a subscriber");
            members[index].target.insert(partition);
            by_load.insert((load + 1, index));
        }
    }
}

/// Moves partitions from the members with the most to subscribers that have at least two fewer.
/// Returns whether any moved. Each move lowers the sum of the loads' squares, so repeating it ends.
fn even_out(members: &mut [Subscriber]) -> bool {
    let mut by_load: BTreeSet<_> = members.iter().map(|it| it.target.len()).zip(0..).collect();
    let mut has_moved = false;
    while let Some((load, giver)) = by_load.pop_last() {
        let mut takers = by_load.iter().copied().take_while(|(fewer, _)| fewer + 1 < load);
        let found = takers.find_map(|(fewer, taker): (usize, usize)| {
            Some((fewer, taker, movable(&members[giver], &members[taker], load)?))
        });
        let Some((fewer, taker, partition)) = found else { continue };
        members[giver].target.remove(&partition);
        members[taker].target.insert(partition);
        by_load.remove(&(fewer, taker));
        by_load.extend([(fewer + 1, taker), (load - 1, giver)]);
        has_moved = true;
    }
    has_moved
}

/// One of the giver's partitions that the taker subscribes to. Successive turns start at different
/// streams, so that a new member gets some of each and not all of one.
fn movable(
    giver: &Subscriber,
    taker: &Subscriber,
    turn: usize,
) -> Option<(StreamId, StreamPartition)> {
    let streams = taker.streams.iter();
    let start = turn.checked_rem(streams.len())?;
    streams.clone().skip(start).chain(streams.take(start)).find_map(|&stream| {
        let of_stream = (stream, StreamPartition(0))..=(stream, StreamPartition(u32::MAX));
        giver.target.range(of_stream).next_back().copied()
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Members = Vec<(BTreeSet<StreamId>, PartitionSet)>;

    fn run(assignor: Assignor, members: &mut Members, sizes: &[u32]) {
        let subscribers =
            members.iter_mut().map(|(streams, target)| Subscriber { streams, target });
        assign(assignor, &mut subscribers.collect::<Vec<_>>(), |it| sizes[it.0 as usize]);
    }

    fn to_all(sizes: &[u32]) -> (BTreeSet<StreamId>, PartitionSet) {
        ((0..sizes.len() as u32).map(StreamId).collect(), PartitionSet::new())
    }

    #[test]
    fn range_gives_the_same_partitions_of_equal_streams_to_one_member() {
        let mut members = vec![to_all(&[5, 5]); 2];
        run(Assignor::Range, &mut members, &[5, 5]);
        let shown = members[1].1.iter().map(|(stream, partition)| (stream.0, partition.0));
        assert_eq!(shown.collect::<Vec<_>>(), [(0, 3), (0, 4), (1, 3), (1, 4)]);
    }

    #[test]
    fn uniform_moves_only_what_a_new_member_needs() {
        let (sizes, mut members) = ([512, 7, 30], Members::new());
        for count in 1..=100 {
            let before = members.clone();
            members.push(to_all(&sizes));
            run(Assignor::Uniform, &mut members, &sizes);
            assert_eq!(members[count - 1].1.len(), 549 / count);
            assert!(before.iter().zip(&members).all(|(old, new)| new.1.is_subset(&old.1)));
        }
    }

    #[test]
    fn every_partition_goes_to_one_subscriber_and_uniform_leaves_no_move_that_would_help() {
        for seed in 0..300 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let sizes: Vec<u32> = (0..4).map(|_| rng.random_range(1..12)).collect();
            let mut members = vec![to_all(&[]); rng.random_range(1..8)];
            for _ in 0..12 {
                let changed = rng.random_range(0..members.len());
                members[changed].0 = (0..4).filter(|_| rng.random()).map(StreamId).collect();
                let assignor = Assignor::ALL[usize::from(rng.random_bool(0.2))];
                run(assignor, &mut members, &sizes);

                let wanted: BTreeSet<_> = members.iter().flat_map(|it| &it.0).collect();
                let expected: u32 = wanted.iter().map(|it| sizes[it.0 as usize]).sum();
                let all: Vec<_> = members.iter().flat_map(|it| &it.1).collect();
                assert_eq!(all.len(), expected as usize, "seed {seed}");
                assert_eq!(BTreeSet::from_iter(&all).len(), all.len(), "seed {seed}");
                for (streams, target) in &members {
                    for (stream, _) in target {
                        let helps = members
                            .iter()
                            .any(|it| it.0.contains(stream) && it.1.len() + 1 < target.len());
                        assert!(streams.contains(stream), "seed {seed}");
                        assert!(assignor == Assignor::Range || !helps, "seed {seed}");
                    }
                }
            }
        }
    }
}
