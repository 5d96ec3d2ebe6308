"""The model: what has been sold, paid and scanned, by the manual's rules alone."""

from collections import Counter
from dataclasses import dataclass, field

from cases.rig.processes import Json

from .money import TAX_RATES, Tendered, count_of, sold_lines, spread, tax_in

SEATS = [f"A{number}" for number in range(1, 61)]
# A poster is scarce, and is lent only for a sale. Passes never run out. Beer and entry have no limit.
STOCK = {"arena": len(SEATS), "poster": 7, "pass": 1_000_000}
ADMITTING = {"arena", "pass", "entry"}

Drawer = tuple[str, str, str, str]  # A trading day, a till, a cashier and a tender. Tips and tax have made-up tenders.


@dataclass
class Line:
    item: str
    valid: dict[int, str]  # Each valid place, with its seat if it has one.
    days: list[str]  # Those on which it admits.
    restores: int  # How often the cluster had been restored when its units were sold.
    worth: dict[int, int]  # What ending each place pays back.
    tax: dict[int, int]  # The tax in that. It is empty if the line has no rate.
    holder: Json = field(default_factory=dict)
    is_transferred: bool = False


@dataclass
class Sale:
    name: str
    day: str
    till: str
    request: Json
    customer: Json
    state: str = "pending"
    lines: dict[str, Line] = field(default_factory=dict)
    notes: dict[str, str] = field(default_factory=dict)
    balance: int = 0
    overpaid: int = 0
    tenders: list[Tendered] = field(default_factory=list)  # Those of its own payment, as last corrected.
    is_voided: bool = False
    taxed: Counter[str] = field(default_factory=Counter)  # Its taxes as of its last payment.
    codes: list[Json] = field(default_factory=list)
    inside: dict[tuple[str, int], str] = field(default_factory=dict)  # The line on which each came in, by day and place.
    scans: dict[str, dict[str, str]] = field(default_factory=dict)  # Verdicts, by day and id.
    refunded_late: dict[str, dict[int, str]] = field(default_factory=dict)  # What its archive still has as valid, by line.
    was_reserved: bool = False
    is_changed: bool = False
    is_erased: bool = False
    is_archived: bool = False
    touched_at: int = 0  # The step that last wrote to it.
    unsent_at: str = ""  # The offline till that has edits of it.

    def tickets(self, line_id: str = "") -> set[tuple[str, int, str]]:
        """The line, place and seat of each valid ticket, or of one line's."""
        lines = {id: line for id, line in self.lines.items() if line.days and line_id in ("", id)}
        return {(id, place, seat) for id, line in lines.items() for place, seat in line.valid.items()}

    def taxes(self) -> Counter[str]:
        """The tax in all that is valid, by rate."""
        taxes: Counter[str] = Counter()
        for line in self.lines.values():
            if line.tax:
                taxes[TAX_RATES[line.item]] += sum(line.tax[place] for place in line.valid)
        return taxes

    def days(self) -> set[str]:
        return {self.day}.union(*(line.days for line in self.lines.values()))

    def people(self) -> list[Json]:
        return [self.customer, *(line.holder for line in self.lines.values())]

    def erase(self, person: Json | None = None) -> None:
        """Erases that person, or else everybody."""
        self.is_erased = True
        self.notes.clear()
        for named in self.people():
            if person in (None, named):
                named.clear()


class Books:
    def __init__(self, has_tax: bool) -> None:
        self.has_tax = has_tax
        self.sales: list[Sale] = []
        self.takings: Counter[Drawer] = Counter()
        self.restores = 0
        # Seats that are neither sold nor on sale, each with what keeps it: a till's or a reservation's name, "pending",
        # "stranded", "frozen", or "awaits TILL" if it is free once that till is online.
        self.kept_seats: dict[str, str] = {}
        self.frozen: Counter[str] = Counter()

    def lines_of(self, item: str) -> list[Line]:
        return [line for sale in self.sales for line in sale.lines.values() if line.item == item]

    def sold(self, item: str) -> int:
        return sum(len(line.valid) for line in self.lines_of(item))

    def sold_seats(self) -> list[str]:
        return [seat for line in self.lines_of("arena") for seat in line.valid.values()]

    def free_seats(self) -> list[str]:
        gone = {*self.sold_seats(), *self.kept_seats}
        return [seat for seat in SEATS if seat not in gone]

    def pass_seats(self, keeper: str, heir: str | None) -> None:
        """With no heir, the keeper's seats go on sale."""
        keepers = {seat: heir if its_keeper == keeper else its_keeper for seat, its_keeper in self.kept_seats.items()}
        self.kept_seats = {seat: its_keeper for seat, its_keeper in keepers.items() if its_keeper}

    def add_line(self, sale: Sale, id: str, offer: Json, places: list[int], total: int) -> None:
        seats = offer.get("seats", [""] * len(places))
        days = offer.get("days", [sale.day]) if offer["item"] in ADMITTING else []
        worth = spread(total, places)
        rate = TAX_RATES.get(offer["item"]) if self.has_tax else None
        tax = spread(tax_in(total, rate), places) if rate else {}
        sale.lines[id] = Line(offer["item"], dict(zip(places, seats, strict=True)), days, self.restores, worth, tax)
        for seat in seats:
            self.kept_seats.pop(seat, None)

    def confirm(self, sale: Sale) -> None:
        sale.state = "confirmed"
        first = 1
        for number, (offer, total) in enumerate(sold_lines(sale.request), 1):
            self.add_line(sale, str(number), offer, list(range(first, first + count_of(offer))), total)
            first += count_of(offer)

    def end(self, line: Line, places: list[int]) -> int:
        """Gives the units of those places back, and returns what they are worth."""
        seats = [line.valid.pop(place) for place in places]
        if line.restores < self.restores:
            self.frozen[line.item] += len(places)
            self.kept_seats.update({seat: "frozen" for seat in seats if seat})
        return sum(line.worth[place] for place in places)
