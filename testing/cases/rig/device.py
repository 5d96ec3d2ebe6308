"""`seamline device --json`, and the lines that cases sell."""

import contextlib
import string
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

from audit.rig.processes import JsonLines

from .processes import NEW, Json, Refused, adopt
from .verdict import eventually, until

BEER = {"item": "beer", "price": 500, "unlimited": True}
ENTRY = {"item": "entry", "price": 4500, "unlimited": True, "admits": True}


def line(item: str, **more: object) -> Json:
    return {"item": item, "price": 4500, **more}


def seat(label: str, item: str = "arena", **more: object) -> Json:
    return line(item, seats=[label], **more)


def result(answer: Json) -> str:
    """An answer in one word: why it was refused, or else its outcome, or else its error."""
    return str(answer.get("reason") or answer.get("outcome") or answer["error"]["code"])


def code_of(receipt: Json) -> str:
    return str(receipt["codes"][0]["code"])


class Device:
    """`under` is a command that runs it, such as `env` or `nsenter`. Every attribute may be changed between two openings."""

    def __init__(self, name: str, options: Sequence[str] = (), binary: str = NEW, under: Sequence[str] = (), disk: Path = Path()) -> None:
        self.name = name
        self.options = options
        self.binary = binary
        self.under = under
        self.folder = disk.resolve() / name

    def open(self, *options: str) -> Self:
        events: list[Json] = []

        def note(direction: str, message: Json) -> None:
            if direction == "got" and "event" in message:
                events.append(message)

        log = Path(f"{self.name}.log")
        log.write_text("")
        self.events = events
        self.lines = JsonLines([*self.under, self.binary, "device", "--json", "--data", self.folder, *self.options, *options], log, note)
        self.process = adopt(self.lines.process)
        until(lambda: events or self.lines.is_dead, 0.01)
        if not events:
            self.process.wait()
            raise Refused(log.read_text().strip())
        self.id: str = events[0]["device"]
        self.home: str = events[0]["home"]
        return self

    def close(self) -> Self:
        assert self.process.stdin
        with contextlib.suppress(OSError):
            self.process.stdin.close()
        self.process.wait(120)
        return self

    def update(self) -> Self:
        """Closes it, and opens it with this build."""
        self.close().binary = NEW
        return self.open()

    def kill(self) -> None:
        self.lines.kill()

    @property
    def tag(self) -> str:
        """How the keys that this device may create end."""
        digits = string.digits + string.ascii_uppercase + string.ascii_lowercase
        return "".join(digits[int(self.id, 16) // 62**place % 62] for place in range(6))

    def send(self, op: str, **fields: object) -> int:
        return int(self.lines.send(op, **fields))

    def answer(self, request: int | str, limit_s: float = 180) -> Json:
        """What is under `ok`, or else `{"error": …}`."""
        with self.lines.changed:
            self.lines.changed.wait_for(lambda: request in self.lines.answers or self.lines.is_dead, limit_s)
            message = self.lines.answers.pop(request, {"error": {"code": "no answer"}})
        return dict(message["ok"]) if "ok" in message else {"error": message["error"]}

    def pipeline(self, requests: Iterable[Json]) -> list[Json]:
        """Sends every request before it waits for the first answer."""
        return [self.answer(sent) for sent in [self.send(**request) for request in requests]]

    def attempt(self, op: str, **fields: object) -> Json:
        answer = self.answer(self.send(op, **fields))
        assert answer.get("error") != {"code": "no answer"}, f"{self.name} did not answer `{op}`"
        return answer

    def ask(self, op: str, **fields: object) -> Json:
        answer = self.attempt(op, **fields)
        if "error" in answer:
            raise Refused(f"{self.name}: {op}: {answer['error']}")
        return answer

    def status(self, field: str) -> Any:
        return self.ask("status").get(field)

    def heard(self, event: str, **fields: object) -> list[Json]:
        return [it for it in list(self.events) if it["event"] == event and all(it.get(name) == value for name, value in fields.items())]

    def offline(self) -> Self:
        self.ask("set_offline", offline=True)
        return self

    def online(self) -> Self:
        self.ask("set_offline", offline=False)
        return self

    def sync(self) -> Self:
        """Waits for every host, so that whoever asks any server next sees what this device did."""
        until(lambda: self.attempt("sync", every_host=True, timeout_ms=20_000) == {})
        return self

    def syncs(self, limit_s: int = 120) -> bool:
        """Whether it gets its receipts, and catches up with one server."""
        return eventually(lambda: self.attempt("sync", timeout_ms=min(limit_s, 20) * 1000) == {}, limit_s)

    def delivers(self, limit_s: float = 60) -> bool:
        """Whether all that it has saved gets a receipt. That need not be shown yet."""
        return eventually(lambda: bool(self.status("server")) and not self.status("unreceived_groups"), limit_s)

    def is_told_to_update(self) -> bool:
        return "no longer serves" in (self.status("last_error") or "")

    def is_withheld(self) -> bool:
        """Whether all that it has is received by a cluster that shows it nothing."""
        return "recovery" in str(self.status("waiting_for"))

    def put(self, key: str, value: str = "x") -> str:
        return str(self.ask("commit", edits=[{"set": key, "value": value}])["group"])

    def has_receipt(self, group: str) -> bool:
        writer, number = group.split(":")
        received = [event["group"].split(":") for event in self.heard("received")]
        return any(its_writer == writer and int(its_number) >= int(number) for its_writer, its_number in received)

    def keys(self, prefix: str) -> set[str]:
        return {row["key"] for row in self.ask("read", prefixes=[{"prefix": prefix}])["rows"]}

    def create(self, item: str, stock: int | list[str], scope: str = "north") -> None:
        """Creates an item with a count, or with one row of seats."""
        units: Json = {"count": stock} if isinstance(stock, int) else {"seats": [stock]}
        self.ask("create_items", scope=scope, items=[{"item": item, **units}])
        self.sync()

    def offer(self, id: object, *lines: Json, day: str = "fri", wait_ms: int = 30_000, **more: object) -> Json:
        return self.attempt("sell", sale=f"{self.home}/{day}/main/{id}", lines=lines, wait_ms=wait_ms, **more)

    def sell(self, id: object, *lines: Json, **more: Any) -> Json:
        answer = self.offer(id, *lines, **more)
        assert result(answer) == "confirmed", f"{self.name} did not sell {id}: {answer}"
        return answer

    def pend(self, id: object, *lines: Json, **more: Any) -> str:
        answer = self.offer(id, *lines, pending=True, wait_ms=0, **more)
        assert answer.get("outcome") == "pending", answer
        return str(answer["sale"])

    def settlement(self, sale: str) -> Json:
        return until(lambda: self.heard("settled", sale=sale))[0]

    def sell_beers(self, ids: range, stall: str = "main", **more: object) -> None:
        for first in range(0, len(ids), 1000):
            sales = [{"op": "sell", "sale": f"{self.home}/fri/{stall}/{id}", "lines": [BEER], **more} for id in ids[first:first + 1000]]
            assert {result(answer) for answer in self.pipeline(sales)} == {"confirmed"}

    def hold(self, item: str, **more: object) -> None:
        answer = self.ask("hold", item=item, wait_ms=30_000, **more)
        assert result(answer) == "held", answer

    def prepare(self, item: str, per_hour: int, scope: str = "north") -> None:
        self.ask("prepare", items=[{"scope": scope, "item": item, "per_hour": per_hour}], hours=1)

    def held(self, item: str) -> int:
        return sum(count for right in self.ask("holdings")["rights"] if right["item"] == item for _, count in right["units"])

    def scan(self, receipt: Json, day: str = "fri", **more: object) -> str:
        return str(self.ask("scan", code=code_of(receipt), day=day, **more)["verdict"])

    def order(self, sale: str) -> Json:
        """Empty if it is shown none."""
        return dict(self.attempt("order", sale=sale).get("order", {}))

    def books(self) -> dict[str, Json]:
        """Friday's sales as servers show them now. Empty if they refuse."""
        return {it["sale"]: it for it in self.attempt("audit", day="fri", detached=True, timeout_ms=5000).get("sales", [])}


def sync(*devices: Device) -> None:
    """Afterwards each has all that any of them had done."""
    for device in devices + devices[:-1]:
        device.sync()
