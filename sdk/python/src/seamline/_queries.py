"""Live queries and indexes. Each lasts until it is closed or collected."""

from collections.abc import Callable, Iterable
from typing import Any, Generic, Self, TypeVar, cast

from . import errors
from ._native.seamline import Changes, Entry, RawDevice, RawIndex, RawIndexKeys, RawLiveQuery, RawLiveSql, Shape
from ._waiting import Call, wait_for

Raw = TypeVar("Raw")
Delivery = TypeVar("Delivery")
Followed = TypeVar("Followed", bound=RawLiveQuery | RawLiveSql)


class Closeable(Generic[Raw]):
    def __init__(self, raw: Raw) -> None:
        self._handle: Raw | None = raw

    @property
    def _raw(self) -> Raw:
        if (raw := self._handle) is None:
            raise errors.Stopped(f"this {type(self).__name__} is closed")
        return raw

    def close(self) -> None:
        """Ends it. Its shapes stay watched."""
        self._handle = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Deliveries(Closeable[Followed], Generic[Followed, Delivery]):
    def __init__(self, raw: Followed) -> None:
        super().__init__(raw)
        self._delivery: Call[Any] | None = None

    def _deliver(self, delivery: Any) -> Delivery:
        return cast(Delivery, delivery)

    def next(self, timeout: float | None = None) -> Delivery:
        """Waits for the next delivery. After a `TimeoutError` the same wait goes on, so nothing is lost."""
        delivery = self._delivery = self._delivery or Call(self._raw.next())
        # `close` may have come from another thread just now, too early to see this wait.
        if self._handle is None:
            delivery.cancel()
        delivery.wait(timeout)
        self._delivery = None
        return self._deliver(delivery.result())

    def close(self) -> None:
        """Ends it, and any loop over it in another thread. Its shapes stay watched."""
        super().close()
        if delivery := self._delivery:
            delivery.cancel()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Delivery:
        try:
            return self.next()
        except errors.Stopped:
            if self._handle is None:
                raise StopIteration from None
            raise


class LiveQuery(Deliveries[RawLiveQuery, Changes]):
    """An iterator, for one thread at a time: first all the rows, then those that change. Never half a group."""


class Index(Closeable[RawIndex]):
    """Finds rows by the keys that an app's function gives them. A lookup agrees with the view."""

    def __init__(self, device: RawDevice, shape: Shape, keys_of: Callable[[Entry], Iterable[str]]) -> None:
        self._keys = _IndexKeys(keys_of)
        super().__init__(device.index(shape, self._keys))

    def find(self, key: str) -> list[Entry]:
        """The rows that have an index key, in order of their own keys."""
        return self._keys.vouch_for(wait_for(self._raw.find(key)))

    def find_prefix(self, prefix: str) -> list[Entry]:
        """The rows that have an index key with a prefix, in order of those."""
        return self._keys.vouch_for(wait_for(self._raw.find_prefix(prefix)))


class _IndexKeys(RawIndexKeys):
    def __init__(self, keys_of: Callable[[Entry], Iterable[str]]) -> None:
        self._keys_of = keys_of
        self._failure: BaseException | None = None

    def keys(self, entry: Entry) -> list[str]:
        try:
            keys = self._keys_of(entry)
            if isinstance(keys, str):
                raise TypeError("an index function returns a list of keys, even if there is one")
            found = list(keys)
            for key in found:
                # Rust could not take anything else, nor half of a surrogate pair.
                str.encode(key)
            return found
        except BaseException as failure:
            self._failure = self._failure or failure
            return []

    def vouch_for(self, found: list[Entry]) -> list[Entry]:
        """Once the function has failed a row is missing, so no answer can be trusted."""
        if self._failure is not None:
            raise self._failure
        return found
