"""The only difference between the two clients: how a call waits.

Each call is one coroutine, which awaits nothing but a Waiter. A ThreadWaiter blocks and never suspends, so that
coroutine also runs without an event loop.
"""

import asyncio
import contextlib
import functools
import queue
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, ParamSpec, Protocol, TypeVar

from trimfan._connection import Outcome

P = ParamSpec("P")
R = TypeVar("R")


class Waiter(Protocol):
    def deliver_outcome(self, outcome: Outcome) -> None:
        """Any thread may call this."""

    async def receive_outcome(self, timeout_s: float) -> Outcome | None:
        """Returns None on a timeout. An outcome that has been delivered wins over a timeout that has passed."""

    @staticmethod
    async def sleep(duration_s: float) -> None: ...

    @staticmethod
    async def run_blocking(function: Callable[[], R]) -> R:
        """Runs `function`, which is too slow for an event loop."""


class ThreadWaiter:
    def __init__(self) -> None:
        self._outcomes: queue.SimpleQueue[Outcome] = queue.SimpleQueue()

    def deliver_outcome(self, outcome: Outcome) -> None:
        self._outcomes.put(outcome)

    async def receive_outcome(self, timeout_s: float) -> Outcome | None:
        try:
            return self._outcomes.get(timeout=max(0, timeout_s))
        except queue.Empty:
            return None

    @staticmethod
    async def sleep(duration_s: float) -> None:
        time.sleep(max(0, duration_s))

    @staticmethod
    async def run_blocking(function: Callable[[], R]) -> R:
        return function()


class AsyncioWaiter:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._outcomes: deque[Outcome] = deque()
        self._wakeup = asyncio.Event()

    def deliver_outcome(self, outcome: Outcome) -> None:
        self._outcomes.append(outcome)
        # A cancelled attempt can end after its event loop has closed.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._wakeup.set)

    async def receive_outcome(self, timeout_s: float) -> Outcome | None:
        end_time = time.monotonic() + timeout_s
        while not self._outcomes and (remaining_s := end_time - time.monotonic()) > 0:
            self._wakeup.clear()
            timer = self._loop.call_later(remaining_s, self._wakeup.set)
            try:
                await self._wakeup.wait()
            finally:
                timer.cancel()
        return self._outcomes.popleft() if self._outcomes else None

    @staticmethod
    async def sleep(duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    @staticmethod
    async def run_blocking(function: Callable[[], R]) -> R:
        return await asyncio.to_thread(function)


def make_blocking(function: Callable[P, Coroutine[Any, Any, R]]) -> Callable[P, R]:
    """Returns the synchronous form of a coroutine function that awaits only ThreadWaiters."""

    @functools.wraps(function)
    def run_to_completion(*args: P.args, **kwargs: P.kwargs) -> R:
        try:
            function(*args, **kwargs).send(None)
        except StopIteration as completion:
            result: R = completion.value
            return result
        raise AssertionError(f"{function.__name__} suspended without an event loop")

    return run_to_completion
