"""Tells the group's coordinator of a handler's calls, so that it can count those that crash.

A crash makes a partition change its owner, and the next owner meets the same events first. So a member
announces calls only until it has committed events in each of their partitions.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from ._config import RetryPolicy
from ._consumer import AsyncConsumer
from ._errors import KoreError
from ._turns import TURNS
from ._values import Record
from .v1.group_pb2 import Crashes, GroupRequest, HandlerCall

# How long a process must stay alive before an event's last attempt. One that is being killed again and
# again then dies in this wait, and not in the handler.
_LAST_ATTEMPT_DELAY_SECONDS = 10


class Crashed(Exception):
    """The failure of events that the handler was not given, because of earlier crashes."""

    def __init__(self, count: int) -> None:
        super().__init__(f"the handler crashed {count} times")
        self.count = count


class HandlerExited(BaseException):
    """Stands for a `SystemExit` or the like, from a handler on another thread."""


class Announcer:
    """Announces the calls of one processor's handler."""

    def __init__(self, consumer: AsyncConsumer, policy: RetryPolicy) -> None:
        self._consumer = consumer
        # One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
        self._crashes_max = min(max(policy.attempts, 3), 100)
        # The member ID under which a call was announced, until the coordinator has heard of its end.
        self._caller: str | None = None

    @asynccontextmanager
    async def call(self, records: list[Record]) -> AsyncIterator[bool]:
        """Surrounds a call of the handler. It gives whether the events were in a crash."""
        try:
            crashes = Crashes()
            if not all(self._consumer._owned.partitions[it.partition].is_past_crashes for it in records):
                self._caller = self._consumer.member
                crashes = await self._announce(records)
            if crashes.count >= self._crashes_max or crashes.is_suspect and len(records) > 1:
                self._caller = None
                raise Crashed(crashes.count)
            if crashes.count + 1 == self._crashes_max:
                await asyncio.sleep(_LAST_ATTEMPT_DELAY_SECONDS)
            has_turn = await TURNS.take(self, is_exclusive=crashes.count > 0)
            # Without this, a further crash does not count.
            if crashes.count and has_turn:
                await self._announce(records, is_exclusive=True)
            yield crashes.is_suspect
        except BaseException as error:
            # Anything else ends the process, and is a crash.
            if not isinstance(error, Exception | asyncio.CancelledError | KeyboardInterrupt):
                self._caller = None
                TURNS.note_crash()
            raise
        finally:
            try:
                await self.end()
            finally:
                TURNS.release(self)

    async def end(self) -> None:
        """Says that the last call has not crashed, unless the coordinator has heard so."""
        if self._caller is not None:
            with suppress(KoreError):
                await self._announce([])
                self._caller = None

    async def _announce(self, records: list[Record], *, is_exclusive: bool = False) -> Crashes:
        """Says that the handler is about to get these events or, with none, that it has returned."""
        config = self._consumer._config
        firsts = {it.partition: it.offset for it in reversed(records)}
        call = HandlerCall(member=self._caller, stream=config.stream, is_exclusive=is_exclusive)
        for partition, last in {it.partition: it.offset for it in records}.items():
            call.events.add(partition=partition, first=firsts[partition], last=last)
        request = GroupRequest(group=config.group, handler_call=call)
        return (await self._consumer._requests.group(request, "crashes")).crashes
