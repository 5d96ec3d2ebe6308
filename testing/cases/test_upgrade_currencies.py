"""Upgrades of an order that names no currency."""

from cases.rig import CONTROL, ENTRY, Cluster, expect, sync, until
from pytest import mark

CATALOG = """scope,item,stock,price,currency,admits
north,box,unlimited,70.00,GBP,yes
south,terrace,unlimited,60.00,EUR,yes
"""


@mark.fixed("money-3")
def test_upgrades_add_no_pounds_to_euros_in_an_order_from_before_the_currencies() -> None:
    cluster = Cluster(south=[1, 2, 3])
    north, south = (cluster.device("supervisor", f"{site}-desk", site) for site in ("north", "south"))

    def name_currencies() -> None:
        cluster.load(CATALOG).must()
        until(lambda: [desk.sync().ask("currency")["currency"] for desk in (north, south)] == ["GBP", "EUR"])

    if CONTROL:
        name_currencies()
    sale = north.sell(1, ENTRY | {"count": 2}, tender="cash")["sale"]
    name_currencies()

    sync(north, south)
    in_euros = south.attempt("upgrade", sale=sale, places=[1], to={"item": "terrace"}, tender="cash")
    sync(south, north)
    in_pounds = north.attempt("upgrade", sale=sale, places=[2], to={"item": "box"}, tender="cash")
    refund = north.attempt("refund", sale=sale, tender="cash")
    are_both_sold = in_euros.get("outcome") == in_pounds.get("outcome") == "confirmed"
    expect(
        not (are_both_sold and refund.get("total") == 6000 + 7000),
        f"a ticket of 60.00 EUR and one of 70.00 GBP are paid back as {refund.get('total')}, in the currency {refund.get('currency')}",
    )
