"""Tenders, tips, discounts and tax, and an app's own rows in a sale's group."""

import pytest
from conftest import hold

from seamline import Device, Need, Transaction, errors
from seamline.tickets import Confirmed, Offer, Receipt, Reservation, Tender, Tendered, Till

BEERS = [Offer(need=Need(scope="north", item="beer", count=3), price=510, unlimited=True, discount=10, tax_rate=20)]


def test_a_split_payment_is_corrected_and_partly_refunded(operator: Device, name: str) -> None:
    till, tenders = Till(operator), [Tender(tender="cash", amount=400), Tender(tender="card")]
    for currency in ("GBP", "EUR"):
        till.set_item("north", f"{name}-{currency}", price=1, unlimited=True, currency=currency)
    sold = till.sell(f"north/{name}/bar/1", BEERS, discount=100, tenders=tenders, tip=50, currency="GBP")
    assert isinstance(sold, Confirmed)
    receipt = sold.receipt
    assert (receipt.total, receipt.tip, receipt.tax, receipt.tenders[1]) == (1400, 50, 234, Tendered(tender="card", amount=1050, tip=50))
    assert [(it.price, it.discount, it.total, it.tax_rate) for it in receipt.sold] == [(510, 10, 934, 20), (510, 10, 466, 20)]
    assert till.correct(receipt.sale, tender="voucher").tenders == [Tendered(tender="voucher", amount=1450, tip=50)]
    assert till.refund(receipt.sale, places=[3], tenders=[Tender(tender="cash")]).total == -466
    assert till.order(receipt.sale).discount == 100
    assert {it.tender: (it.total, it.drawer) for it in till.takings(name).sums} == {"cash": (-466, -466), "voucher": (1400, 1450)}

    with pytest.raises(errors.InvalidArgument):
        till.sell(f"north/{name}/bar/2", BEERS, tenders=tenders[:1])
    till.sell(f"north/{name}/bar/2", BEERS, currency="EUR")
    with pytest.raises(errors.InvalidArgument):
        till.takings(name)
    assert [(it.currency, it.total) for it in till.takings_by_currency(name)] == [("EUR", 1500), ("GBP", 934)]


def test_an_apps_rows_are_saved_with_the_sale_or_not_at_all(operator: Device, name: str) -> None:
    till, sale = Till(operator), f"north/{name}/bar/1"
    hold(operator, name)

    def add_points(tx: Transaction, receipt: Receipt) -> None:
        tx.add("north", name, receipt.total)

    def fail(tx: Transaction, receipt: Receipt) -> None:
        add_points(tx, receipt)
        raise KeyError(receipt.sale)

    with pytest.raises(KeyError):
        till.sell(sale, BEERS, also=fail)
    with pytest.raises(errors.InvalidArgument):
        till.sell(sale, BEERS, also=add_points, may_pend=True)
    till.sell(sale, BEERS, also=add_points)
    till.refund(sale, places=[1], also=add_points)
    assert isinstance(till.reserve(f"{sale}b", BEERS), Reservation)
    for _ in range(2):
        assert till.confirm(f"{sale}b", tip=7, also=add_points).tip == 7
    assert operator.read(lambda view: view.count("north", name)) == till.takings(name).total == 2500
