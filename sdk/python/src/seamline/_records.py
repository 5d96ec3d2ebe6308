"""UniFFI's records are dataclasses that declare no fields, so each would print as just `Entry()`."""

import dataclasses

from ._native import seamline as native


def _with_fields(record: object) -> str:
    fields = ", ".join(f"{name}={value!r}" for name, value in vars(record).items())
    return f"{type(record).__name__}({fields})"


def show_fields() -> None:
    for record in filter(dataclasses.is_dataclass, vars(native).values()):
        setattr(record, "__repr__", _with_fields)
