"""How a till finds its far host."""

import signal
import time

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, until
from cases.rig.regions import (
    REGION_A,
    keepers,
    lose_region,
    three_regions,
)
from pytest import mark


@mark.fixed("far-8")
def test_a_till_that_was_off_while_its_far_host_changed_gets_receipts() -> None:
    cluster, till = three_regions(alpha=[1, 2, 3])
    if not CONTROL:
        till.close()
    cluster.must("cluster", "move", "alpha", "--to", "7,8,9")
    until(lambda: keepers(cluster, "north") == {1, 2, 3, 4, 5})
    if CONTROL:
        till.sync().close()
    lose_region(cluster)
    sale = till.open().sell(1, BEER)
    expect(eventually(lambda: till.has_receipt(sale["group"]), 60), "the till calls its former far host for the whole outage")


def receipt_time_s(cluster: Cluster, till: Device, id: int) -> float:
    """Of a sale that is made as the whole region falls silent, without closing its connections."""
    for number in REGION_A:
        cluster.servers[number].process.send_signal(signal.SIGSTOP)
    began_at, sale = time.monotonic(), till.sell(id, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    taken_s = time.monotonic() - began_at
    for number in REGION_A:
        cluster.servers[number].process.send_signal(signal.SIGCONT)
    assert till.syncs()
    time.sleep(5)
    return taken_s


@mark.bug("far-10", race=True)
def test_a_till_gets_prompt_receipts_each_time_that_its_region_falls_silent() -> None:
    cluster, till = three_regions(is_proxied=False)
    times_s = [round(receipt_time_s(cluster, till, id), 1) for id in range(1 if CONTROL else 6)]
    expect(max(times_s) < 9, f"the promise is 5 s, and the receipts took {times_s} s")
