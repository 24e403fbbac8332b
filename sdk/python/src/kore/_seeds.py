"""Gets a map from any one of the servers."""

from __future__ import annotations

import asyncio
import random
from time import monotonic

from ._config import Config
from ._connection import DIAL_ERRORS, PIPELINE_OPENING, dial
from ._errors import KoreError, NotAttemptedError, Reason, unavailable
from ._pipeline import describe_frame
from ._values import to_seconds
from .v1.cluster_pb2 import ClusterDescription

_NEXT_SEED_DELAY = 0.25


async def describe_any(config: Config) -> tuple[ClusterDescription, float]:
    """Returns a description, and when it was asked for. It fails once every server has failed."""
    untried = random.sample(config.servers, len(config.servers))
    failures: dict[str, Exception] = {}

    async def describe(address: str) -> tuple[ClusterDescription, float] | None:
        try:
            async with asyncio.timeout(to_seconds(config.timeout)):
                connection = await dial(config, address, b"")
                try:
                    asked_at = monotonic()
                    response = await connection.exchange(PIPELINE_OPENING + describe_frame(0))
                finally:
                    connection.close()
            if response.description.HasField("map"):
                return response.description, asked_at
            failures[address] = ConnectionError("the node has no map yet")
        except DIAL_ERRORS as error:
            failures[address] = error
        return None

    tasks: set[asyncio.Task[tuple[ClusterDescription, float] | None]] = set()
    try:
        while untried or tasks:
            if untried:
                tasks.add(asyncio.create_task(describe(untried.pop())))
            done, tasks = await asyncio.wait(tasks, timeout=_NEXT_SEED_DELAY, return_when="FIRST_COMPLETED")
            for task in done:
                if result := task.result():
                    return result
    finally:
        for task in tasks:
            task.cancel()
    if any(isinstance(it, KoreError) and it.reason is Reason.UNAUTHENTICATED for it in failures.values()):
        raise NotAttemptedError(Reason.UNAUTHENTICATED, "the token is missing, wrong or revoked")
    hint = "" if config.tls else " (a secured cluster needs TLS)"
    causes = "; ".join(f"{address}: {error!r}" for address, error in failures.items())
    raise unavailable(f"no server responded{hint}: {causes}")
