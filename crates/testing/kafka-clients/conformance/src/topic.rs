//! A topic as Kore's own client sees it: a stream.

use anyhow::{Result, ensure};
use kore_client::{Client, Fetch, Start};
use kore_drivers::lines::Record;
use kore_model::group::GroupSummary;
use kore_model::{
    Batch, Event, Expect, Header, Key, Name, Offset, Outcome, Retention, StreamPartition,
};

pub const PARTITIONS: u32 = 6;

pub struct Topic {
    pub name: Name,
    /// What its events carry.
    pub headers: Vec<Header>,
    kore: Client,
    rounds: u32,
}

impl Topic {
    /// It comes with a table of the same name.
    pub async fn create(kore: &Client, name: Name) -> Result<Self> {
        kore.create_stream(name.clone(), Some(PARTITIONS), Retention::default()).await?;
        Self::adopt(kore, name).await
    }

    pub async fn adopt(kore: &Client, name: Name) -> Result<Self> {
        ensure!(kore.stream(&name).await?.partitions == PARTITIONS, "{name} has the wrong span");
        kore.create_table(name.clone()).await?;
        Ok(Self { name, headers: headers(), kore: kore.clone(), rounds: 0 })
    }

    /// Claims a key and appends to every partition, in one batch. Then it tries the same again,
    /// which in Kafka would leave aborted records and their markers at the end of each log.
    pub async fn publish_round(&mut self) -> Result<()> {
        self.rounds += 1;
        let claim = Key::new(self.name.clone(), self.rounds.to_string());
        let mut batch = Batch::new().expect(claim.clone(), Expect::Absent).put(claim, "claimed");
        for partition in 0..PARTITIONS {
            let event = Event::new(format!("round{}", self.rounds), format!("native{partition}"));
            batch =
                batch.append(self.name.clone(), Event { headers: self.headers.clone(), ..event });
            batch.events[partition as usize].partition = Some(StreamPartition(partition));
        }
        let outcomes =
            (self.kore.commit_outcome(batch.clone()).await, self.kore.commit_outcome(batch).await);
        ensure!(matches!(outcomes, (Outcome::Committed(_), Outcome::Aborted(_))), "{outcomes:?}");
        Ok(())
    }

    pub async fn generation(&self, group: &str) -> Result<u32> {
        Ok(self.kore.describe_group(group).await?.description.generation.0)
    }

    /// Whether the group that has the topic's name does.
    pub async fn group_uses_kip848(&self) -> Result<bool> {
        let group = self.kore.describe_group(self.name.clone()).await?.description;
        Ok(group.summary.protocol_type == GroupSummary::INCREMENTAL)
    }

    pub async fn append(&self, event: Event) -> Result<()> {
        Ok(self.kore.append(self.name.clone(), event).await.map(drop)?)
    }

    /// In a topic whose keys Kafka's producers place, an event that has a key must name its partition.
    pub async fn append_after_producers(&self, event: Event) -> Result<()> {
        if event.key.is_some() {
            ensure!(self.append(event.clone()).await.is_err(), "a key may have been split");
        }
        let mut batch = Batch::new().append(self.name.clone(), event);
        batch.events[0].partition = Some(StreamPartition(0));
        Ok(self.kore.commit(batch).await.map(drop)?)
    }

    /// Every event, by partition and then by offset, with the timestamp that Kafka should show.
    pub async fn read(&self) -> Result<Vec<Record>> {
        let mut all = Vec::new();
        for partition in (0..PARTITIONS).map(StreamPartition) {
            let end = self.kore.end_offset(self.name.clone(), partition).await?;
            let mut next = Offset(0);
            while next < end {
                let fetch = Fetch::new(self.name.clone(), partition, Start::Offset(next));
                for record in self.kore.fetch(fetch).await?.records() {
                    let kore_client::Record { offset, time, mut event } = record?;
                    let time = event.created.take().unwrap_or(time);
                    all.push(Record { partition, offset, time, event });
                    next.0 += 1;
                }
            }
        }
        Ok(all)
    }
}

/// A name may come twice, and a value may be missing.
fn headers() -> Vec<Header> {
    let header = |(name, value): (&str, Option<&'static str>)| Header {
        name: name.into(),
        value: value.map(Into::into),
    };
    [("via", Some("gateway")), ("flag", None), ("via", Some("worker"))].map(header).into()
}
