"""The age of a batch that may have run under a chosen ID."""

from __future__ import annotations

import math
from datetime import UTC, datetime
from time import monotonic, time

# A first send that is further in the future is from a wrong clock, so the batch may have any age.
_CLOCK_SKEW_MAX = 10.0


class FirstSend:
    """A time by two clocks, because the wall clock can be set back, and the monotonic one stops in a suspend."""

    def __init__(self, wall: float | None = None) -> None:
        now = time()
        self._wall = now if wall is None else wall
        self._monotonic = monotonic() - max(now - self._wall, 0)

    @classmethod
    def at(cls, sent: datetime) -> FirstSend:
        """A time with no zone may be local or in UTC, so it counts as the earlier of the two."""
        return cls(min(sent.timestamp(), sent.replace(tzinfo=sent.tzinfo or UTC).timestamp()))

    def age(self) -> float:
        age = time() - self._wall
        return math.inf if age < -_CLOCK_SKEW_MAX else max(age, monotonic() - self._monotonic)

    def age_max(self) -> float:
        """The time may be another machine's, whose clock is a little fast."""
        return self.age() + _CLOCK_SKEW_MAX

    def may_be_past(self, keep: float) -> bool:
        return self.age_max() >= keep

    def __reduce__(self) -> tuple[type[FirstSend], tuple[float]]:
        # A monotonic reading means nothing on another machine.
        return FirstSend, (self._wall,)

    def __deepcopy__(self, memo: object) -> FirstSend:
        return self
