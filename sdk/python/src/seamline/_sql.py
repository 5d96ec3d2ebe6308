"""SQL over watched rows. See `docs/sql.md`."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

import msgspec

from ._json import encode
from ._native.seamline import RawLiveSql
from ._queries import Deliveries
from .errors import InvalidArgument

ColumnType: TypeAlias = Literal["text", "integer", "real"]
SqlRow: TypeAlias = dict[str, Any]


@dataclass(frozen=True)
class Column:
    """A column that is not the JSON field of its own name."""

    type: ColumnType
    source: str
    """A path such as `address.city`, or `$value`, `$count`, `$set` or `$member`."""


@dataclass(frozen=True)
class LineSummary:
    """What a list shows of a line."""

    line: str
    item: str
    count: int
    valid_count: int
    """How many have not been refunded, upgraded or transferred."""
    seats: list[str]


@dataclass(frozen=True)
class OrderSummary:
    """What a list shows of an order. `Till.order` has the rest."""

    sale: str
    state: Literal["confirmed", "pending", "declined", "broken"]
    time_ms: int | None
    """Its till's clock. `None` if it was declined, or an earlier release sold it."""
    total: int
    """What its basket took, without any tip."""
    worth: int
    """What refunding all that is valid would pay back."""
    currency: str | None
    customer: dict[str, str]
    lines: list[LineSummary]


@dataclass(frozen=True)
class OrderPage:
    """Some orders, newest first."""

    orders: list[OrderSummary]
    next: str | None
    """The next page's `after`, if there are more."""


class LiveSql(Deliveries[RawLiveSql, list[SqlRow]]):
    """An iterator, for one thread at a time: a query's whole answer, and then each later one that differs."""

    def _deliver(self, delivery: str) -> list[SqlRow]:
        return rows_of(delivery)


def rows_of(answer: str) -> list[SqlRow]:
    parts = msgspec.json.decode(answer)
    columns = parts["columns"]
    return [dict(zip(columns, row, strict=True)) for row in parts["rows"]]


def page_of(answer: str) -> OrderPage:
    return msgspec.json.decode(answer, type=OrderPage)


def as_json(fields: object) -> str:
    return encode(fields).decode()


def params_as_json(params: Sequence[object]) -> str:
    """Only JSON's own types, since any other would become text, which SQLite puts above every number."""
    if isinstance(params, (str, bytes)) or not isinstance(params, Sequence):
        raise TypeError("give the parameters as a list, even if there is one")
    _check_param(list(params))
    return as_json(list(params))


def _check_param(param: object) -> None:
    if isinstance(param, (list, tuple, dict)):
        for part in param.values() if isinstance(param, dict) else param:
            _check_param(part)
    elif isinstance(param, int) and not -(2**63) <= param < 2**63:
        raise InvalidArgument("an integer parameter must fit in 64 bits: pass it as text")
    elif param is not None and not isinstance(param, (str, int, float)):
        raise InvalidArgument(f"a parameter cannot be {type(param).__name__}: give a number or text, as its column has")


def column_as_json(column: ColumnType | Column) -> object:
    return {"type": column.type, "from": column.source} if isinstance(column, Column) else column
