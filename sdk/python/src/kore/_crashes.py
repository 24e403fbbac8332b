"""Tells the group's coordinator of a handler's calls, so that it can count those that crash.

A crash makes a partition change its owner, and the next owner meets the same events first. So a member
announces calls only until it has committed events in each of their partitions.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from ._config import RetryPolicy
from ._consumer import AsyncConsumer
from ._errors import KoreError, NotAttemptedError, Reason
from ._values import Record
from .v1.group_pb2 import Crashes, GroupRequest, HandlerCall

# Held for a call with an event that has crashed a handler by itself. Otherwise the slow event of one
# processor would be blamed for each crash of another in the same process. Event loops share it.
_EXCLUSIVE = threading.Lock()
_EXCLUSIVE_CHECK_PERIOD = 0.01


class Crashed(Exception):
    """The failure of events that the handler was not given, because of earlier crashes."""

    def __init__(self, count: int) -> None:
        super().__init__(f"the handler crashed {count} times")
        self.count = count


class HandlerExited(BaseException):
    """Stands for a `SystemExit` or the like, from a handler on another thread."""


@asynccontextmanager
async def announced(consumer: AsyncConsumer, policy: RetryPolicy, records: list[Record]) -> AsyncIterator[bool]:
    """Surrounds a call of the handler. It gives whether the events were in a crash."""
    if all(consumer._owned.partitions[it.partition].is_past_crashes for it in records):
        yield False
        return
    is_exclusive, is_calling = False, True
    try:
        crashes = await _announce(consumer, records)
        # One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
        if crashes.count >= min(max(policy.attempts, 3), 100) or crashes.is_suspect and len(records) > 1:
            is_calling = False
            raise Crashed(crashes.count)
        if crashes.count:
            while not (is_exclusive := _EXCLUSIVE.acquire(blocking=False)):  # noqa: ASYNC110
                await asyncio.sleep(_EXCLUSIVE_CHECK_PERIOD)
            await _announce(consumer, records, is_exclusive=True)
        yield crashes.is_suspect
    except BaseException as error:
        # Anything else ends the process, and is a crash.
        is_calling &= isinstance(error, Exception | asyncio.CancelledError | KeyboardInterrupt)
        raise
    finally:
        try:
            if is_calling:
                # If this fails, the next announcement replaces the call.
                with suppress(KoreError):
                    await _announce(consumer, [])
        finally:
            if is_exclusive:
                _EXCLUSIVE.release()


async def _announce(consumer: AsyncConsumer, records: list[Record], *, is_exclusive: bool = False) -> Crashes:
    """Says that the handler is about to get these events or, with none, that it has returned."""
    config = consumer._config
    firsts = {it.partition: it.offset for it in reversed(records)}
    call = HandlerCall(member=consumer.member, stream=config.stream, is_exclusive=is_exclusive)
    for partition, last in {it.partition: it.offset for it in records}.items():
        call.events.add(partition=partition, first=firsts[partition], last=last)
    try:
        return (await consumer._requests.group(GroupRequest(group=config.group, handler_call=call), "crashes")).crashes
    except NotAttemptedError as error:
        if error.reason is Reason.MALFORMED:
            # An older node does not know the request.
            return Crashes()
        raise
