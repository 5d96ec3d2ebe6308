"""A region is down for long, and its tills are restarted meanwhile."""

import threading
import time

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, line, result, until
from pytest import mark

SURVIVORS = range(4, 10)


def three_regions() -> tuple[Cluster, Device]:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    return cluster, cluster.device("till")


def all_parked(till: Device) -> None:
    until(lambda: not till.status("unreceived_groups"), 0.2)


def sell_in_runs(till: Device, count: int) -> None:
    """Each sale is made in a run of its own, except in the control. All get their receipts from the far host."""
    for id in range(count):
        till.sell(f"run-{id}", BEER, wait_ms=0)
        if not CONTROL:
            till.close().open()
    all_parked(till)


def longest_pause_of(device: Device, cluster: Cluster) -> float:
    """Gives region a up, and returns the longest time for which the device could not sync meanwhile."""
    pauses, is_over = [0.0], threading.Event()

    def trade() -> None:
        while not is_over.wait(0.2):
            start = time.monotonic()
            device.sell(len(pauses), BEER)
            device.syncs()
            pauses.append(time.monotonic() - start)

    trader = threading.Thread(target=trade)
    trader.start()
    try:
        until(lambda: cluster.command("cluster", "give-up-region", "a").worked)
        time.sleep(2)
    finally:
        is_over.set()
        trader.join()
    return max(pauses)


@mark.bug("strain-1", race=True)
def test_other_sites_pause_only_for_a_lost_regions_last_moments_although_its_till_has_restarted() -> None:
    cluster, till = three_regions()
    south = cluster.device("till", "south", "south")
    cluster.network.split({1, 2, 3, till.name}, SURVIVORS)
    till.sell("last", BEER)
    assert till.syncs()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    sell_in_runs(till, 200)
    pause_s = longest_pause_of(south, cluster)
    expect(pause_s < 15, f"the last moments had one sale, and another site was shown nothing for {pause_s:.0f} s")


@mark.bug("strain-5", race=True)
def test_a_few_hundred_parked_sales_are_soon_merged_however_many_runs_made_them() -> None:
    cluster, till = three_regions()
    office, south = cluster.device("operator", "office", "south"), cluster.device("till", "south", "south")
    office.create("lawn", 1, "south")
    south.sell(0, line("lawn"))
    cluster.kill(1, 2, 3)
    sell_in_runs(till, 400)
    cluster.start(1, 2, 3)
    cluster.wait_until_well()
    assert till.syncs()
    expect(eventually(lambda: result(south.offer(1, line("lawn"))) == "sold_out", 30, 0.5),
           "30 s after the till has synced, its parked sales still keep every site from `sold_out`")
    expect(cluster.command("export", "north", "--orders", "orders.jsonl").worked, "exports still fail")


@mark.bug("strain-4", race=True)
def test_a_restarted_till_gets_a_far_receipt_without_sending_all_its_parked_sales_again() -> None:
    cluster, till = three_regions()
    cluster.kill(1, 2, 3)
    till.sell_beers(range(3000), wait_ms=0)
    all_parked(till)
    cluster.network.throttle(lambda sender, receiver: sender == till.name, 16_000)
    if CONTROL:
        till.offline().online()
    else:
        till.close().open()
    group = till.sell("next", BEER, wait_ms=0)["group"]
    expect(eventually(lambda: till.has_receipt(group), 20), f"no receipt, after {cluster.network.thin_bytes} bytes for one sale")


@mark.bug("strain-6")
def test_a_till_with_over_a_thousand_runs_goes_on_parking_after_it_reconnects() -> None:
    cluster, till = three_regions()
    cluster.kill(1, 2, 3)
    sell_in_runs(till, 1030)
    group = till.offline().online().sell("next", BEER, wait_ms=0)["group"]
    expect(eventually(lambda: till.has_receipt(group), 40), "the till gets no more receipts")
