"""Gets in one round trip.

The client asks followers for their terms as it asks the leader for the row, and counts the quorum itself, by the rule
of `UnconfirmedRead` in `call.proto`. Only `is_confirmed` and the questions' timing concern safety: they are sent after
the get began, for it alone.
"""

from __future__ import annotations

import asyncio
import random
from collections.abc import Sequence
from time import monotonic

from ._errors import Reason
from ._pipeline import Attempt, Pipeline
from ._router import Node, Router
from .v1.call_pb2 import Call, CallResponse, TermReport, UnconfirmedRead

# After the leader responds, the followers get twice as long as it took, within these bounds.
_GRACE_MIN, _GRACE_MAX = 0.002, 0.1
# A follower that has failed to confirm a get is not asked for this long. It doubles with each consecutive failure,
# up to half a minute.
_EXCLUSION_MIN = 0.125
_DOUBLINGS_MAX = 8
# With more calls in flight to the leader, this thread is likely to be scarcer than a round trip.
_IN_FLIGHT_MAX = 16


class Confirmation:
    """The questions that went with one copy of a get."""

    def __init__(self, router: Router, asked: list[Pipeline], group: int, now: float, deadline: float) -> None:
        self._sent, self._asked = now, asked
        self._answers: list[asyncio.Future[CallResponse | Reason]] = [router.loop.create_future() for _ in asked]
        question = Call(term_of_partition=group).SerializeToString()
        for pipeline, answer in zip(asked, self._answers, strict=True):
            pipeline.send(Attempt(None, now, deadline, answer), now, int(min(deadline - now, 60) * 1000), question, 0)

    @classmethod
    def begin(cls, router: Router, leader: Node, group: int, now: float, deadline: float) -> Confirmation | None:
        """Asks as many followers as a quorum needs. If it lacks some, it connects for the next get."""
        if not (leader.pipeline and leader.pipeline.has_spare_capacity):
            return None
        replicas = router.map.replicas(group)
        needed = len(replicas) // 2
        if not needed or len(leader.pipeline.in_flight) > _IN_FLIGHT_MAX:
            return None
        nodes = [router.nodes.get(id) for id in replicas]
        followers = [it for it in nodes if it and it is not leader and it.suspected_at is None]
        ready = [it.pipeline for it in followers if it.pipeline and _may_ask(it.pipeline, now)]
        if len(ready) >= needed:
            return cls(router, random.sample(ready, needed), group, now, deadline)
        for node in followers:
            router.connect(node)
        return None

    async def confirms(self, read: UnconfirmedRead) -> bool:
        """Waits for the followers, and returns whether the leader's row may be used."""
        if not all(it.done() for it in self._answers):
            await asyncio.wait(self._answers, timeout=min(max(2 * (monotonic() - self._sent), _GRACE_MIN), _GRACE_MAX))
        responses = [it.result() for it in self._answers if it.done()]
        reports = [it.term for it in responses if isinstance(it, CallResponse) and it.HasField("term")]
        has_confirmed, now = is_confirmed(read, reports), monotonic()
        for pipeline in self._asked:
            if has_confirmed:
                pipeline.failed_confirmations = 0
            # One stall fails many gets, and must count only once.
            elif now >= pipeline.excluded_until:
                doublings = min(pipeline.failed_confirmations, _DOUBLINGS_MAX)
                pipeline.excluded_until = now + _EXCLUSION_MIN * (1 << doublings)
                pipeline.failed_confirmations += 1
        return has_confirmed


def _may_ask(pipeline: Pipeline, now: float) -> bool:
    return pipeline.has_spare_capacity and now >= pipeline.excluded_until and not pipeline.is_full()


def is_confirmed(read: UnconfirmedRead, reports: Sequence[TermReport]) -> bool:
    """Whether the leader and these reports make a quorum."""
    leader = read.leader
    accepted = {it.node: it.incarnation for it in leader.incarnations}

    def agrees(report: TermReport) -> bool:
        shared = {it.node for it in report.incarnations if accepted.get(it.node) == it.incarnation}
        return report.term <= leader.term and {report.node, leader.node} <= shared

    agreeing = {leader.node, *(it.node for it in reports if agrees(it))}

    def has_majority(voters: Sequence[int]) -> bool:
        return len(agreeing.intersection(voters)) > len(voters) // 2

    return read.HasField("read") and has_majority(read.voters) and (not read.outgoing or has_majority(read.outgoing))
