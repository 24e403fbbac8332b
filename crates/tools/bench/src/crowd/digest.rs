//! Checks tens of millions of deliveries a second, with nothing shared between the readers.
//!
//! Each reader folds the bytes of all that it is given, in order, into one number. In the end that
//! must be the same fold of the events that were acknowledged at those offsets.

use std::ops::Range;

use kore_model::{Offset, StreamPartition};

use crate::verify::{Findings, Violation};

pub const PARTITION: StreamPartition = StreamPartition(0);

/// An acknowledged event.
#[derive(Clone, Copy, Debug)]
pub struct Appended {
    pub offset: Offset,
    pub fingerprint: u64,
}

/// All that one reader was given.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    offsets: Range<Offset>,
    digest: u64,
    /// The first offset that came out of turn, and the one that should have.
    jump: Option<(Offset, Offset)>,
}

impl Reading {
    pub fn from(first: Offset) -> Self {
        Self { offsets: first..first, ..Self::default() }
    }

    pub fn note(&mut self, offset: Offset, fingerprint: u64) {
        let expected = std::mem::replace(&mut self.offsets.end, Offset(offset.0 + 1));
        if offset != expected {
            self.jump.get_or_insert((offset, expected));
        }
        self.digest = self.digest.wrapping_add(term(offset, fingerprint));
    }
}

/// A sum of these can be had for any range by one subtraction, and still depends on the order.
fn term(offset: Offset, fingerprint: u64) -> u64 {
    fingerprint.wrapping_mul(2 * offset.0 + 1)
}

/// `appended` is everything in the partition.
pub fn judge(mut appended: Vec<Appended>, readings: &[Reading]) -> Findings {
    let (mut findings, partition, mut sums) = (Findings::default(), PARTITION, vec![0_u64]);
    appended.sort_unstable_by_key(|it| it.offset);
    for (due, Appended { offset, fingerprint }) in (0..).map(Offset).zip(appended) {
        if offset != due {
            findings.flag(match offset < due {
                true => Violation::OffsetTaken { partition, offset },
                false => Violation::StrayEvent { partition, offset: due },
            });
            return findings;
        }
        sums.push(sums[due.0 as usize].wrapping_add(term(offset, fingerprint)));
    }
    for (group, Reading { offsets, digest, jump }) in readings.iter().enumerate() {
        let [first, last] = [offsets.start, offsets.end].map(|offset| sums.get(offset.0 as usize));
        if let Some((offset, expected)) = *jump {
            findings.flag(Violation::NotDense { group, partition, offset, expected });
        } else if first.zip(last).map(|(first, last)| last.wrapping_sub(*first)) != Some(*digest) {
            findings.flag(Violation::WrongEvents);
        }
    }
    findings
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offset `n` was acknowledged with the fingerprint `10 + n`, up to 3.
    fn passes(deliveries: &[(u64, u64)]) -> bool {
        let appended = [2, 0, 3, 1].map(|n| Appended { offset: Offset(n), fingerprint: 10 + n });
        let mut reading = Reading::from(Offset(1));
        deliveries.iter().for_each(|&(offset, it)| reading.note(Offset(offset), it));
        judge(appended.into(), &[reading]).is_verified()
    }

    #[test]
    fn only_the_acknowledged_events_in_their_order_pass() {
        assert!(passes(&[(1, 11), (2, 12)]));
        assert!(!passes(&[(1, 11), (2, 99)]), "damaged");
        assert!(!passes(&[(1, 12), (2, 11)]), "swapped");
        assert!(!passes(&[(1, 11), (3, 13)]), "skipped");
        assert!(!passes(&[(1, 11), (1, 11), (2, 12)]), "repeated");
        assert!(!passes(&[(1, 11), (2, 12), (3, 13), (4, 14)]), "invented");
    }
}
