"""The requests that the client, its tails and its consumers share."""

from __future__ import annotations

import asyncio
import secrets
from collections.abc import Iterable
from time import monotonic

from ._batch import Batch
from ._caller import Caller
from ._codec import batch_call, receipt_of, set_id
from ._errors import (
    KoreError,
    NotAttemptedError,
    Reason,
    UnknownOutcomeError,
    is_outage,
    unexpected_response,
)
from ._values import ChosenId, GeneratedId, Receipt, RequestId
from ._waiting import SILENCE_TIMEOUT
from .v1 import batch_pb2
from .v1.call_pb2 import Call
from .v1.cluster_pb2 import StreamInfo
from .v1.group_pb2 import GroupRequest, GroupResponse
from .v1.stream_pb2 import StreamPartitionRef

# The most parts and headers that a node decodes. More would close the connection.
_ELEMENTS_MAX = 270_336
# Half of an undated ID's shortest time to keep, so that no copy of a call finds the ID forgotten.
_UNDATED_TIMEOUT_MAX = 300.0


class Requests(Caller):
    def generate_id(self, batch: batch_pb2.Batch) -> GeneratedId:
        # Any partition can remember the ID, but the home takes part in the batch anyway.
        try:
            home = self.router.map.home(batch)
        except NotAttemptedError:
            home = 0
        # `random` may have been seeded by the application, and then two processes would share IDs.
        return GeneratedId.of(self.router.clock.now_ms(), home, secrets.randbits(64))

    async def commit(
        self,
        batch: Batch,
        id: RequestId | None = None,
        offsets: batch_pb2.OffsetCommit | None = None,
        timeout: float | None = None,
    ) -> Receipt:
        call = batch_call(batch._message, id)
        message = call.batch
        elements = batch._headers + len(message.events) + len(message.conditions) + len(message.reads)
        if offsets is not None:
            message.offset_commits.append(offsets)
            elements += 1 + len(offsets.partitions)
        changes = len(message.writes) + len(message.events)
        if elements + changes > _ELEMENTS_MAX:
            raise NotAttemptedError(Reason.TOO_LARGE, f"the batch has {elements + changes} parts and headers")
        if isinstance(id, ChosenId) and id.undated:
            timeout = min(timeout or self.timeout, _UNDATED_TIMEOUT_MAX)
        if id is not None or not changes and offsets is None:
            return await self._commit(call, id, timeout)
        began = monotonic()
        try:
            return await self._commit(call, self._give_id(message), timeout)
        except NotAttemptedError as refusal:
            if refusal.reason is not Reason.ID_FROM_FUTURE:
                raise
        # No copy has run and the application has not seen the ID, so the batch can take another.
        refused, deadline = monotonic(), began + (timeout or self.timeout)
        await self.router.refresh_until(lambda: self.router.clock.read_at >= refused, deadline)
        return await self._commit(call, self._give_id(message), deadline - monotonic())

    def _give_id(self, batch: batch_pb2.Batch) -> GeneratedId:
        id = self.generate_id(batch)
        set_id(batch.id, id)
        return id

    async def _commit(self, call: Call, id: RequestId | None, timeout: float | None) -> Receipt:
        batch = call.batch
        try:
            response = await self.call(call, lambda map: map.route(batch, id), id=id, timeout=timeout)
        except asyncio.CancelledError as error:
            if id is not None:
                error.add_note(f"The Kore batch with request ID {id} may still commit.")
            raise
        return receipt_of(response, id, batch)

    async def look_up(self, id: RequestId, *, cancel: bool) -> Receipt:
        """Never fails as not attempted, which a caller could take for the fate of the batch."""
        call = Call()
        set_id(call.cancel if cancel else call.inspect, id)
        try:
            response = await self.call(call, lambda map: map.group_of_id(id))
        except NotAttemptedError as error:
            reason = Reason.TIMED_OUT if error.retryable else error.reason
            raise UnknownOutcomeError(reason, f"the lookup failed: {error}", id=id) from None
        except UnknownOutcomeError as error:
            error.id = id
            raise
        return receipt_of(response, id, None)

    async def end_offset(self, stream: str, partition: int) -> int:
        call = Call(end_offset=StreamPartitionRef(stream=stream, partition=partition))
        response = await self.call(call, lambda map: map.group_of_partition(stream, partition))
        if not response.HasField("end_offset"):
            raise unexpected_response()
        return response.end_offset

    async def stream(self, name: str) -> StreamInfo:
        return (await self.stream_with(name, 0))[0]

    async def stream_with(self, name: str, partition: int) -> tuple[StreamInfo, bool]:
        """Uses the latest map, because the stream may have been dropped and created again.

        The cached map serves while the control group has no quorum, if it has this partition.
        It also returns whether the stream is from that map, and so may be stale.
        """
        cached = self.router.map.streams.get(name)
        if cached is not None and partition >= cached.partitions:
            cached = None
        try:
            return (await self.latest_map(self.timeout if cached is None else SILENCE_TIMEOUT)).stream(name), False
        except KoreError as error:
            if cached is None or not is_outage(error):
                raise
            return cached, True

    async def group(
        self, request: GroupRequest, expected: str, hold: float = 0, timeout: float | None = None
    ) -> GroupResponse:
        name = request.group.encode()
        response = await self.call(Call(group=request), lambda map: map.group_of_name(name), hold=hold, timeout=timeout)
        if response.group.WhichOneof("response") != expected:
            raise unexpected_response()
        return response.group

    async def committed_offsets(self, group: str, stream: str, partitions: Iterable[int] = ()) -> dict[int, int]:
        wanted = [StreamPartitionRef(stream=stream, partition=it) for it in partitions]
        request = GroupRequest(group=group, fetch_offsets=GroupRequest.Partitions(partitions=wanted))
        entries = (await self.group(request, "offsets")).offsets.offsets
        return {it.partition.partition: it.offset for it in entries if it.partition.stream == stream}
