"""Promise 4: who was sold which unit, and whether the stock adds up afterwards."""

import collections
import itertools

# How far the clocks of two recording hosts may differ.
SKEW_S = 0.1
# A scenario that shares the cluster starts its items' names with this, and judges those items itself.
GUEST_PREFIX = "guest-"


def units_of(ranges):
    return {unit for first, count in ranges for unit in range(first, first + count)}


def size_of(need):
    return need.get("count") or need.get("together") or len(need["seats"])


def is_as_asked(needs, spends):
    """A need may be met from several grants, each a spend of its own."""
    got = {(spend["scope"], spend["item"], unit) for spend in spends for unit in units_of(spend["units"])}
    seats = {(spend["scope"], seat) for spend in spends for seat in spend["seats"]}
    sizes = {(need["scope"], need["item"]): size_of(need) for need in needs}
    named = {(need["scope"], seat) for need in needs for seat in need.get("seats", [])}
    return collections.Counter(unit[:2] for unit in got) == sizes and named <= seats


def row_of(sale):
    return sale.request["edits"][0]["set"]


class Limits:
    def __init__(self, audit):
        self.audit, self.expect = audit, audit.expect
        groups = [group for run in audit.runs.values() for group in run.groups + run.deferred]
        self.sales = [group for group in groups if group.request["op"] == "spend"]
        self.refunds = collections.defaultdict(list)
        for group in groups:
            for token in group.request.get("give_back", []):
                self.refunds[token].append(group)
        self.settlements = collections.defaultdict(list)
        for run in audit.runs.values():
            for at, event in run.events:
                if event["event"] == "settled":
                    self.settlements[event["pending"]].append((run, at, event))
        lists = [ok["rows"] for run in audit.finals for _, ok in run.answers("fetch")]
        self.final_rows = {row["key"] for rows in lists for row in rows}
        self.owners = collections.defaultdict(list)  # By unit: when it was sold, the sale, and its refunds.
        self.sold = collections.Counter()  # By item, in the final state.

    def outcomes(self, sale):
        """Each answer that a sale got. A pending one can get two if its device was rolled back."""
        ok = (sale.answer or {}).get("ok", {})
        if ok.get("outcome") != "pending":
            return [(sale.run, sale.answered_at, ok)] if ok else []
        ends = self.settlements[ok["pending"]]
        is_twice = any(a[0] in self.audit.lineage(b[0]) for a, b in itertools.permutations(ends, 2))
        self.expect("pending_ends_once", not is_twice, row_of(sale))
        return ends

    def check_sale(self, sale):
        row, needs, is_refunded = row_of(sale), sale.request["needs"], False
        for run, at, outcome in self.outcomes(sale):
            if outcome["outcome"] != "confirmed":
                if run is sale.run:
                    self.expect("refusal_leaves_no_trace", row not in self.final_rows, row)
                continue
            if run in self.audit.kept_runs or self.audit.is_received(outcome["group"]):
                self.expect("never_revoked", row in self.final_rows, row)
            self.expect("sold_as_asked", is_as_asked(needs, outcome["spends"]), row, needs, outcome["spends"])
            for spend in outcome["spends"]:
                refunds = self.refunds[spend["token"]]
                is_refunded = any(map(self.audit.is_final, refunds))
                for unit in units_of(spend["units"]):
                    self.owners[spend["scope"], spend["item"], unit].append((at, sale, refunds))
        if sale.number:
            self.expect("whole_and_causal", (row in self.final_rows) == (sale.may_exist and self.audit.is_final(sale)), row)
        if row in self.final_rows and not is_refunded:
            for need in needs:
                self.sold[need["scope"], need["item"]] += size_of(need)

    def check_resales(self):
        """Returns the refunds that each resale must come after, where only one can have freed its unit."""
        freed_by = collections.defaultdict(list)
        for unit, owners in self.owners.items():
            owners.sort(key=lambda owner: owner[0])
            for (_, sale, refunds), (resold_at, resale, _) in itertools.pairwise(owners):
                freeing = [refund for refund in refunds if refund.sent_at < resold_at + SKEW_S and self.audit.is_final(refund)]
                self.expect("one_owner", freeing, unit, row_of(sale), row_of(resale))
                freed_by[resale] += freeing if len(freeing) == 1 else []
        return freed_by

    def check_report(self, report, live_holders, known_holders):
        item = report["scope"], report["item"]
        stock = 60 if report["item"].startswith("count") else 20
        adds_up = stock == report["stock"] == report["free"] + report["held"] + report["sold"]
        self.expect("stock_adds_up", adds_up and report["sold"] == self.sold[item] and not report["alarms"], self.sold[item], report)
        for unit in units_of(report["free_units"]):
            for _, sale, refunds in self.owners.get((*item, unit), []):
                self.expect("sold_is_not_free", any(map(self.audit.is_final, refunds)), item, unit, row_of(sale))
        for holder in report["holders"]:
            self.expect("no_leak", holder["holder"] in known_holders - live_holders, item, holder)
        self.stock[item] = stock

    def check(self):
        for sale in self.sales:
            self.check_sale(sale)
        freed_by, self.stock = self.check_resales(), {}
        for run in self.audit.runs.values():
            for _, ok in run.answers("holdings"):  # They are asked for only when a shift has ended.
                self.expect("shift_leaves_no_right", not ok["rights"], run.name, ok)
        live, known = ({run.holder for run in runs} for runs in (self.audit.finals, self.audit.runs.values()))
        live |= {run.holder for run in self.audit.runs.values() if run.ended == "put away"}  # These have no excuse either.
        for run in self.audit.finals:
            self.expect("pending_ends_once", [ok["pending"] for _, ok in run.answers("status")] == [0], run.name)
            for report in (report for _, ok in run.answers("stock") for report in ok["items"]):
                if not report["item"].startswith(GUEST_PREFIX):
                    self.check_report(report, live, known)
        for scope, item, unit in self.owners:
            self.expect("within_stock", unit < self.stock.get((scope, item), 0), scope, item, unit)
        return freed_by
