"""Turns a `host:port` into a socket. Neither a silent name server nor a dead address may stop that."""

from __future__ import annotations

import asyncio
import ipaddress
import os
import random
import socket
import threading
from collections.abc import Awaitable, Callable, Iterable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from time import monotonic
from typing import TypeVar

_C = TypeVar("_C")
_T = TypeVar("_T")

# How long a look-up may take before the name's last addresses are used.
_LOOKUP_TIMEOUT = 0.1
# The limit for a name with no addresses yet. A resolver waits 5 s for each silent server.
_FIRST_LOOKUP_TIMEOUT = 30.0
# How long to wait for one seed or address before trying the next as well.
_NEXT_ATTEMPT_DELAY = 0.25

# The last answer for each host that this process has dialled.
_last: dict[str, list[str]] = {}
# A look-up outlives its callers, so that the next one has its answer. It has its start, and its failure if any.
_running: dict[str, tuple[float, Future[Exception | None]]] = {}

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_running.clear)


def split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _look_up(host: str, ended: Future[Exception | None]) -> None:
    failure = None
    try:
        _last[host] = [str(it[4][0]) for it in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
    except (OSError, ValueError) as error:
        failure = error
    del _running[host]
    ended.set_result(failure)


async def resolve(address: str, *, is_seed: bool = False) -> list[str]:
    """The IP addresses of a `host:port`. If the look-up is slow or fails, they are the last that it had.

    An old one is safe, because a connection names the node that it is meant for. One to a seed names none, and
    an old address may belong to another cluster by now, so a seed waits for its look-up.
    """
    host, _ = split(address)
    with suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    new: Future[Exception | None] = Future()
    new.set_running_or_notify_cancel()
    began, ended = _running.setdefault(host, (monotonic(), new))
    if ended is new:
        # Not in the loop's executor, which has few threads, and which the process waits for when it ends.
        try:
            threading.Thread(target=_look_up, args=(host, ended), name="kore-lookup", daemon=True).start()
        except RuntimeError as error:
            del _running[host]
            ended.set_result(error)
    may_remember = host in _last and not is_seed
    failure: Exception | None = TimeoutError("no name server answered")
    with suppress(TimeoutError):
        async with asyncio.timeout(began + (_LOOKUP_TIMEOUT if may_remember else _FIRST_LOOKUP_TIMEOUT) - monotonic()):
            failure = await asyncio.wrap_future(ended)
    if failure and not may_remember:
        raise ConnectionError(f"cannot find {host}: {failure}")
    return _last[host]


async def resolve_all(addresses: Iterable[str]) -> None:
    """Looks the names up ahead, because a name's first look-up can take longer than a call may."""
    await asyncio.gather(*map(resolve, addresses), return_exceptions=True)


async def first_success(
    candidates: Sequence[_C], attempt: Callable[[_C], Awaitable[_T]], discard: Callable[[_T], None] = lambda _: None
) -> _T:
    """Tries the candidates in a random order. The next begins when one fails or is slow.

    The first success ends the others, and a later one is discarded. If all fail, it raises the last failure.
    """
    if len(candidates) == 1:
        return await attempt(candidates[0])
    untried = random.sample(candidates, len(candidates))
    tasks: set[asyncio.Future[_T]] = set()

    def discard_result(task: asyncio.Future[_T]) -> None:
        if not task.cancelled() and task.exception() is None:
            discard(task.result())

    try:
        while True:
            if untried:
                tasks.add(asyncio.ensure_future(attempt(untried.pop())))
            done, _ = await asyncio.wait(tasks, timeout=_NEXT_ATTEMPT_DELAY, return_when="FIRST_COMPLETED")
            for task in done:
                tasks.remove(task)
                if task.exception() is None or not (tasks or untried):
                    return task.result()
    finally:
        for task in tasks:
            task.cancel()
            task.add_done_callback(discard_result)
