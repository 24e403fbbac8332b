"""Gets a map from any one of the servers."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from functools import partial
from time import monotonic

from ._config import Config
from ._connection import DIAL_ERRORS, PIPELINE_OPENING, dial
from ._dialling import first_success, resolve
from ._errors import KoreError, NotAttemptedError, Reason, unavailable
from ._pipeline import describe_frame
from ._values import to_seconds
from .v1.cluster_pb2 import ClusterDescription


async def describe_any(config: Config) -> tuple[ClusterDescription, float]:
    """Returns a description, and when it was asked for. It fails once every server has failed."""
    failures: dict[str, Exception] = {}

    async def describe(address: str, ip: str) -> tuple[ClusterDescription, float]:
        try:
            async with asyncio.timeout(to_seconds(config.timeout)):
                connection = await dial(config, address, b"", ip)
                try:
                    asked_at = monotonic()
                    response = await connection.exchange(PIPELINE_OPENING + describe_frame(0))
                finally:
                    connection.close()
            if not response.description.HasField("map"):
                raise ConnectionError("the node has no map yet")
        except DIAL_ERRORS as error:
            failures[address if ip in address else f"{address} at {ip}"] = error
            raise
        return response.description, asked_at

    async def describe_seed(address: str) -> tuple[ClusterDescription, float]:
        try:
            ips = await resolve(address, is_seed=True)
        except DIAL_ERRORS as error:
            failures[address] = error
            raise
        # Each address may be another node, so each counts as a seed.
        return await first_success(ips, partial(describe, address))

    with suppress(*DIAL_ERRORS):
        return await first_success(config.servers, describe_seed)
    if any(isinstance(it, KoreError) and it.reason is Reason.UNAUTHENTICATED for it in failures.values()):
        raise NotAttemptedError(Reason.UNAUTHENTICATED, "the token is missing, wrong or revoked")
    hint = "" if config.tls or config.ca_file else " (a secured cluster needs TLS)"
    causes = "; ".join(f"{address}: {error!r}" for address, error in failures.items())
    raise unavailable(f"no server responded{hint}: {causes}")
