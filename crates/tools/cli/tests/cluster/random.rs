//! Batches that nobody would write: any parts, on few keys, all at once, while names come and go.

use std::time::Duration;

use futures::future::join_all;
use kore_model::{
    Add, Batch, Condition, Event, Expect, Key, Mutation, NotAttempted, Offset, Outcome,
    PartitionId, RequestId, Retention, StreamPartition, Version,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Kore, STREAM, TABLE};

/// A table and a stream of this name keep being dropped and made again.
const FLEETING: &str = "fleeting";
const NUMBERS: [i64; 6] = [0, 1, -1, i64::MAX, i64::MIN, i64::MAX / 2 + 1];

struct Draw(ChaCha8Rng);

impl Draw {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    fn maybe<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.0.random_bool(0.3).then(|| draw(self))
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.0.random_range(0..bound)
    }

    fn number(&mut self) -> i64 {
        self.pick(&NUMBERS)
    }

    fn span(&mut self) -> Duration {
        Duration::from_millis(self.pick(&[1, 30, 1000]))
    }

    fn key(&mut self) -> Key {
        Key::new(self.pick(&[TABLE, TABLE, FLEETING]), self.below(8).to_string())
    }

    fn stream(&mut self) -> &'static str {
        self.pick(&[STREAM, STREAM, FLEETING])
    }

    fn expect(&mut self) -> Expect {
        let (version, value) = (Version(self.below(9).into()), self.number().to_string().into());
        self.pick(&[
            Expect::Absent,
            Expect::Present,
            Expect::Version(version),
            Expect::Value(value),
        ])
    }

    fn change(&mut self) -> Mutation {
        let put =
            Mutation::Put { value: self.number().to_string().into(), ttl: self.maybe(Self::span) };
        let (floor, ceiling) = (self.maybe(Self::number), self.maybe(Self::number));
        let add = Mutation::Add(Add { delta: self.number(), floor, ceiling });
        self.pick(&[put, add.clone(), add, Mutation::Delete])
    }

    fn batch(&mut self) -> Batch {
        let home = self.maybe(|draw| PartitionId(draw.below(Kore::PARTITIONS)));
        let id =
            self.maybe(|draw| RequestId::undated(draw.below(200).to_string().into(), draw.span()));
        let mut batch = Batch { id, home, ..Batch::new() };
        for _ in 0..=self.below(5) {
            batch = match self.below(16) {
                0 => {
                    let (stream, offset) = (self.stream().into(), Offset(self.below(2).into()));
                    let partition = StreamPartition(self.below(Kore::PARTITIONS));
                    batch.conditions.push(Condition::NextOffset { stream, partition, offset });
                    batch
                }
                1..3 => batch.expect(self.key(), self.expect()),
                3..6 => batch.read(self.key()),
                6..10 => batch.append(self.stream(), Event::new(self.key().bytes, "")),
                _ => batch.write(self.key(), self.change()),
            };
        }
        batch
    }
}

#[tokio::test]
async fn each_is_answered_and_none_is_left_holding_anything() {
    let kore = Kore::start(3).await;
    let client = &kore.client;
    let sender = async |seed| {
        let mut draw = Draw(ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..200 {
            let batch = draw.batch();
            match client.commit_outcome(batch.clone()).await {
                Outcome::Committed(receipt) => assert_eq!(
                    [receipt.reads.len(), receipt.writes.len(), receipt.events.len()],
                    [batch.reads.len(), batch.writes.len(), batch.events.len()],
                ),
                Outcome::Aborted(_) | Outcome::NotAttempted(NotAttempted::Invalid(_)) => {}
                other => panic!("{batch:?} was answered {other:?}"),
            }
            client.get(Key { table: TABLE.into(), ..draw.key() }).await.unwrap();
        }
    };
    let churn = async {
        loop {
            client.create_table(FLEETING).await.unwrap();
            client.create_stream(FLEETING, None, Retention::default()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(300)).await;
            client.drop_table(FLEETING).await.unwrap();
            client.drop_stream(FLEETING).await.unwrap();
        }
    };
    tokio::select! {
        _ = join_all((0..32).map(sender)) => {}
        () = churn => {}
    }
    kore.drain().await;
    join_all((0..Kore::PARTITIONS).map(|partition| kore.replay(partition))).await;
}
