//! Requests that are well formed and ill meant, drawn from a fuzzer's bytes.
//!
//! There are few names and keys, so that batches meet. Numbers are mostly small or at an edge.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use kore_control::{MetadataChange, MetadataProposal, NodeState, StreamChange};
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::query::{Comparison, Predicate, Query};
use kore_model::transaction::{
    Publication, TransactionBatch, TransactionKey, TransactionPart, TransactionRequest,
    TransactionTable, staged_row,
};
use kore_model::{
    Add, Append, Batch, Compaction, Condition, Event, Expect, GeneratedId, Generation, Header,
    IndexDefinition, Key, LogEnd, LogIndex, Mutation, Name, NodeId, Offset, OffsetCommit,
    PartitionCommit, PartitionId, RaftGroupId, Request, RequestId, Retention, Scan, ScanDetail,
    ScanSpan, ScanView, SnapshotId, SnapshotRequest, SnapshotStep, StreamId, StreamPartition, Term,
    Timestamp, Version, Write, limits,
};

use crate::rig::{ID_WINDOW, PARTITIONS, STREAM, TABLE};

const STANDINGS: [NodeState; 4] =
    [NodeState::Active, NodeState::Draining, NodeState::Removing, NodeState::Retired];
const INDEX: &str = "i";
const JSON_VALUES: [&str; 8] =
    ["1", "-0", "1e999999999999", "-1e-999", "18446744073709551616", "\"a\"", "null", "[1.5]"];

pub struct Hostile<'a>(pub Unstructured<'a>);

impl Hostile<'_> {
    pub fn request(&mut self, now: Timestamp) -> Result<Request> {
        Ok(match self.choice(14)? {
            0 => Request::Get(self.key()?),
            1 => Request::EndOffset {
                stream: self.name(STREAM)?,
                partition: StreamPartition(self.partition()?),
            },
            8 => Request::Inspect(self.id(now)?),
            9 => Request::Cancel(self.id(now)?),
            10 => Request::Scan(self.scan()?.into()),
            11 => Request::Snapshot(self.snapshot_step()?.into()),
            12 => self.transaction_step(now)?.into(),
            13 => Request::Scan(self.look_up()?.into()),
            _ => Request::Batch(self.batch(now)?),
        })
    }

    pub fn proposal(&mut self) -> Result<MetadataProposal> {
        let change = match self.choice(14)? {
            0 => MetadataChange::DropTable { name: self.name(TABLE)? },
            1 => MetadataChange::DropStream { name: self.name(STREAM)? },
            2 => MetadataChange::CreateTable { name: self.name(TABLE)? },
            3 => MetadataChange::CreateTableWithChanges {
                table: self.name(TABLE)?,
                stream: self.name(STREAM)?,
                retention: Retention::default(),
            },
            4 => MetadataChange::SetNodeState {
                node: self.node()?,
                state: *self.0.choose(&STANDINGS)?,
            },
            5 => MetadataChange::ChooseVoters(
                (0..self.choice(6)?).map(|_| self.node()).collect::<Result<_>>()?,
            ),
            6 => MetadataChange::CreateOrderedTable { table: self.name(TABLE)?, changes: None },
            7..10 => {
                let Query { filter, select, sums, .. } = self.query()?;
                let filter = if self.0.arbitrary()? { filter } else { Vec::new() };
                let definition = IndexDefinition { fields: [select, sums].concat(), filter };
                MetadataChange::CreateIndex {
                    table: self.name(TABLE)?,
                    name: self.name(INDEX)?,
                    definition,
                }
            }
            10 => MetadataChange::DropIndex { table: self.name(TABLE)?, name: self.name(INDEX)? },
            11 => {
                let (partitions, retention) =
                    (self.maybe(Self::partition)?, self.maybe(Self::retention)?);
                let change = StreamChange { partitions, retention, ..StreamChange::default() };
                MetadataChange::AlterStream { name: self.name(STREAM)?, change }
            }
            _ => MetadataChange::CreateStream {
                name: self.name(STREAM)?,
                partitions: self.maybe(Self::partition)?,
                retention: self.retention()?,
            },
        };
        Ok(MetadataProposal::new(self.choice(32)?.into(), change))
    }

    pub fn order(&mut self) -> Result<ForgetOrder> {
        let what = *self.0.choose(&[Forget::Values, Forget::Ids])?;
        Ok(ForgetOrder { what, kept_longer_than: self.span()? })
    }

    /// One of `count`, from 0.
    pub fn choice(&mut self, count: u8) -> Result<u8> {
        self.0.int_in_range(0..=count - 1)
    }

    fn retention(&mut self) -> Result<Retention> {
        let compaction = |it: &mut Self| {
            Ok(Compaction { tombstone_age: it.span()?, min_lag: it.span()?, max_lag: it.span()? })
        };
        let (age, bytes) = (self.span()?, self.maybe(Self::number)?);
        Ok(Retention { age, bytes, compaction: self.maybe(compaction)? })
    }

    fn batch(&mut self, now: Timestamp) -> Result<Batch> {
        let id = if self.is_rare()? { None } else { Some(self.id(now)?) };
        let home = self.maybe(Self::partition)?.map(PartitionId);
        let mut batch = Batch { id, home, ..Batch::new() };
        for _ in 0..=self.choice(6)? {
            match self.choice(8)? {
                0 if self.is_rare()? => batch.offset_commits.push(self.progress()?),
                0 => batch.conditions.push(self.condition()?),
                1 => batch.reads.push(self.key()?),
                2 | 3 => batch.events.push(self.append()?),
                _ => batch.writes.push(Write { key: self.key()?, mutation: self.change()? }),
            }
        }
        Ok(batch)
    }

    fn scan(&mut self) -> Result<Scan> {
        Ok(Scan {
            table: self.name(TABLE)?,
            partition: PartitionId(self.partition()?),
            prefix: self.maybe(Self::anything)?.unwrap_or_default(),
            from: self.maybe(Self::anything)?.unwrap_or_default(),
            to: self.maybe(Self::anything)?,
            is_reversed: self.0.arbitrary()?,
            span: *self.0.choose(&[
                ScanSpan::Automatic,
                ScanSpan::Partition,
                ScanSpan::RaftGroup,
                ScanSpan::Table,
            ])?,
            routing_key: self.maybe(Self::anything)?,
            cursor: self.maybe(Self::anything)?.unwrap_or_default(),
            limit: self.number()? as u32,
            detail: *self.0.choose(&[
                ScanDetail::Rows,
                ScanDetail::Keys,
                ScanDetail::Count,
                ScanDetail::Totals,
            ])?,
            view: *self.0.choose(&[
                ScanView::NewSnapshot,
                ScanView::NewPartitionSnapshot,
                ScanView::Snapshot(SnapshotId(0)),
                ScanView::Live,
            ])?,
            lease: Duration::from_millis(self.number()?),
            query: self.maybe(Self::query)?.unwrap_or_default(),
        })
    }

    /// Few of a scan's fields go with an index, so a scan that is drawn whole would seldom pass.
    fn look_up(&mut self) -> Result<Scan> {
        let (scan, index) = (self.scan()?, Some(self.name(INDEX)?));
        if self.is_rare()? {
            return Ok(Scan { query: Query { index, ..scan.query.clone() }, ..scan });
        }
        Ok(Scan {
            prefix: Bytes::new(),
            from: Bytes::new(),
            to: None,
            routing_key: None,
            span: ScanSpan::RaftGroup,
            view: ScanView::Live,
            detail: ScanDetail::Rows,
            query: Query { index, sums: Vec::new(), ..scan.query.clone() },
            ..scan
        })
    }

    fn query(&mut self) -> Result<Query> {
        let mut text = |likely: &[&str]| match self.0.arbitrary()? {
            true => self.0.choose(likely).map(|&it| it.to_owned()),
            false => self.0.arbitrary(),
        };
        let [path, selected, summed] = [(); 3].map(|()| text(&["", "/a", "/a/0"]));
        let value = text(&["1", "-1e-9", "\"a\"", "null"])?;
        let comparison = *self.0.choose(&Comparison::ALL)?;
        let filter = vec![Predicate { path: path?, comparison, value }];
        Ok(match self.0.arbitrary()? {
            true => Query { filter, select: vec![selected?], ..Query::default() },
            false => Query { filter, sums: vec![summed?], ..Query::default() },
        })
    }

    fn snapshot_step(&mut self) -> Result<SnapshotRequest> {
        let span = Duration::from_millis(self.number()?);
        let after = LogEnd { term: Term(self.number()?), index: LogIndex(self.number()?) };
        let step = match self.choice(5)? {
            0 => SnapshotStep::Pause(span),
            1 => SnapshotStep::Resume,
            2 => SnapshotStep::Take { after, tables: vec![(self.name(TABLE)?, span)] },
            3 => SnapshotStep::Settle { committed: vec![self.number()?] },
            _ => SnapshotStep::Renew(self.name(TABLE)?),
        };
        Ok(SnapshotRequest { group: RaftGroupId(self.partition()?), id: SnapshotId(0), step })
    }

    fn transaction_step(&mut self, now: Timestamp) -> Result<TransactionRequest> {
        let partition = PartitionId(self.partition()?);
        Ok(match self.choice(8)? {
            0 => TransactionRequest::Get(self.transaction_part()?.0),
            1 => TransactionRequest::TermEpoch(self.anything()?),
            2 => TransactionRequest::List { partition, cursor: self.anything()? },
            _ => TransactionRequest::Batch(TransactionBatch {
                parts: (0..self.choice(5)?)
                    .map(|_| self.transaction_part())
                    .collect::<Result<_>>()?,
                id: self.maybe(Self::number)?.map(|it| GeneratedId::new(now, PartitionId(0), it)),
                is_cleanup: self.0.arbitrary()?,
            }),
        })
    }

    fn transaction_part(&mut self) -> Result<(TransactionKey, TransactionPart)> {
        let ttl = self.maybe(Self::span)?;
        let rows = TransactionKey::of_id(TransactionTable::Staged, &self.choice(4)?.to_string());
        let row = TransactionKey {
            bytes: staged_row(&[], self.choice(3)?.into()).into(),
            ..rows.clone()
        };
        Ok(match self.choice(6)? {
            0 => (row, TransactionPart::Expect(Expect::Present)),
            1 => (row, TransactionPart::Delete),
            2 => (row, TransactionPart::Put { value: self.anything()?, ttl }),
            3 => {
                let value = kore_partition::encode_staged(&[self.append()?.event]);
                (row, TransactionPart::Put { value, ttl })
            }
            _ => {
                let publication = Publication {
                    stream: self.name(STREAM)?,
                    stream_id: StreamId(self.choice(4)?.into()),
                    partition: StreamPartition(self.partition()?),
                    rows: self.number()? as u32,
                };
                (rows, TransactionPart::Publish(publication))
            }
        })
    }

    fn progress(&mut self) -> Result<OffsetCommit> {
        let advance = PartitionCommit {
            partition: StreamPartition(self.partition()?),
            generation: Generation(self.0.arbitrary()?),
            expected: self.maybe(Self::number)?.map(Offset),
            offset: Offset(self.number()?),
        };
        let partitions = vec![advance; self.choice(3)?.into()];
        Ok(OffsetCommit {
            group: self.name("g")?,
            member: self.name("m")?,
            stream: self.name(STREAM)?,
            partitions,
        })
    }

    fn id(&mut self, now: Timestamp) -> Result<RequestId> {
        let window = ID_WINDOW.as_millis() as u64;
        let created = match self.choice(16)? {
            0..2 => return Ok(RequestId::undated(self.key()?.bytes, self.span()?)),
            2..4 => {
                let any = Timestamp(self.number()?);
                let first_sent =
                    *self.0.choose(&[now, any, Timestamp(now.0.wrapping_add(any.0))])?;
                return Ok(RequestId::chosen(self.key()?.bytes, first_sent, self.span()?));
            }
            4 => return Ok(RequestId::Generated(GeneratedId(self.0.arbitrary()?))),
            5 => now.0 - window,
            6 => now.0 + window,
            _ => now.0 - now.0 % window,
        };
        let (partition, random) = (PartitionId(self.partition()?), self.choice(16)?.into());
        Ok(RequestId::Generated(GeneratedId::new(Timestamp(created), partition, random)))
    }

    fn condition(&mut self) -> Result<Condition> {
        let expect = match self.choice(6)? {
            0 | 1 => Expect::Absent,
            2 => Expect::Present,
            3 => Expect::Version(Version(self.number()?)),
            4 => Expect::Value(self.value()?),
            _ => {
                let (stream, partition) = (self.name(STREAM)?, StreamPartition(self.partition()?));
                let offset = Offset(self.number()?);
                return Ok(Condition::NextOffset { stream, partition, offset });
            }
        };
        Ok(Condition::Key { key: self.key()?, expect })
    }

    fn change(&mut self) -> Result<Mutation> {
        Ok(match self.choice(6)? {
            0 | 1 => Mutation::Put { value: self.value()?, ttl: self.maybe(Self::span)? },
            2 => Mutation::Delete,
            3 | 4 => Mutation::Add(Add::unbounded(self.signed()?)),
            kind => Mutation::add(
                Add {
                    delta: self.signed()?,
                    floor: self.maybe(Self::signed)?,
                    ceiling: self.maybe(Self::signed)?,
                },
                kind % 2 == 0,
            ),
        })
    }

    fn append(&mut self) -> Result<Append> {
        let header = Header { name: self.name("")?.into(), value: self.maybe(Self::value)? };
        let headers = *self.0.choose(&[0, 0, 1, 2, limits::EVENT_HEADERS])?;
        // So many copies of a large value would only be refused, and slowly.
        let is_small = header.value.as_ref().is_none_or(|value| value.len() < 100);
        let headers = vec![header; if is_small { headers } else { 1 }];
        Ok(Append {
            stream: self.name(STREAM)?,
            partition: self.maybe(Self::partition)?.map(StreamPartition),
            event: Event {
                key: self.maybe(Self::value)?,
                value: self.maybe(Self::value)?,
                headers,
                created: self.maybe(Self::number)?.map(Timestamp),
            },
        })
    }

    fn key(&mut self) -> Result<Key> {
        let bytes = match self.choice(64)? {
            62 => vec![b'k'; limits::KEY_BYTES].into(),
            63 => self.anything()?,
            number => vec![b'a' + number % 8].into(),
        };
        let routing_key = if self.choice(8)? == 7 { Some(self.anything()?) } else { None };
        Ok(Key { table: self.name(TABLE)?, bytes, routing_key })
    }

    fn value(&mut self) -> Result<Bytes> {
        Ok(match self.choice(u8::MAX)? {
            0..130 => self.signed()?.to_string().into(),
            130..170 => format!(r#"{{"a": {}}}"#, self.0.choose(&JSON_VALUES)?).into(),
            254 => vec![b'v'; limits::VALUE_BYTES].into(),
            _ => self.anything()?,
        })
    }

    fn name(&mut self, usual: &str) -> Result<Name> {
        if !self.is_rare()? {
            return Ok(usual.into());
        }
        Ok(String::from_utf8_lossy(&self.anything()?).into())
    }

    fn partition(&mut self) -> Result<u32> {
        if self.is_rare()? {
            Ok(self.number()? as u32)
        } else {
            self.0.int_in_range(0..=PARTITIONS - 1)
        }
    }

    fn node(&mut self) -> Result<NodeId> {
        Ok(NodeId(self.choice(5)?.into()))
    }

    fn span(&mut self) -> Result<Duration> {
        Ok(match self.choice(8)? {
            0 => limits::LIFETIME,
            1 => Duration::from_millis(self.number()?),
            2 if self.0.arbitrary()? => Duration::from_secs(self.number()?),
            _ => Duration::from_millis(1 + 10 * u64::from(self.choice(100)?)),
        })
    }

    fn signed(&mut self) -> Result<i64> {
        Ok(self.number()? as i64)
    }

    fn number(&mut self) -> Result<u64> {
        let base = match self.choice(8)? {
            0..4 => 2,
            4 => 0,
            5 => 1 << 63,
            6 => 1 << self.choice(64)?,
            _ => self.0.arbitrary::<u64>()?,
        };
        Ok(base.wrapping_add(self.choice(5)?.into()).wrapping_sub(2))
    }

    fn anything(&mut self) -> Result<Bytes> {
        (0..self.choice(6)?).map(|_| self.0.arbitrary::<u8>()).collect()
    }

    fn maybe<T>(&mut self, draw: fn(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.0.arbitrary::<bool>()?.then(|| draw(self)).transpose()
    }

    fn is_rare(&mut self) -> Result<bool> {
        Ok(self.choice(64)? == 63)
    }
}
