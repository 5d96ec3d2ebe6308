"""How a case judges. Only `expect` may report the bug: any other failure means that the case could not tell."""

import os
import time
from collections.abc import Callable
from typing import NoReturn, TypeVar

import pytest

T = TypeVar("T")

# Whether the cases leave their triggers out, to show that they can pass.
CONTROL = "CASES_CONTROL" in os.environ


class Bug(Exception):
    """The product broke its promise."""


def expect(promise: object, otherwise: str) -> None:
    if not promise:
        raise Bug(otherwise)


def give_up(reason: str) -> NoReturn:
    """Skips a case that this machine cannot run. In CI that is a failure."""
    if os.environ.get("CI") == "true":
        pytest.fail(reason)
    pytest.skip(reason)


def eventually(check: Callable[[], T], limit_s: float, pause_s: float = 0.1) -> T:
    """The first true result of `check`, or its last."""
    deadline = time.monotonic() + limit_s
    while not (found := check()) and time.monotonic() < deadline:
        time.sleep(pause_s)
    return found


def until(check: Callable[[], T], pause_s: float = 0.1) -> T:
    """Waits for a step of the set-up, long enough for a busy machine."""
    found = eventually(check, 180, pause_s)
    assert found, "a step of the set-up never came about"
    return found
