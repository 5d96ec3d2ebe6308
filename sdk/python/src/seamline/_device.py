"""The device, and the answers that it gives."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Generic, Self, TypeAlias, TypeVar

from ._native import seamline as native
from ._native.seamline import Entry, Fetched, Forecast, Holding, ItemReport, Need, PendingTransaction, Shortage
from ._native.seamline import Refused, Salvage, Shape, Spent, Status
from ._queries import Index, LiveQuery
from ._records import listed
from ._settler import Settler
from ._sql import Column, ColumnType, LiveSql, SqlRow, as_json, column_as_json, params_as_json, rows_of
from ._transaction import Closure, Settlement, Transaction, View, as_bytes, settling
from ._waiting import duration, wait_for, wait_until

T = TypeVar("T")
Path: TypeAlias = str | os.PathLike[str]


class Commit(Generic[T]):
    """A committed transaction, on its way to being safe."""

    def __init__(self, raw: native.RawCommit, value: T) -> None:
        self._raw = raw
        self.value = value
        """What its closure returned."""

    @property
    def dot(self) -> str | None:
        """The group's name. `None` if the transaction made no edits."""
        return self._raw.dot()

    def saved(self) -> Self:
        """Waits until the group is on this device's disk."""
        wait_for(self._raw.saved())
        return self

    def received(self, timeout: float | None = None) -> Self:
        """Waits until the group is on two servers. After a `TimeoutError` it is still on its way."""
        wait_until(self._raw.received(), timeout)
        return self


@dataclass(frozen=True)
class Confirmed(Generic[T]):
    """Sold and saved. This is never revoked."""

    commit: Commit[T]


@dataclass(frozen=True)
class Pending(Generic[T]):
    """Saved, to be settled later. It is not a sale yet."""

    commit: Commit[T]


Outcome: TypeAlias = Confirmed[T] | Refused | Pending[T]


class Device:
    """A replica of part of the store, which syncs by itself until it is closed.

    Closures run with the device locked, and perhaps on another thread. Keep them short, and use what they are
    given, not the device: that raises `Misuse`. If one raises, nothing is written and the caller gets its exception.
    All times are in seconds.
    """

    def __init__(
        self,
        directory: Path,
        *,
        token: str | None = None,
        witness: Path | None = None,
        proxy: str | None = None,
        nearby: bool | str = False,
    ) -> None:
        """Opens the device in a directory. Only the first time needs the token, and a network.

        The witness is the file that tells a restart from a restored backup. By default it is in the directory.

        With `nearby`, it talks directly to its site's other devices, so that gates hear each other with no uplink. It takes
        their calls on every network, or at the `"IP:PORT"` given.
        """
        address = "[::]:0" if nearby is True else None if nearby is False else nearby
        witness = None if witness is None else os.fspath(witness)
        self._raw: native.RawDevice = wait_for(native.raw_open(os.fspath(directory), token, witness, proxy, address))
        self.name: str = self._raw.name()
        """What people call it."""
        self.home: str = self._raw.home()
        """The scope whose hosts it syncs through."""
        self.root: str = self._raw.root()
        """The scope that every server hosts."""

    @staticmethod
    def move_to(directory: Path, token: str, *, witness: Path | None = None, proxy: str | None = None) -> None:
        """Makes a closed device the one that the token is for, at another site. Open it afterwards.

        It needs a network, and first hands back its rights and syncs. It keeps none of its rows or its own takings.
        """
        wait_for(native.raw_move_to(os.fspath(directory), token, None if witness is None else os.fspath(witness), proxy))

    @staticmethod
    def salvage(directory: Path, *, witness: Path | None = None) -> Salvage | None:
        """Makes a closed device with damaged files usable again, or returns `None` if nothing is damaged.

        It keeps the groups that can still be read, and gives up the device's rights. Open it afterwards, and let it sync.
        """
        return wait_for(native.raw_salvage(os.fspath(directory), None if witness is None else os.fspath(witness)))

    def close(self) -> None:
        """Finishes saving what has been committed, and frees the directory."""
        wait_for(self._raw.shut_down())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # Writing

    def transact(self, transaction: Callable[[Transaction], T]) -> Commit[T]:
        """Commits a closure's edits as one group, and returns once that is saved. It needs no network."""
        try:
            commit = self.commit(transaction)
        except BaseException:
            # The closure sees groups that are not saved yet, and its failure may tell of them.
            wait_for(self._raw.all_saved())
            raise
        return commit.saved()

    def commit(self, transaction: Callable[[Transaction], T]) -> Commit[T]:
        """Like `transact` without the wait, for loading in bulk. Reads show it once it is saved: tell nobody until `Commit.saved`."""
        with Closure(lambda tx, _: transaction(tx)) as closure:
            return Commit(self._raw.commit(closure), closure.value)

    def rehearse(self, transaction: Callable[[Transaction], T]) -> T:
        """Raises if a transaction could not be committed now, and commits nothing."""
        with Closure(lambda tx, _: transaction(tx)) as closure:
            self._raw.rehearse(closure)
            return closure.value

    def forget_memos(self, prefix: str) -> None:
        """Drops every memo whose name has a prefix."""
        wait_for(self._raw.forget_memos(prefix))

    # Reading

    def watch(self, scope: str, prefix: str, *, every: float | None = None) -> None:
        """Keeps the rows under a prefix on this device, also after a restart.

        With `every`, their changes may be held back for that long and sent together, which costs less.
        """
        self._raw.watch(scope, prefix, duration(every))

    def held(self, scope: str, prefix: str, timeout: float | None = None) -> None:
        """Waits until a watched prefix can be read. Only the first time needs a server."""
        wait_until(self._raw.held(scope, prefix), timeout)

    def unwatch(self, scope: str, prefix: str) -> None:
        """Drops a shape's rows from this device. Nothing is removed anywhere else."""
        self._raw.unwatch(scope, prefix)

    def shapes(self) -> list[Shape]:
        """The shapes that it watches."""
        return self._raw.shapes()

    def read(self, read: Callable[[View], T]) -> T:
        """Reads from one state of the view, however many keys that takes."""
        with Closure(lambda view, _: read(view)) as closure:
            self._raw.read(closure)
            return closure.value

    def live(self, *shapes: Shape) -> LiveQuery:
        """Follows the rows under some prefixes, each of which a watched shape must cover."""
        return LiveQuery(self._raw.live(list(shapes)))

    def index(self, scope: str, prefix: str, keys_of: Callable[[Entry], Iterable[str]]) -> Index:
        """Declares an index over watched rows. If `keys_of` ever raises, so does every lookup from then on."""
        return Index(self._raw, Shape(scope=scope, prefix=prefix), keys_of)

    def declare_table(
        self,
        name: str,
        scope: str,
        prefix: str,
        columns: Mapping[str, ColumnType | Column],
        indexes: Sequence[Sequence[str]] = (),
    ) -> None:
        """Declares a table for `sql`, with a row for each row under a watched prefix. It also has the column `key`."""
        table = {"name": name, "scope": scope, "prefix": prefix, "indexes": [listed(index) for index in indexes]}
        wait_for(self._raw.declare_table(as_json({**table, "columns": {key: column_as_json(it) for key, it in columns.items()}})))

    def drop_table(self, name: str) -> None:
        """Drops a table, if there is one."""
        wait_for(self._raw.drop_table(name))

    def sql(self, sql: str, params: Sequence[object] = (), timeout: float | None = None) -> list[SqlRow]:
        """Answers one `SELECT` from one state of the tables, with no network. A timeout or Ctrl-C ends the query."""
        return rows_of(wait_until(self._raw.sql(sql, params_as_json(params)), timeout))

    def live_sql(self, sql: str, params: Sequence[object] = ()) -> LiveSql:
        """Follows a query's answer."""
        return LiveSql(self._raw.live_sql(sql, params_as_json(params)))

    def fetch(self, scope: str, *, keys: Sequence[str] = (), prefixes: Sequence[str] = ()) -> Fetched:
        """A detached read: asks a server for rows of any scope. The answer stays out of the view."""
        return wait_for(self._raw.fetch(scope, listed(keys), listed(prefixes)))

    # Syncing

    def status(self) -> Status:
        """How its syncing stands, and what it is waiting for."""
        return self._raw.status()

    def set_offline(self, offline: bool) -> None:
        """For tests: cuts the device off from every server and neighbour, or lets it connect again."""
        self._raw.set_offline(offline)

    def revoke_on_site(self, code: str) -> str:
        """Takes a code from `seamline cluster revoke --on-site`, tells the neighbours, and returns the revoked device's id."""
        return wait_for(self._raw.revoke_on_site(code))

    def received(self, timeout: float | None = None) -> None:
        """Waits until all that has been committed so far is on two servers."""
        wait_until(self._raw.received(), timeout)

    def sync(self, timeout: float | None = None) -> None:
        """Waits until it has nothing to send, and has all that its server had when this was called."""
        wait_until(self._raw.sync(), timeout)

    # Limits

    def spend(
        self,
        needs: Iterable[Need],
        transaction: Callable[[Transaction, list[Spent]], T],
        *,
        wait: float | None = None,
    ) -> Confirmed[T] | Refused:
        """Commits a closure's edits in one group with the sale of all the needs, or does nothing.

        With the rights in hand it needs no network. Without, it waits for a seam, by default for four seconds.
        """
        with Closure(lambda tx, given: transaction(tx, given.spent or [])) as closure:
            outcome = _outcome(wait_for(self._raw.spend(list(needs), duration(wait), closure)), closure)
        assert not isinstance(outcome, Pending)
        return outcome

    def spend_or_defer(
        self,
        needs: Iterable[Need],
        transaction: Callable[[Transaction, list[Spent] | None], T],
        *,
        key: str,
        intent: bytes | str = b"",
        wait: float | None = None,
    ) -> Outcome[T]:
        """Like `spend`, but if no seam can be asked the closure gets `None`, and `key` gets a pending row."""
        with Closure(lambda tx, given: transaction(tx, given.spent)) as closure:
            call = self._raw.spend_or_defer(list(needs), duration(wait), key, as_bytes(intent), closure)
            return _outcome(wait_for(call), closure)

    @cached_property
    def _settler(self) -> Settler:
        return Settler(self._raw)

    def settle(self, settlement: Settlement[T]) -> Commit[T]:
        """Waits for a pending transaction's answer, and commits the closure's edits with it. Call it in a loop.

        If a call is interrupted as it commits, the next call returns that commit, and runs no closure.
        """

        async def commit() -> Commit[T]:
            with settling(settlement) as closure:
                return Commit(await self._raw.settle(closure), closure.value)

        return self._settler.next(commit)

    def abandon(self, scope: str, key: str) -> Commit[None]:
        """Declines a transaction that a lost device has left pending. If that device confirms it after all, that wins."""
        return Commit(wait_for(self._raw.abandon(scope, key)), None)

    def pendings(self) -> list[PendingTransaction]:
        """Its transactions that are still pending, oldest first."""
        return self._raw.pendings()

    def prepare(self, forecasts: Iterable[Forecast]) -> list[int]:
        """Gets ready to sell offline, and returns how many units of each item it then holds."""
        return wait_for(self._raw.prepare(list(forecasts)))

    def hold(self, need: Need, *, wait: float | None = None) -> Refused | None:
        """Gets units to sell later, or says why not. They are never recalled, so the role must allow holds."""
        return wait_for(self._raw.hold(need, duration(wait)))

    def holdings(self) -> list[Holding]:
        """What it can sell right now with no network."""
        return self._raw.holdings()

    def shortages(self) -> list[Shortage]:
        """What not to offer now: the items and seats that customers were refused, until some may be had again."""
        return self._raw.shortages()

    def until_worth_offering(self, shortage: Shortage) -> None:
        """Waits until an item, or one seat of it, is not among the `shortages`."""
        wait_until(self._raw.until_worth_offering(shortage))

    def hand_back(self, scope: str, item: str) -> Commit[None]:
        """Puts its unsold units of an item back on sale."""
        return Commit(wait_for(self._raw.hand_back(scope, item)), None)

    def end_shift(self) -> Commit[None]:
        """Hands back everything. Wait for `Commit.received`: no timeout ever frees a right."""
        return Commit(wait_for(self._raw.end_shift()), None)

    # Stock. Only an operator may change it.

    def create_item(self, scope: str, item: str, *, stock: int = 0, seats: Iterable[Sequence[str]] = ()) -> None:
        """Creates an item with a stock, or with rows of seats. Creating the same again does nothing."""
        wait_for(self._raw.create_item(scope, item, stock, [listed(row) for row in seats]))

    def add_stock(
        self, scope: str, item: str, *, stock: int = 0, seats: Iterable[Sequence[str]] = (), key: str | None = None
    ) -> None:
        """Adds units to an item. With an idempotency `key`, it adds them once however often it is repeated."""
        wait_for(self._raw.add_stock(scope, item, stock, [listed(row) for row in seats], key))

    def withdraw_stock(self, units: Need, *, key: str | None = None) -> None:
        """Takes free units off sale, and with an idempotency `key` only once. Adding a withdrawn seat puts it back."""
        wait_for(self._raw.withdraw_stock(units, key))

    def item_report(self, scope: str, item: str, *, partial: bool = False) -> ItemReport | None:
        """Where an item's units are. `None` if there is no such item. A `partial` one names silent scopes instead of failing."""
        return wait_for(self._raw.item_report(scope, item, partial))

    def stock_report(self, scope: str, *, touched_only: bool = False, partial: bool = False) -> list[ItemReport]:
        """The same for all of a scope's items, or for those that are not wholly free."""
        return wait_for(self._raw.stock_report(scope, touched_only, partial))


def _outcome(raw: Any, closure: Closure[T]) -> Outcome[T]:
    if raw.is_refused():
        refused: Refused = raw.refused
        return refused
    commit = Commit(raw.commit, closure.value)
    return Confirmed(commit) if raw.is_confirmed() else Pending(commit)
