"""Stock and sales while a lost region's tills are waited for, and while their last moments are merged."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from cases.rig import BEER, CONTROL, Device, expect, until
from cases.rig.regions import GIVE_UP, REGION_A, SURVIVORS, lose_region, three_regions
from pytest import mark

CATALOG = "scope,item,seats,price\nnorth,encore,A1 A2,45.00\n"


@mark.fixed("far-1")
def test_only_a_lost_seam_refuses_changes_to_stock_and_only_during_the_roll_call() -> None:
    cluster, till = three_regions()
    office, south = cluster.device("operator", "office"), cluster.device("operator", "south", "south")
    office.create("lawn", 10)
    south.create("lawn", 10, "south")
    delivery = {"items": [{"item": "lawn", "count": 5}]}
    office.ask("add_stock", scope="north", key="monday", **delivery)
    cluster.backup()  # It waits until the far host has all that.
    till.offline()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    assert office.syncs()

    refusal = office.attempt("add_stock", scope="north", key="tuesday", **delivery)
    expect("give-up-region a" in str(refusal), f"a lost seam's answer during the roll call is {refusal}")
    worked, said = cluster.load(CATALOG)
    expect(not worked and "Repeat" in said, f"an import during the roll call says: {said}")
    office.ask("add_stock", scope="north", key="monday", **delivery)
    south.ask("add_stock", scope="south", key="tuesday", **delivery)

    assert till.online().syncs()
    cluster.must(*GIVE_UP)
    office.ask("add_stock", scope="north", key="tuesday", **delivery)
    cluster.load(CATALOG).must()


@mark.fixed("parked-sale-unlisted")
def test_a_sale_that_is_parked_during_the_pause_outlives_its_till() -> None:
    """Each till sells again at about the time that its first sale is done with, at the host that merges. Slow links widen that moment."""
    cluster, latecomer = three_regions()
    busy, south = cluster.device("till", "busy"), cluster.device("member", "south", "south")
    tills = [cluster.device("till", f"till-{number}") for number in range(20)]
    cluster.backup()  # It waits until the far host has every enrolment.
    latecomer.offline()
    cluster.network.split({*REGION_A, "busy", *(till.name for till in tills)}, SURVIVORS)
    busy.sell_beers(range(6000))
    for number, till in enumerate(tills):
        till.sell(f"lost-{number}", BEER)
    assert busy.syncs() and all(till.syncs() for till in tills)
    lose_region(cluster)
    until(lambda: "is given up" in cluster.command(*GIVE_UP).said)
    cluster.network.allow(lambda caller, server: server == 4 or not str(caller).startswith("till-"))
    until(lambda: cluster.command(*GIVE_UP).said.count("north/") == 1)
    cluster.network.delay_s = dict.fromkeys(SURVIVORS, 0 if CONTROL else 0.05)

    def sell_twice_and_die(till: Device) -> str:
        for turn in ("first", "second"):
            sale = till.sell(f"{turn}-{till.name}", BEER)
            until(lambda: till.has_receipt(sale["group"]), 0.005)  # noqa: B023
            time.sleep(random.uniform(0, 1) if turn == "first" else 0)
        till.kill()
        return str(sale["sale"])

    latecomer.online()
    until(lambda: not south.status("server") or south.is_withheld(), 0.02)
    with ThreadPoolExecutor(len(tills)) as pool:
        received = set(pool.map(sell_twice_and_die, tills))
    cluster.network.delay_s = {}
    cluster.must(*GIVE_UP)
    assert busy.syncs()
    lost = received - cluster.confirmed()
    expect(not lost, f"these sales had receipts, and are gone: {sorted(lost)}")
