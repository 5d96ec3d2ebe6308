"""Blocking calls on top of the library's coroutines.

They all run on one event loop in a background thread, and the caller waits for a future. So Ctrl-C and timeouts
work, and so does calling from a thread that has an event loop of its own, as in a notebook.
"""

import asyncio
import atexit
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, TypeVar

from ._native.seamline import raw_check_unlocked

T = TypeVar("T")

_loop = asyncio.new_event_loop()
threading.Thread(target=_loop.run_forever, name="seamline", daemon=True).start()


def start(call: Coroutine[Any, Any, T]) -> Future[T]:
    try:
        raw_check_unlocked()
    except BaseException:
        call.close()
        raise
    return asyncio.run_coroutine_threadsafe(call, _loop)


def wait_for(call: Coroutine[Any, Any, T], timeout: float | None = None) -> T:
    future = start(call)
    try:
        return future.result(timeout)
    finally:
        future.cancel()


def duration(seconds: float | None) -> timedelta | None:
    return None if seconds is None else timedelta(seconds=seconds)


@atexit.register
def _cancel_calls() -> None:
    """A call that a daemon thread still waits for would have Rust call back into a dead interpreter."""

    async def cancel() -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)

    # A forked child has no thread to run the loop.
    if any(thread.name == "seamline" for thread in threading.enumerate()):
        wait_for(cancel())
