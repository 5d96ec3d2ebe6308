"""Every kind of payment, beside no, one and two currencies, on a till that is fresh or restored. Each is right, or is refused."""

import shutil
from collections import Counter

from pytest import mark

from cases.rig import ENTRY, Cluster, expect, until
from cases.rig.processes import Json

# What each pays for an order of one ticket at 4500, whose tip was corrected to 200 if that matters.
PAYMENTS: dict[str, tuple[Json, int]] = {
    "refund": ({}, -4500),
    "upgrade": ({"to": ENTRY | {"item": "box", "price": 7000}}, 2500),
    "void": ({}, -4500),
    "correct": ({"tender": "cash"}, 0),
}


@mark.fixed("money-3")
@mark.parametrize("is_restored", [False, True], ids=["fresh", "restored"])
@mark.parametrize(("before", "after"), [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2), (2, 2)])
def test_each_payment_is_in_its_orders_currency_or_is_refused(before: int, after: int, is_restored: bool) -> None:
    """The cluster has `before` currencies when a sale is made, and `after` when it is changed."""
    cluster = Cluster(south=[1, 2, 3])
    office = cluster.office()
    desks = {op: cluster.device("supervisor", op) for op in PAYMENTS}

    def name_currencies(count: int) -> None:
        for scope, currency in [("north", "GBP"), ("south", "EUR")][:count]:
            office.ask("set_currency", scope=scope, currency=currency)
        office.sync()
        until(lambda: all(len(desk.sync().keys("catalog/$currency")) == min(count, 1) for desk in desks.values()))
        for desk in desks.values():
            desk.ask("sync", every_host=True)

    name_currencies(before)
    sales = {op: desk.sell(op, ENTRY, tender="card")["sale"] for op, desk in desks.items()}
    for op, desk in desks.items():
        shutil.copytree(desk.sync().close().folder, f"copy-{op}")
        desk.open().ask("correct", sale=sales[op], tip=200)
        desk.sync().close()
        if is_restored:
            shutil.rmtree(desk.folder)
            shutil.copytree(f"copy-{op}", desk.folder)
        desk.open().sync()
    name_currencies(after)

    refused, due = set(), Counter({"total": 4 * 4500, "tips": 4 * 200})
    for op, desk in desks.items():
        fields, amount = PAYMENTS[op]
        if "error" in desk.attempt(op, sale=sales[op], **fields):
            refused.add(op)
        else:
            due.update(total=amount, tips=-200 if op == "void" else 0)
        desk.sync()
    unknowable = ({"void", "correct"} if is_restored else set()) | ({"upgrade"} if (before, after) == (0, 2) else set())
    expect(refused == unknowable, f"these are refused: {refused}")
    takings = office.sync().ask("takings", site="north", day="fri", by_currency=True)["currencies"]
    sums = [(it["currency"], it["total"], it["tips"]) for it in takings]
    expect(sums == [("GBP" if before else None, due["total"], due["tips"])], f"{due} was paid, and the takings are {sums}")
