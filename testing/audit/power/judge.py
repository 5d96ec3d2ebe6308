"""Judges the records of the tills that lose power. No disk in them was wiped or restored, so nothing that was saved may be lost, and no right."""

import collections
import functools
import zlib

from ..rig.record import read_lines
from ..store.limits import units_of
from ..verdict import Verdict
from .devices import ROWS, STOCK, kind_of, value_of


@functools.cache
def checksum_of(name, number):
    return zlib.crc32(value_of(name, number).encode())


def exchanges(lines):
    """Each answer with its request, each event with None, and last each request that was never answered."""
    waiting = {}
    for _, direction, line in lines:
        if direction == "sent":
            waiting[line["id"]] = line
        elif direction == "got":
            yield None if "event" in line else waiting.pop(line["id"]), line
    yield from ((request, None) for request in waiting.values())


def counts_in(rows, expect, *where):
    """The number of groups that a view has of each device. Its other rows must be exactly what those groups left."""
    shown = collections.defaultdict(dict)
    for row in rows:
        _, name, key = row["key"].split("/")
        shown[name][key] = "in conflict" if row.get("others") else row.get("count", row.get("value"))
    counts = {name: values.pop("count", 0) for name, values in shown.items()}
    for name, count in counts.items():
        expected = {str(number % ROWS): checksum_of(name, number) for number in range(max(1, count - ROWS + 1), count + 1)}
        expect("whole_and_undamaged", shown[name] == expected, *where, name, count)
    return counts


class Device:
    """What one device has been told through all its runs, and so what its disk must still have."""

    def __init__(self, name, audit):
        self.name, self.audit, self.expect = name, audit, audit.expect
        self.holder, self.saved, self.doubtful = None, 0, None  # The last is a group whose answer never came.
        self.sales, self.missing = set(), 0  # The numbers of its sales, and how many rights it has lately lost.
        self.held, self.seen = set(), {}  # As last shown.
        self.received, self.groups = {}, {}

    def replay(self, lines):
        self.where, self.phase = (self.name, lines[0][2]["number"]), lines[0][2]["phase"]
        self.is_online = self.is_synced = False
        was_ready = self.holder is not None
        for request, line in exchanges(lines):
            if request is None:
                self.event(line)
            elif request["op"] in ("commit", "spend"):
                self.write(request, line)
            elif line and "ok" in line:
                self.answer(request, line["ok"])
            elif line:
                may_wait = self.phase == "load" and line["error"]["code"] in ("unavailable", "not_held")
                may_wait |= request["op"] == "create_items" and line["error"]["code"] == "unavailable"  # The set-up repeats it.
                self.expect("answered", may_wait, *self.where, request, line)
        ended = lines[-1][2].get("ended") if lines[-1][1] == "remark" else None
        self.expect("answered", ended != "exit" or (self.holder is None and self.phase == "load"), *self.where, "exited")
        if not any(line.get("ended") for _, _, line in lines):
            self.count_cut(lines, was_ready)

    def count_cut(self, lines, was_ready):
        kind, is_open = kind_of(self.name), any(line.get("event") == "ready" for _, _, line in lines)
        self.audit.tally.update(label for label, applies in {
            f"cuts of {kind}": True,
            "cuts while opening or enrolling": not is_open,
            "cuts in the run that enrolled": is_open and not was_ready,
            "cuts of a till offline": kind == "till" and is_open and not self.is_online,
            "cuts of a gate online and not caught up": kind == "gate" and self.is_online and not self.is_synced,
            "cuts during a save": self.doubtful is not None,
        }.items() if applies)

    def event(self, line):
        if line["event"] == "ready":
            self.holder = self.holder or line["holder"]
            self.expect("cut_is_no_restore", line["holder"] == self.holder and not line["restored"], *self.where, line)
        elif line["event"] == "connection":
            self.is_online, self.is_synced = line["server"] is not None, False
        elif line["event"] == "received":
            writer, sequence = line["group"].split(":")
            self.received[writer] = max(int(sequence), self.received.get(writer, 0))

    def write(self, request, line):
        if line is None:
            self.doubtful = request
            return
        ok = line.get("ok", {})
        if ok.get("outcome") == "refused":
            return self.expect("held_rights_sell", not self.held, *self.where, ok)
        self.expect("never_refused", "group" in ok, *self.where, line)
        self.saved += 1
        self.groups[ok.get("group")] = self.saved
        for unit in (unit for spend in ok.get("spends", []) for unit in units_of(spend["units"])):
            self.expect("one_owner", unit not in self.audit.sold and unit < STOCK, *self.where, unit)
            self.audit.sold.add(unit)
            self.held.discard(unit)
            self.sales.add(self.saved)
            self.audit.tally["sales online" if self.is_online else "sales offline"] += 1

    def answer(self, request, ok):
        if request["op"] == "sync":
            self.is_synced = True
        elif request["op"] == "hand_back":
            self.held = set()
        elif request["op"] == "status":
            self.expect("outboxes_drain", ok["outbox_groups"] == 0, *self.where, ok)
        elif request["op"] == "holdings":
            self.check_holdings({unit for right in ok["rights"] for unit in units_of(right["units"])})
        elif request["op"] == "read" and request["prefixes"] == [{"prefix": "till/"}]:
            self.check_tills(counts_in(ok["rows"], self.expect, *self.where))
        elif request["op"] == "read":
            self.check_own(counts_in(ok["rows"], self.expect, *self.where).get(self.name, 0))

    def check_holdings(self, held):
        self.expect("sold_is_not_held", held.isdisjoint(self.audit.sold), *self.where)
        self.missing += len(self.held - held)
        self.held = held

    def check_own(self, count):
        was_saved = self.doubtful is not None and count == self.saved + 1
        was_sold = was_saved and self.doubtful["op"] == "spend"
        self.expect("saved_survives", count == self.saved + was_saved, *self.where, count, "of", self.saved)
        self.expect("rights_survive", self.missing <= was_sold, *self.where, self.missing, "missing")
        self.sales.update([count] if was_sold else [])
        self.audit.tally["unanswered groups that were saved"] += was_saved
        self.saved, self.doubtful, self.missing = count, None, 0

    def check_tills(self, counts):
        self.expect("causes_survive", all(counts.get(name, 0) >= count for name, count in self.seen.items()), *self.where)
        self.seen = counts
        self.audit.shown.append((self.where, self.phase, counts))


class Audit:
    def __init__(self, runs):
        self.verdict, self.tally, self.sold, self.shown = Verdict(), collections.Counter(), set(), []
        self.expect, self.devices, self.finals = self.verdict.expect, {}, []
        for lines in sorted(runs, key=lambda lines: lines[0][0]):
            name, phase = lines[0][2]["name"], lines[0][2]["phase"]
            if kind_of(name) != "operator":
                self.devices.setdefault(name, Device(name, self)).replay(lines)
            elif phase == "final":
                self.finals.append([(request, line.get("ok")) for request, line in exchanges(lines) if request and line])

    def check_final(self, answers):
        rows = {request["prefixes"][0]: ok["rows"] for request, ok in answers if request["op"] == "fetch"}
        sales = {row["key"] for row in rows.pop("sale/")}
        counts = counts_in([row for part in rows.values() for row in part], self.expect, "final")
        for name, device in self.devices.items():
            self.expect("evidence_complete", device.phase != "load", name)
            self.expect("saved_arrives", counts.get(name, 0) == device.saved, name, counts.get(name), "of", device.saved)
            for group, number in device.groups.items():
                writer, sequence = group.split(":")
                if int(sequence) <= device.received.get(writer, 0):
                    self.expect("received_survives", number <= counts.get(name, 0), name, group)
        expected = {f"sale/{name}/{number}" for name, device in self.devices.items() for number in device.sales}
        self.expect("never_revoked", sales == expected, sorted(sales ^ expected)[:5])
        tills = {name: count for name, count in counts.items() if kind_of(name) == "till"}
        for where, phase, shown in self.shown:
            self.expect("shown_survives", all(count <= tills.get(name, 0) for name, count in shown.items()), *where)
            if phase == "final":
                self.expect("replicas_converge", shown == tills, *where)
        [report] = next(ok["items"] for request, ok in answers if request["op"] == "stock")
        totals = report["sold"], report["free"], report["held"], report["alarms"]
        self.expect("stock_adds_up", totals == (len(expected), STOCK - len(expected), 0, []), totals, len(expected))

    def judge(self):
        self.expect("evidence_complete", self.finals, "the final phase is missing")
        for answers in self.finals:
            self.check_final(answers)
        self.tally.update({"devices": len(self.devices), "saved groups": sum(device.saved for device in self.devices.values())})
        self.verdict.counts = self.tally
        return self.verdict


def read(folders):
    return [lines for folder in folders for path in folder.glob("*/*.gz") if (lines := read_lines(path))]


def judge(runs):
    return Audit(runs).judge()
