"""The event loop behind a blocking client. Heartbeats and failovers go on while the application is busy."""

from __future__ import annotations

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from ._errors import NotAttemptedError, Reason, check_process

T = TypeVar("T")


class LoopThread:
    def __init__(self) -> None:
        self.is_stopped = False
        self._pid = os.getpid()
        self._loop = asyncio.new_event_loop()
        # Orders each submission before or after the stop, so that none is left waiting.
        self._lock = threading.Lock()
        self._thread = threading.Thread(target=self._serve, name="kore", daemon=True)
        self._thread.start()

    def _serve(self) -> None:
        self._loop.run_forever()
        # The client is closed, so each remaining call is about to end with its own error.
        while tasks := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(tasks))
        self._loop.run_until_complete(self._loop.shutdown_asyncgens())
        self._loop.close()

    def submit(self, work: Coroutine[Any, Any, T]) -> Future[T]:
        try:
            check_process(self._pid)
            if threading.current_thread() is self._thread:
                raise RuntimeError("a Client cannot be used from one of its own callbacks")
            with self._lock:
                if self.is_stopped:
                    raise NotAttemptedError(Reason.CLOSED, "the client is closed")
                return asyncio.run_coroutine_threadsafe(work, self._loop)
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
        with self._lock:
            if not self.is_stopped:
                self.is_stopped = True
                self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
