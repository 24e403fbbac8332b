"""Lets one driver serve both clients. With the blocking one, each coroutine has a thread and never suspends."""

import asyncio
import inspect
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import kore

Work = Coroutine[Any, Any, Any]


async def result(returned: Any) -> Any:
    """The result of a method of either client."""
    if inspect.isasyncgen(returned):
        return [it async for it in returned]
    return await returned if inspect.iscoroutine(returned) else returned


class Tasks:
    client: Any = kore.AsyncClient

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        ThreadPoolExecutor(1).submit(self._loop.run_forever)

    def start(self, work: Work) -> Future[Any]:
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def adapt(self, work: Work) -> Any:
        """What a handler of this client returns, to do the work."""
        return work

    async def wait(self, future: Future[Any]) -> Any:
        return await asyncio.wrap_future(future)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def within(self, seconds: float, call: Callable[[], Any]) -> None:
        async with asyncio.timeout(seconds):
            await call()

    async def interrupt(self) -> None:
        """Stops the caller, as an application's shutdown would."""
        task = asyncio.current_task()
        assert task is not None
        task.cancel()
        await asyncio.Future()


class Threads:
    client: Any = kore.Client

    def __init__(self) -> None:
        self._pool = ThreadPoolExecutor(4096)

    def start(self, work: Work) -> Future[Any]:
        return self._pool.submit(self._run, work)

    def adapt(self, work: Work) -> Any:
        return self._run(work)

    @staticmethod
    def _run(work: Work) -> Any:
        try:
            work.send(None)
        except StopIteration as end:
            return end.value
        raise AssertionError("a blocking call suspended")

    async def wait(self, future: Future[Any]) -> Any:
        return future.result()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251

    async def within(self, seconds: float, call: Callable[[], Any]) -> None:
        self._pool.submit(call).result(seconds)

    async def interrupt(self) -> None:
        raise KeyboardInterrupt


Mode = Tasks | Threads
