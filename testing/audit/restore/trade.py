"""The tills of `restore`, and what they do. Each does one thing at a time, so all that it had read before a deed is a cause of that."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Iterator

from ..chaos.history import Json
from ..rig.clients import Handheld
from ..rig.cluster import Cluster
from ..rig.processes import SCOPES, JsonLines, make_token
from ..rig.threads import wait_until

ROOT, *SITES = SCOPES
SEATS = [f"A{number}" for number in range(1, 13)]
# Only `entangle` sells these.
SPARE_SEATS = [f"A{number}" for number in range(13, 21)]


class Till(Handheld):
    FAULTS = {"kill": 4, "kill_while_opening": 1, "pause": 1}

    def __init__(self, cluster: Cluster, name: str, home: str) -> None:
        super().__init__(cluster, name, home, "json", False)  # type: ignore[no-untyped-call]
        self.turn = threading.RLock()
        self.is_away = True
        self.shown: set[str] = set()
        self.take_new_token()

    def take_new_token(self) -> None:
        self.token: str = make_token(self.given.binary, self.cluster.folder, self.home, self.name)

    def start(self) -> None:
        """It keeps its token, since a recovery waits for every token that was made."""
        self.launch(self.token, self.cluster.network.url(self.name))

    def shapes(self) -> list[Json]:
        return [{"scope": ROOT, "prefix": "mark/"}, {"scope": self.home, "prefix": "mark/"}, {"scope": self.home, "prefix": "order/"}]

    def open(self, lines: JsonLines) -> None:
        if all(lines.call("watch", **shape) is not None for shape in self.shapes()):
            self.link = lines

    def hear(self, _run: str, _direction: str, line: Json) -> None:
        if line.get("event") == "ready":
            self.id: str = line["device"]

    def sync(self) -> None:
        wait_until(lambda: self.call("sync", every_host=True, timeout_ms=20_000) is not None, f"{self.name} has synced")

    def leave(self) -> None:
        with self.turn:
            self.is_away = True
            self.stop()

    def come_back(self) -> None:
        self.start()
        self.wait_until_open()
        self.is_away = False


def part_of(row: Json) -> str:
    """A row as `scope:deed`."""
    book, *words = row["key"].split("/")
    deed = f"mark{words[0]}" if book == "mark" else ("refund" if words[3] else "sale") + words[2].split("~")[0]
    return f"{row['scope']}:{deed}"


class Trade:
    def __init__(self) -> None:
        self.numbers = itertools.count(1)
        self.is_over = False
        self.item = ""
        # Each sale is refunded at most once.
        self.refundable: dict[str, list[str]] = {site: [] for site in SITES}

    def offer(self, item: str) -> None:
        self.item = item
        self.spare_seats = iter(SPARE_SEATS)

    def look(self, till: Till, timeout_ms: int = 60_000) -> bool:
        if not (answer := till.call("read", prefixes=till.shapes(), timeout_ms=timeout_ms)):
            return False
        shown = set(map(part_of, answer["rows"]))
        till.note("view", scopes=[ROOT, till.home], added=sorted(shown - till.shown), gone=sorted(till.shown - shown))
        till.shown = shown
        return True

    def do(self, till: Till, deed: str, scopes: list[str], request: Json) -> Json:
        till.note("deed", deed=deed, scopes=scopes, request=request)
        answer: Json = till.call(**request) or {}
        if answer.get("group"):
            till.note("saved", deed=deed)
        return answer

    def mark(self, till: Till) -> None:
        number, scopes = next(self.numbers), [ROOT, *SITES]
        edits = [{"scope": scope, "set": f"mark/{number}", "value": "x"} for scope in scopes]
        self.do(till, f"mark{number}", scopes, {"op": "commit", "edits": edits})

    def sell(self, till: Till, seat: str, wait_ms: int) -> str | None:
        number, line = next(self.numbers), {"item": self.item, "seats": [seat], "price": 1}
        request = {"op": "sell", "sale": f"{till.home}/fri/main/{number}", "lines": [line], "wait_ms": wait_ms}
        answer = self.do(till, f"sale{number}", [till.home], request)
        return answer["sale"] if answer.get("outcome") == "confirmed" else None

    def refund(self, till: Till, sale: str, timeout_ms: int = 60_000) -> bool:
        deed = "refund" + sale.split("/")[-1].split("~")[0]
        return bool(self.do(till, deed, [till.home], {"op": "refund", "sale": sale, "timeout_ms": timeout_ms}))

    def work(self, till: Till) -> None:
        draw = random.Random(till.draw.random())
        while not self.is_over:
            time.sleep(draw.uniform(0.05, 0.6))
            with till.turn:
                if not self.look(till, 2000):
                    continue
                sales = self.refundable[till.home]
                kind = draw.choice(["mark", "sale", "sale", "refund"])
                if kind == "mark":
                    self.mark(till)
                elif kind == "refund":
                    with contextlib.suppress(IndexError):
                        self.refund(till, sales.pop(0), 2000)
                elif self.item and (sale := self.sell(till, draw.choice(SEATS), 300)):
                    sales.append(sale)

    def entangle(self, till: Till, desk: Till) -> None:
        """The desk refunds a sale of the till's, and resells a seat that the till has refunded."""
        def sell(seller: Till, seat: str) -> str:
            sales: list[str | None] = []

            def is_sold() -> bool:
                sales.append(self.sell(seller, seat, 5000))
                return bool(sales[-1])

            wait_until(is_sold, f"{seller.name} has sold {seat}")
            return str(sales[-1])

        with till.turn, desk.turn:
            seat = next(self.spare_seats)
            by_till, by_desk = sell(till, next(self.spare_seats)), sell(desk, seat)
            for device in (till, desk, till):
                device.sync()
            assert self.refund(desk, by_till) and self.refund(till, by_desk)
            till.sync()
            sell(desk, seat)
            desk.sync()

    @contextlib.contextmanager
    def paused(self, tills: list[Till]) -> Iterator[None]:
        with contextlib.ExitStack() as turns:
            for till in tills:
                turns.enter_context(till.turn)
            yield
