//! The kinds of request.

use kore_model::{Add, Condition, Expect, Key, Mutation, Name, Request};

use super::batch_builder::BatchBuilder;
use super::{STREAM, TABLE};
use crate::Time;

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    OrderUpdate,
    Transfer,
    Audit,
    FanOut,
    AppendAtOffset,
    Count,
    CountNearOverflow,
    Tally,
    Quota,
    Lease,
    Anything,
    Scratch,
    Get,
    EndOffset,
    Stock,
}

pub const KINDS: [Kind; 15] = {
    use Kind::*;
    [
        OrderUpdate,
        Transfer,
        Audit,
        FanOut,
        AppendAtOffset,
        Count,
        CountNearOverflow,
        Tally,
        Quota,
        Lease,
        Anything,
        Scratch,
        Get,
        EndOffset,
        Stock,
    ]
};

impl BatchBuilder<'_> {
    pub fn request(mut self, kind: Kind, now: Time) -> Request {
        match kind {
            Kind::Get => return Request::Get(self.any_key()),
            Kind::EndOffset => {
                let (stream, partition) = self.stream_partition();
                return Request::EndOffset { stream, partition };
            }
            Kind::OrderUpdate => self.order_update(),
            Kind::Transfer => self.transfer(),
            Kind::Audit => self.audit(),
            Kind::FanOut => self.fan_out(),
            Kind::AppendAtOffset => self.append_at_offset(),
            Kind::Stock if self.rng().percent(10) => {
                return Request::Get(self.key_among("stock", 1));
            }
            Kind::Stock => self.draw_on_stock(),
            Kind::Count => self.count(),
            Kind::CountNearOverflow => self.count_near_overflow(),
            Kind::Tally if self.rng().percent(30) => {
                return Request::Get(self.key_among("tally", 1));
            }
            Kind::Tally => self.tally(),
            Kind::Quota => self.quota(),
            Kind::Lease => self.lease(),
            Kind::Anything => self.anything(),
            Kind::Scratch => self.scratch(),
        }
        Request::Batch(self.finish(now))
    }

    /// Tollgate's main job: claim an idempotency key, move an order on, and tell the merchant.
    fn order_update(&mut self) {
        if self.rng().percent(50) {
            let claim = self.key_among("claim", 16);
            self.expect(claim.clone(), Expect::Absent);
            self.put_for_a_while(claim);
        }
        let order = self.key("order");
        self.expect_as_last_seen(order.clone());
        self.put(order);
        let merchant = self.key("merchant").bytes;
        self.append(STREAM.into(), None, Some(merchant));
    }

    fn transfer(&mut self) {
        let amount = self.rng().within(1..100);
        let (from, to) = (self.key("account"), self.key("account"));
        let floor = Some(-150);
        self.write(from, Mutation::Add(Add { delta: -amount, floor, ceiling: None }));
        let ceiling = self.rng().pick(&[None, Some(300)]);
        self.write(to, Mutation::Add(Add { delta: amount, floor: None, ceiling }));
    }

    fn audit(&mut self) {
        let kind = self.rng().pick(&["account", "order", "count"]);
        let keys =
            (0..self.workload.keys_of_a_kind).map(|n| Key::new(TABLE, format!("{kind}/{n}")));
        self.batch.reads.extend(keys);
    }

    fn fan_out(&mut self) {
        for _ in 0..self.rng().within(0..3) {
            let order = self.key("order");
            self.put_or_delete(order);
        }
        for _ in 0..self.rng().within(1..5) {
            let (stream, partition) = self.stream_partition();
            self.append(stream, Some(partition), None);
        }
    }

    fn append_at_offset(&mut self) {
        if self.rng().percent(40) {
            self.fan_out();
        }
        let stream_partition = self.stream_partition();
        let offset = self.workload.next_offsets.get(&stream_partition).copied().unwrap_or_default();
        let (stream, partition) = stream_partition.clone();
        self.batch.conditions.push(Condition::NextOffset { stream, partition, offset });
        self.append(stream_partition.0, Some(stream_partition.1), None);
    }

    fn count(&mut self) {
        for _ in 0..self.rng().within(1..3) {
            let (key, delta) = (self.key("count"), self.rng().within(-999_999..=999_999));
            self.write(key, Mutation::Add(Add::unbounded(delta)));
        }
    }

    fn count_near_overflow(&mut self) {
        let key = self.key_among("huge", 1);
        let delta = self.rng().within(-300..1000);
        let change = match self.rng().within(0..20) {
            0..4 => Mutation::Put { value: (i64::MAX - 1000).to_string().into(), ttl: None },
            4 => Mutation::Put { value: self.id.label(0), ttl: None },
            5..7 => Mutation::Add(Add { delta, floor: Some(0), ceiling: None }),
            _ => Mutation::Add(Add::unbounded(delta)),
        };
        if self.rng().percent(70) {
            self.count();
        }
        self.write(key, change);
    }

    /// Many homes add to one counter, so that several adds are pending on it at once.
    fn tally(&mut self) {
        let (key, delta) = (self.key_among("tally", 1), self.rng().within(1..=999_999));
        self.write(key, Mutation::Add(Add::unbounded(delta)));
        let (stream, partition) = self.stream_partition();
        self.append(stream, Some(partition), None);
    }

    /// Many homes draw on one stock, which is often at a bound, and pay into it.
    fn draw_on_stock(&mut self) {
        let (key, delta) = (self.key_among("stock", 1), self.rng().within(-60..60));
        let (floor, ceiling) = (
            self.rng().pick(&[Some(0), Some(10), None]),
            self.rng().pick(&[Some(100), Some(90), None]),
        );
        let is_escrow = self.rng().percent(90);
        self.write(key, Mutation::add(Add { delta, floor, ceiling }, is_escrow));
        let (stream, partition) = self.stream_partition();
        self.append(stream, Some(partition), None);
    }

    /// A counter that expires, and is drawn on from afar just as it does.
    fn quota(&mut self) {
        let (key, delta) = (self.key_among("quota", 1), -self.rng().within(1..100));
        let change = match self.rng().percent(30) {
            true => Mutation::Put { value: "1000".into(), ttl: Some(self.rng().millis(1..200)) },
            false => Mutation::Add(Add { delta, floor: Some(0), ceiling: None }),
        };
        self.write(key, change);
        let (stream, partition) = self.stream_partition();
        self.append(stream, Some(partition), None);
    }

    fn lease(&mut self) {
        let lease = self.key("lease");
        if self.rng().percent(70) {
            self.expect_as_last_seen(lease.clone());
        }
        self.put_for_a_while(lease);
    }

    /// Conditions and reads on keys that the batch does not write are what show write skew.
    fn anything(&mut self) {
        for _ in 0..self.rng().within(1..6) {
            let (order, any) = (self.key("order"), self.any_key());
            match self.rng().within(0..8) {
                0 => self.expect_as_last_seen(order),
                1 => self.expect(any, Expect::Present),
                2 | 3 => self.batch.reads.push(any),
                4 | 5 => self.put_or_delete(order),
                6 => self.count(),
                _ => self.append(STREAM.into(), None, Some(any.bytes)),
            }
        }
    }

    /// Writes to a table and a stream that may be dropped at any moment, and to one that stays.
    fn scratch(&mut self) {
        let is_scratch = |name: &&Name| name.contains('-');
        if let Some(table) = self.catalog.tables.keys().rfind(is_scratch).cloned() {
            let key = Key { table, ..self.key("row") };
            self.put(key);
        }
        if let Some(stream) = self.catalog.streams.keys().rfind(is_scratch).cloned() {
            self.append(stream, None, None);
        }
        let order = self.key("order");
        self.put(order);
    }
}
