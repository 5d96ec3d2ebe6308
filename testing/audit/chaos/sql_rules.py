"""The queries that tills make, and the rules that their answers are what the rows say."""

import collections
from collections.abc import Iterable

from ..verdict import Verdict
from .history import History, Json, expand, lines_of, valid_places
from .money_rules import payments_of, tenders_of, worth_of

# One sale's lines, each with what its order says of all of them.
OF_SALE = """SELECT line, valid_count, lines.worth, orders.worth AS whole,
                    (SELECT count(*) FROM payments WHERE sale = ?1 AND kind = 'sale') AS paid
             FROM lines JOIN orders USING (sale) WHERE sale = ?1 ORDER BY line"""
OF_TABLES = {
    "orders": "SELECT sale, state, total, worth, currency FROM orders",
    "lines": "SELECT sale, line, item, count, valid_count, price, total, worth, tax FROM lines",
    "seats": "SELECT sale, item, seat, valid FROM seats",
    "payments": "SELECT sale, cashier, tender, amount, tip, currency FROM payments",
    "scans": "SELECT sale, scan, verdict, flagged FROM scans",
    "notices": "SELECT notice FROM notices",
}


def ended_in(order: Json) -> set[int]:
    return {place for line in order.get("lines", []) for place in expand(line["ended_places"])}


def judge_queries(history: History, verdict: Verdict) -> None:
    """An answer lies between the reads before and after it. Only a flag can take a sale or a refund out of a view."""
    for note in history.notes["queried"]:
        rows = note["rows"]
        is_whole = all(order_worth == sum(row[2] for row in rows) and paid for _, _, _, order_worth, paid in rows)
        verdict.expect("a query never shows half a group", is_whole, note)
        before, after = (order.get("lines", []) for order in (note["before"], note["after"]))
        if before and after and ended_in(note["before"]) <= ended_in(note["after"]):
            is_between = len(rows) == len(before) and all(
                valid_places(late) <= row[1] <= valid_places(early) and worth_of(late) <= row[2] <= worth_of(early)
                for row, early, late in zip(rows, before, after, strict=False))
            verdict.expect("a query agrees with the reads around it", is_between, note)
    for call in (call for call in history.calls["sql"] if call.error):
        is_full = history.had_full_disk(call.who, call.sent - 5, call.answered)  # The tables come back a moment after the room does.
        verdict.expect("only a full disk fails a query", is_full, call)


def rows_of(site: str, parts: Json) -> Iterable[tuple[str, tuple[object, ...]]]:
    """The rows that one sale puts into the tables of a site."""
    sale, order, lines = parts["sale"], parts["order"], lines_of(parts)
    for payment in (payment for payment in payments_of(parts) if payment["site"] == site):
        for tender, amount, tip in tenders_of(payment):
            yield "payments", (sale, payment["cashier"], tender, amount, tip, payment.get("currency"))
    if not sale.startswith(site):
        return
    for scan in (parts["gate"] or {}).get("scans", []):
        yield "scans", (sale, scan["scan"], scan["verdict"], scan["flagged"])
    if order:
        sums = (sum(line["total"] for line in lines), sum(map(worth_of, lines)))
        yield "orders", (sale, order.get("state", "broken"), *sums, order.get("currency"))
    for line in lines:
        figures = (line["count"], valid_places(line), line["price"], line["total"], worth_of(line), line.get("tax", 0))
        yield "lines", (sale, line["line"], line["item"], *figures)
        for place, seat in zip(expand(line["places"]), line["seats"], strict=False):
            yield "seats", (sale, line["item"], seat, place not in expand(line["ended_places"]))


def judge_tables(history: History, verdict: Verdict) -> None:
    for note in history.notes["read its tables"]:
        due = collections.Counter(row for parts in history.books.values() for row in rows_of(note["site"], parts))
        due.update(("notices", (notice,)) for notice in note["notices"])
        found = collections.Counter((name, tuple(row)) for name, rows in note["tables"].items() for row in rows)
        verdict.expect("at rest, the tables have just the rows", found == due, note["who"], "extra", found - due, "lacking", due - found)


ALL = [judge_queries, judge_tables]
