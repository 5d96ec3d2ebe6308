"""What `watch_audit` tells of."""

import time

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, sync, until
from cases.rig.disks import inject
from cases.rig.processes import Json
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


@mark.fixed("watch-1")
def test_no_audit_event_has_a_note_without_one_that_was_made_before_it() -> None:
    """A till saves that its last sale was refunded before it tells of that. Meanwhile two notes come, the later on that sale."""
    cluster, count = Cluster(), 8
    desk, auditor = cluster.device("supervisor"), cluster.device("operator")
    auditor.ask("watch_audit", day="fri", stall="main")
    other = desk.sell("other", BEER)["sale"]
    sync(desk, auditor)
    inject(auditor.process, "fdatasync:delay_enter=300ms")

    def numbers(event: Json) -> set[int]:
        return {int(note) for sale in event["sales"] for note in sale["order"]["notes"].values()}

    for number in range(0, count, 2):
        sale = auditor.sell(number, BEER)["sale"]
        sync(auditor, desk)
        if not CONTROL:
            desk.ask("refund", sale=sale)
        time.sleep(0.1)
        desk.ask("note", sale=other, text=str(number))
        desk.ask("note", sale=sale, text=str(number + 1))
        sync(desk, auditor)
    until(lambda: len(set().union(*map(numbers, auditor.heard("audit")))) == count)
    told: set[int] = set()
    for event in auditor.heard("audit"):
        told |= numbers(event)
        expect(told == set(range(len(told))), f"the events so far have only the notes {sorted(told)}")
