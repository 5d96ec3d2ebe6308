"""Checks a record against the promises."""

import collections
import gzip
import json
import re

from ..verdict import Verdict
from . import limits
from .history import BULK_ROWS, History
from .views import FOUR, View, books_agree, has_a_place_each, one_admission, people

STAMP = re.compile(r"~[0-9A-Za-z]{13,28}|~(?=/note/)")
STORAGE_ERRORS = ("failed", "Storage", "Stopped")
ONLY_NOTES = "only notes on it have arrived"
UNBROKEN = "no part is broken, but by a note on a sale that its writer had not seen"


def read(paths):
    """The workload asks for each name once, so the stamps that devices add to names are left out."""
    [path] = paths
    with gzip.open(path, "rt") as file:
        return [json.loads(STAMP.sub("", line)) for line in file]


class Judge(Verdict):
    """Goes through the record in order, with a method for each kind of entry."""

    def __init__(self, record):
        super().__init__()
        self.history, self.is_restored = History(record, self.expect), False
        self.views, self.causes, self.last_seen, self.last_saved = {}, {}, {}, {}
        self.orders, self.digests, self.reports, self.verdicts, self.scans = {}, {}, [], {}, {}
        self.bulk_heads, self.room_at, self.started_at, self.ready_at, self.asked_at, self.refunded = {}, {}, {}, {}, {}, {}
        self.payments, self.places, self.backup_orders = {}, {}, {}
        # For each sale, the notes on it whose writers had not seen it.
        self.blind_notes = collections.defaultdict(set)
        self.own = collections.defaultdict(list)
        for act in self.history.all:
            if act.sale.startswith(self.home(act.who)):
                self.own[act.who].append(act)
        for entry in record:
            getattr(self, "on_" + entry["what"].replace(" ", "_"), lambda _: None)(entry)
        self.judge_restore()

    def home(self, who):
        return self.history.clients[who]["home"]

    def has_lost_disk(self, who, since, until):
        return any(since < at < until for _, at in self.history.disk_losses[who])

    def new_view(self, who, site):
        return View(who, site, self.history, self.causes, self.expect)

    def on_view(self, entry):
        who, now, reader = entry["who"], entry["at"], (entry["who"], entry.get("of"))
        view, asked_at = self.views.setdefault(reader, self.new_view(who, self.home(who))), entry.get("asked_at", self.started_at[who])
        came, went, changed = view.apply(entry)
        last_asked_at, self.asked_at[reader] = self.asked_at.get(reader), asked_at
        if self.is_restored:
            return
        view.judge(came, changed, (reader, now))
        if last_asked_at and not self.has_lost_disk(who, last_asked_at, now):
            went = [(sale, fact) for sale, fact in went if not view.has(sale, fact)]
            self.expect("a view never goes back, even over a kill", not went, reader, now, len(went), went[:5])
            if entry["what"] == "stream":
                self.expect("a token is good while the disk is", not entry["reset"], reader, now)
        if entry["what"] == "view" and came:
            self.last_seen[who] = came[-3:]
        if asked_at != last_asked_at:
            lacking = [act for act in self.own[who] if act.fate == "saved" and act.answered_at < asked_at and act.lost_at > now and not view.shows(act)]
            promise = "a restart or a copy shows all that was saved" if entry["what"] == "view" else "a stream starts with all that its gateway has answered"
            self.expect(promise, not lacking, reader, now, lacking[:2])

    def on_stream(self, entry):
        for parts in [] if self.is_restored else entry.get("sales", []):
            flaws = {book: parts[book]["broken"] for book in FOUR if "broken" in (parts[book] or {})}
            is_excused = parts["sale"] in self.blind_notes and flaws == {"order": ONLY_NOTES} and not any(parts[book] for book in FOUR - {"order"})
            self.expect(UNBROKEN, not flaws or is_excused, parts)
            if any(parts[book] for book in FOUR - {"order"}):
                self.expect("the books agree, and the ledger has each payment", books_agree(parts), parts)
            if parts["gate"]:
                self.expect("nobody gets a second place", has_a_place_each((parts["order"] or {}).get("lines", [])), parts)
                self.expect("a second scan is flagged", one_admission(parts["gate"]), parts["gate"])
                self.verdicts |= {scan["scan"]: scan["verdict"] for scan in parts["gate"]["scans"]}
                self.places |= {scan["scan"]: scan["places"] for scan in parts["gate"]["scans"]}
        self.on_view(entry)

    def on_start(self, entry):
        self.started_at[entry["who"]] = entry["at"]

    def on_ready(self, entry):
        self.ready_at[entry["who"]] = entry["at"]

    def on_disk_lost(self, entry):
        for memory in (self.last_seen, self.last_saved, self.bulk_heads):
            memory.pop(entry["who"], None)

    def on_disk_full(self, entry):
        self.room_at[entry["who"]] = float("inf")

    def on_disk_has_room(self, entry):
        self.room_at[entry["who"]] = entry["at"]

    def on_exit(self, entry):
        """Enrolling needs a network, and opening needs room."""
        who = entry["who"]
        had_no_room = self.ready_at.get(who, 0) < self.started_at[who] < self.room_at.get(who, 0)
        self.expect("no client stops by itself, or fails to open its disk", had_no_room or not entry["has_opened"], entry)

    def on_bulk(self, entry):
        numbers, who = entry["numbers"], entry["who"]
        is_whole = numbers == list(range(numbers[-1] - BULK_ROWS + 1, numbers[-1] + 1)) and not entry["damaged"]
        self.expect("a gate's 32 MB are one state, and no older than before", is_whole and numbers[-1] >= self.bulk_heads.get(who, 0), who, entry["at"])
        self.bulk_heads[who] = numbers[-1]

    def has_seen(self, who, sale):
        """In this run: an earlier one may have had another disk."""
        is_current = self.asked_at.get((who, None)) == self.started_at[who]
        return is_current and "" in self.views[who, None].facts(sale)

    def on_sent(self, entry):
        act, view = self.history.acts.get(entry["id"]), self.views.get((entry["who"], None))
        if act and act.op == "note" and act.fate != "void" and not self.has_seen(act.who, act.sale):
            self.blind_notes[act.sale].add(act.own_fact)
        if act and view and act.sale.startswith(view.site):
            self.causes[act] = self.last_seen.get(act.who, []) + self.last_saved.get(act.who, [])
            if act.op == "scan":
                self.scans[act] = view.facts(act.sale) | {
                    other.own_fact for other in self.history.by_sale[act.sale]
                    if other.op == "scan" and other.who == act.who and other.fate == "saved" and other.answered_at < act.sent_at < other.lost_at}

    def on_got(self, entry):
        act, code = self.history.acts.get(entry["id"]), entry["line"].get("error", {}).get("code")
        if not act:
            return
        if "status" not in entry and (code in STORAGE_ERRORS or act.op in ("note", "scan")):
            self.expect("only a full disk fails an edit, and only while it is full", not code or act.sent_at < self.room_at.get(act.who, 0), act, entry)
        if act.op == "upgrade":
            self.expect("an upgrade that costs nobody a ticket is no bad request", code not in ("bad_request", "InvalidArgument"), act, entry)
        if act.fate != "saved" or act.answered_at != entry["at"]:
            return
        if act.sale.startswith(self.home(act.who)):
            self.last_saved[act.who] = [(act.sale, fact) for fact in act.facts]
        if act.op == "refund" and "status" in entry and act.is_received:
            for line in act.ends:
                first = self.refunded.setdefault((act.who, act.sale, line), act)
                self.expect("a gateway refunds a line once", first is act, first, act)

    def on_misuse_got(self, entry):
        self.expect("a key takes no other request", entry["status"] in (None, 422, 429, 500, 503), entry)

    def on_export(self, entry):
        view, ledger = self.new_view(None, entry["who"]), {line["sale"]: line["ledger"] for line in entry["ledger"]}
        came, _, changed = view.apply(entry | {"reset": True})
        if not self.is_restored or entry["what"] == "backup export":
            view.judge(came, changed, (entry["what"], entry["at"]))
        orders = {order["sale"]: order for order in entry["orders"]}
        self.expect("an export's files are of one cut", {sale for sale in view.rows if "" in view.facts(sale)} == ledger.keys() <= orders.keys(), entry["at"])
        for sale, order in orders.items():
            ended = {f"end/{line['line']}" for line in order.get("lines", []) if line["ended"]}
            is_right = books_agree({"order": order, "ledger": ledger.get(sale)}) and ended == {fact for fact in view.facts(sale) if fact.startswith("end/")}
            self.expect("the books agree, and the ledger has each payment", is_right, entry["at"], order, ledger.get(sale))
            is_excused = view.facts(sale) and view.facts(sale) <= self.blind_notes.get(sale, set())
            self.expect(UNBROKEN, order.get("broken") == (ONLY_NOTES if is_excused else None), entry["at"], order)
        return view, orders

    def on_backup_export(self, entry):
        self.backup_orders |= self.on_export(entry)[1]

    def on_backup_stock(self, entry):
        """No device has come back yet, so no unit has two tickets."""
        limits.judge_reports(self.history, entry["items"], self.backup_orders, self.expect, is_restored=False)
        for report in entry["items"]:
            self.expect("a restore leaves nothing free", report["free"] == 0, report)

    def on_digest(self, entry):
        self.digests[entry["who"]] = entry["digest"]

    def on_final_export(self, entry):
        site, (final, orders) = entry["who"], self.on_export(entry)
        self.views[site], self.orders = final, self.orders | orders
        self.payments |= {line["sale"]: line["ledger"].get("payments", []) for line in entry["ledger"]}
        for who, digest in self.digests.items():
            if self.home(who) == site:
                self.expect("replicas end up the same, byte for byte", digest == entry["digest"], who, entry["at"])
        for reader, view in self.views.items():
            if view.site == site and view is not final:
                differing = [sale for sale in view.rows.keys() | final.rows.keys()
                             if view.facts(sale) - final.facts(sale) or not all(view.has(sale, fact) for fact in final.facts(sale))]
                self.expect("a live query or a stream skips nothing", not differing, reader, entry["at"], len(differing), differing[:3])

    def on_stock(self, entry):
        self.reports += entry["items"]

    def on_counters(self, entry):
        """A double spend is true only after a restore that lost a refund, and at most once for each unit of that."""
        counters, true_max = entry["counters"], limits.count_lost_refunds(self.history, self.orders) if self.is_restored else 0
        is_false = counters["overruled_decisions"] or counters["digests_differed"] or counters["double_spends"] > true_max
        self.expect("no server raises a false alarm", not is_false, entry)

    def on_phase(self, entry):
        if entry["phase"] == "restore":
            self.judge_outcome(entry["at"])
            self.is_restored, self.orders, self.reports = True, {}, []

    def judge_outcome(self, now):
        for act in self.history.all:
            if act.fate == "saved" and act.sent_at < now:
                self.judge_saved(act)
        for act, seen in self.scans.items():
            self.judge_verdict(act, seen)
        limits.judge_sales(self.history, self.orders, self.expect)
        limits.judge_refusals(self.history, self.orders, self.expect)
        limits.judge_reports(self.history, self.reports, self.orders, self.expect, is_restored=False)

    def judge_saved(self, act):
        is_shown, order = self.views[act.sale.partition("/")[0]].shows(act), self.orders.get(act.sale, {})
        if act.is_received:
            self.expect("what was received is never lost", is_shown, act)
        elif act.lost_at == float("inf"):
            self.expect("what was saved arrives, if its disk lasts", is_shown, act)
        if not is_shown:
            return
        final = {line["line"]: line for line in order.get("lines", [])}
        if act.offers or act.ends:
            cost = {name: line["price"] * line["count"] for name, line in final.items()}
            total = sum(cost.get(name, 0) for name in act.line_ids) - sum(cost.get(name, 0) for name in act.ends)
            is_same = all((offer | line).items() <= final.get(line["line"], {}).items() and offer.items() <= (offer | line).items()
                          for offer, line in zip(act.offers, act.answer.get("lines", [])))
            self.expect("an order is what its customer was told", is_same and act.answer["total"] == (-total if act.op == "refund" else total), act, order)
            if self.history.clients[act.who]["kind"] not in ("python", "kotlin"):
                paid = [payment["amount"] for payment in self.payments.get(act.sale, []) if payment["group"] == act.answer["group"]]
                # A refund has no fact of its own, so one that died with its disk seems to show if another till ended the line too.
                may_be_lost = act.op == "refund" and not act.is_received and act.lost_at < float("inf")
                self.expect("the ledger has what a till was told to take or pay", paid == [total] or (may_be_lost and not paid), act, self.payments.get(act.sale))
        if act.op == "scan":
            self.expect("a scan is kept with its verdict", self.verdicts.get(act.request["scan"]) == act.answer["verdict"], act)

    def are_of_one_person(self, *scans):
        """Only an upgrade can add people to a sale. The SDKs' drivers do not say whom a scan let in, but a stream does."""
        if all(act.op != "upgrade" or act.fate == "void" for act in self.history.by_sale[scans[0].sale]):
            return True
        one, other = (people(scan.answer.get("places") or self.places.get(scan.request["scan"], [])) for scan in scans)
        return bool(one & other)

    def judge_verdict(self, act, seen):
        """Bounded below by what the gate had shown, and above by what anyone had asked for."""
        others = [other for other in self.history.by_sale[act.sale] if other is not act and other.fate != "void" and other.sent_at < act.answered_at]
        lines, ends = ({line for other in others for line in getattr(other, name)} for name in ("line_ids", "ends"))
        was_admitted = any(other.own_fact in seen and other.answer.get("verdict") == "admitted" and self.are_of_one_person(act, other) for other in others)
        is_right = {
            "unknown": "" not in seen,
            "admitted": not was_admitted and any(f"end/{line}" not in seen for line in lines),
            "duplicate": any(other.op == "scan" for other in others),
            "void": {line for line in lines if line in ("1", "2") or f"add/{line}" in seen} <= ends,
        }
        if "verdict" in act.answer:
            self.expect("a gate's verdict is true", is_right[act.answer["verdict"]], act, seen)

    def judge_restore(self):
        for act in self.history.acts.values():
            if act.sent_at > self.history.phases["frozen"]:
                self.expect("frozen stock does not sell", act.fate == "void", act)
            elif act.sent_at > self.history.phases["restore"] and act.fate == "saved":
                self.expect("a restore keeps what was in an outbox", self.views[self.home(act.who)].shows(act), act)
        limits.judge_reports(self.history, self.reports, self.orders, self.expect, is_restored=True)
        self.expect("the restore lost a refund and kept its resale, as planned", limits.count_lost_refunds(self.history, self.orders))
        for report in self.reports:
            self.expect("a restore leaves nothing free", report["free"] == 0, report)


def judge(record):
    verdict = Judge(record)
    verdict.counts.update(f"{entry['what']} {entry['fault']}" for entry in record if "fault" in entry)
    for act in verdict.history.acts.values():
        verdict.counts.update([f"requests by {verdict.history.clients[act.who]['kind']}", f"{act.op} {act.answer.get('reason', act.fate)}"])
    return verdict
