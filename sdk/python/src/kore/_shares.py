"""The share of its calls that each overloaded Raft group takes, as the highest ticket that passes."""

from __future__ import annotations

import secrets
from time import monotonic

from ._cluster_map import ClusterMap
from ._errors import NotAttemptedError, Reason
from .v1.call_pb2 import Call
from .v1.cluster_pb2 import LeaderUpdates

WHOLE_SHARE = 1000
# Under overload a repeat waits this long first, so its caller cannot spin.
REPEAT_PAUSE = 0.25
_LIFETIME = 0.5
# A batch is this many times as likely to pass as a get, because the gets that led to it would be wasted.
_BATCH_ODDS = 3


def draw_ticket(request: Call) -> int:
    return 1 + secrets.randbelow(WHOLE_SHARE // (_BATCH_ODDS if request.HasField("batch") else 1))


def overloaded() -> NotAttemptedError:
    return NotAttemptedError(Reason.BUSY, "the cluster is overloaded", retryable=True, retry_after=0.1)


class Shares:
    def __init__(self) -> None:
        # Each share, and when it lapses.
        self._by_group: dict[int, tuple[int, float]] = {}
        self._until = 0.0

    def learn(self, updates: LeaderUpdates) -> None:
        until = monotonic() + _LIFETIME
        for group, share in zip(updates.overloaded_groups, updates.shares, strict=False):
            self._by_group[group], self._until = (max(share, 1), until), until

    def of(self, now: float, map: ClusterMap, home: int, request: Call) -> int:
        """The lowest share among the groups of the request's home and keys.

        Only gets and batches are limited, and none that commits offsets or names a built-in table.
        """
        if now >= self._until:
            return WHOLE_SHARE
        if request.HasField("get"):
            keys = [request.get]
        elif request.HasField("batch") and not request.batch.offset_commits:
            checked = [it.key.key for it in request.batch.conditions if it.HasField("key")]
            keys = [*checked, *request.batch.reads, *(it.key for it in request.batch.writes)]
        else:
            return WHOLE_SHARE
        if any(key.table.startswith("$") for key in keys):
            return WHOLE_SHARE
        known = [
            self._by_group.get(it % map.raft_groups, (0, 0)) for it in (home, *(map.group_of_key(k) for k in keys))
        ]
        return min([share for share, until in known if now < until], default=WHOLE_SHARE)
