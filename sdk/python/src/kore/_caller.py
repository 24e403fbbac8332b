"""Runs a request across all its copies.

- A call has one copy in flight, and every copy has the same bytes but for its options.
- Once any copy may have run, only a final response settles it. Any other ending is unknown.
"""

from __future__ import annotations

import asyncio
import secrets
from collections.abc import Callable
from time import monotonic

from ._cluster_map import CONTROL, ClusterMap
from ._codec import FRAME_BYTES_MAX, refusal_of, unknown_reason
from ._confirmation import Confirmation
from ._errors import KoreError, NotAttemptedError, Reason, UnknownOutcomeError, is_outage, unexpected_response
from ._pipeline import Attempt, Pipeline
from ._repeats import RepeatPacer
from ._router import Router, group_of
from ._shares import HOLD_MAX, HOLD_PAUSE, LAST_TICKET, REPEAT_PAUSE, WHOLE_SHARE, Limit, draw_ticket, overloaded
from ._values import RequestId, to_seconds
from ._waiting import RetryBudget, backoff
from .v1.batch_pb2 import Unit
from .v1.call_pb2 import Call, CallResponse
from .v1.cluster_pb2 import AlterClusterRequest

Route = Callable[[ClusterMap], int]

# How many retries after a leader change have no backoff. A batch can meet two leadership transfers in a
# row: its home's and another partition's.
_IMMEDIATE_RETRIES = 2
_MISSING_NAMES = (Reason.UNKNOWN_TABLE, Reason.UNKNOWN_STREAM)


class Caller:
    def __init__(self, router: Router) -> None:
        self.router = router
        self.timeout = to_seconds(router.config.timeout)
        self.budget = RetryBudget()
        self.repeats = RepeatPacer()

    async def call(
        self, request: Call, route: Route, *, id: RequestId | None = None, hold: float = 0, timeout: float | None = None
    ) -> CallResponse:
        """Returns a response that is neither `not_attempted` nor `unknown`.

        `hold` is how long the node may delay the response on purpose.
        """
        self.budget.earn()
        limit = (self.timeout if timeout is None else timeout) + hold
        return await _Call(self, request, route, id, hold, limit).run()

    async def alter_cluster(self, change: AlterClusterRequest, timeout: float | None = None) -> int:
        """Returns the version of the map that has the change."""
        change.change_id = secrets.randbits(64) | 1
        if not change.HasField("barrier"):
            # With the version from before its first send, no retry is applied again.
            change.map_version = await self.alter_cluster(AlterClusterRequest(barrier=Unit()), timeout)
        response = await self.call(Call(alter_cluster=change), lambda _: CONTROL, timeout=timeout)
        if not response.HasField("map_version"):
            raise unexpected_response()
        return response.map_version

    async def latest_map(self, timeout: float) -> ClusterMap:
        """Returns a map that has every change that was made before the call."""
        deadline = monotonic() + timeout
        version = await self.alter_cluster(AlterClusterRequest(barrier=Unit()), timeout)
        await self.router.refresh_until(lambda: self.router.map.version >= version, deadline)
        return self.router.map


class _Call:
    def __init__(
        self, caller: Caller, request: Call, route: Route, id: RequestId | None, hold: float, limit: float
    ) -> None:
        self.caller, self.router = caller, caller.router
        self.request, self.route, self.id, self.hold = request, route, id, hold
        self.kind = request.WhichOneof("request")
        self.began = monotonic()
        self.deadline = self.began + limit
        # A later retry would probably be cut short, and turn "not attempted" into "unknown".
        self.retry_cutoff = self.deadline - limit / 8
        self.copies = 0
        # This exempts the call from the retry budget, because such a backlog is finite.
        self.has_lost_leader = False
        # Set once any copy may have run.
        self.unknown: Reason | None = None
        self.last_refusal: NotAttemptedError | None = None
        # Each copy of a call that repeats one which has just failed needs a turn.
        self.is_repeat = caller.repeats.recognize(self.began, request)
        self.last_sent = self.began
        # Where the last copy was routed. The ticket is 0 until a share limits the call.
        self.home, self.ticket = CONTROL, 0

    async def run(self) -> CallResponse:
        repeats = self.caller.repeats
        try:
            response = await self._run()
        except (UnknownOutcomeError, asyncio.CancelledError):
            repeats.note_failure(self.request)
            raise
        except NotAttemptedError as refusal:
            # A lack of room lasts whatever the load, so its repeats would take every turn.
            if refusal.retryable and refusal.reason not in (Reason.DISK_FULL, Reason.NEAR_LIMIT):
                repeats.note_failure(self.request)
            # The caller of a read or a group request needs to know why it was invalid, and nothing else.
            changes_data = self.id is not None or self.kind == "alter_cluster"
            if self.unknown and (changes_data or refusal.retryable):
                raise UnknownOutcomeError(self.unknown, f"a retry ended as {refusal.reason}", id=self.id) from None
            raise
        repeats.note_served(self.is_repeat, monotonic() - self.last_sent, self.deadline - self.began)
        return response

    async def _run(self) -> CallResponse:
        router, has_turn = self.router, False
        while True:
            router.check_open()
            now = monotonic()
            if now >= self.deadline:
                raise self._give_up()
            try:
                group = self.route(router.map)
            except NotAttemptedError as refusal:
                if refusal.reason is Reason.MALFORMED:
                    raise
                self.route(await self._latest_map())
                continue
            self.home = group
            if (limit := self._limit(now)).share < WHOLE_SHARE:
                if self.unknown:
                    self.ticket = 1
                elif not self.ticket:
                    self.ticket = draw_ticket(self.request)
                    if self.is_repeat:
                        self.last_refusal = overloaded()
                        await asyncio.sleep(min(REPEAT_PAUSE, self.deadline - now))
                        continue
                if self.ticket > limit.share:
                    await self._hold_back(limit)
                    continue
            node = router.find_leader(group)
            if node is None or node.pipeline is None:
                if node is None:
                    self.has_lost_leader = True
                else:
                    router.connect(node)
                await router.changed.wait(self.deadline - now)
                continue
            if self.is_repeat and not has_turn:
                has_turn = await self.caller.repeats.take_turn(self.deadline - now)
                if not has_turn and not self.last_refusal:
                    self.last_refusal = NotAttemptedError(Reason.BUSY, "too many calls are repeated", retryable=True)
                continue
            has_turn, self.last_sent = False, now
            is_first_get = self.kind == "get" and not self.copies
            confirmation = Confirmation.begin(router, node, group, now, self.deadline) if is_first_get else None
            result = await self._send(node.pipeline, group, now, confirmation is not None)
            if isinstance(result, CallResponse):
                if confirmation and result.HasField("unconfirmed"):
                    if await confirmation.confirms(result.unconfirmed):
                        return CallResponse(read=result.unconfirmed.read)
                    # The next copy leaves that to the leader, who may be another by now.
                    router.request_refresh(group)
                    continue
                failure = self._failure_in(result, node.id, group)
                if failure is None:
                    return result
                result = failure
            await self._prepare_retry(result)

    def _limit(self, now: float) -> Limit:
        return self.router.shares.of(now, self.router.map, self.home, self.request)

    async def _hold_back(self, limit: Limit) -> None:
        """Pauses a call that overload has refused.

        It fails if it has no time left, or if the overload had already outlasted its timeout when it began.
        """
        self.ticket = LAST_TICKET if monotonic() - self.began < HOLD_MAX else 0
        self.last_refusal = overloaded()
        if self.began - limit.since >= self.deadline - self.began or monotonic() + HOLD_PAUSE >= self.retry_cutoff:
            raise self._give_up()
        await asyncio.sleep(HOLD_PAUSE)

    async def _send(
        self, pipeline: Pipeline, group: int, now: float, unconfirmed: bool
    ) -> CallResponse | Reason | NotAttemptedError:
        timeout_ms = max(int(min(self.deadline - now, 60) * 900), 1)
        if self.kind in ("group", "alter_cluster"):
            options = getattr(self.request, self.kind).options
            options.timeout_ms, options.direct = timeout_ms, True
        body = self.request.SerializeToString()
        # The node would close the connection, which other calls share. The margin is for the options.
        if len(body) > FRAME_BYTES_MAX - 64:
            raise NotAttemptedError(Reason.TOO_LARGE, f"the request has {len(body)} bytes")
        self.copies += 1
        if pipeline.is_full():
            return NotAttemptedError(Reason.BUSY, "the connection is stalled", retryable=True)
        attempt = Attempt(group, now + self.hold, self.deadline, self.router.loop.create_future())
        correlation_id = pipeline.send(attempt, now, timeout_ms, body, self.ticket, unconfirmed)
        self.router.has_work.notify()
        try:
            return await attempt.result
        finally:
            pipeline.in_flight.pop(correlation_id, None)

    def _failure_in(self, response: CallResponse, sender: int, group: int) -> Reason | NotAttemptedError | None:
        """Why the copy's outcome is unknown, or why it was not attempted, or None for a final response."""
        kind = response.WhichOneof("response")
        if kind == "not_attempted":
            refusal = response.not_attempted
        elif kind == "unknown" or kind is None:
            return unknown_reason(response.unknown)
        elif kind == "group" and response.group.HasField("error"):
            case = response.group.error.WhichOneof("reason")
            if case in (None, "unknown_outcome"):
                return Reason.INTERRUPTED
            if case != "not_attempted":
                return NotAttemptedError(Reason.of(case))
            refusal = response.group.error.not_attempted
        else:
            return None
        if refusal.HasField("not_leader"):
            named = group_of(refusal.not_leader)
            self.router.redirect(sender, named, refusal.not_leader.leader)
            if named != group:
                # A stream has more partitions in the node's map than in ours.
                self.router.request(sender)
        return refusal_of(refusal)

    async def _prepare_retry(self, failure: Reason | NotAttemptedError) -> None:
        """Waits until the next copy may be sent, or raises the error that ends the call."""
        pause = 0.0
        if isinstance(failure, Reason):
            self.unknown, is_free = failure, failure is Reason.INTERRUPTED
            if failure is Reason.TOO_OLD:
                self.router.request_refresh(CONTROL)
                raise self._give_up()
        elif not failure.retryable:
            await self._check_name(failure)
            is_free = False
        elif (
            failure.reason is Reason.BUSY
            and not self.unknown
            and (limit := self._limit(monotonic())).share < WHOLE_SHARE
        ):
            await self._hold_back(limit)
            return
        elif not (is_free := failure.reason is Reason.NOT_LEADER):
            self.last_refusal, pause = failure, failure.retry_after
        # Following a leader change adds no load to an overloaded node, and nor does a stale map.
        is_stale_map = isinstance(failure, NotAttemptedError) and not failure.retryable
        self.has_lost_leader |= is_free
        if not is_free or self.copies > _IMMEDIATE_RETRIES:
            pause += backoff(self.copies - 1)
        if monotonic() + pause >= self.retry_cutoff:
            raise self._give_up()
        if not (self.has_lost_leader or is_stale_map or self.caller.budget.spend()):
            raise self._give_up()
        if pause:
            await asyncio.sleep(pause)

    async def _check_name(self, refusal: NotAttemptedError) -> None:
        """Raises the refusal, unless it came only from a node's stale map."""
        if refusal.reason is Reason.ID_FROM_FUTURE:
            self.router.clock.is_fast = True
            self.router.request_refresh(CONTROL)
        if refusal.reason is Reason.UNKNOWN_PARTITION and self.kind in ("batch", "end_offset"):
            latest = await self._latest_map()
            self.route(latest)
            latest.check_partitions(self.request.batch)
            if self.id is not None:
                latest.group_of_id(self.id)
            return
        if self.kind == "alter_cluster" or refusal.reason not in _MISSING_NAMES:
            raise refusal
        latest = await self._latest_map()
        if refusal.detail not in (latest.tables if refusal.reason is Reason.UNKNOWN_TABLE else latest.streams):
            raise refusal

    async def _latest_map(self) -> ClusterMap:
        try:
            return await self.caller.latest_map(self.deadline - monotonic())
        except KoreError as error:
            # The barrier's outcome is not this call's.
            if is_outage(error):
                raise self._give_up() from None
            raise

    def _give_up(self) -> KoreError:
        if self.unknown:
            return UnknownOutcomeError(self.unknown, id=self.id)
        return self.last_refusal or self.router.unavailable()
