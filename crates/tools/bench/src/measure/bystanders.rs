//! The slowest delivery among updates that touched nothing led by some node, which is named later.
//!
//! Nobody announces a fault from outside. But the slowest delivery of all is the answer for every
//! node except the three leaders that it touched, so four numbers are enough for any fleet.

use std::time::Duration;

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bystanders {
    slowest: Option<Duration>,
    /// Its leaders, and the slowest delivery that spared each.
    exceptions: [(Option<NodeId>, Option<Duration>); 3],
}

impl Bystanders {
    pub fn record(&mut self, leaders: [Option<NodeId>; 3], delay: Duration) {
        self.absorb(&Self { slowest: Some(delay), exceptions: leaders.map(|it| (it, None)) });
    }

    pub fn absorb(&mut self, other: &Self) {
        let slower = if other.slowest > self.slowest { *other } else { *self };
        let of_both = |node| self.slowest_sparing(node).max(other.slowest_sparing(node));
        let exceptions = slower.exceptions.map(|(node, _)| (node, node.and_then(of_both)));
        *self = Self { exceptions, ..slower };
    }

    pub fn slowest_sparing(&self, node: NodeId) -> Option<Duration> {
        let exception = self.exceptions.iter().find(|(leader, _)| *leader == Some(node));
        exception.map_or(self.slowest, |&(_, delay)| delay)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_summary_answers_as_if_it_had_kept_every_delivery() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut all, mut halves) = (Vec::new(), [Bystanders::default(); 2]);
        for number in 0..300 {
            let leaders = [(); 3].map(|()| Some(NodeId(rng.random_range(0..5))));
            let delay = Duration::from_micros(rng.random_range(0..1000 + 10 * number));
            all.push((leaders, delay));
            halves[number as usize % 2].record(leaders, delay);
            let mut both = halves[0];
            both.absorb(&halves[1]);
            for node in (0..6).map(NodeId) {
                let spared = all.iter().filter(|(leaders, _)| !leaders.contains(&Some(node)));
                assert_eq!(both.slowest_sparing(node), spared.map(|&(_, delay)| delay).max());
            }
        }
    }
}
