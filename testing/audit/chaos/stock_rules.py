"""The rules for stock: who owns each unit, what customers are told, and what operators change."""

import collections
import itertools
import json
import math

from ..verdict import Verdict
from .history import Call, History, Json, count_units, count_valid, expand, is_wrongly_short, lines_of, size
from .sale_rules import refunds_of


def change_of(call: Call) -> tuple[str, int]:
    """The item, and what the request would add to its stock."""
    if call.request["op"] == "withdraw":
        return call.request["item"], -call.request["count"]
    [supply] = call.request["items"]
    return supply["item"], supply.get("count") or sum(map(len, supply["seats"]))


def by_key(history: History) -> list[list[Call]]:
    calls: dict[str, list[Call]] = collections.defaultdict(list)
    for call in history.calls["add_stock"] + history.calls["withdraw"]:
        calls[call.request["key"]].append(call)
    return list(calls.values())


def judge_owners(history: History, verdict: Verdict) -> None:
    """A sale has a unit from its confirmation until a refund of that place is asked for. A sale that was lost keeps it for good."""
    sales = {sale: (lines_of(parts), math.inf) for sale, parts in history.books.items()}
    sales |= {call.ok["sale"]: (call.ok["lines"], call.answered) for call in history.confirmations}
    owners = collections.defaultdict(list)
    for sale, (lines, confirmed_at) in sales.items():
        ended = {place for line in lines_of(history.books.get(sale, {})) for place in expand(line["ended_places"])}
        for line in (line for line in lines if line["units"]):
            for place, unit in zip(expand(line["places"]), expand(line["units"]), strict=True):
                refunds = refunds_of(history, sale, line["line"], place) if place in ended else []
                owners[line["item"], unit].append((min((call.sent for call in refunds), default=math.inf), confirmed_at, sale))
    for item_and_unit, spans in owners.items():
        for one, other in itertools.combinations(spans, 2):
            verdict.expect("a unit is sold again only after a refund", one[0] < other[1] or other[0] < one[1], item_and_unit, one, other)


def judge_changes(history: History, verdict: Verdict) -> None:
    stock = dict(map(change_of, history.calls["create_items"]))
    for call in history.calls["create_items"]:
        verdict.expect("an item can be created again", call.error.get("code") in (None, "unavailable", "failed"), call)
    for calls in by_key(history):
        item, amount = change_of(calls[0])
        decided = [call for call in calls if call.answers and call.error.get("code") not in ("unavailable", "failed")]
        answers = {call.error.get("code") for call in decided if change_of(call) == (item, amount)}
        verdict.expect("a key has one answer", len(answers) == 1 and "key_reused" not in answers, calls)
        for call in (call for call in decided if change_of(call) != (item, amount)):
            verdict.expect("a key takes no other change", call.error.get("code") == "key_reused", call)
        stock[item] += amount if None in answers else 0
    reported = {report["item"]: report["stock"] for report in history.closed["reports"]}
    for item in reported.keys() | {change_of(call)[0] for call in history.calls["create_items"] if call.has_succeeded}:
        found = reported.get(item)
        verdict.expect("each change to stock is made once", found == stock.get(item), item, found, stock.get(item))


def judge_refusals(history: History, verdict: Verdict) -> None:
    """A refusal gets the benefit of every sale and withdrawal that may have been made by then, and no refund counts against it."""
    created = dict(map(change_of, history.calls["create_items"]))
    taken: dict[str, dict[str, tuple[float, Json]]] = collections.defaultdict(dict)
    added = collections.defaultdict(list)
    for call in (call for call in history.calls["sell"] if call.may_have_happened):
        for line in call.ok.get("lines") or call.request["lines"]:
            taken[line["item"]].setdefault(call.request["sale"] + json.dumps(line), (call.sent, line))
    for calls in by_key(history):
        item, amount = change_of(calls[0])
        made_at = min((call.answered for call in calls if call.has_succeeded), default=math.inf)
        if amount > 0:
            added[item].append((made_at, amount))
        elif made_at < math.inf:
            taken[item][calls[0].request["key"]] = (calls[0].sent, {"count": -amount})

    def may_be_gone(want: Json, refused: Call) -> bool:
        gone = [line for sent, line in taken[want["item"]].values() if sent < refused.answered]
        if "seats" in want:
            return any(not line.get("seats") or set(line["seats"]) & set(want["seats"]) for line in gone)
        supply = created[want["item"]] + sum(amount for at, amount in added[want["item"]] if at < refused.sent)
        return bool(supply - sum(map(size, gone)) < want["count"])

    for call in history.calls["sell"] + history.calls["hold"] + history.settlements:
        wants = call.request.get("lines", [call.request])
        if call.ok.get("reason") in ("sold_out", "seat_taken"):
            suspects = [wants[call.ok["index"]]] if "index" in call.ok else wants
            verdict.expect("sold out is true", any(may_be_gone(want, call) for want in suspects), call)
        elif "reason" in call.ok:
            verdict.expect("what was created is known", call.ok["reason"] not in ("unknown_item", "unknown_seat"), call)


def judge_rights(history: History, verdict: Verdict) -> None:
    for note in history.notes["sold offline"]:
        verdict.expect("offline, a till sells all that it holds and no more", note["all"] == "confirmed" != note["more"], note)
    for note in history.notes["held a while"]:
        rights = [right for right in note["rights"] if right["item"] == note["want"]["item"]]
        has_seats = set(note["want"].get("seats", [])) <= {seat for right in rights for seat in right["seats"]}
        if note["is_same_holder"] or not history.may_have_started_over(note["who"], note["at"]):
            verdict.expect("a hold is never recalled", has_seats and sum(map(count_units, rights)) >= size(note["want"]), note)
    for note in history.notes["stocked up"]:
        verdict.expect("a forecast of what is plentiful is met", note["rights"], note)
    for note in history.notes["sold while revoked"]:
        verdict.expect("a till that knows it is revoked sells nothing", note["answer"] != "confirmed", note)


def judge_rest(history: History, verdict: Verdict) -> None:
    [rest] = history.notes["at rest"]
    for shortage in rest["shortages"]:
        verdict.expect("what is free is offered again", not is_wrongly_short(shortage, rest["reports"]), shortage)
    for note in history.notes["asked for the rest"]:
        if note["report"]["free"]:
            verdict.expect("at rest, one customer can have all that is free", note["answer"] == "confirmed", note)
        else:
            truth = "none_now" if note["report"]["held"] else "sold_out"
            verdict.expect("at rest, the next customer is told the truth", note["answer"] == truth, note)
    for report in rest["reports"] + history.closed["reports"]:
        unsold = expand(report["free_units"]) + [unit for holder in report["holders"] for unit in expand(holder["units"])]
        adds_up = len(set(unsold)) == len(unsold) == report["free"] + report["held"] == report["stock"] - report["sold"]
        verdict.expect("a report adds up", adds_up, report)


def judge_leaks(history: History, verdict: Verdict) -> None:
    """Once all is sold, a unit is on a valid ticket, or with a holder whose disk was lost, or which started over when its region was."""
    stranded = history.holders_that_started_over()
    for loss in history.notes["disk lost"]:
        holders = [note["line"]["holder"] for note in history.notes["ready"] if note["who"] == loss["who"] and note["at"] < loss["at"]]
        stranded.update(holders[-1:])
    # An old disk from before a disaster starts over as it runs, and may be lost in turn before it has named that holder.
    named = {note["line"]["holder"] for note in history.notes["ready"]}
    unlucky = {loss["who"] for loss in history.notes["disk lost"] if history.may_have_started_over(loss["who"], loss["at"])}
    holders = [holder for report in history.closed["reports"] for holder in report["holders"] if holder["holder"] not in named]
    stranded.update(holder["holder"] for holder in holders if holder["name"] in unlucky)
    valid = count_valid(history.closed["books"])
    for report in history.closed["reports"]:
        lost = sum(count_units(holder) for holder in report["holders"] if holder["holder"] in stranded)
        verdict.expect("no unit leaks", valid[report["item"]] == report["sold"] == report["stock"] - lost, report, valid[report["item"]])


ALL = [judge_owners, judge_changes, judge_refusals, judge_rights, judge_rest, judge_leaks]
