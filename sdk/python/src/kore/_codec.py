"""Encodes calls, and turns responses into results and errors."""

from __future__ import annotations

from google.protobuf import text_format

from ._errors import AbortedError, NotAttemptedError, Reason, UnknownOutcomeError, unexpected_response
from ._values import (
    EventOffset,
    GeneratedId,
    Key,
    Receipt,
    RequestId,
    Row,
    WriteResult,
    to_bytes,
    to_millis,
    to_optional_bytes,
)
from .v1 import batch_pb2, outcome_pb2
from .v1.call_pb2 import Call, CallResponse

FRAME_BYTES_MAX = 16 << 20


def frame(message: bytes) -> bytes:
    return len(message).to_bytes(4) + message


def call_frame(correlation_id: int, timeout_ms: int, body: bytes, ticket: int = 0, unconfirmed: bool = False) -> bytes:
    """`body` is a `Call` with only its request. Protobuf merges it with the fields before it."""
    head = Call()
    head.correlation_id = correlation_id
    options = head.options
    options.timeout_ms = timeout_ms
    options.direct = True
    options.ticket = ticket
    if unconfirmed:
        options.unconfirmed = True
    return frame(head.SerializeToString() + body)


def batch_call(batch: batch_pb2.Batch, id: RequestId | None) -> Call:
    """Copies the batch, so that every retry has the same one, whatever the application does to its own."""
    call = Call(batch=batch)
    if id is not None:
        set_id(call.batch.id, id)
    return call


def set_id(message: batch_pb2.RequestId, id: RequestId) -> None:
    if isinstance(id, GeneratedId):
        generated = message.generated
        generated.high, generated.low = id.high, id.low
    else:
        name, routing_key = to_bytes(id.name), to_optional_bytes(id.routing_key)
        chosen = batch_pb2.ChosenId(name=name, keep_ms=to_millis(id.keep), routing_key=routing_key, undated=id.undated)
        if id.first_sent is not None:
            chosen.first_sent_ms = max(round(id.first_sent.timestamp() * 1000), 0)
        message.chosen.CopyFrom(chosen)


def row_of(row: outcome_pb2.Row) -> Row:
    return Row(row.value, row.version, row.expires_ms or None)


def read_of(read: outcome_pb2.ReadResult) -> Row | None:
    return row_of(read.row) if read.HasField("row") else None


def _write_of(write: outcome_pb2.WriteResult) -> WriteResult:
    match write.WhichOneof("kind"):
        case "version":
            return WriteResult(write.version, None)
        case "counter":
            return WriteResult(write.counter.version, write.counter.value)
    return WriteResult(None, None)


def receipt_of(response: CallResponse, id: RequestId | None, batch: batch_pb2.Batch | None) -> Receipt:
    """Raises unless the response is a commit."""
    match response.WhichOneof("response"):
        case "committed":
            results = response.committed
            return Receipt(
                [read_of(it) for it in results.reads],
                [_write_of(it) for it in results.writes],
                [EventOffset(it.partition, it.offset) for it in results.events],
                id,
                response.replayed,
            )
        case "aborted":
            error = abort_of(response.aborted, batch or batch_pb2.Batch())
            error.replayed = response.replayed
            raise error
        case "no_outcome":
            raise UnknownOutcomeError(Reason.NO_OUTCOME, id=id)
    raise unexpected_response(id)


def abort_of(abort: outcome_pb2.AbortReason, batch: batch_pb2.Batch) -> AbortedError:
    error = AbortedError(Reason.of(abort.WhichOneof("reason")))
    key, is_write = batch_pb2.Key(), False
    match error.reason:
        case Reason.CONDITION_FAILED:
            failed = abort.condition_failed
            error.index, error.detail = failed.condition, f"condition {failed.condition}"
            if failed.condition < len(batch.conditions):
                key = batch.conditions[failed.condition].key.key
            if failed.HasField("present"):
                error.found_version = failed.present.version
                error.found_value = failed.present.value if failed.present.HasField("value") else None
            elif failed.HasField("next_offset"):
                error.found_offset = failed.next_offset
        case Reason.OUT_OF_BOUNDS | Reason.OVERFLOW:
            counter = abort.overflow if error.reason is Reason.OVERFLOW else abort.out_of_bounds
            error.index, error.current, is_write = counter.write, counter.current, True
        case Reason.NOT_A_COUNTER:
            error.index, is_write = abort.not_a_counter, True
        case Reason.FENCED:
            error.index = abort.fenced
        case Reason.OFFSET_MOVED:
            error.index, error.found_offset = abort.offset_moved.index, abort.offset_moved.found
    if is_write and error.index is not None:
        error.detail = f"write {error.index}"
        if error.index < len(batch.writes):
            key = batch.writes[error.index].key
    if key.table:
        error.key = Key(key.table, key.bytes, key.routing_key or None)
        error.detail += f", on {key.bytes!r} in {key.table}"
    return error


def refusal_of(refusal: outcome_pb2.NotAttempted) -> NotAttemptedError:
    is_invalid = refusal.HasField("invalid")
    holder = refusal.invalid if is_invalid else refusal
    case = holder.WhichOneof("reason")
    detail = getattr(holder, case) if case else ""
    text = str(detail) if isinstance(detail, str | int) else text_format.MessageToString(detail, as_one_line=True)
    retry_after = refusal.busy.retry_after_ms / 1000
    return NotAttemptedError(Reason.of(case), text, retryable=not is_invalid, retry_after=retry_after)


def unknown_reason(unknown: int) -> Reason:
    if unknown == outcome_pb2.UNKNOWN_OUTCOME_INTERRUPTED:
        return Reason.INTERRUPTED
    return Reason.TOO_OLD if unknown == outcome_pb2.UNKNOWN_OUTCOME_TOO_OLD else Reason.TIMED_OUT
