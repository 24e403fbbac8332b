"""The time for generated IDs, which the cluster ages by its own clock."""

from __future__ import annotations

import time


class IdClock:
    """The later of the wall clock and an estimate of cluster time.

    The wall clock counts because the monotonic clock stops while a machine is suspended.
    """

    def __init__(self) -> None:
        self.read_at = 0.0
        """When the last reading came that was prompt enough to measure the wall clock by."""
        self.is_fast = False
        """Set once the cluster has refused an ID as from the future."""
        self._cluster_ms: float | None = None
        self._at = 0.0
        self._wall_lead_ms = 0.0

    def observe(self, cluster_ms: int, asked_at: float) -> None:
        self._cluster_ms, self._at = cluster_ms, time.monotonic()
        if self._at - asked_at <= 1:
            self.read_at, self._wall_lead_ms = self._at, max(time.time() * 1000 - cluster_ms, 0)

    def now_ms(self) -> int:
        wall = time.time() * 1000 - (self._wall_lead_ms if self.is_fast else 0)
        if self._cluster_ms is None:
            return int(wall)
        return int(max(wall, self._cluster_ms + (time.monotonic() - self._at) * 1000))
