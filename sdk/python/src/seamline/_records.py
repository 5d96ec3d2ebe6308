"""What UniFFI's generated records lack."""

import dataclasses
from collections.abc import Callable, Sequence

from ._native import seamline as native


def _with_fields(record: object) -> str:
    fields = ", ".join(f"{name}={value!r}" for name, value in vars(record).items())
    return f"{type(record).__name__}({fields})"


def show_fields() -> None:
    """They are dataclasses that declare no fields, so each would print as just `Entry()`."""
    for record in filter(dataclasses.is_dataclass, vars(native).values()):
        setattr(record, "__repr__", _with_fields)


def listed(names: Sequence[str]) -> list[str]:
    """A string is a sequence of strings too, but never the one that was meant."""
    if isinstance(names, str):
        raise TypeError(f"give a list of names, such as [{names!r}]")
    return list(names)


def refuse_strings_as_lists() -> None:
    """Every list passes one of these on its way to Rust, also in a record's field."""

    def strictly(check: Callable[[list[str]], None]) -> Callable[[Sequence[str]], None]:
        return lambda names: check(listed(names))

    for name, converter in vars(native).items():
        if name.startswith("_UniffiFfiConverterSequence"):
            converter.check_lower = staticmethod(strictly(converter.check_lower))
