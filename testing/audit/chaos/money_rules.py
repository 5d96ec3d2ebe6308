"""The rules for money, by docs/payments.md: totals, tax, tenders, corrections, the ledger and takings."""

import collections
import math
from fractions import Fraction

from ..verdict import Verdict
from .history import CURRENCIES, Call, History, Json, expand, lines_of, size, unstamped

Tender = tuple[str, int, int]  # Its name, its amount, and the tip that is part of that.


def payments_of(parts: Json) -> list[Json]:
    return list((parts.get("ledger") or {}).get("payments", []))


def tenders_of(payment: Json, sign: int = 1) -> list[Tender]:
    return [(one["tender"], sign * one["amount"], sign * one["tip"]) for one in payment["tenders"]]


def due_lines(request: Json) -> list[Json]:
    """Each unit costs its share of the total, rounded down. Each line in turn takes a penny a unit, if that many are left over.

    The rest go to the first units of the last line that took none, which becomes two lines.
    """
    net = [line["price"] - line.get("discount", 0) for line in request["lines"]]
    full = sum(price * size(line) for price, line in zip(net, request["lines"], strict=True))
    total = full - request.get("discount", 0)
    lines = [line | {"count": size(line), "each": price * total // full} for price, line in zip(net, request["lines"], strict=True)]
    pennies = total - sum(line["each"] * line["count"] for line in lines)
    unrounded = []
    for line in lines:
        if line["count"] <= pennies:
            line["each"] += 1
            pennies -= line["count"]
        else:
            unrounded.append(line)
    if pennies:
        last = unrounded[-1]
        lines.insert(lines.index(last), last | {"count": pennies, "each": last["each"] + 1})
        last["count"] -= pennies
    return lines


def tax_in(total: int, rate: float) -> int:
    exact = total * Fraction(str(rate)) / (100 + Fraction(str(rate)))
    return math.floor(exact + Fraction(1, 2))


def share_of(line: Json, figure: str, places: list[int]) -> int:
    """A line's places share its total and its tax, and the first get the odd pennies."""
    each, odd = divmod(int(line.get(figure, 0)), int(line["count"]))
    return sum(each + (expand(line["places"]).index(place) < odd) for place in places)


def worth_of(line: Json) -> int:
    return int(line["total"]) - share_of(line, "total", expand(line["ended_places"]))


def due_tenders(request: Json, total: int, tip: int) -> list[Tender]:
    """The workload's last tender takes the rest, and so has the tip."""
    *first, last = request.get("tenders") or [{"tender": request["tender"]}]
    rest = total + tip - sum(one["amount"] for one in first)
    return [*((one["tender"], one["amount"], 0) for one in first), (last["tender"], rest, tip)]


def judge_totals(history: History, verdict: Verdict) -> None:
    for call in history.confirmations:
        lines = due_lines(call.request)
        totals = [line["each"] * line["count"] for line in lines]
        taxes = [tax_in(total, line.get("tax_rate", 0)) for total, line in zip(totals, lines, strict=True)]
        told = [(line["total"], line.get("tax", 0)) for line in call.ok["lines"]]
        is_right = told == list(zip(totals, taxes, strict=True)) and (call.ok["total"], call.ok.get("tax", 0)) == (sum(totals), sum(taxes))
        verdict.expect("the lines share a discount, and each has its tax", is_right, call, totals, taxes)
        tenders = due_tenders(call.request, sum(totals), call.request.get("tip", 0))
        verdict.expect("the tenders add up to the total and the tip", tenders_of(call.ok) == tenders, call, tenders)
        own = CURRENCIES[call.request["sale"].partition("/")[0]]
        allowed = [call.request["currency"]] if "currency" in call.request else [own, None]  # A till may not have heard of its site's.
        verdict.expect("a sale is in the currency that it names, or in its site's", call.ok.get("currency") in allowed, call)


def judge_paybacks(history: History, verdict: Verdict) -> None:
    sold = {call.ok["sale"]: call.ok for call in history.confirmations}
    for call in (call for call in history.calls["refund"] if call.has_succeeded):
        sale = sold[call.request["sale"]]
        lines = {line["line"]: line for line in sale["lines"]}
        total, tax = (sum(share_of(lines[ended["line"]], figure, expand(ended["places"])) for ended in call.ok["lines"])
                      for figure in ("total", "tax"))
        told = (call.ok["total"], call.ok.get("tax", 0), call.ok.get("currency"), sum(amount for _, amount, _ in tenders_of(call.ok)))
        verdict.expect("a refund pays its places' share, in its order's currency", told == (total, tax, sale.get("currency"), total), call)


def judge_corrections(history: History, verdict: Verdict) -> None:
    sold = {call.ok["sale"]: call for call in history.confirmations}
    for call in (call for call in history.calls["correct"] if call.answers and call.error.get("code") != "failed"):
        sale = sold[call.request["sale"]]
        if call.who != sale.who:
            verdict.expect("only the till that took a payment corrects it", call.error, call)
        elif call.has_succeeded:
            tenders = due_tenders(call.request, sale.ok["total"], int((call.ok | call.request).get("tip", 0)))
            is_right = call.ok["total"] == sale.ok["total"] and tenders_of(call.ok) == tenders
            verdict.expect("a till's correction is made, and keeps the total", is_right, call, tenders)
        elif not history.has_forgotten(call.who, sale.sent, call.answered):
            is_barred = call.error["code"] == "rejected" and any(at < call.answered for at in history.times("revoked", call.who))
            verdict.expect("a till's correction is made, and keeps the total", is_barred, call)
    for parts in history.books.values():
        taken = [payment for payment in payments_of(parts) if not payment["ended"]]
        if reversals := [payment for payment in taken if payment.get("correction") == "reversal"]:
            entries = {payment["group"]: tuple(tenders_of(payment)) for payment in taken if payment not in reversals}
            standing = collections.Counter(entries.values())
            standing.subtract(tuple(tenders_of(payment, -1)) for payment in reversals)
            is_new = all(entries.get(payment["group"]) != tuple(tenders_of(payment, -1)) for payment in reversals)
            is_once = is_new and [count for count in standing.values() if count] == [1]
            verdict.expect("a correction takes the place of the payment before it, once", is_once, parts["sale"], taken)


def as_told(call: Call) -> tuple[object, ...]:
    sign = -1 if call.request["op"] == "refund" else 1
    return sign * call.ok["total"], call.who, call.ok.get("currency"), tenders_of(call.ok, sign)


def judge_ledger(history: History, verdict: Verdict) -> None:
    later = [call for call in history.calls["refund"] + history.calls["correct"] if call.ok.get("group")]
    for call in history.confirmations + later:
        payments = payments_of(history.books.get(call.ok["sale"], {}))
        rows = [one for one in payments if one["group"] == call.ok["group"] and one.get("correction") != "reversal"]
        if rows or not history.may_be_lost(call):
            found = [(one["amount"], one["till"], one.get("currency"), tenders_of(one)) for one in rows]
            has_cashier = all(one["cashier"] == call.request.get("cashier", one["cashier"]) for one in rows)
            verdict.expect("the ledger has each payment as its till was told it", found == [as_told(call)] and has_cashier, call, payments)
    for parts in filter(lines_of, history.books.values()):
        ledger = parts["ledger"] or {"balance": 0, "overpaid": 0}
        worth = sum(map(worth_of, lines_of(parts)))
        is_right = sum(payment["amount"] for payment in payments_of(parts)) == ledger["balance"] == worth - ledger["overpaid"]
        verdict.expect("a balance is the price of what is valid, less what was overpaid", is_right, parts)


def due_takings(payments: list[Json]) -> dict[tuple[object, ...], int]:
    """A reversal takes a payment back, as if it had never been rung up."""
    sums: collections.Counter[tuple[object, ...]] = collections.Counter()
    for payment in payments:
        currency = payment.get("currency")
        sums[currency, "total"] += payment["amount"]
        sums[currency, "tips"] += payment.get("tip", 0)
        sums[currency, "tax"] += payment.get("tax", 0)
        for tender, amount, tip in tenders_of(payment):
            drawer = (currency, unstamped(payment["till"]), payment["cashier"], tender)
            sums[*drawer, "payments"] += -1 if payment.get("correction") == "reversal" else 1
            sums[*drawer, "total"] += amount - tip
            sums[*drawer, "tips"] += tip
            sums[*drawer, "drawer"] += amount
    return {key: value for key, value in sums.items() if value}


def told_takings(currencies: list[Json]) -> dict[tuple[object, ...], int]:
    """A till that has enrolled afresh has a namesake, and takings then give each a tag."""
    sums: collections.Counter[tuple[object, ...]] = collections.Counter()
    for day in currencies:
        sums.update({(day["currency"], figure): day[figure] for figure in ("total", "tips", "tax", "unreadable")})
        for row in day["takings"]:
            drawer = (day["currency"], unstamped(row["till"]), row["cashier"], row["tender"])
            sums.update({(*drawer, figure): row[figure] for figure in ("payments", "total", "tips", "drawer")})
    return {key: value for key, value in sums.items() if value}


def judge_takings(history: History, verdict: Verdict) -> None:
    payments = [payment for parts in history.books.values() for payment in payments_of(parts)]
    for call in history.calls["takings"]:
        key, value = ("site", call.request["site"]) if "site" in call.request else ("till", call.who)
        own = [payment for payment in payments if payment[key] == value]
        if not call.request.get("by_currency"):
            is_mixed = len({payment["currency"] for payment in own if "currency" in payment}) > 1
            verdict.expect("two currencies are never added up", call.has_succeeded != is_mixed, call)
        elif key == "site" or not history.has_forgotten(call.who, 0):
            told, due = told_takings(call.ok["currencies"]), due_takings(own)
            verdict.expect("takings are the ledger's payments", told == due, call.who, call.request, told.items() ^ due.items())


ALL = [judge_totals, judge_paybacks, judge_corrections, judge_ledger, judge_takings]
