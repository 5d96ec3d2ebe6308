"""The books' SQL tables."""

from cases.rig import CONTROL, ENTRY, Cluster, expect
from cases.rig.processes import V36
from pytest import mark


@mark.fixed("money-6")
def test_an_upgrade_that_is_paid_on_a_later_day_is_no_refund_in_the_table_of_payments() -> None:
    desk = Cluster().device("supervisor")
    desk.ask("declare_books")
    pair = ENTRY | {"count": 2}
    sale, day = desk.sell(1, pair, tender="cash")["sale"], "fri" if CONTROL else "sat"
    assert desk.ask("upgrade", sale=sale, places=[1], to=ENTRY | {"item": "box", "price": 12000}, day=day, tender="cash")["total"] == 7500
    assert desk.ask("refund", sale=sale, places=[2], day=day, tender="cash")["total"] == 4500

    kinds = desk.sync().ask("sql", sql="SELECT kind, sum(amount) FROM payments WHERE kind <> 'sale' GROUP BY 1 ORDER BY 1")["rows"]
    expect(kinds == [["refund", -4500], ["upgrade", 7500]], f"an upgrade took 7500 and a refund paid 4500, but the table has {kinds}")


@mark.fixed("money-6")
def test_a_later_payment_of_the_last_release_has_a_kind_that_claims_nothing() -> None:
    cluster = Cluster(binary=V36)
    desk = cluster.device("supervisor")
    desk.ask("declare_books")
    sale = desk.sell(1, ENTRY)["sale"]
    desk.ask("upgrade", sale=sale, to=ENTRY | {"item": "box", "price": 12000}, day="sat")
    query = "SELECT kind FROM payments WHERE day = 'sat'"
    assert desk.sync().ask("sql", sql=query)["rows"] == [["refund"]]
    desk.update()
    desk.ask("declare_books")
    kinds = desk.ask("sql", sql=query)["rows"]
    expect(kinds == [["refund_or_upgrade"]], f"an upgrade is in the table as {kinds}")
