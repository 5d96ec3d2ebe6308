"""Reads a record into calls and notes, and says what a fault can excuse."""

import collections
import math
from dataclasses import dataclass, field
from typing import Any

from ..store.limits import GUEST_PREFIX

Json = dict[str, Any]
DAY = "sun"
SITES = ("east", "west")
SEATS = [f"B{number}" for number in range(16)]
PLENTY: Json = {"scope": "tour", "item": f"{GUEST_PREFIX}plenty"}
CURRENCIES = {"east": "GBP", "west": "EUR"}
# While the faults last, no customer asks for more of one item.
COUNT_MAX = 3


def expand(ranges: list[list[int]]) -> list[int]:
    return [number for first, count in ranges for number in range(first, first + count)]


def count_units(owner: Json) -> int:
    return len(expand(owner["units"]))


def size(want: Json) -> int:
    return int(want.get("count") or len(want["seats"]))


def unstamped(sale: str) -> str:
    return sale.partition("~")[0]


def lines_of(parts: Json) -> list[Json]:
    return list((parts.get("order") or {}).get("lines", []))


def valid_places(line: Json) -> int:
    return int(line["count"]) - len(expand(line["ended_places"]))


def count_valid(books: list[Json]) -> collections.Counter[str]:
    valid: collections.Counter[str] = collections.Counter()
    for line in (line for parts in books for line in lines_of(parts)):
        valid[line["item"]] += valid_places(line)
    return valid


def is_wrongly_short(shortage: Json, reports: list[Json]) -> bool:
    """Whether a till still greys out what any of its customers could have."""
    [report] = (report for report in reports if report["item"] == shortage["item"])
    if shortage.get("seats"):
        return {SEATS.index(seat) for seat in shortage["seats"]} <= set(expand(report["free_units"]))
    return bool(report["free"] >= COUNT_MAX)


@dataclass(eq=False)
class Call:
    """A request with no answer may have been carried out or not."""

    who: str
    run: str
    request: Json
    sent: float
    skew_s: float
    answered: float = math.inf
    answers: int = 0
    ok: Json = field(default_factory=dict)
    error: Json = field(default_factory=dict)

    @property
    def has_succeeded(self) -> bool:
        return bool(self.answers) and not self.error

    @property
    def may_have_happened(self) -> bool:
        return self.error.get("code") in (None, "failed") and self.ok.get("outcome") != "refused"


class History:
    def __init__(self, record: list[Json]) -> None:
        self.notes: dict[str, list[Json]] = collections.defaultdict(list)
        self.calls: dict[str, list[Call]] = collections.defaultdict(list)
        self.on_sale: dict[tuple[str, str], list[Call]] = collections.defaultdict(list)
        by_id: dict[tuple[str, int], Call] = {}
        for entry in record:
            line = entry.get("line", {})
            if entry["what"] == "sent":
                call = by_id[entry["run"], line["id"]] = Call(entry["who"], entry["run"], line, entry["at"], entry["skew_s"])
                self.calls[line["op"]].append(call)
                self.on_sale[line["op"], unstamped(line.get("sale", ""))].append(call)
            elif entry["what"] == "got":
                call = by_id[entry["run"], line["id"]]
                call.answered = entry["at"]
                call.answers += 1
                call.ok = line.get("ok", {})
                call.error = line.get("error", {})
            else:
                self.notes[entry["what"]].append(entry)
        self.all_calls = list(by_id.values())
        [self.closed] = self.notes["closed"]
        self.books: dict[str, Json] = {parts["sale"]: parts for parts in self.closed["books"]}
        self.receipts: dict[str, list[tuple[int, float]]] = collections.defaultdict(list)
        for note in self.notes["received"]:
            writer, sequence = note["line"]["group"].split(":")
            self.receipts[writer].append((int(sequence), note["at"]))
        self.settlements = [self.as_call(note) for note in self.notes["settled"]]
        self.confirmations = [call for call in self.calls["sell"] + self.settlements if call.ok.get("outcome") == "confirmed"]

    def as_call(self, settled: Json) -> Call:
        """The end of a pending sale, as a late answer to its request."""
        first = self.on_sale["sell", unstamped(settled["line"]["sale"])][0]
        return Call(settled["who"], settled["run"], first.request, first.sent, first.skew_s, settled["at"], 1, settled["line"])

    def times(self, what: str, who: str) -> list[float]:
        return [note["at"] for note in self.notes[what] if note["who"] == who]

    def received_at(self, group: str) -> float:
        writer, sequence = group.split(":")
        return min((at for through, at in self.receipts[writer] if through >= int(sequence)), default=math.inf)

    def has_forgotten(self, who: str, since: float, until: float = math.inf) -> bool:
        """Whether a handheld lost its disk in that time, or started afresh at another site."""
        return any(since < at < until for what in ("disk lost", "moved") for at in self.times(what, who))

    def may_have_started_over(self, who: str, until: float) -> bool:
        """Whether the cluster had been restored by then, or had lost that handheld's region."""
        return any(note["at"] < until and who in note.get("devices", [who]) for note in self.notes["struck"])

    def losses(self) -> list[Json]:
        return [note for note in self.notes["struck"] if note["disaster"].startswith("loss")]

    def holders_that_started_over(self) -> set[str]:
        """Each holder that a handheld had when its region was lost, and then gave up."""
        holders: set[str] = set()
        for loss in self.losses():
            before = {note["who"]: note["line"]["holder"] for note in self.notes["ready"] if note["at"] < loss["at"]}
            later = [note for note in self.notes["ready"] if note["at"] > loss["at"] and note["who"] in loss["devices"]]
            holders.update(before[note["who"]] for note in later if note["line"]["holder"] != before[note["who"]])
        return holders

    def may_be_lost(self, call: Call) -> bool:
        """Only with its disk, and only if no receipt, `sync` or move came first."""
        losses = [note["at"] for note in self.notes["disk lost"]
                  if note["who"] == call.who and note["since"] < call.answered and call.sent < note["at"]]
        if not losses or (call.ok.get("group") and self.received_at(call.ok["group"]) < math.inf):
            return False
        syncs = [sync.sent for sync in self.calls["sync"] if sync.who == call.who and sync.has_succeeded]
        return not any(call.answered < at < min(losses) for at in syncs + self.times("moved", call.who))

    def had_full_disk(self, who: str, since: float, until: float) -> bool:
        spans = zip(self.times("disk full", who), self.times("disk has room", who), strict=True)
        return any(start < until and since < end for start, end in spans)
