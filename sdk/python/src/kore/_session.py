"""The background work of a group's member: heartbeats, and commits of offsets alone."""

from __future__ import annotations

import asyncio
import logging
import secrets
import socket
from collections.abc import Iterable, Mapping
from time import monotonic
from typing import NamedTuple

from ._batch import Batch
from ._config import GroupConfig
from ._errors import KoreError, NotAttemptedError, Reason, is_outage
from ._owned import COMMITS_MAX, Commit, offset_commit
from ._requests import Requests
from ._subscriptions import read_position
from ._values import to_millis, to_seconds
from ._waiting import Signal
from .v1.group_pb2 import ClientInfo, EventRetry, GroupHeartbeat, GroupRequest

log = logging.getLogger("kore")

RETRY_DELAY = 0.05
_HEARTBEAT_HOLD_MAX = 1.0


class Membership(NamedTuple):
    member: str
    generation: int
    partitions: Mapping[int, int]
    """The generation in which each partition was assigned."""


def _new_membership() -> Membership:
    return Membership(secrets.token_hex(8), 0, {})


class Session:
    """A member that has been removed joins again at its next poll, with a new ID that fences its earlier requests."""

    def __init__(self, requests: Requests, config: GroupConfig, changed: Signal) -> None:
        self.latest = self._acked = _new_membership()
        self.error: KoreError | None = None
        self._requests, self._config, self._changed = requests, config, changed
        self._beat: asyncio.Task[Membership] | None = None
        self._has_acked = Signal()
        self._stream_id = 0
        # The only member whose instance this one may take.
        self._replaces = ""
        self._was_removed = False
        self.idle_since: float | None = None
        """When the last poll ended. None during a poll."""
        self.retries: dict[int, EventRetry] = {}
        """The events that a processor is retrying, which each heartbeat reports."""
        # After a removal it asks for the release timeout that its polls need, or slow members would remove each other.
        self._longest_idle = 0.0
        self._release_timeout_max = to_seconds(config.release_timeout)

    def begin_poll(self) -> None:
        self._longest_idle, self.idle_since = max(self._longest_idle, self._idle()), None

    def _idle(self) -> float:
        return 0 if self.idle_since is None else monotonic() - self.idle_since

    async def join(self, stream_id: int) -> None:
        self._stream_id = stream_id
        while not self.latest.generation:
            self.latest = await self._heartbeat()
        self.idle_since = monotonic()

    async def run(self) -> None:
        try:
            while self.error is None:
                while self._acked.member != self.latest.member:
                    await self._has_acked.wait(None)
                self._beat = beat = self._requests.router.spawn(self._heartbeat())
                await asyncio.wait([beat])
                if not beat.cancelled() and not self._handle(beat):
                    await asyncio.sleep(RETRY_DELAY)
        finally:
            if self._beat:
                self._beat.cancel()
                self._beat.add_done_callback(lambda beat: beat.cancelled() or beat.exception())
            self.error = self.error or NotAttemptedError(Reason.CLOSED, "the consumer is closed")
            self._changed.notify()

    def _handle(self, beat: asyncio.Task[Membership]) -> bool:
        """Returns whether the next heartbeat can go at once."""
        try:
            assigned = beat.result()
        except KoreError as error:
            if is_outage(error):
                return False
            if error.reason is Reason.UNKNOWN_MEMBER:
                self._replaces, self._was_removed = self.latest.member, True
                self._release_timeout_max *= 10
                self.latest = _new_membership()
            else:
                self.error = error
        else:
            # An older assignment comes from a coordinator that has lost its leadership.
            if assigned.generation <= self.latest.generation:
                return assigned.generation == self.latest.generation
            self.latest = assigned
        self._changed.notify()
        return True

    def acknowledge(self, applied: Membership) -> None:
        """Lets the coordinator give away the partitions that are not in the membership."""
        self._acked = applied
        self._has_acked.notify()
        if self._beat:
            self._beat.cancel()

    async def _heartbeat(self) -> Membership:
        config, known = self._config, self.latest
        release = max(to_seconds(config.release_timeout), min(2 * self._longest_idle, self._release_timeout_max))
        heartbeat = GroupHeartbeat(
            member=known.member,
            client=ClientInfo(id=config.name, host=socket.gethostname()),
            stream=config.stream,
            stream_id=None if known.generation else self._stream_id,
            start=None if known.generation else read_position(0, config.start),
            partitions=config.partitions,
            session_timeout_ms=min(to_millis(config.session_timeout), 1 << 31),
            release_timeout_ms=min(to_millis(release), 1 << 31),
            known_generation=known.generation,
            acked_generation=self._acked.generation if self._acked.member == known.member else 0,
            instance=config.instance,
            replaces=self._replaces,
            is_rejoin=self._was_removed,
            idle_ms=min(to_millis(self._idle()), 1 << 31),
            retries=self.retries,
        )
        hold = min(to_seconds(config.session_timeout) / 4, _HEARTBEAT_HOLD_MAX)
        response = await self._requests.group(GroupRequest(group=config.group, heartbeat=heartbeat), "assigned", hold)
        self._replaces = response.assigned.instance_holder or self._replaces
        return Membership(known.member, response.assigned.generation, dict(response.assigned.partitions))


class Committer:
    """Its commits only move an offset forward, so a copy that arrives late does no harm."""

    def __init__(self, requests: Requests, config: GroupConfig, session: Session) -> None:
        self._requests, self._config, self._session = requests, config, session
        self._member = ""
        self._pending: dict[int, Commit] = {}
        self._applied: Membership | None = None
        self._has_applied = Signal()
        # Held for a whole flush, so that no partition is released during its commit.
        self._flushing = asyncio.Lock()

    def enqueue(self, member: str, commits: Iterable[Commit]) -> None:
        if member != self._member:
            self._member, self._pending = member, {}
        self._pending.update((it.partition, it) for it in commits)

    def note_applied(self, applied: Membership) -> None:
        """Has the committer flush, and then acknowledge the membership."""
        self._applied = applied
        self._has_applied.notify()

    async def flush(self, more: Iterable[Commit] = ()) -> None:
        """`more` are offsets of the last member to enqueue. They are not queued if it fails."""
        async with self._flushing:
            member, commits = self._member, list((self._pending | {it.partition: it for it in more}).values())
            for at in range(0, len(commits), COMMITS_MAX):
                chunk = commits[at : at + COMMITS_MAX]
                try:
                    await self._requests.commit(Batch(), None, offset_commit(self._config, member, chunk, exact=False))
                except KoreError as error:
                    # Only a member that has been removed is fenced here, and it owns no partitions.
                    if error.reason is Reason.FENCED:
                        self._forget(chunk)
                    raise
                self._forget(chunk)

    def _forget(self, commits: Iterable[Commit]) -> None:
        for commit in commits:
            if self._pending.get(commit.partition) == commit:
                del self._pending[commit.partition]

    async def run(self) -> None:
        interval = self._config.auto_commit
        while True:
            if self._applied is None:
                await self._has_applied.wait(None if interval is None else to_seconds(interval))
            applied, self._applied = self._applied, None
            try:
                await self.flush()
            except KoreError as error:
                # If a partition is being released, its next owner gets some events again.
                self._report(error)
            if applied:
                async with self._flushing:
                    lost = [it for it in self._pending.values() if it.partition not in applied.partitions]
                    self._forget(it for it in lost if it.generation <= applied.generation)
                    self._session.acknowledge(applied)

    def _report(self, error: KoreError) -> None:
        if self._config.on_commit_error is None:
            log.warning("the offsets of group %s were not committed: %s", self._config.group, error)
            return
        try:
            self._config.on_commit_error(error)
        except Exception:
            log.exception("on_commit_error failed")
