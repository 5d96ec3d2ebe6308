"""Judges a record of reservations, transfers and closings. A request with no answer may have been carried out or not."""

import collections
import itertools
import math
from dataclasses import dataclass, field

from ..rig.record import read_lines
from ..verdict import Verdict

DAY, CLOSING, UNITS = "fri", "programme", 24
# Its tills never lose a disk, so all that they reserved and did not sell must come back.
SITE_WITH_SOUND_DISKS = "west"
# A device counts whole milliseconds of another clock than the record's.
CLOCK_SLACK_S = 0.01


@dataclass
class Call:
    who: str
    request: dict
    sent: float
    answered: float = math.inf
    ok: dict = field(default_factory=dict)
    error: dict = field(default_factory=dict)

    @property
    def has_succeeded(self):
        return self.answered < math.inf and not self.error

    @property
    def may_have_happened(self):
        return self.error.get("code") not in ("conflict", "not_found", "bad_request", "rejected")

    @property
    def codes(self):
        return [code["code"] for code in self.ok.get("codes", [])]


def read(paths):
    return [entry for path in paths for entry in read_lines(path)]


class Judge:
    def __init__(self, record):
        self.verdict, self.notes, calls = Verdict(), collections.defaultdict(list), {}
        for entry in record:
            if entry["what"] == "sent":
                calls[entry["id"]] = Call(entry["who"], entry["line"], entry["at"])
            elif entry["what"] == "got":
                call = calls[entry["id"]]
                call.answered, call.ok, call.error = entry["at"], entry["line"].get("ok", {}), entry["line"].get("error", {})
            else:
                self.notes[entry["what"]].append(entry)
        self.of_op, self.of_sale = collections.defaultdict(list), collections.defaultdict(list)
        for call in calls.values():
            op, said = call.request["op"], call.error or call.ok
            self.of_op[op].append(call)
            self.of_sale[call.request.get("sale", "").partition("~")[0], op].append(call)
            word = next((said[key] for key in ("state", "code", "reason", "outcome", "verdict") if isinstance(said.get(key), str)), "ok")
            self.verdict.counts[f"{op}: {word if call.answered < math.inf else 'no answer'}"] += 1
        self.verdict.counts.update(f"{note['what']}: {note['fault']}" for note in self.notes["fault"] + self.notes["server fault"])
        self.orders = {order["sale"].partition("~")[0]: order for note in self.notes["orders"] for order in note["orders"]}
        self.reserved = [call for call in self.of_op["reserve"] if call.ok.get("outcome") == "reserved"]
        self.expect = self.verdict.expect

    def may_be_lost(self, call):
        return any(note["who"] == call.who and note["since"] < call.answered and call.sent < note["at"] for note in self.notes["disk lost"])

    def has_met_full_disk(self, call):
        filled, emptied = ([note["at"] for note in self.notes[what] if note["who"] == call.who] for what in ("disk full", "disk has room"))
        was_full = any(start < call.answered and call.sent < end for start, end in zip(filled, emptied, strict=True))
        return was_full and call.error.get("code") == "failed"

    def endings(self, sale):
        return [call for op in ("refund", "void") for call in self.of_sale[sale, op] if call.may_have_happened]

    def earliest_release(self, reserve):
        sale = reserve.request["sale"]
        if any(call.has_succeeded for call in self.of_sale[sale, "confirm"]):
            return min((call.sent for call in self.endings(sale)), default=math.inf)
        expiry = reserve.sent + reserve.request["lasts_ms"] / 1000 - CLOCK_SLACK_S
        return min(expiry, *(call.sent for call in self.of_sale[sale, "cancel"] + self.endings(sale)), math.inf)

    def judge_exclusion(self):
        spans = collections.defaultdict(list)
        for call in self.reserved:
            line, until = call.request["lines"][0], self.earliest_release(call)
            for seat in line["seats"] * (call.answered < until):
                spans[line["scope"], line["item"], seat].append((call.answered, until, call.request["sale"]))
        for seat, held in spans.items():
            for earlier, later in itertools.pairwise(sorted(held)):
                self.expect("a reserved seat goes to nobody else", earlier[1] <= later[0], seat, earlier, later)

    def judge_reservation(self, reserve):
        sale, lasts_s = reserve.request["sale"], reserve.request["lasts_ms"] / 1000
        confirms, cancels = self.of_sale[sale, "confirm"], self.of_sale[sale, "cancel"]
        losses = [note["at"] for note in self.notes["disk lost"] if note["who"] == reserve.who]
        for confirm in confirms:
            has_lost_disk = any(reserve.sent < at < confirm.answered for at in losses)
            is_live = confirm.answered < min(reserve.sent + lasts_s - CLOCK_SLACK_S, *(call.sent for call in cancels), math.inf)
            if is_live and not has_lost_disk and not self.has_met_full_disk(confirm):
                self.expect("a live reservation is confirmed", confirm.ok.get("outcome") == "confirmed", reserve, confirm)
            if confirm.has_succeeded:
                is_same = all(confirm.ok[key] == reserve.ok[key] for key in ("total", "lines"))
                self.expect("what is confirmed is what was reserved", is_same, reserve, confirm)
                self.expect("a confirmed sale is in the books", sale in self.orders or self.may_be_lost(confirm), confirm)
        is_in_time = any(call.may_have_happened and call.sent < reserve.answered + lasts_s + CLOCK_SLACK_S for call in confirms)
        if not is_in_time or any(call.ok.get("cancelled") for call in cancels):
            is_sold = sale in self.orders or any(call.has_succeeded for call in confirms)
            self.expect("a cancelled or expired reservation is never a sale", not is_sold, reserve, confirms, cancels)

    def judge_codes(self, sale, verdicts):
        confirms, transfers = self.of_sale[sale, "confirm"], [call for call in self.of_sale[sale, "transfer"] if call.may_have_happened]
        kept = [call for call in confirms + transfers if call.has_succeeded and not self.may_be_lost(call)]
        admitted = {code["code"]: code["seat"] for call in kept for code in call.ok["codes"] if verdicts[code["code"]] == "admitted"}
        seats = sorted(admitted.values())
        self.expect("a seat admits one, however it was transferred", len(seats) == len(set(seats)), sale, seats)
        if any(call in kept for call in transfers):
            first = {verdicts[code] for call in confirms for code in call.codes}
            self.expect("a transfer voids the old code", first <= {"void"}, sale, first)
        if not self.endings(sale) and kept and all(call in kept for call in confirms + transfers):
            sold = sorted(self.of_sale[sale, "reserve"][0].request["lines"][0]["seats"])
            self.expect("the last holder gets in", seats == sold, sale, seats, sold)
        if any(call.has_succeeded and not self.may_be_lost(call) for call in self.endings(sale)):
            self.expect("a refund or a void ends every holder's code", not seats, sale, seats)

    def judge_stock(self):
        standing = collections.defaultdict(list)
        for line in (line for order in self.orders.values() for line in order.get("lines", []) if not line["ended"]):
            standing[line["scope"], line["item"]] += [unit for first, count in line["units"] for unit in range(first, first + count)]
        for report in (report for call in self.of_op["stock"] for report in call.ok["items"]):
            units = standing[report["scope"], report["item"]]
            self.expect("no unit is in two tickets", len(units) == len(set(units)), report, units)
            self.expect("stock counts as sold what the books do", report["sold"] == len(units), report, units)
            if report["scope"] == SITE_WITH_SOUND_DISKS and report["item"] != CLOSING:
                self.expect("what is not sold comes back", report["free"] == UNITS - len(units), report)

    def judge_closing(self, close, until):
        """`until` is when the next change was asked for. A change holds at seams once it is received."""
        site = close.request["scope"]
        syncs = (call for call in self.of_op["sync"] if call.who == close.who and call.has_succeeded and call.sent > close.answered)
        received = min((call.answered for call in syncs), default=math.inf)
        for hold in self.of_op["hold"]:
            if hold.request["scope"] == site and received < hold.sent and hold.answered < until:
                self.expect("a closed item is lent to nobody", hold.ok.get("outcome") != "held", close, hold)

    def judge_known_closings(self):
        """A till may be several changes behind the office, so only its own words just before and after a sale say what it knew."""
        for sell in self.of_op["sell"]:
            own = [call for call in self.of_op["catalog"] if call.who == sell.who and call.has_succeeded]
            around = [call for call in own if call.answered < sell.sent][-1:] + [call for call in own if call.sent > sell.answered][:1]
            if [item["closed"] for call in around for item in call.ok["items"] if item["item"] == CLOSING] == [True, True]:
                self.expect("a till that knows of a closing sells none", sell.ok.get("outcome") != "confirmed", sell, around)

    def judge(self):
        self.judge_exclusion()
        for reserve in self.reserved:
            self.judge_reservation(reserve)
        verdicts = {call.request["code"]: call.ok["verdict"] for call in self.of_op["scan"]}
        for sale in self.orders:
            if self.of_sale[sale, "reserve"]:
                self.judge_codes(sale, verdicts)
        self.judge_stock()
        self.judge_known_closings()
        changes = self.of_op["set_item"]
        for close in (call for call in changes if call.request["closed"] and call.has_succeeded):
            later = (call.sent for call in changes if call.who == close.who and call.sent > close.sent)
            self.judge_closing(close, min(later, default=math.inf))
        return self.verdict


def judge(record):
    return Judge(record).judge()
