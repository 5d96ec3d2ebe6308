"""A large day's takings, as a reader of format 35 asks for them."""

from cases.rig import BEER, CONTROL, V35, Cluster, Device, expect, result, until
from pytest import mark

CATALOG = """scope,item,stock,price,currency
north,beer,unlimited,5.00,GBP
south,wine,unlimited,7.00,EUR
"""
# One answer of a server has about 4,096 sums, each of a till, a cashier and a tender.
IN_POUNDS, IN_EUROS = 4800, 1500


@mark.fixed("money-7")
def test_a_reader_of_format_35_is_told_no_sum_of_pounds_and_euros_on_a_day_with_many_drawers() -> None:
    cluster = Cluster(south=[1, 2, 3])
    cluster.load(CATALOG).must()
    till, reader = cluster.device("till"), Device("inspector", binary=V35).open("--token", cluster.token("inspector", "inspector"))
    until(lambda: till.sync().ask("currency")["currency"])

    beer = {"lines": [{"item": "beer"}]}
    wine = {"lines": [BEER | {"item": "wine", "price": 700}], "currency": "EUR"}
    sales = [beer | {"sale": f"north/fri/bar/{id}", "cashier": "ann" if CONTROL else str(id)} for id in range(IN_POUNDS)]
    sales += [wine | {"sale": f"north/fri/terrace/{id}", "cashier": "bo"} for id in range(IN_EUROS)]
    for first in range(0, len(sales), 1000):
        assert {result(it) for it in till.pipeline({"op": "sell"} | sale for sale in sales[first:first + 1000])} == {"confirmed"}
    till.sync()

    until(lambda: reader.is_told_to_update() or reader.syncs(1))
    told = reader.attempt("takings", site="north", day="fri", timeout_ms=5000)
    cashiers = {it["cashier"] for it in told.get("takings", [])}
    expect(
        cashiers == {"bo"} or "bo" not in cashiers and told.get("total", 0) in (0, 500 * IN_POUNDS),
        f"the day took {500 * IN_POUNDS} GBP and {700 * IN_EUROS} EUR, and the reader is told {told.get('total')}",
    )
    apart = reader.update().sync().ask("takings", site="north", day="fri", by_currency=True)["currencies"]
    expect([it["total"] for it in apart] == [700 * IN_EUROS, 500 * IN_POUNDS], "once it is updated, it is told other sums")
