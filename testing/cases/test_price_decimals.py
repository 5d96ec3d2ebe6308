"""Prices in a currency that does not have two decimals."""

from cases.rig import CONTROL, Cluster, expect, until
from pytest import mark

HEADER = "scope,item,stock,price"


def expect_price(cluster: Cluster, is_imported: bool, price: int, currency: str) -> None:
    """A file that was refused has no wrong price."""
    if is_imported:
        till = cluster.device("till")
        until(lambda: any(it["item"] == "ticket" for it in till.sync().ask("catalog")["items"]))
        sold = till.sell(1, {"item": "ticket"})
        assert sold["currency"] == currency
        expect(sold["total"] == price, f"a ticket that the file prices at {price} {currency} sells for {sold['total']}")


@mark.fixed("money-4")
def test_a_price_in_yen_is_not_multiplied_by_the_decimals_that_the_files_pounds_need() -> None:
    cluster = Cluster(south=[1, 2, 3])
    catalog = f"{HEADER},currency\nsouth,ticket,unlimited,{'45.00' if CONTROL else '45'},GBP\nnorth,ticket,unlimited,4500,JPY\n"
    worked, said = cluster.load(catalog)
    if not worked and "--decimals 2" in said:
        worked, _ = cluster.load(catalog, "--decimals", 2)
    expect_price(cluster, worked, 4500, "JPY")


@mark.fixed("money-4")
@mark.parametrize("currency, written, exact, price", [("JPY", "4500.00", "4500", 4500), ("KWD", "4.50", "4.500", 4500)])
def test_a_price_has_the_decimals_of_its_sites_currency(currency: str, written: str, exact: str, price: int) -> None:
    cluster = Cluster()
    office = cluster.office()
    office.ask("set_currency", scope="north", currency=currency)
    office.sync()
    header, cells = (f"{HEADER},currency", f"{exact},{currency}") if CONTROL else (HEADER, written)
    catalog = f"{header}\nnorth,ticket,unlimited,{cells}\n"
    expect_price(cluster, cluster.load(catalog).worked, price, currency)
