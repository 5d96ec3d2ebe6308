"""What `watch_audit` tells of."""

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, until
from pytest import mark


@mark.fixed("booth-5")
def test_an_audit_event_has_a_sale_whose_tender_was_corrected() -> None:
    cluster = Cluster()
    till, auditor = cluster.device("supervisor"), cluster.device("inspector")
    auditor.ask("watch_audit", day="fri", stall="main")

    def told() -> list[object]:
        sales = [sale for event in auditor.heard("audit") for sale in event["sales"]]
        return list(sales[-1]["ledger"]["payments"]) if sales else []

    def read() -> list[object]:
        return list(auditor.ask("audit", day="fri", stall="main")["sales"][0]["ledger"]["payments"])

    sale = till.sell(1, BEER, tender="cash")["sale"]
    until(told)
    if CONTROL:
        till.ask("refund", sale=sale)
    else:
        till.ask("correct", sale=sale, tender="card", tip=100)
    until(lambda: len(read()) > 1)
    expect(eventually(lambda: told() == read(), 10), f"a read has {len(read())} payments, and the events {len(told())}")
