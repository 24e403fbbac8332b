//! The chance that two dead nodes of 40 cost one of 512 Raft groups its majority.

use std::collections::BTreeSet;

use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId};
use rand::SeedableRng;
use rand::seq::index::sample;
use rand_chacha::ChaCha8Rng;

const NODES: usize = 40;
const PAIRS: f64 = (NODES * (NODES - 1) / 2) as f64;
const DRAWS: u64 = 100;

fn main() {
    let random = |seed| {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        chance((0..512).map(|_| sample(&mut rng, NODES, 3).into_vec()))
    };
    println!("at random: {:.1}%", (0..DRAWS).map(random).sum::<f64>() / DRAWS as f64);
    for racks in [1, 3, 4, 10] {
        let member = |n: usize| {
            ClusterMember::new(DiskId(n as u64), format!("{n}:1"), (n % racks).to_string())
        };
        let settings = ClusterSettings { nodes: NODES as u32, ..ClusterSettings::default() };
        let map = ClusterMap::bootstrap(ClusterId(1), settings, (0..NODES).map(member).collect());
        let sets = map.placements.iter().map(|it| it.holders().map(|it| it.0 as usize).collect());
        println!("copysets in {racks} racks: {:.1}%", chance(sets));
    }
}

/// Counts every pair of nodes that share a set.
fn chance(sets: impl Iterator<Item = Vec<usize>>) -> f64 {
    let pairs = sets.flat_map(|set| [(set[0], set[1]), (set[0], set[2]), (set[1], set[2])]);
    let fatal: BTreeSet<_> = pairs.map(|(one, other)| (one.min(other), one.max(other))).collect();
    100.0 * fatal.len() as f64 / PAIRS
}
