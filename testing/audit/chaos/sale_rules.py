"""The rules for sales, refunds and money."""

import collections
import itertools

from ..verdict import Verdict
from .history import Call, History, Json, expand, lines_of, size, unstamped, valid_places


def refunds_of(history: History, sale: str, line: str, place: int) -> list[Call]:
    """The refunds that ended a place, or may have."""
    def may_end(call: Call) -> bool:
        if call.ok:
            return any(place in expand(ended["places"]) for ended in call.ok["lines"])
        return call.may_have_happened and line in call.request["lines"] and place in call.request.get("places", [place])

    return list(filter(may_end, history.on_sale["refund", unstamped(sale)]))


def payments_of(parts: Json) -> list[Json]:
    return list((parts.get("ledger") or {}).get("payments", []))


def judge_names(history: History, verdict: Verdict) -> None:
    booked = collections.Counter(unstamped(sale) for sale, parts in history.books.items() if parts["order"])
    for name in booked.keys() | {call.request["sale"] for call in history.calls["sell"]}:
        taps = history.on_sale["sell", name]
        if not any(tap.may_have_happened for tap in taps):
            verdict.expect("a refused sale leaves no trace", not booked[name], name, taps)
        elif len(taps) > 1 and not history.has_forgotten(taps[0].who, taps[0].sent, taps[-1].sent):
            made = sum(bool(tap.ok.get("group")) for tap in taps)
            verdict.expect("a second tap sells nothing more", made <= 1 and booked[name] <= 1, taps)
        for tap in (tap for tap in taps if tap.error.get("state") == "confirmed"):
            verdict.expect("a name in use is a sale", booked[name] or history.has_forgotten(tap.who, taps[0].sent), taps)


def judge_sales(history: History, verdict: Verdict) -> None:
    for call in history.confirmations:
        parts = history.books.get(call.ok["sale"], {})
        asked = [(line["item"], size(line), line["price"]) for line in call.request["lines"]]
        got = [(line["item"], line["count"], line["price"]) for line in call.ok["lines"]]
        pairs = zip(call.request["lines"], call.ok["lines"], strict=False)
        has_seats = all(want.get("seats", line["seats"]) == line["seats"] for want, line in pairs)
        verdict.expect("a sale is what was asked for", asked == got and has_seats, call)
        if lines_of(parts) or not history.may_be_lost(call):
            told = [(line["item"], line["units"], line["price"]) for line in call.ok["lines"]]
            booked = [(line["item"], line["units"], line["price"]) for line in lines_of(parts)]
            verdict.expect("a confirmed sale is in all four books", told == booked and all(parts.values()), call, parts)


def judge_pending(history: History, verdict: Verdict) -> None:
    ends = collections.defaultdict(list)
    for call in history.settlements:
        ends[call.ok["sale"]].append(call)
    for calls in ends.values():
        is_once = all(history.has_forgotten(one.who, one.answered, other.answered) for one, other in itertools.pairwise(calls))
        verdict.expect("a pending sale settles once", is_once, calls)
    for note in history.notes["left pending"]:
        first = history.on_sale["sell", unstamped(note["sale"])][0]
        is_ended = history.books[note["sale"]]["order"]["state"] != "pending"
        verdict.expect("only a lost disk leaves a sale to be abandoned", is_ended and history.has_forgotten(first.who, first.sent), first)


def judge_refunds(history: History, verdict: Verdict) -> None:
    sold = {call.ok["sale"]: {line["line"]: line for line in call.ok["lines"]} for call in history.confirmations}
    paid_for = collections.defaultdict(list)
    for call in (call for call in history.calls["refund"] if call.has_succeeded):
        [line] = (sold[call.request["sale"]][name] for name in call.request["lines"])
        unit_at = dict(zip(expand(line["places"]), expand(line["units"]), strict=True))
        places, units = ({number for ended in call.ok["lines"] for number in expand(ended[key])} for key in ("places", "units"))
        is_as_asked = places <= set(call.request.get("places", unit_at)) and units == set(map(unit_at.get, places))
        verdict.expect("a refund frees and pays for just its places", is_as_asked and call.ok["total"] == line["price"] * len(places), call)
        for place in places:
            paid_for[call.who, call.request["sale"], place].append(call)
    for (who, _, _), calls in paid_for.items():
        is_once = all(history.has_forgotten(who, one.sent, other.sent) for one, other in itertools.pairwise(calls))
        verdict.expect("one till pays for a place once", is_once, calls)
    for sale, line in ((sale, line) for sale, parts in history.books.items() for line in lines_of(parts)):
        refunds = {place: refunds_of(history, sale, line["line"], place) for place in expand(line["places"])}
        may = {place for place, calls in refunds.items() if calls}
        must = {place for place in may if any(call.has_succeeded and not history.may_be_lost(call) for call in refunds[place])}
        verdict.expect("the places that are ended were refunded", must <= set(expand(line["ended_places"])) <= may, sale, line, must, may)


def judge_ledger(history: History, verdict: Verdict) -> None:
    for call in history.confirmations + [call for call in history.calls["refund"] if call.has_succeeded]:
        payments = payments_of(history.books.get(call.ok["sale"], {}))
        found = [(one["amount"], one["till"], one["cashier"], one["tender"]) for one in payments if one["group"] == call.ok["group"]]
        amount = -call.ok["total"] if call.request["op"] == "refund" else call.ok["total"]
        if found or not history.may_be_lost(call):
            told = (amount, call.who, call.request["cashier"], call.request["tender"])
            verdict.expect("the ledger has each payment as its till was told it", found == [told], call, payments)
    for parts in filter(lines_of, history.books.values()):
        ledger = parts["ledger"] or {"balance": 0, "overpaid": 0}
        worth = sum(line["price"] * valid_places(line) for line in lines_of(parts))
        is_right = sum(payment["amount"] for payment in payments_of(parts)) == ledger["balance"] == worth - ledger["overpaid"]
        verdict.expect("a balance is the price of what is valid, less what was overpaid", is_right, parts)


def by_drawer(rows: list[Json]) -> collections.Counter[tuple[str, ...]]:
    """A till that has enrolled afresh has a namesake, and takings then give each a tag."""
    sums: collections.Counter[tuple[str, ...]] = collections.Counter()
    for row in rows:
        for figure in ("payments", "total"):
            sums[unstamped(row["till"]), row["cashier"], row["tender"], figure] += row[figure]
    return sums


def judge_takings(history: History, verdict: Verdict) -> None:
    payments = [payment for parts in history.books.values() for payment in payments_of(parts)]
    for call in history.calls["takings"]:
        key, value = ("site", call.request["site"]) if "site" in call.request else ("till", call.who)
        if key == "site" or not history.has_forgotten(call.who, 0):
            due = [payment | {"payments": 1, "total": payment["amount"]} for payment in payments if payment[key] == value]
            is_right = by_drawer(call.ok["takings"]) == by_drawer(due) and call.ok["total"] == sum(row["total"] for row in due)
            verdict.expect("takings are the ledger's payments", is_right, call)


ALL = [judge_names, judge_sales, judge_pending, judge_refunds, judge_ledger, judge_takings]
