//! Evaluating a sub-batch that holds its locks, and applying one that has committed.
//!
//! [`RaftGroupState::evaluate`] finds everything that could make a sub-batch fail. As long as the locks
//! are held, [`RaftGroupState::apply_sub_batch`] then cannot fail.

use std::ops::ControlFlow;

use bytes::Bytes;
use derive_more::From;
use kore_model::forgetting::{FORGETTING_ID, ForgetOrder};
use kore_model::hint::{cold_path, unlikely};
use kore_model::producer_offsets;
use kore_model::start_offsets::START_OFFSETS_ID;
use kore_model::{
    AbortReason, CommittedOffset, EventOffset, FoundState, Offset, PRODUCERS_ID, TableId,
    Timestamp, Version, WriteResult, limits,
};

use crate::output::Outputs;
use crate::part::{BundlePart, ChangeRef, ExpectRef};
use crate::precheck::Precheck;
use crate::results::PartResult;
use crate::staged::PublishStep;
use crate::sub_batch::{Kinds, Op, OpKind, SubBatchRef};
use crate::table::RowRef;
use crate::time::is_of_producers;
use crate::{
    BatchPart, Duplicate, IdLifetime, KeyRef, PartResults, RaftGroupState, RequestIdPart, counter,
    rare,
};

/// Why a sub-batch cannot be applied.
#[derive(Debug, From)]
pub(crate) enum EvalError {
    /// A condition, bound or limit failed, so the batch's final outcome is an abort.
    Abort(AbortReason),
    /// The request ID stops the batch from running.
    Duplicate(Duplicate),
    /// The result depends on how undecided batches end, so the batch must be tried again.
    Conflict,
    /// So it must if the result depends on a time that is in doubt.
    InDoubt,
}

impl RaftGroupState {
    /// Checks the sub-batch's conditions, and returns the results of its reads and writes. The only
    /// rows that it changes are expired ones, which it deletes. Its request ID, `id`, must have no stored duplicate.
    #[inline(always)]
    pub(crate) fn evaluate(
        &mut self,
        id: Option<&RequestIdPart>,
        sub_batch: &SubBatchRef,
        precheck: Precheck,
    ) -> Result<PartResults, EvalError> {
        if let Some(&id) = id {
            self.check_id(id)?;
        }
        if unlikely(!self.dropped.is_empty()) && self.meets_drop(sub_batch) {
            rare!("a batch met a dropped table or stream");
            return Err(AbortReason::Dropped.into());
        }
        if let Precheck { meets_ttl: false, fails: false, plain_writes: Some(writes) } = precheck
            && let Some(results) = self.next_versions(writes)
        {
            return Ok(results);
        }
        cold_path();
        self.evaluate_ops(sub_batch, precheck)
    }

    #[inline(never)]
    fn evaluate_ops(
        &mut self,
        sub_batch: &SubBatchRef,
        precheck: Precheck,
    ) -> Result<PartResults, EvalError> {
        if precheck.meets_ttl {
            self.expire_for(sub_batch)?;
        }
        let (mut results, mut read_bytes) = (PartResults::default(), 0);
        for op in sub_batch.ops() {
            if precheck.meets_ttl || precheck.fails {
                self.check_condition(op)?;
            }
            match op.kind() {
                OpKind::Put | OpKind::TtlPut | OpKind::Delete => {
                    results.push_write(op.number(), WriteResult::Version(self.next_version()))
                }
                OpKind::Add => results.push_write(op.number(), self.evaluate_add(op)?),
                OpKind::Read => {
                    let row = self.read(op.key());
                    read_bytes += row.as_ref().map_or(0, |row| row.value.len());
                    if read_bytes > sub_batch.read_bytes_max() {
                        return Err(AbortReason::ReadsTooLarge.into());
                    }
                    results.push(op.number(), PartResult::Read(row.map(Box::new)));
                }
                OpKind::NextOffset
                | OpKind::Publish
                | OpKind::CheckOwner
                | OpKind::CommitOffset => self.check_part(op)?,
                OpKind::Expect | OpKind::Event | OpKind::Bundle => {}
            }
        }
        Ok(results)
    }

    #[inline(never)]
    fn meets_drop(&self, sub_batch: &SubBatchRef) -> bool {
        sub_batch.parts().any(|(_, part)| self.dropped.contains(&part.collection()))
    }

    #[inline(always)]
    fn check_id(&self, id: RequestIdPart) -> Result<(), EvalError> {
        if self.is_misdated(&id) {
            return Err(Duplicate::TooOld.into());
        }
        // A lookup gets its answer only here, under the ID's lock, because only then is it known
        // that no earlier copy of the batch is about to commit.
        if matches!(id.lifetime, IdLifetime::Lookup { .. })
            || id.lifetime.is_from_future(self.time())
        {
            return Err(Duplicate::FromFuture.into());
        }
        if id.is_cancellation() {
            return Err(AbortReason::Cancelled.into());
        }
        if self.may_be_too_old(&id) {
            return Err(EvalError::InDoubt);
        }
        Ok(())
    }

    #[inline(never)]
    fn check_condition(&self, op: Op) -> Result<(), AbortReason> {
        let Some((condition, expect)) = op.condition() else { return Ok(()) };
        self.check(op.key(), expect)
            .map_err(|found| AbortReason::ConditionFailed { condition, found })
    }

    /// Checks an operation that can fail, and has no result.
    #[inline(never)]
    fn check_part(&self, op: Op) -> Result<(), AbortReason> {
        let (number, part) = (op.number(), op.part().expect("it is no condition on a row"));
        let failed = |found| Err(AbortReason::ConditionFailed { condition: number, found });
        match part {
            BatchPart::NextOffset(_, expected) | BatchPart::NextOffsetIn(_, expected) => {
                let next = self.next_offset(part.event_log(self.id).expect("it names a log"));
                if next == expected { Ok(()) } else { failed(FoundState::NextOffset(next)) }
            }
            BatchPart::Publish(rows) if !self.has_all_staged(rows) => failed(FoundState::Absent),
            BatchPart::CheckOwner(key, owner)
                if self.check(key, ExpectRef::Value(owner)).is_err() =>
            {
                rare!("a replaced member was fenced");
                Err(AbortReason::Fenced { index: number })
            }
            BatchPart::CommitOffset(key, Some(from), _) if self.committed_offset(key) != from => {
                rare!("a committed offset had moved");
                Err(AbortReason::OffsetMoved { index: number, found: self.committed_offset(key) })
            }
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn evaluate_add(&mut self, op: Op) -> Result<WriteResult, EvalError> {
        let (number, key) = (op.number(), op.key());
        match op.change() {
            Some(ChangeRef::Add(add)) if add.is_bounded() => {
                self.evaluate_exclusive_add(number, key, &add)
            }
            Some(ChangeRef::ExactEscrow(add)) => self.evaluate_exact_escrow(number, key, &add),
            Some(ChangeRef::Add(add) | ChangeRef::Escrow(add)) => {
                self.evaluate_shared_add(number, key, &add)
            }
            _ => unreachable!("it is an add"),
        }
    }

    fn check(&self, key: KeyRef, expect: ExpectRef) -> Result<(), FoundState> {
        match self.row(key) {
            row if expect.holds_for(row) => Ok(()),
            None => Err(FoundState::Absent),
            Some(row) => Err(FoundState::Present {
                version: row.version,
                value: (expect == ExpectRef::Absent
                    && row.value.len() <= limits::STORED_OUTCOME_BYTES)
                    .then(|| Bytes::copy_from_slice(row.value)),
            }),
        }
    }

    /// The committed offset in a group's row. A group that has committed none is at offset 0.
    fn committed_offset(&self, key: KeyRef) -> Offset {
        self.row(key)
            .and_then(|row| CommittedOffset::decode(row.value).valid_offset())
            .unwrap_or_default()
    }

    /// Applies the sub-batch's writes with the versions in `evaluated`, publishes its events, and
    /// gathers their offsets. Returns false if it has only published a step of staged rows.
    /// With no `ttl_start`, its TTLs begin now.
    pub(crate) fn apply_sub_batch(
        &mut self,
        sub_batch: &SubBatchRef,
        evaluated: &PartResults,
        ttl_start: Option<Timestamp>,
        out: &mut Outputs,
    ) -> bool {
        let (mut step, mut writes) = (PublishStep::default(), evaluated.writes());
        let (mut has_producer, mut first_offset) = (false, None);
        for op in sub_batch.ops() {
            let placed = if op.is(Kinds::WRITES) {
                let version = match writes.next().expect("each write was evaluated") {
                    WriteResult::Version(version) | WriteResult::Counter { version, .. } => version,
                    WriteResult::Added => self.next_version_of_add(op.key()),
                };
                match op.put() {
                    Some((value, ttl_ms)) if !op.key().table.is_internal() => {
                        self.put(op.key(), value, version, ttl_ms, ttl_start)
                    }
                    _ => {
                        cold_path();
                        has_producer |= self.apply_write(op, version, ttl_start, out)
                    }
                }
                continue;
            } else if op.is(Kinds::EVENT) {
                self.apply_event(op, sub_batch.buffer, out)
            } else {
                match self.apply_part(op, sub_batch.buffer, &mut step, out) {
                    ControlFlow::Continue(Some(placed)) => placed,
                    ControlFlow::Continue(None) => continue,
                    ControlFlow::Break(()) => return false,
                }
            };
            first_offset.get_or_insert(placed.offset);
            self.spares.results.add_event(op.number(), placed);
        }
        if has_producer && let Some(first) = first_offset {
            self.keep_producer_offset(sub_batch, first);
        }
        true
    }

    /// Applies a write of any kind to any table. Returns whether that is the producers' table.
    #[inline(never)]
    fn apply_write(
        &mut self,
        op: Op,
        version: Version,
        ttl_start: Option<Timestamp>,
        out: &mut Outputs,
    ) -> bool {
        let (key, change) = (op.key(), op.change().expect("it is a write"));
        match key.table {
            START_OFFSETS_ID => self.apply_history_order(key, change, version, out),
            FORGETTING_ID => self.apply_forget_order(change),
            _ => self.write(key, change, version, ttl_start),
        }
        key.table == PRODUCERS_ID
    }

    #[inline(never)]
    fn apply_event(&mut self, op: Op, buffer: &Bytes, out: &mut Outputs) -> EventOffset {
        let (log, partition, event) = op.event(self.id);
        EventOffset { partition, offset: self.publish(log, event.to_shared(buffer), out) }
    }

    /// Applies what is neither a write nor an event. It breaks if a step leaves staged rows to publish.
    #[cold]
    #[inline(never)]
    fn apply_part(
        &mut self,
        op: Op,
        buffer: &Bytes,
        step: &mut PublishStep,
        out: &mut Outputs,
    ) -> ControlFlow<(), Option<EventOffset>> {
        match op.part() {
            Some(BatchPart::Bundle(BundlePart { log, partition, bundle, .. })) => {
                let bundle = bundle.with_records(buffer.slice_ref(bundle.records));
                let offset = self.publish_bundle(log, bundle, out);
                return ControlFlow::Continue(Some(EventOffset { partition, offset }));
            }
            Some(BatchPart::Publish(rows)) => {
                let is_whole = self.publish_staged(rows, step, out);
                if !is_whole {
                    self.spares.results.clear();
                    return ControlFlow::Break(());
                }
            }
            Some(BatchPart::CommitOffset(key, _, to)) => {
                let value = &CommittedOffset::at(self.committed_offset(key).max(to)).encode();
                let version = self.next_version();
                self.write(key, ChangeRef::Put { value, ttl: None }, version, None);
            }
            _ => {}
        }
        ControlFlow::Continue(None)
    }

    #[cold]
    fn apply_forget_order(&mut self, change: ChangeRef) {
        if let ChangeRef::Put { value, .. } = change
            && let Some(order) = ForgetOrder::decode(value)
        {
            self.request_ids.forget(order, self.time_bounds.latest);
        }
    }

    /// Records where a Kafka producer's record batch went. Nothing else writes that row, and the lock
    /// on the producer's own row covers it.
    #[cold]
    #[inline(never)]
    fn keep_producer_offset(&mut self, sub_batch: &SubBatchRef, first: Offset) {
        let is_wanted = |op: &Op| op.is(Kinds::WRITES) && op.key().table == PRODUCERS_ID;
        let op = sub_batch.ops().filter(is_wanted).last().expect("it writes a producer's row");
        let (producer, Some(ChangeRef::Put { value: state, ttl })) = (op.key(), op.change()) else {
            return;
        };
        let key = KeyRef { table: producer.table, bytes: &producer_offsets::key(producer.bytes) };
        let old = self.row(key).map(|row| row.value).unwrap_or_default();
        if let Some(value) = &producer_offsets::add(old, state, first) {
            // It needs a version of its own, because the index of expiries tells rows by that.
            let version = self.next_version();
            self.write(key, ChangeRef::Put { value, ttl }, version, None);
        }
    }

    /// The sum that an add leaves, and the expiry that its row keeps under the new `version`.
    #[inline(never)]
    fn sum_of(&mut self, key: KeyRef, delta: i64, version: Version) -> (i64, Option<Timestamp>) {
        let row = self.row(key);
        let sum = counter::value_of(row).and_then(|current| current.checked_add(delta));
        let expiry = row.and_then(|row| row.expiry());
        if let Some((expires, old)) = expiry {
            self.delays.note_add(expires, old, version);
        }
        (sum.expect("the add was evaluated"), expiry.map(|(expires, _)| expires))
    }

    #[inline(always)]
    fn write(
        &mut self,
        key: KeyRef,
        change: ChangeRef,
        version: Version,
        ttl_start: Option<Timestamp>,
    ) {
        match change {
            ChangeRef::Put { value, ttl } => {
                let ttl_ms = ttl.map(|it| (Timestamp(0) + it).0);
                self.put(
                    key,
                    value,
                    version,
                    ttl_ms,
                    ttl_start.filter(|_| !is_of_producers(key.table)),
                );
            }
            ChangeRef::Add(add) | ChangeRef::Escrow(add) | ChangeRef::ExactEscrow(add) => {
                let ((sum, expires), mut digits) =
                    (self.sum_of(key, add.delta, version), itoa::Buffer::new());
                let value = digits.format(sum).as_bytes();
                self.put_row(key.table, RowRef { key: key.bytes, value, version, expires });
            }
            ChangeRef::Delete => {
                if self.table_mut(key.table).delete(key.bytes) {
                    self.changes.deleted(key, version);
                }
            }
        }
    }

    /// With no `ttl_start`, the row's TTL begins now.
    #[inline(always)]
    fn put(
        &mut self,
        key: KeyRef,
        value: &[u8],
        version: Version,
        ttl_ms: Option<u64>,
        ttl_start: Option<Timestamp>,
    ) {
        let expires = ttl_ms.map(|ttl_ms| {
            let start = ttl_start.unwrap_or_else(|| {
                self.note_start();
                self.time_bounds.latest
            });
            Timestamp(start.0.saturating_add(ttl_ms))
        });
        self.put_row(key.table, RowRef { key: key.bytes, value, version, expires });
    }

    #[inline(always)]
    fn put_row(&mut self, table: TableId, row: RowRef) {
        self.changes.put(table, &row);
        self.table_mut(table).put(row);
    }
}
