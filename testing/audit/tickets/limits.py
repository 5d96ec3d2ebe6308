"""Judges stock: nothing is sold twice, refusals are true, and the reports add up."""

import collections
import itertools
import math

from .history import STOCK


def stock_of(item):
    return STOCK[item.partition("-")[0]]


def units_of(line):
    """The SDKs' answers name seats, but not units."""
    return [unit for first, count in line.get("units", []) for unit in range(first, first + count)]


def judge_sales(history, orders, expect):
    """A line has its units from when it is confirmed until someone asks to end it. One that was lost keeps them for good."""
    changes = collections.defaultdict(list)
    for sale, acts in history.by_sale.items():
        final = {line["line"]: line for line in orders.get(sale, {}).get("lines", [])}
        lines = {name: (line, math.inf) for name, line in final.items()}
        for act in acts:
            for offer, line in zip(act.offers, act.answer.get("lines", [])):
                lines[line["line"]] = (offer | line | final.get(line["line"], {}), act.answered_at)
        for name, (line, confirmed_at) in lines.items():
            ended_at = min(act.sent_at for act in acts if name in act.ends and act.fate != "void") if line.get("ended") else None
            if ended_at is None or ended_at > confirmed_at:
                for what, count in [(None, line["count"]), *((unit, 1) for unit in units_of(line) + line["seats"])]:
                    changes[line["scope"], line["item"], what] += [(confirmed_at, count, sale)] + [(ended_at, -count, sale)] * bool(ended_at)
    for (scope, item, what), steps in changes.items():
        out, most = 0, 0
        for _, count, _ in sorted(steps):
            out += count
            most = max(most, out)
        expect("confirmed sales never exceed stock", most <= (stock_of(item) if what is None else 1), scope, item, what, steps[:6])


def judge_refusals(history, orders, expect):
    """Counts every sale that may have been made by then. Refunds are taken off only after the healing, when they must be free."""
    offered = collections.defaultdict(list)
    for act in history.acts.values():
        ended = {line["price"] for line in orders.get(act.sale, {}).get("lines", []) if line["ended"]}
        for offer in act.offers if act.fate != "void" else []:
            offered[offer["scope"], offer["item"]].append((act, offer, offer["price"] in ended))

    def is_gone(want, refused):
        is_late = refused.sent_at > history.phases["buy_out"]
        sales = [offer for act, offer, has_ended in offered[want["scope"], want["item"]] if act.sent_at < refused.answered_at and not (is_late and has_ended)]
        if "seats" in want:
            return any(offer["seats"] == want["seats"] for offer in sales)
        return stock_of(want["item"]) - sum(offer["count"] for offer in sales) < want["count"]

    for act in history.acts.values():
        reason, index = act.answer.get("reason"), act.answer.get("index")
        if act.sent_at > history.phases["restore"]:
            continue  # Frozen units are not on sale.
        if reason in ("sold_out", "seat_taken"):
            expect(f"{reason} is true", any(is_gone(want, act) for want in (act.offers if index is None else [act.offers[index]])), act)
        elif reason:
            expect("no other refusal is of stock that exists", reason in ("none_now", "offline", "unavailable"), act)


def valid_tickets(orders):
    """For each item and each of its units, the sales and lines that have it and have not ended."""
    tickets = collections.defaultdict(lambda: collections.defaultdict(list))
    for sale, order in orders.items():
        for line in order.get("lines", []):
            for unit in [] if line["ended"] else units_of(line):
                tickets[line["scope"], line["item"]][unit].append((sale, line["line"]))
    return tickets


def is_resale(history, first, second):
    """Whether someone asked to end the first ticket before the second was confirmed."""
    (first_sale, first_line), (second_sale, second_line) = first, second
    confirmed_at = min((act.answered_at for act in history.by_sale[second_sale] if second_line in act.line_ids), default=math.inf)
    return any(first_line in act.ends and act.fate != "void" and act.sent_at < confirmed_at for act in history.by_sale[first_sale])


def are_resales(history, tickets):
    """Whether a refund came between every two tickets for one unit."""
    return all(is_resale(history, one, other) or is_resale(history, other, one) for one, other in itertools.combinations(tickets, 2))


def count_lost_refunds(history, orders):
    """How many tickets are for a unit that has another. Zero unless a refund between them explains each."""
    shared = [tickets for units in valid_tickets(orders).values() for tickets in units.values() if len(tickets) > 1]
    return sum(len(tickets) - 1 for tickets in shared) if all(are_resales(history, tickets) for tickets in shared) else 0


def judge_reports(history, reports, orders, expect, is_restored):
    """A restore can lose a refund and keep the resale. The alarms must then name just those units."""
    tickets = valid_tickets(orders)
    for report in reports:
        total, valid = sum(report[state] for state in ("free", "held", "sold", "frozen")), tickets[report["scope"], report["item"]]
        is_right = total == report["stock"] == stock_of(report["item"]) and report["sold"] == len(valid)
        expect("a stock report agrees with the orders", is_right, report, len(valid))
        twice, alarmed = {unit for unit in valid if len(valid[unit]) > 1}, {unit for alarm in report["alarms"] for unit in units_of(alarm)}
        expect("a unit has two tickets only after a restore, and then with an alarm", twice == alarmed and (is_restored or not twice), report, twice)
        unexplained = [valid[unit] for unit in twice if not are_resales(history, valid[unit])]
        expect("two tickets for a unit had a refund between them", not unexplained, report, unexplained)
