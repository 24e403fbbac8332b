//! Payments on one hot balance, which is often near a bound. Each has two events, and any of three homes.
//!
//! Every committed payment's events must be at the offsets in its receipt, and no other event may be
//! anywhere. Replaying either event of all payments must keep the balance within its bounds.

use std::collections::BTreeMap;

use kore_model::{Add, Batch, Event, Key, Mutation, Name, Timestamp};
use rand::Rng;

use crate::History;
use crate::check::{Violation, require};

const BALANCE: &str = "count/balance";
const AUDIT: &str = "audit";
/// A delta is some of these, plus its batch's number. So no two are the same.
const UNIT: i64 = 1_000_000_000;
const CEILING: i64 = 600 * UNIT;

pub(crate) fn payment(table: &Name, stream: &Name, number: usize, rng: &mut impl Rng) -> Batch {
    let (order, delta) = (format!("order/{number}"), rng.random_range(-50..=50) * UNIT);
    let add = Add { delta: delta + number as i64, floor: Some(0), ceiling: Some(CEILING) };
    let batch = Batch::new()
        .put(Key::new(table.clone(), order.clone()), number.to_string())
        .escrow(Key::new(table.clone(), BALANCE), add);
    let keys: &[&str] = match rng.random_range(0..8) {
        0 => &[&order, AUDIT, BALANCE],
        1 | 2 => &[AUDIT, BALANCE],
        _ => &[BALANCE, AUDIT],
    };
    let event = |key: &str| Event::new(key.to_owned(), number.to_string());
    keys.iter().fold(batch, |batch, key| batch.append(stream.clone(), event(key)))
}

impl History {
    /// Judges the payments of a finished run. `stream` has each partition's events from offset 0.
    pub fn check_payments(&self, stream: &[Vec<(Timestamp, Event)>]) -> Result<(), Violation> {
        let mut receipted = BTreeMap::new();
        for sent in &self.batches {
            let Some((_, Ok(receipt))) = &sent.outcome else { continue };
            let last = sent.batch.writes.last().map(|write| &write.mutation);
            let Some(Mutation::Escrow(add)) = last else { continue };
            require!(receipt.events.len() == sent.batch.events.len(), "{sent:?} lacks an offset");
            for (append, at) in sent.batch.events.iter().zip(&receipt.events) {
                let place = (at.partition.0, at.offset.0);
                let other = receipted.insert(place, (&append.event, add.delta));
                require!(other.is_none(), "{sent:?} has the offset of {other:?}");
            }
        }
        let mut sums = BTreeMap::from([BALANCE, AUDIT].map(|key| (key.as_bytes(), 0)));
        for (partition, events) in (0..).zip(stream) {
            for (offset, (_, event)) in (0..).zip(events) {
                let told = receipted.remove(&(partition, offset)).filter(|(it, _)| *it == event);
                let (_, delta) =
                    told.ok_or_else(|| format!("no receipt has {event:?} at {offset}"))?;
                if let Some(sum) = event.key.as_deref().and_then(|key| sums.get_mut(key)) {
                    *sum += delta;
                    require!((0..=CEILING).contains(sum), "a replay is at {sum} after {event:?}");
                }
            }
        }
        let lost = receipted.first_key_value();
        require!(lost.is_none(), "the stream lacks the acknowledged event {lost:?}");
        Ok(())
    }
}
