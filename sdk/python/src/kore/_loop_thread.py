"""The event loop behind a blocking client. Heartbeats and failovers go on while the application is busy."""

from __future__ import annotations

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, TypeVar

from ._errors import NotAttemptedError, Reason, check_process

T = TypeVar("T")


@dataclass
class _Runner:
    loop: asyncio.AbstractEventLoop
    thread: threading.Thread
    clients: int = 1


_RUNNERS: dict[asyncio.AbstractEventLoop, _Runner] = {}


def _serve(started: Future[_Runner]) -> None:
    """Runs a new loop, unless this thread has one.

    Under gevent all threads are really one, which can run only one loop. The clients then share it.
    """
    while running := _running_loop():
        if (other := _RUNNERS.get(running)) is None:
            return started.set_exception(RuntimeError("an event loop runs on the only real thread: use AsyncClient"))
        if other.clients:
            other.clients += 1
            return started.set_result(other)
        other.thread.join()
    try:
        loop = asyncio.new_event_loop()
    except OSError as error:
        return started.set_exception(error)
    _RUNNERS[loop] = _Runner(loop, threading.current_thread())
    loop.call_soon(started.set_result, _RUNNERS[loop])
    loop.run_forever()
    # The clients are closed, so each remaining call is about to end with its own error.
    while tasks := asyncio.all_tasks(loop):
        loop.run_until_complete(asyncio.wait(tasks))
    loop.run_until_complete(loop.shutdown_asyncgens())
    del _RUNNERS[loop]
    loop.close()


def _running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None


class LoopThread:
    def __init__(self) -> None:
        self.is_stopped = False
        self._pid = os.getpid()
        # Orders each submission before or after the stop, so that none is left waiting.
        self._lock = threading.Lock()
        started: Future[_Runner] = Future()
        threading.Thread(target=_serve, args=(started,), name="kore", daemon=True).start()
        self._runner = started.result()

    def submit(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        try:
            check_process(self._pid)
            if threading.current_thread() is self._runner.thread:
                raise RuntimeError("a Client cannot be used from one of its own callbacks")
            with self._lock:
                if self.is_stopped:
                    raise NotAttemptedError(Reason.CLOSED, "the client is closed")
                return asyncio.run_coroutine_threadsafe(work, self._runner.loop)
        except (RuntimeError, NotAttemptedError):
            work.close()
            raise

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        future = self.submit(work)
        try:
            return future.result()
        finally:
            # This matters only if the wait was interrupted.
            future.cancel()

    def call(self, function: Callable[[], T]) -> T:
        async def call() -> T:
            return function()

        return self.run(call())

    def stop(self) -> None:
        runner = self._runner
        with self._lock:
            if not self.is_stopped:
                self.is_stopped = True
                runner.clients -= 1
                if not runner.clients:
                    runner.loop.call_soon_threadsafe(runner.loop.stop)
        if not runner.clients:
            runner.thread.join()
