"""A till that was opened over 1,024 times since its last cut parks its outbox in two greetings."""

from cases.rig import BEER, CONTROL, eventually, expect, until
from cases.rig.regions import REGION_A, nine_servers, run_once
from pytest import mark


@mark.fixed("platter-5")
def test_a_till_with_many_runs_gets_receipts_after_its_far_host_has_restarted() -> None:
    cluster = nine_servers()
    till = cluster.device("till").close()
    cluster.kill(*REGION_A)
    for id in range(100 if CONTROL else 1030):
        run_once(till, "sell", sale=f"north/fri/main/{id}", lines=[BEER])
    parked = till.open().sell("parked", BEER)
    until(lambda: till.has_receipt(parked["group"]))
    cluster.kill(4)
    cluster.start(4)
    until(lambda: cluster.serves(4))
    sale = till.sell("later", BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 45), "the till gets no more receipts in this outage")
