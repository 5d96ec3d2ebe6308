"""A region is down for long, and its tills are restarted meanwhile."""

import time

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, line, result, until
from cases.rig.disks import noise, small_disk
from cases.rig.regions import REGION_A, nine_servers
from pytest import mark

SURVIVORS = range(4, 10)


def three_regions() -> tuple[Cluster, Device]:
    cluster = Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    return cluster, cluster.device("till", "seller")


def all_parked(till: Device) -> None:
    until(lambda: not till.status("unreceived_groups"), 0.2)


def sell_in_runs(till: Device, count: int) -> None:
    """Each sale is made in a run of its own, except in the control. All get their receipts from the far host."""
    for id in range(count):
        till.sell(f"run-{id}", BEER, wait_ms=0)
        if not CONTROL:
            till.close().open()
    all_parked(till)


@mark.bug("strain-1", race=True)
def test_other_sites_pause_only_for_a_lost_regions_last_moments_although_its_till_has_restarted() -> None:
    cluster, till = three_regions()
    office = cluster.device("operator", "office").close()
    cluster.network.split({1, 2, 3, till.name}, SURVIVORS)
    last = till.sell("last", BEER)["sale"]
    assert till.syncs()
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))
    till.sell("parked", BEER, wait_ms=0)
    all_parked(till)
    sell_in_runs(till, 200)

    def is_till_heard() -> bool:
        said = cluster.command("cluster", "give-up-region", "a").said
        return "still waited for" in said and "seller" not in said

    until(is_till_heard)
    till.kill()
    # Each run takes a round trip between the hosts, so the first answer after the pause tells how many that lasted for.
    cluster.network.delay_s.update(dict.fromkeys(SURVIVORS, 0.05))
    office.open()
    books = until(lambda: found if last in (found := office.books()) else {})
    expect(len(books) < 200, f"the last moments had one sale, and every site has paused for {len(books)}")


@mark.fixed("strain-5")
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

    def batches() -> int:
        return sum(cluster.status(host)["counters"]["sealed_batches"] for host in (1, 2, 3))

    earlier_batches = batches()
    until(lambda: result(south.offer(1, line("lawn"))) == "sold_out", 0.5)
    until(lambda: cluster.command("export", "north", "--orders", "orders.jsonl").worked)
    waits = batches() - earlier_batches
    expect(waits < 300, f"after the till has synced, `sold_out` and exports wait for {waits} batches, one after another")


@mark.fixed("strain-4")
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
    until(lambda: till.has_receipt(group) or cluster.network.thin_bytes > 200_000)
    expect(till.has_receipt(group), f"no receipt, after {cluster.network.thin_bytes} bytes for one sale")


@mark.fixed("strain-6")
def test_a_till_with_over_a_thousand_runs_goes_on_parking_after_it_reconnects() -> None:
    cluster, till = three_regions()
    cluster.kill(1, 2, 3)
    sell_in_runs(till, 1030)
    group = till.offline().online().sell("next", BEER, wait_ms=0)["group"]
    expect(eventually(lambda: till.has_receipt(group), 40), "the till gets no more receipts")


@mark.fixed("reader-1")
@mark.needs("namespaces")
def test_a_till_that_once_parked_delivers_the_sales_that_have_filled_its_disk() -> None:
    """In the control it parks nothing. Nobody but the till writes to its disk."""
    cluster = nine_servers()
    till = cluster.device("till", disk=small_disk(8))
    time.sleep(3)
    if CONTROL:
        till.offline()
    cluster.kill(*REGION_A)
    till.sell("first", BEER, wait_ms=0)
    if not CONTROL:
        all_parked(till)
    till.offline()
    sold = 0
    terms = {"lines": [BEER], "wait_ms": 0}
    while "error" not in till.answer(till.send("sell", sale=f"north/fri/main/{sold}", customer={"name": noise(3000)}, **terms), 10):
        sold += 1
    till.kill()
    cluster.start(*REGION_A)
    cluster.wait_until_well()
    till.open()
    expect(eventually(lambda: len(cluster.confirmed()) > sold, 180, 2), f"its hosts are back, and lack some of its {sold + 1} sales")
