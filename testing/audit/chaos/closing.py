"""What follows the last fault: everyone syncs, all that is left is sold, and the books are read for the judge."""

import json
import random
import time

from ..rig.threads import together, wait_until
from ..store.limits import GUEST_PREFIX
from .handhelds import SHAPES, Staff, Till
from .history import DAY, PLENTY, SITES, Json, count_valid, is_wrongly_short
from .servers import PATIENCE_S, DrawnCluster, comes_true
from .sql_rules import OF_TABLES
from .trade import Trade

PATIENCE_MS = PATIENCE_S * 1000


def must(staff: Staff, op: str, **fields: object) -> Json:
    answer = staff.ask(op, **fields)
    assert answer, f"with no fault left, {staff.name} failed {op} {fields}"
    return answer


def settle(staff: Staff) -> None:
    wait_until(lambda: must(staff, "status")["pending"] == 0, f"{staff.name} has settled its pending sales")
    must(staff, "sync", every_host=True, timeout_ms=PATIENCE_MS)


def end_shift(staff: Staff) -> None:
    must(staff, "hand_back")
    settle(staff)


def digest(staff: Staff) -> str:
    return str(must(staff, "read", prefixes=[{"scope": staff.home, "prefix": prefix} for prefix in SHAPES], digest=True)["digest"])


def read_stock(office: Staff) -> list[Json]:
    reports = [report for scope in (*SITES, "tour") for report in must(office, "stock", scope=scope)["items"]]
    return [report for report in reports if report["item"].startswith(GUEST_PREFIX)]


class Closing:
    def __init__(self, cluster: DrawnCluster, trade: Trade, offices: list[Staff], has_frozen_stock: bool) -> None:
        self.has_frozen_stock = has_frozen_stock
        self.cluster = cluster
        self.trade = trade
        self.offices = offices
        self.office = offices[0]
        self.staff: list[Staff] = [client for client in cluster.clients if client.link]
        self.draw = random.Random(f"{cluster.given.seed}/closing")

    def note(self, what: str, **fields: object) -> None:
        self.cluster.note("operator", what, **fields)

    def compare(self, staff: list[Staff], when: str) -> None:
        def digests() -> list[list[str]]:
            return [sorted({digest(one) for one in staff if one.home == site}) for site in SITES]

        together([(settle, one) for one in staff])
        comes_true(lambda: all(len(found) == 1 for found in digests()))
        self.note("compared", when=when, digests=digests())

    def sync_without(self, absent: Staff) -> None:
        with self.cluster.network.cut(lambda caller, _: caller == absent.name):
            self.trade.sell_unlimited(absent)
            self.compare([one for one in self.staff if one is not absent], "with one handheld away")
        together([(settle, one) for one in self.staff])

    def read_books(self) -> list[Json]:
        together([(settle, office) for office in self.offices])
        return [parts for office in self.offices for parts in must(office, "audit", day=DAY, detached=True)["sales"]]

    def abandon_what_is_pending(self) -> None:
        for parts in self.read_books():
            if (parts["order"] or {}).get("state") == "pending":
                self.note("left pending", sale=parts["sale"])
                must(self.office, "abandon", sale=parts["sale"])

    def repeat_stock_changes(self) -> None:
        """Each key's answer is then known. A few keys are also tried for another change."""
        for op, fields in self.trade.stock_changes:
            self.draw.choice(self.offices).ask(op, **fields, timeout_ms=PATIENCE_MS)
        for fields in [fields for op, fields in self.trade.stock_changes if op == "withdraw"][:5]:
            self.office.ask("withdraw", **fields | {"count": fields["count"] + 1}, timeout_ms=PATIENCE_MS)

    def come_to_rest(self) -> list[Json]:
        """Ends every shift, and waits until the seams have taken in every sale, refund and return."""
        def is_at_rest() -> bool:
            if self.has_frozen_stock:
                self.cluster.release_frozen()  # Whatever comes back from an old loan or an old sale is frozen too.
            reports = read_stock(self.office)
            time.sleep(1.5)
            is_held = any(holder["units"] and holder["holder"] in living for report in reports for holder in report["holders"])
            is_booked = all(report["sold"] == valid[report["item"]] and not report["frozen"] for report in reports)
            return not is_held and is_booked and reports == read_stock(self.office)

        together([(end_shift, one) for one in self.staff])
        living = {one.ready["holder"] for one in self.cluster.clients if one.ready}
        valid = count_valid(self.read_books())
        comes_true(is_at_rest)
        return read_stock(self.office)

    def look_at_shortages(self, reports: list[Json]) -> None:
        def shortages() -> list[Json]:
            return [shortage for one in self.staff for shortage in must(one, "shortages")["shortages"]]

        comes_true(lambda: not any(is_wrongly_short(shortage, reports) for shortage in shortages()))
        self.note("at rest", shortages=shortages(), reports=reports)

    def stock_up(self, till: Staff) -> None:
        """A long run may have sold most of what was plentiful."""
        if must(self.office, "stock", **PLENTY)["items"][0]["free"] < 500:
            supply = {"item": PLENTY["item"], "count": 500}
            must(self.office, "add_stock", scope=PLENTY["scope"], items=[supply], key="top-up", timeout_ms=PATIENCE_MS)
        must(till, "prepare", items=[PLENTY | {"per_hour": 20}], hours=1)
        comes_true(lambda: must(till, "holdings")["rights"])
        self.note("stocked up", rights=must(till, "holdings")["rights"])

    def ask_for_the_rest(self, reports: list[Json]) -> None:
        """One customer asks for all that is free of an item, or for one unit if none is."""
        for report in reports:
            seller = self.draw.choice([one for one in self.staff if report["scope"] in (one.home, "tour")])
            self.note("asked for the rest", report=report, answer=seller.buy(report, report["free"] or 1, 60_000))

    def read_through_each_host(self) -> None:
        """A new handheld that can reach only one host must be shown what all the others are."""
        readers = []
        for site in SITES:
            for number in self.cluster.overview()["placement"]["topology"]["scopes"][site]:
                readers.append((Staff(self.cluster, f"{site}-reader{number}", site, "member"), self.cluster.port(number)))
        ports = {reader.name: port for reader, port in readers}
        with self.cluster.network.cut(lambda caller, port: ports.get(caller, port) != port):
            for reader, _ in readers:
                reader.start()
            together([(reader.wait_until_open,) for reader, _ in readers])
            self.compare(self.staff + [reader for reader, _ in readers], "at the end")

    def voters(self) -> list[int]:
        return [len(charter["voters"]) for charter in self.cluster.overview()["charters"].values()]

    def read_tables(self, till: Staff) -> None:
        tables = {name: must(till, "sql", sql=query)["rows"] for name, query in OF_TABLES.items()}
        notices = must(till, "read", prefixes=[{"scope": till.home, "prefix": "board/own/"}])["rows"]
        till.note("read its tables", site=till.home, tables=tables, notices=[row["value"] for row in notices])

    def read_everything(self) -> None:
        self.note("closed", reports=self.come_to_rest(), books=self.read_books())
        for one in self.staff:
            must(one, "takings", day=DAY, by_currency=True)
        for office in self.offices:
            must(office, "takings", day=DAY, site=office.home, by_currency=True)
            office.ask("takings", day=DAY, site=office.home)
        self.read_through_each_host()
        for till in (one for one in self.staff if isinstance(one, Till)):
            self.read_tables(till)
        self.cluster.expect_leaders("at the end")
        comes_true(lambda: set(self.voters()) == {3})
        alarms = json.loads(self.cluster.command("status", "alarms", "--json", check=False).stdout)["alarms"]
        counters = [server.status()["counters"] for server in self.cluster.servers.values()]
        lines = [f"{log.name}: {line}" for log in self.cluster.given.folder.glob("*.log") for line in log.read_text().splitlines()]
        outcries = [line for line in lines if any(word in line for word in ("panicked", "invariant", "alarm"))]
        self.note("inspected", voters=self.voters(), alarms=alarms, counters=counters, outcries=outcries)

    def run(self, till: Staff) -> None:
        self.sync_without(till)
        self.abandon_what_is_pending()
        self.stock_up(till)
        self.look_at_shortages(self.come_to_rest())
        self.repeat_stock_changes()
        self.ask_for_the_rest([report for report in self.come_to_rest() if report["free"]])
        self.ask_for_the_rest(self.come_to_rest())
        self.read_everything()
