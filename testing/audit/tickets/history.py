"""Turns a record into the acts that clients asked for, and what they were told became of each.

A *fact* is a sale and the end of a key under it, as docs/tickets.md lists them: "" for the sale itself, "end/1" and so on.
"""

import collections
import dataclasses
import math

DAY, BOOKS, BULK_ROWS = "fri", ("order/", "stock/", "ledger/", "gate/"), 1000
# A row that follows the first `BULK_ROWS`. Until a gate has once shown it, fewer rows are a true state too.
BULK_WRITTEN = "bulk-written"
SEATS = [f"A{number}" for number in range(16)]
STOCK = {"count": 40, "last": 40, "seats": len(SEATS), "plenty": 1_000_000}
WRITES = ("sell", "upgrade", "refund", "note", "scan")
# After these errors it may have happened. After any other, nothing was written.
DOUBTFUL = ("failed", "Stopped")


@dataclasses.dataclass(eq=False)
class Act:
    """`fate` is "saved", "void" (it must have left nothing) or "unknown"."""

    who: str
    op: str
    request: dict
    sent_at: float
    fate: str = "unknown"
    answer: dict = dataclasses.field(default_factory=dict)
    answered_at: float = math.inf
    lost_at: float = math.inf  # When its device first lost a disk that had it.
    is_received: bool = False

    @property
    def sale(self):
        return self.request["sale"]

    @property
    def offers(self):
        return {"sell": self.request.get("lines"), "upgrade": [self.request.get("to")]}.get(self.op, [])

    @property
    def ends(self):
        return {"refund": self.request.get("lines"), "upgrade": [self.request.get("line")]}.get(self.op, [])

    @property
    def line_ids(self):
        """An upgrade's new line has a random id, which is "?" if the answer never came."""
        if self.op == "upgrade":
            return [self.answer["lines"][0]["line"] if self.fate == "saved" else "?"]
        return [str(number + 1) for number in range(len(self.offers))]

    @property
    def own_fact(self):
        """The fact that no other act writes. A refund has none."""
        if self.op in ("note", "scan"):
            return f"{self.op}/{self.request[self.op]}"
        return f"add/{self.line_ids[0]}" if self.op == "upgrade" else {"sell": "", "defer": "pending"}.get(self.op)

    @property
    def facts(self):
        return {self.own_fact, *(f"end/{line}" for line in self.ends)} - {None}

    def conclude(self, answer, at):
        self.answer, self.answered_at = answer, at
        self.fate = "void" if answer.get("outcome") in ("refused", "declined") or answer.get("verdict") == "unknown" else "saved"


class History:
    def __init__(self, record, expect):
        self.expect, self.acts, self.deferrals, self.clients, self.phases = expect, {}, {}, {}, {}
        self.disk_losses, self.receipts, self.tries = collections.defaultdict(list), collections.Counter(), collections.Counter()
        for entry in record:
            getattr(self, "on_" + entry["what"].replace(" ", "_"), lambda _: None)(entry)
        self.all = [*self.acts.values(), *(deferral for deferral, _ in self.deferrals.values())]
        self.by_sale = collections.defaultdict(list)
        for act in self.all:
            self.by_sale[act.sale].append(act)
            writer, _, number = (act.answer.get("group") or ":").partition(":")
            act.is_received |= bool(number) and int(number) <= self.receipts[writer]
            act.lost_at = min((at for since, at in self.disk_losses[act.who] if since < act.answered_at and act.sent_at < at), default=math.inf)

    def on_phase(self, entry):
        self.phases.setdefault(entry["phase"], entry["at"])

    def on_start(self, entry):
        self.clients[entry["who"]] = entry

    def on_disk_lost(self, entry):
        self.disk_losses[entry["who"]].append((entry["since"], entry["at"]))

    def on_received(self, entry):
        writer, _, number = entry["line"]["group"].partition(":")
        self.receipts[writer] = max(self.receipts[writer], int(number))

    def on_sent(self, entry):
        request = entry["line"]
        if request["op"] in WRITES:
            act = self.acts.setdefault(entry["id"], Act(entry["who"], request["op"], request, entry["at"]))
            self.tries[act] += 1
            act.fate = act.fate if act.answer else "unknown"
            if request.get("pending"):
                self.deferrals[act.sale] = (Act(act.who, "defer", request, act.sent_at), act)

    def on_got(self, entry):
        if not (act := self.acts.get(entry["id"])):
            return
        answer, deferral = entry["line"].get("ok"), act.op == "sell" and self.deferrals.get(act.sale, [None])[0]
        if answer is None:
            self.tries[act] -= entry["line"]["error"]["code"] not in DOUBTFUL
            if self.tries[act] == 0 and not act.answer:
                act.fate = "void"
        elif answer.get("outcome") == "pending":
            return deferral.conclude(answer, entry["at"])
        elif act.answer:
            self.expect("a key has one answer", answer == act.answer, entry, act.answer)
        else:
            act.conclude(answer, entry["at"])
        act.is_received |= entry.get("status") == 200
        if deferral and act.fate != "unknown":
            deferral.fate = "void"

    def on_settled(self, entry):
        """A restored copy declines a sale that its lost future may have confirmed."""
        answer, (_, act) = entry["line"], self.deferrals[entry["line"]["sale"]]
        if answer["outcome"] == "confirmed" or not any(at > act.sent_at for _, at in self.disk_losses[act.who]):
            self.expect("a pending sale settles once", not act.answer, entry, act.answer)
            act.conclude(answer, entry["at"])
