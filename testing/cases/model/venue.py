"""The cluster and its devices, each with what the model says that it knows and holds."""

import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from cases.rig import Cluster, Device, eventually, expect, sync
from cases.rig.processes import Json

from .books import ADMITTING, SEATS, STOCK, Books, Drawer, Sale
from .money import PRICES, TAX_RATES, Tendered, price_of, split, total_of

T = TypeVar("T")

PEOPLE = [{"name": name, "email": f"{name.lower()}@example.org"} for name in ("Adaeze", "Bartek", "Chiyo", "Dmitri", "Eilidh", "Farouk")]
PATIENCE_S = 120


class Impossible(Exception):
    """A step has found nothing to act on, and has changed nothing."""


def require(condition: object) -> None:
    if not condition:
        raise Impossible


def same(found: object, wanted: object, what: object) -> None:
    expect(found == wanted, f"the store has {found}, and the model {wanted}: {what}")


def places_in(ranges: list[list[int]]) -> list[int]:
    return [place for first, count in ranges for place in range(first, first + count)]


def tenders_in(answer: Json, sign: int = 1) -> list[Tendered]:
    return [(it["tender"], sign * it["amount"], sign * it["tip"]) for it in answer["tenders"]]


def error_of(answer: Json) -> tuple[str | None, str | None]:
    error = answer.get("error", {})
    return error.get("code"), error.get("state")


@dataclass
class Till:
    device: Device
    is_supervisor: bool
    watches: bool
    offline_since: int = 0  # A step, or 0 if it is online.
    held_seats: list[str] = field(default_factory=list)
    held_passes: int = 0
    reservations: dict[str, Json] = field(default_factory=dict)  # Requests, by whole name.
    ended_reservations: list[str] = field(default_factory=list)
    last_sale: Sale | None = None
    used_names: set[str] = field(default_factory=set)
    recalled_names: set[str] = field(default_factory=set)  # Those from before its restore, which it may know only from the books.
    correctable: set[str] = field(default_factory=set)  # The sales of which it is sure to remember the payment.
    forgotten_days: set[str] = field(default_factory=set)
    takings: Counter[Drawer] = field(default_factory=Counter)
    takings_in_copy: Counter[Drawer] | None = None

    @property
    def name(self) -> str:
        return self.device.name

    def knows(self, sale: Sale) -> bool:
        """Whether it can tell all that has happened to the sale."""
        if sale.unsent_at:
            return sale.unsent_at == self.name
        return not self.offline_since or sale.touched_at < self.offline_since

    def call(self, op: str, **fields: object) -> Json:
        answer = self.device.attempt(op, **fields)
        print(" ", self.name, op, fields, "->", {key: value for key, value in answer.items() if key not in ("codes", "lines", "orders")})
        return answer

    def must(self, op: str, **fields: object) -> Json:
        answer = self.call(op, **fields)
        expect("error" not in answer, f"{self.name} fails `{op}`: {answer}")
        return answer

    def claim(self, op: str, outcome: str, **fields: object) -> Json:
        """Repeats a request for stock while a seam is slow, or has yet to hear of a sale or a refund. Any other answer is final."""
        answer: Json = {}

        def is_final() -> bool:
            nonlocal answer
            answer = self.call(op, wait_ms=30_000, **fields)
            passing = {"none_now", "unavailable", "offline", "seat_taken", "sold_out"} - {outcome}
            return bool(self.offline_since) or (answer.get("reason") or error_of(answer)[0]) not in passing

        eventually(is_final, PATIENCE_S, 0.5)
        same(answer.get("reason") or answer.get("outcome"), outcome, answer)
        return answer


class Venue:
    def __init__(self, seed: int, has_payments: bool) -> None:
        """Without payments it asks for nothing that format 35 lacks."""
        self.has_payments = has_payments
        self.random = random.Random(seed)
        self.books = Books(has_payments)
        self.step = 0
        self.days = ["d1", "d2"]  # Up to tomorrow.
        self.archives: dict[str, str] = {}  # Files, by day.
        self.backup = ""  # The latest, if devices still have all that came after it.
        self.cluster = Cluster()
        self.office = self.cluster.office(**{**STOCK, "arena": SEATS})  # type: ignore[arg-type]
        for item, price in PRICES.items():
            terms = {"admits": item in ADMITTING, "unlimited": item not in STOCK, "on_demand": item == "poster"}
            rate = {"tax_rate": float(TAX_RATES[item])} if has_payments and item in TAX_RATES else {}
            self.office.ask("set_item", item=item, price=price, **terms, **rate)
        if has_payments:
            self.office.ask("set_currency", currency="GBP")
        self.office.sync()
        self.gate = self.cluster.device("gate")
        self.tills = [self.enrol("desk", "supervisor", True), self.enrol("kiosk", "supervisor", False), self.enrol("bar", "cashier", False)]
        self.cluster.network.allow(lambda caller, _: not any(till.name == caller and till.offline_since for till in self.tills))
        self.watch()

    def enrol(self, name: str, role: str, watches: bool) -> Till:
        return Till(self.cluster.device(role, name, options=self.cluster.network.proxy(name)), role == "supervisor", watches)

    @property
    def today(self) -> str:
        return self.days[-2]

    def watch(self) -> None:
        self.gate.ask("watch_gate", day=self.today, events=False)
        for till in self.tills:
            if not till.offline_since:
                till.device.ask("catalog")
                for day in self.days[:-1] if till.watches else []:
                    till.device.ask("watch_orders", day=day, events=False, interval_ms=0)

    def sync(self) -> None:
        sync(*(till.device for till in self.tills if not till.offline_since), self.gate, self.office)

    def operate(self, *words: str) -> None:
        """Repeats an operator's command, which gives up on servers that are slow."""
        expect(eventually(lambda: self.cluster.command(*words).worked, PATIENCE_S, 2), f"`{words[0]}` never works")

    def pick(self, choices: Iterable[T]) -> T:
        listed = list(choices)
        require(listed)
        return self.random.choice(listed)

    def some(self, choices: Iterable[T]) -> list[T]:
        """One to three of them, in their order."""
        listed = list(choices)
        require(listed)
        chosen = self.random.sample(listed, self.random.randint(1, min(3, len(listed))))
        return [choice for choice in listed if choice in chosen]

    def toss(self) -> bool:
        return self.random.random() < 0.5

    def drawer(self) -> Json:
        return {"cashier": self.pick(["ann", "bo"]), "tender": self.pick(["cash", "card"])}

    def tenders(self, due: int) -> list[Json]:
        """One to three, of which one takes the rest."""
        tenders: list[Json] = [{"tender": self.pick(["cash", "card"])}]
        for name in self.some(["voucher", "cash"])[self.toss():]:
            tenders.insert(self.random.randint(0, len(tenders)), {"tender": name, "amount": self.random.randint(0, abs(due) // 2)})
        return tenders

    def payment(self, total: int, may_tip: bool = False) -> Json:
        """A drawer, which may have a tip and several tenders."""
        drawer = self.drawer()
        if self.has_payments and may_tip and self.toss():
            drawer["tip"] = self.random.randint(1, 999)
        if self.has_payments and self.toss():
            del drawer["tender"]
            drawer["tenders"] = self.tenders(total)
        return drawer

    def discounted(self, till: Till, lines: list[Json]) -> Json:
        """A sale's lines and its own discount. Some of them are free."""
        if not (self.has_payments and till.is_supervisor):
            return {"lines": lines}
        lines = [line | {"discount": self.pick([0, 0, 1, 333, PRICES[line["item"]]])} for line in lines]
        return {"lines": lines, "discount": self.pick([0, price_of(lines), *self.random.choices(range(price_of(lines) + 1), k=3)])}

    def touch(self, till: Till, sale: Sale) -> None:
        sale.touched_at = self.step
        sale.unsent_at = till.name if till.offline_since else ""

    def take(self, till: Till, drawer: Drawer, amount: int) -> None:
        self.books.takings[drawer] += amount
        till.takings[drawer] += amount

    def take_tenders(self, till: Till, day: str, cashier: str, tenders: list[Tendered], sign: int = 1) -> None:
        for tender, amount, tip in tenders:
            self.take(till, (day, till.name, cashier, tender), sign * (amount - tip))
            self.take(till, (day, till.name, cashier, f"tips by {tender}"), sign * tip)

    def pay(self, till: Till, sale: Sale, amount: int, drawer: Json) -> list[Tendered]:
        """Call it once the sale's lines have changed."""
        day, tenders, taxes = drawer.get("day", sale.day), split(amount, drawer), sale.taxes()
        sale.balance += amount
        self.take_tenders(till, day, drawer["cashier"], tenders)
        for rate in {*taxes, *sale.taxed}:
            self.take(till, (day, "", "", f"tax at {rate}"), taxes[rate] - sale.taxed[rate])
        sale.taxed = taxes
        self.touch(till, sale)
        return tenders

    def open_sale(self, till: Till, name: str, request: Json) -> Sale:
        same(name.partition("~")[0], request["sale"], "a sale's name")
        sale = Sale(name, self.today, till.name, request, dict(request["customer"]))
        self.books.sales.append(sale)
        till.used_names.add(name)
        till.correctable.add(name)
        till.last_sale = sale
        self.touch(till, sale)
        return sale

    def confirm_sale(self, till: Till, sale: Sale) -> None:
        self.books.confirm(sale)
        sale.tenders = self.pay(till, sale, total_of(sale.request), sale.request)
