"""The staff's handhelds, and the faults that only this scenario deals them."""

import contextlib
import itertools
import subprocess
import threading
import time

from ..rig.clients import Handheld
from ..rig.processes import JsonLines, make_token
from ..rig.threads import wait_until
from . import clocks
from .history import DAY, PLENTY, SITES, Json, count_units
from .servers import PATIENCE_S, DrawnCluster

SHAPES = ("order/", "gate/", "board/")
NUMBERS = itertools.count(1)
NOTICES = {"name": "notices", "prefix": "board/own/", "columns": {"notice": {"type": "text", "from": "$value"}}}


class Staff(Handheld):
    """A handheld that never loses its disk. Whoever holds `counter` is the only one to trade on it."""

    FAULTS = {"kill": 4, "kill_while_opening": 1, "pause": 1, "full_disk": 1, "switch_off": 1, "skew_clock": 1}

    def __init__(self, cluster: DrawnCluster, name: str, home: str, role: str) -> None:
        super().__init__(cluster, name, home, "json", True)  # type: ignore[no-untyped-call]
        self.role = role
        self.counter = threading.Lock()
        self.skew_s = 0
        self.ready: Json = {}
        self.is_gone = False
        self.token = ""
        self.keeps_token = False  # A recovery waits for each token that was made.

    def new_token(self, home: str) -> str:
        return str(make_token(self.given.binary, self.cluster.folder, home, self.name, self.role))

    def start(self) -> None:
        if not (self.token and self.keeps_token):
            self.token = self.new_token(self.home)
        self.launch(self.token, self.cluster.network.url(self.name))

    def destroy(self) -> None:
        self.stop()
        self.is_gone = True
        self.note("disk lost", since=0)

    def first_requests(self) -> list[Json]:
        return [{"op": "watch", "prefix": prefix} for prefix in SHAPES]

    def open(self, lines: JsonLines) -> None:
        for request in self.first_requests():
            while lines.call(**request) is None:
                if lines.is_dead:
                    return
                time.sleep(0.5)
        self.link = lines

    def hear(self, run: str, direction: str, line: Json) -> None:
        if line.get("event") == "ready":
            self.has_opened = True
            self.ready = line
        self.note(line.get("event", direction), run=run, line=line, skew_s=self.skew_s)

    def ask_at_once(self, times: int, op: str, **fields: object) -> list[Json]:
        """Sends one request several times. An answer is empty after an error, or if the handheld is down."""
        lines = self.link
        if not lines:
            return [{}]
        sent = [lines.send(op, **fields) for _ in range(times)]
        with lines.changed:
            is_over = lines.changed.wait_for(lambda: lines.is_dead or set(sent) <= lines.answers.keys(), 2 * PATIENCE_S)
        assert is_over, f"{self.name} never answered {op} {fields}"
        return [{} if answer is None else {"is_ok": True, **answer} for answer in map(lines.answer, sent)]

    def ask(self, op: str, **fields: object) -> Json:
        return self.ask_at_once(1, op, **fields)[0]

    def new_sale(self) -> str:
        return f"{self.home}/{DAY}/main/{next(NUMBERS)}"

    def buy(self, item: Json, count: int, wait_ms: int) -> str:
        """Returns `confirmed`, the reason for a refusal, or `error`."""
        line = {"scope": item["scope"], "item": item["item"], "count": count, "price": 1}
        answer = self.ask("sell", sale=self.new_sale(), lines=[line], wait_ms=wait_ms, cashier="kim", tender="cash")
        return str(answer.get("reason") or answer.get("outcome", "error"))

    def edit_and_sync(self) -> bool:
        return bool(self.ask("commit", edits=[{"add": "board/visits", "amount": 1}]) and self.ask("sync", timeout_ms=20_000))

    def switch_off(self) -> None:
        self.ask("set_offline", offline=True)
        time.sleep(self.draw.uniform(0, 3))
        self.ask("set_offline", offline=False)

    def skew_clock(self) -> None:
        self.stop()
        self.skew_s = clocks.draw_skew_s(self.draw)
        self.wrapper = clocks.wrapper(self.skew_s)
        self.start()

    def suffer(self, until: float) -> None:
        super().suffer(until)  # type: ignore[no-untyped-call]
        self.wait_until_open()  # A server's fault that is still under way may need this handheld.


class Gate(Staff):
    FAULTS = Staff.FAULTS | {"copy": 2, "old_disk": 1, "empty_disk": 0.3}


class Till(Staff):
    FAULTS = Gate.FAULTS | {"sell_out_offline": 1.5, "revoke": 1, "change_site": 0.7}

    def first_requests(self) -> list[Json]:
        return [*super().first_requests(), {"op": "declare_books", "days": [DAY]}, {"op": "declare_table", **NOTICES}]

    def has_nothing_pending(self) -> bool:
        """A pending sale takes rights whenever they come."""
        return self.ask("status").get("pending") == 0

    def sell_out_offline(self) -> None:
        """Restarts with no network. One customer asks for more than the till holds, and the next for all that it does."""
        with self.counter:
            if not self.has_nothing_pending():
                return
            self.ask("hold", **PLENTY, count=5, wait_ms=1000)
            with self.cluster.network.cut(lambda caller, _: caller == self.name):
                self.draw.choice([self.kill, self.skew_clock])()
                self.wait_until_open()
                for right in self.ask("holdings")["rights"]:
                    held = count_units(right)
                    self.note("sold offline", right=right, more=self.buy(right, held + 1, 0), all=self.buy(right, held, 0))

    def has_uploads_accepted(self) -> bool:
        """A lost region's roll call waits for this till's reinstatement, and `accept` for the roll call."""
        done = self.cluster.command("cluster", "accept", self.ready["device"], check=False)
        return not done.returncode or self.cluster.is_calling_the_roll

    def revoke(self) -> None:
        """The till is revoked while it trades, and is reinstated once it has heard so."""
        if not self.link:
            return
        self.is_hurried = False
        self.note("revoked")
        self.cluster.command("cluster", "revoke", self.ready["device"])
        wait_until(lambda: self.ask("status").get("barred") == "revoked", f"{self.name} knows that it is revoked")
        self.note("sold while revoked", answer=self.buy(PLENTY, 1, 0))
        if self.draw.random() < 0.3:
            wait_until(self.has_uploads_accepted, f"the uploads of {self.name} are accepted")
        self.cluster.command("cluster", "reinstate", self.ready["device"])
        wait_until(lambda: not self.ask("status").get("barred"), f"{self.name} knows that it is reinstated")

    def change_site(self) -> None:
        """The first `seamline move` may be killed at any point, and is then run again."""
        with self.counter:
            if not self.has_nothing_pending():
                return
            self.stop()
            [site] = set(SITES) - {self.home}
            command = [self.given.binary, "move", "--data", self.files.data, "--witness", self.files.witness]
            command += ["--token", self.new_token(site), "--proxy", self.cluster.network.url(self.name)]

            def moves(limit_s: float) -> bool:
                with contextlib.suppress(subprocess.TimeoutExpired), self.log.open("a") as log:
                    return subprocess.run(command, stdout=log, stderr=log, timeout=limit_s).returncode == 0
                return False

            if not moves(2 ** self.draw.uniform(-6, 0)):
                wait_until(lambda: moves(PATIENCE_S), f"{self.name} has moved")
            self.note("moved")
            self.home = site
            self.copied_at = None
            self.disk_count += 1
            self.start()
