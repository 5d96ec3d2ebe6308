"""Registers that hold JSON, which every other SDK can read."""

import math
from typing import Any, TypeVar, overload

import msgspec

from ._native.seamline import Entry
from .errors import InvalidArgument

T = TypeVar("T")


def encode(value: object) -> bytes:
    """JSON has no NaN and no infinity, and a `null` in their place would be another value."""
    text = msgspec.json.encode(value)
    # All that can be encoded but has no builtin form is a `Raw`, which is JSON already.
    parts = [msgspec.to_builtins(value, enc_hook=lambda _: None)] if b"null" in text else []
    while parts:
        part = parts.pop()
        if isinstance(part, float) and not math.isfinite(part):
            raise InvalidArgument(f"JSON cannot hold {part}: give a finite number")
        parts.extend(part.values() if isinstance(part, dict) else part if isinstance(part, (list, tuple)) else ())
    return text


@overload
def json_of(entry: Entry | None) -> Any: ...
@overload
def json_of(entry: Entry | None, kind: type[T]) -> T | None: ...
def json_of(entry: Entry | None, kind: Any = Any) -> Any:
    """A register's value, read as JSON, or `None` if it has none.

    `kind` is checked, and may be a dataclass, a `TypedDict`, `list[int]` and the like. Fields that it lacks are ignored.
    """
    if entry is None or entry.value is None:
        return None
    try:
        return msgspec.json.decode(entry.value, type=kind)
    except msgspec.DecodeError as error:
        advice = "give new fields defaults, or read it as bytes"
        raise InvalidArgument(f"{entry.key!r} does not hold JSON of that type ({error}): {advice}") from error
