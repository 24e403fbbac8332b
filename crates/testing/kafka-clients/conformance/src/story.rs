//! What every client must do. The acts are played in the order in which they stand here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use kore_drivers::lines::{self, Record, Said};
use kore_drivers::{Child, Client, Codec, Drivers, Isolation, Role};
use kore_model::{Event, Timestamp};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::member::Member;
use crate::topic::{PARTITIONS, Topic};
use crate::{tools, wait};

/// Often enough that some request is under way when a node is killed.
const FLOW_PERIOD: Duration = Duration::from_millis(10);

pub struct Story {
    pub client: Client,
    drivers: Drivers,
    topic: Topic,
    /// Of the group that has the topic's name.
    members: Vec<Member>,
    /// What that group's former members got.
    got_before: Vec<Record>,
    flow: Option<Flow>,
    flows: u32,
}

/// A producer that is fed until it is told to stop.
struct Flow {
    stop: oneshot::Sender<()>,
    feeder: JoinHandle<Result<Production>>,
}

struct Production {
    client: Client,
    child: Child,
    sent: Vec<(Timestamp, Event)>,
}

impl Story {
    pub async fn begin(
        client: Client,
        drivers: &Drivers,
        kore: &kore_client::Client,
    ) -> Result<Self> {
        let mut topic = Topic::create(kore, client.to_string().into()).await?;
        if client == Client::Kafkajs {
            // It cannot send a header that has no value.
            topic.headers.retain(|header| header.value.is_some());
        }
        let (drivers, members, got_before) = (drivers.clone(), Vec::new(), Vec::new());
        Ok(Self { client, drivers, topic, members, got_before, flow: None, flows: 0 })
    }

    pub async fn produce(&mut self) -> Result<()> {
        let produce = async |codec: Codec| {
            let mut production = self.producer(codec)?;
            for event in samples(self.client, &self.topic, &codec.to_string()) {
                production.send(event).await?;
            }
            production.conclude(&self.topic).await.with_context(|| format!("with {codec}"))
        };
        try_join_all(self.client.codecs().iter().copied().map(produce)).await.map(drop)
    }

    pub async fn transact(&mut self) -> Result<()> {
        let before = self.topic.read().await?;
        let mut child = self.start("transact", Role::Transact)?;
        _ = child.tell("transaction").await;
        ensure!(child.finish().await.is_err(), "it thinks that it committed");
        let complaints = child.complaints().to_lowercase();
        ensure!(
            complaints.contains("transactional id authorization failed"),
            "it was not told why"
        );
        ensure!(self.topic.read().await? == before, "its record is in the stream");
        Ok(())
    }

    /// Produces as somebody who may not. The client must give one of the `reasons`, in lower case.
    pub async fn intrude(&mut self, name: &str, drivers: &Drivers, reasons: &[&str]) -> Result<()> {
        let before = self.topic.read().await?;
        let role = Role::Produce { codec: Codec::None, headers: &[], is_like_java: false };
        let mut child = drivers.start(name, self.client, &self.topic.name, role)?;
        _ = child.tell(&lines::send(self.client, 0, Timestamp(1), &Event::new("k", "v"))).await;
        // kcat sends nothing until its input ends. Some clients then try again for minutes.
        child.close();
        let mut said = String::new();
        wait::until(async || {
            while let Ok(Ok(line)) = timeout(FLOW_PERIOD, child.hear()).await {
                said += &line;
            }
            let all = format!("{said}{}", child.complaints()).to_lowercase();
            ensure!(reasons.iter().any(|it| all.contains(it)), "it was not told why: {all}");
            Ok(())
        })
        .await?;
        ensure!(self.topic.read().await? == before, "its record is in the stream");
        Ok(())
    }

    pub async fn consume(&mut self) -> Result<()> {
        for event in samples(self.client, &self.topic, "native") {
            match self.client {
                // Their default hash is another, and they wrote first.
                Client::Python | Client::PythonKip848 | Client::Kcat => {
                    self.topic.append_after_producers(event).await?
                }
                _ => self.topic.append(event).await?,
            }
        }
        self.topic.publish_round().await?;
        let mut strict = self.consumer("strict", Isolation::ReadCommitted)?;
        self.join()?;
        let log = self.await_delivery().await?;
        // franz-go falls back to the classic protocol without a word.
        let uses_kip848 = self.topic.group_uses_kip848().await?;
        ensure!(uses_kip848 == self.client.uses_kip848(), "its group has the wrong protocol");
        wait::until(async || {
            let got = without_repeats(strict.got()).len();
            ensure!(got >= log.len(), "read_committed stalls: {:?}", strict.check());
            Ok(())
        })
        .await?;
        let got = self.delivered(Isolation::ReadCommitted, strict.got(), 1).await?;
        ensure!(got == log, "read_committed gives other records");
        ensure!(without_repeats(strict.leave().await?) == log, "read_committed gives more");
        let got = self.delivered(Isolation::ReadUncommitted, self.members[0].got(), 1).await?;
        ensure!(got == log, "some records came twice, or out of order");
        Ok(())
    }

    /// Publishes rounds until one is split between the two members.
    pub async fn rebalance(&mut self) -> Result<()> {
        self.join()?;
        wait::until(async || {
            let before: Vec<usize> = self.members.iter().map(|it| it.got().len()).collect();
            self.topic.publish_round().await?;
            self.await_delivery().await?;
            let now = self.members.iter().map(|it| it.got().len());
            let shares: Vec<usize> = now.zip(before).map(|(now, before)| now - before).collect();
            ensure!(shares == [PARTITIONS as usize / 2; 2], "a round was shared as {shares:?}");
            Ok(())
        })
        .await
    }

    pub async fn start_producing(&mut self) -> Result<()> {
        let before = self.topic.read().await?.len();
        let (mut production, (stop, mut is_stopped)) =
            (self.producer(Codec::None)?, oneshot::channel());
        self.flows += 1;
        let mut events = numbered(&self.topic, format!("flow{}", self.flows));
        let feeder = tokio::spawn(async move {
            while is_stopped.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
                production.send(events.next().expect("there is no last")).await?;
                sleep(FLOW_PERIOD).await;
            }
            Ok(production)
        });
        self.flow = Some(Flow { stop, feeder });
        self.await_growth(before).await
    }

    /// With the node still down.
    pub async fn resume(&mut self) -> Result<()> {
        let Flow { stop, feeder } = self.flow.take().expect("the act before began it");
        self.await_growth(self.topic.read().await?.len()).await?;
        _ = stop.send(());
        feeder.await??.conclude(&self.topic).await?;
        self.topic.publish_round().await?;
        self.await_delivery().await.map(drop)
    }

    pub async fn take_over(&mut self) -> Result<()> {
        self.got_before.extend(self.members.remove(0).leave().await?);
        self.topic.publish_round().await?;
        self.await_delivery().await.map(drop)
    }

    /// The member saves its positions unasked. Its successor then gets new events, and no others.
    pub async fn catch_up(&mut self) -> Result<()> {
        let (group, log) = (self.topic.name.clone(), self.topic.read().await?);
        wait::until(async || tools::expect_lag(&self.drivers, &group, &log, 0).await).await?;
        self.got_before.extend(self.members.remove(0).leave().await?);
        self.topic.publish_round().await?;
        let before = self.topic.generation(&group).await?;
        self.join()?;
        self.await_delivery().await?;
        let got = self.members.remove(0).leave().await?;
        // Joining takes one generation, and leaving another.
        let got = self.delivered(Isolation::ReadUncommitted, got, before + 2).await?.len();
        ensure!(got == PARTITIONS as usize, "it got {got} events after a round of {PARTITIONS}");
        Ok(())
    }

    /// Sorts what a lone member got. Repeats are removed only if its group has passed `generation`,
    /// as it does when the coordinator moves and the member joins again.
    async fn delivered(
        &self,
        isolation: Isolation,
        got: Vec<Record>,
        generation: u32,
    ) -> Result<Vec<Record>> {
        let has_rejoined = self.topic.generation(&self.group(isolation)).await? > generation;
        Ok(if has_rejoined { without_repeats(got) } else { sorted(got) })
    }

    fn group(&self, isolation: Isolation) -> String {
        match isolation {
            Isolation::ReadUncommitted => self.topic.name.to_string(),
            Isolation::ReadCommitted => format!("{}-strict", self.topic.name),
        }
    }

    fn start(&self, name: &str, role: Role) -> Result<Child> {
        self.drivers.start(name, self.client, &self.topic.name, role)
    }

    fn producer(&self, codec: Codec) -> Result<Production> {
        let role = Role::Produce { codec, headers: &self.topic.headers, is_like_java: false };
        let child = self.start(&format!("produce-{codec}"), role)?;
        Ok(Production { client: self.client, child, sent: Vec::new() })
    }

    fn consumer(&self, name: &str, isolation: Isolation) -> Result<Member> {
        let group = &self.group(isolation);
        Ok(Member::new(self.client, self.start(name, Role::Consume { group, isolation })?))
    }

    fn join(&mut self) -> Result<()> {
        let name = format!("member{}", self.members.len() + 1);
        self.members.push(self.consumer(&name, Isolation::ReadUncommitted)?);
        Ok(())
    }

    async fn await_growth(&self, from: usize) -> Result<()> {
        wait::until(async || {
            ensure!(self.topic.read().await?.len() > from + 20, "the producer is stuck");
            Ok(())
        })
        .await
    }

    /// Waits until the group has had each event, just as it is in the log, and gives the log.
    async fn await_delivery(&mut self) -> Result<Vec<Record>> {
        let log = self.topic.read().await?;
        let place = |record: &Record| (record.partition, record.offset);
        let got = wait::until(async || {
            if let Err(ended) = self.members.iter_mut().try_for_each(Member::check) {
                return Ok(Err(ended));
            }
            let mut got = self.got_before.clone();
            got.extend(self.members.iter().flat_map(Member::got));
            let places: BTreeSet<_> = got.iter().map(place).collect();
            let missing = log.iter().map(place).find(|it| !places.contains(it));
            ensure!(missing.is_none(), "the group has not got {missing:?}");
            Ok(Ok(got))
        });
        for record in got.await?? {
            let there = log.binary_search_by_key(&place(&record), place).map(|n| &log[n]);
            ensure!(there == Ok(&record), "it got {record:?}, where the log has {there:?}");
        }
        Ok(log)
    }
}

impl Production {
    async fn send(&mut self, event: Event) -> Result<()> {
        // Recent, but neither the time of arrival nor in any order.
        let number = self.sent.len() as u64;
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let time = Timestamp(now - 60_000 - number * 7919 % 10_000);
        self.child.tell(&lines::send(self.client, number, time, &event)).await?;
        self.sent.push((time, event));
        Ok(())
    }

    /// Lets the producer flush and end. All that it was given must then be in the stream.
    async fn conclude(mut self, topic: &Topic) -> Result<()> {
        let (client, said) = (self.client, self.child.finish().await?);
        ensure!(!self.child.complaints().contains("not compressing"), "it would not compress");
        let log = topic.read().await?;
        for (_, event) in &self.sent {
            let copies = log.iter().filter(|record| record.event == *event).count();
            let may_repeat = copies > 1 && !client.is_idempotent();
            ensure!(copies == 1 || may_repeat, "the stream has {copies} of {event:?}");
        }
        ensure!(client.is_tool() || said.len() == self.sent.len(), "some records got no answer");
        for line in said.iter().filter(|_| !client.is_tool()) {
            let Said::Acked { number, partition, offset: Some(offset) } = line.parse()? else {
                bail!("{line}")
            };
            let (time, event) = self.sent[number as usize].clone();
            let record = Record { partition, offset, time, event };
            let there = log.iter().find(|it| (it.partition, it.offset) == (partition, offset));
            ensure!(there == Some(&record), "{record:?} was acked, and the log has {there:?}");
        }
        Ok(())
    }
}

fn numbered(topic: &Topic, name: String) -> impl Iterator<Item = Event> + use<> {
    let headers = topic.headers.clone();
    (0..).map(move |n| {
        let event = Event::new(format!("key{}", n % 17), format!("{name}x{n}{}", "z".repeat(80)));
        Event { headers: headers.clone(), ..event }
    })
}

/// Events that differ from those of any other `name`, with each oddity that the client can carry.
fn samples(client: Client, topic: &Topic, name: &str) -> Vec<Event> {
    let mut events: Vec<Event> = numbered(topic, name.into()).take(100).collect();
    let named = || Some(Bytes::from(name.to_owned()));
    events[1].key = None;
    (events[2].key, events[2].value) = (named(), None);
    // Several blocks, to any codec.
    events[3].value = Some(name.repeat(50_000).into());
    if !client.is_tool() {
        events[4].key = Some(Bytes::new());
        (events[5].key, events[5].value) = (named(), Some(Bytes::new()));
        events[6].key = Some((0..=255).collect());
        events[7].headers.clear();
    }
    events
}

/// By partition, and within each as they came.
fn sorted(mut records: Vec<Record>) -> Vec<Record> {
    records.sort_by_key(|record| record.partition);
    records
}

/// Like [`sorted`], but without the records that are the same as an earlier one.
fn without_repeats(records: Vec<Record>) -> Vec<Record> {
    let mut firsts = BTreeMap::new();
    let is_new = |record: &Record| {
        firsts.insert((record.partition, record.offset), record.clone()).as_ref() != Some(record)
    };
    sorted(records.into_iter().filter(is_new).collect())
}
