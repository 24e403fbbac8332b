"""The share of its calls that each overloaded Raft group takes, as the highest ticket that passes."""

from __future__ import annotations

import secrets
from time import monotonic
from typing import NamedTuple

from ._cluster_map import ClusterMap
from ._errors import NotAttemptedError, Reason
from .v1.call_pb2 import Call
from .v1.cluster_pb2 import LeaderUpdates

WHOLE_SHARE = 1000
# Under overload a repeat waits this long first, so its caller cannot spin.
REPEAT_PAUSE = 0.25
# A refused call gets the last ticket, which passes no share, and is held for this long at a time.
LAST_TICKET = WHOLE_SHARE
HOLD_PAUSE = 0.1
# An older call draws a new ticket each time, or an overload that never ends would starve it.
HOLD_MAX = 5.0
_LIFETIME = 0.5
# A group's overload has ended if its share has lapsed for this long.
_BREAK = 3.0
# A batch is this many times as likely to pass as a get, because the gets that led to it would be wasted.
_BATCH_ODDS = 3


def draw_ticket(request: Call) -> int:
    return 1 + secrets.randbelow((LAST_TICKET - 1) // (_BATCH_ODDS if request.HasField("batch") else 1))


def overloaded() -> NotAttemptedError:
    return NotAttemptedError(Reason.BUSY, "the cluster is overloaded", retryable=True, retry_after=0.1)


class Limit(NamedTuple):
    share: int = WHOLE_SHARE
    # When the overload was first announced, and when the share lapses.
    since: float = 0.0
    until: float = 0.0


_NO_LIMIT = Limit()


class Shares:
    def __init__(self) -> None:
        self._by_group: dict[int, Limit] = {}
        self._until = 0.0

    def learn(self, updates: LeaderUpdates) -> None:
        now = monotonic()
        for group, share in zip(updates.overloaded_groups, updates.shares, strict=False):
            last, self._until = self._by_group.get(group), now + _LIFETIME
            since = last.since if last and now < last.until + _BREAK else now
            self._by_group[group] = Limit(max(share, 1), since, self._until)

    def of(self, now: float, map: ClusterMap, home: int, request: Call) -> Limit:
        """The lowest share among the groups of the request's home and keys, since the oldest of their overloads.

        Only gets and batches are limited, and none that commits offsets or names a built-in table.
        """
        if now >= self._until:
            return _NO_LIMIT
        if request.HasField("get"):
            keys = [request.get]
        elif request.HasField("batch") and not request.batch.offset_commits:
            checked = [it.key.key for it in request.batch.conditions if it.HasField("key")]
            keys = [*checked, *request.batch.reads, *(it.key for it in request.batch.writes)]
        else:
            return _NO_LIMIT
        if any(key.table.startswith("$") for key in keys):
            return _NO_LIMIT
        partitions = (home, *(map.group_of_key(key) for key in keys))
        known = (self._by_group.get(it % map.raft_groups, _NO_LIMIT) for it in partitions)
        limits = [it for it in known if now < it.until and it.share < WHOLE_SHARE]
        return min(limits)._replace(since=min(it.since for it in limits)) if limits else _NO_LIMIT
