"""Ticketing: a `Till` sells, refunds and upgrades, and a `Gate` scans.

A sale is named `<site>/<day>/<stall>/<id>`. The till adds a stamp to the id, so that no two sales have one name: put
the receipt's `sale` in the barcode. Money is in pence, cents or the like.
"""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from typing import Any, TypeAlias

from ._device import Device, listed
from ._native import seamline as native
from ._native.seamline import Admission as Admission, GateList as GateList, Line as Line, Offer as Offer
from ._native.seamline import Order as Order, OrderState as OrderState, Receipt as Receipt
from ._native.seamline import Refusal, Refused as Refused, Scan as Scan, Shape, Ticket as Ticket
from ._native.seamline import Verdict as Verdict, random_name as random_name
from ._queries import Closeable
from ._transaction import Settlement, settling
from ._waiting import duration, wait_for


@dataclass(frozen=True)
class Confirmed:
    """Sold and saved. This is never revoked."""

    receipt: Receipt


@dataclass(frozen=True)
class Pending:
    """Saved, for `Till.settle` to finish. It is not valid at a gate."""

    sale: str


@dataclass(frozen=True)
class Declined:
    """A pending sale that will never go through."""

    sale: str
    reason: Refusal


Answer: TypeAlias = Confirmed | Refused | Pending


class OrdersByCustomer(Closeable[native.RawOrdersByCustomer]):
    """An index of orders by one of their customer's fields."""

    def find(self, value: str) -> list[Order]:
        """The confirmed and pending orders whose field is exactly this. It needs no network."""
        return wait_for(self._raw.find(value))


class Till:
    """A device that sells. Make one for each device."""

    def __init__(self, device: Device) -> None:
        self._device = device
        self._raw = native.RawTill(device._raw)

    def watch_orders(self, day: str, stall: str | None = None, timeout: float | None = None) -> Shape:
        """Keeps a day's orders on the device, to refund and find them offline. The first time needs a server."""
        return _hold(self._device, self._raw.orders_shape(day, stall), timeout)

    def sell(
        self,
        sale: str,
        offers: Iterable[Offer],
        *,
        customer: Mapping[str, str] | None = None,
        gate: GateList | None = None,
        may_pend: bool = False,
        wait: float | None = None,
    ) -> Answer:
        """Sells all the offers or none, under a new name. It admits at its own site and day, unless `gate` says.

        With `may_pend`, a sale for which no seam can be asked is saved as pending instead of refused.
        """
        call = self._raw.sell(sale, list(offers), dict(customer or {}), gate, duration(wait), may_pend)
        return _answer(wait_for(call))

    def settle(self, other: Settlement[object] | None = None) -> Confirmed | Declined | None:
        """Waits for a pending sale's answer, and records it. A till that uses `may_pend` calls this in a loop.

        If the app defers transactions of its own, `other` settles those, and the result is then `None`.
        """
        with settling(other) if other else nullcontext() as closure:
            settled: Any = wait_for(self._raw.settle(closure))
        if settled is None:
            return None
        return Confirmed(settled.receipt) if settled.is_confirmed() else Declined(settled.sale, settled.reason)

    def order(self, sale: str) -> Order:
        """An order of any site: from the device if it watches it, or else from a server."""
        return wait_for(self._raw.order(sale))

    def refund(self, sale: str, lines: Sequence[str] = ()) -> Receipt:
        """Refunds the lines with these ids, or with none named all that are valid."""
        return wait_for(self._raw.refund(sale, listed(lines)))

    def upgrade(self, sale: str, to: Offer, *, line: str | None = None, wait: float | None = None) -> Answer:
        """Ends a line, by default the first valid one, and sells another. If that is refused, the old one stays."""
        return _answer(wait_for(self._raw.upgrade(sale, to, line, duration(wait))))

    def note(self, sale: str, text: str, *, id: str | None = None) -> None:
        """Adds a note to an order of any site. Given its whole name, it needs neither a network nor the order."""
        wait_for(self._raw.note(sale, id or random_name(), text))

    def abandon(self, sale: str) -> None:
        """Declines a sale that a lost till has left pending. If that till confirms it after all, that wins."""
        wait_for(self._raw.abandon(sale))

    def orders_by_customer(self, field: str, day: str, stall: str | None = None) -> OrdersByCustomer:
        """Indexes watched orders by a field of their customer, such as `email`."""
        return OrdersByCustomer(self._raw.orders_by_customer(field, day, stall))

    def forget_day(self, day: str) -> None:
        """Drops all that this device keeps of a day's orders."""
        wait_for(self._raw.forget_day(day))


class Gate:
    """A device at its home's gates on one day."""

    def __init__(self, device: Device, day: str, timeout: float | None = None) -> None:
        """Watches the day's list, and waits until the device holds it. Only the first time needs a server."""
        self._raw = native.RawGate(device._raw, day)
        self.shape = _hold(device, self._raw.shape(), timeout)
        """The list's rows, to follow live or to unwatch."""

    def ticket(self, sale: str) -> Ticket | None:
        """A sale's entry. `None` if it is for another site or day, is not confirmed, or has not reached this gate."""
        return self._raw.ticket(sale)

    def scan(self, sale: str, *, id: str | None = None) -> Verdict | None:
        """Judges a ticket and saves the scan. `None` if it is not on the list. The same id gets the same verdict."""
        return wait_for(self._raw.scan(sale, id or random_name()))


def _hold(device: Device, shape: Shape, timeout: float | None) -> Shape:
    device.watch(shape.scope, shape.prefix)
    device.held(shape.scope, shape.prefix, timeout)
    return shape


def _answer(raw: Any) -> Answer:
    if raw.is_refused():
        return Refused(need=raw.need, reason=raw.reason)
    return Confirmed(raw.receipt) if raw.is_confirmed() else Pending(raw.sale)
