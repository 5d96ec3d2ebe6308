"""The rules for sales and refunds."""

import collections
import itertools

from ..verdict import Verdict
from .history import Call, History, expand, lines_of, unstamped
from .money_rules import due_lines


def refunds_of(history: History, sale: str, line: str, place: int) -> list[Call]:
    """The refunds that ended a place, or may have."""
    def may_end(call: Call) -> bool:
        if call.ok:
            return any(place in expand(ended["places"]) for ended in call.ok["lines"])
        return call.may_have_happened and line in call.request["lines"] and place in call.request.get("places", [place])

    return list(filter(may_end, history.on_sale["refund", unstamped(sale)]))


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
        asked = [(line["item"], line["count"], line["price"]) for line in due_lines(call.request)]
        got = [(line["item"], line["count"], line["price"]) for line in call.ok["lines"]]
        pairs = zip(due_lines(call.request), call.ok["lines"], strict=False)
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
        verdict.expect("a refund frees just its places", is_as_asked, call)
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


ALL = [judge_names, judge_sales, judge_pending, judge_refunds]
