"""Settling, so that an interrupted call loses no result."""

import asyncio
from collections.abc import Callable, Coroutine
from threading import Lock
from typing import Any, TypeVar

from ._native.seamline import RawDevice
from ._waiting import Failure, caught, raised, wait_until

T = TypeVar("T")


class Settler:
    """Only the wait for an answer can be interrupted. The work goes on, and the next call gets its result."""

    def __init__(self, device: RawDevice) -> None:
        self._device = device
        self._lock = Lock()
        self._untold: asyncio.Task[Any] | None = None
        """A settlement that has begun, and that no caller has had yet."""

    def next(self, settle: Callable[[], Coroutine[Any, Any, T]]) -> T:
        async def until_settled() -> asyncio.Task[T | Failure]:
            if self._untold is None:
                await self._device.until_answered()
            self._untold = settlement = self._untold or asyncio.create_task(caught(settle()))
            await asyncio.wait([settlement])
            return settlement

        with self._lock:
            settlement = wait_until(until_settled())
            self._untold = None
        return raised(settlement.result())
