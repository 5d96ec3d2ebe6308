"""Whoever or whatever a roll call could overlook, so that a refund shows without its sale."""

import re
import time

from cases.rig import BEER, CONTROL, ENTRY, Device, eventually, expect, seat, until
from cases.rig.regions import GIVE_UP, REGION_A, SURVIVORS, lose_region, three_regions, within
from pytest import mark


def broken_sales(reader: Device, site: str = "north") -> list[str]:
    books = reader.ask("audit", site=site, day="fri", detached=True, timeout_ms=60_000)["sales"]
    return [it["sale"] for it in books if "broken" in it["order"]]


@mark.fixed("mesa-1")
def test_a_shut_out_during_the_roll_call_shows_no_refund_without_its_sale() -> None:
    cluster, till = three_regions()
    desk, south = cluster.device("supervisor", "desk"), cluster.device("operator", "south", "south")
    till.sell(0, seat("14D"))
    till.sync()
    time.sleep(3)  # All of that leaves the region.
    cluster.network.split({*REGION_A, "till", "desk"}, SURVIVORS)
    sale = till.sell(1, seat("14C"))["sale"]
    assert till.syncs() and desk.syncs()
    till.offline()
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    for number in () if CONTROL else REGION_A:
        cluster.command("cluster", "shut-out", number)  # As the command has just advised. This may be refused for now.
    assert till.online().delivers()
    eventually(lambda: cluster.command(*GIVE_UP).worked, 60)
    expect(not broken_sales(south), "a refund shows without its sale, although its till has delivered and no flag was given")


@mark.fixed("mesa-2")
def test_a_sale_that_was_accepted_in_the_last_moments_shows_before_its_refund() -> None:
    cluster, till = three_regions()
    desk, south = cluster.device("supervisor", "desk"), cluster.device("operator", "south", "south")
    till.hold("arena", seats=["14C"])
    sale = till.offline().sell(1, seat("14C"))
    cluster.must("cluster", "revoke", "north/till")
    till.online()
    until(lambda: till.has_receipt(sale["group"]))
    till.close()
    if CONTROL:
        cluster.must("cluster", "accept", till.id)
    time.sleep(3)  # All of that leaves the region.
    cluster.network.split({*REGION_A, "desk", "on-site"}, SURVIVORS)
    said = "" if CONTROL else cluster.command("cluster", "accept", till.id, *cluster.network.proxy("on-site")).said
    if "must hear of this first" in said:
        expect(not desk.sync().order(sale["sale"]), "a sale shows, although its acceptance was refused")
    else:
        until(lambda: desk.order(sale["sale"]))
        desk.ask("refund", sale=sale["sale"])
        assert desk.syncs()
    lose_region(cluster)
    cluster.command(*GIVE_UP)
    expect(not broken_sales(south), "a refund shows without its sale, although no device was listed and no flag was given")


@mark.fixed("mesa-3")
def test_two_devices_that_enrolled_in_the_last_moments_show_no_refund_without_its_sale() -> None:
    cluster, first = three_regions()
    south = cluster.device("operator", "south", "south")
    first.offline()
    side = {*REGION_A, "late-till", "late-desk"}
    if not CONTROL:
        cluster.network.split(side, SURVIVORS)
    till, desk = cluster.device("till", "late-till"), cluster.device("supervisor", "late-desk")
    time.sleep(3)
    cluster.network.split(side, SURVIVORS)
    sale = till.sell(1, seat("14C"))["sale"]
    assert till.syncs() and desk.syncs()
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    till.offline()
    desk.offline()
    lose_region(cluster)
    first.online()
    cluster.command(*GIVE_UP)
    desk.online()
    expect(not eventually(lambda: broken_sales(south), 60, 1), "a refund shows without its sale, although no flag was given")


@mark.fixed("mesa-7")
def test_the_roll_call_waits_for_an_office_that_is_named_importer() -> None:
    cluster, _ = three_regions()
    name = "loader" if CONTROL else "importer"
    if not cluster.command("token", "--home", "west", "--name", name, "--role", "operator").worked:
        return  # To refuse the name is a fix too.
    office, desk = cluster.device("operator", name), cluster.device("supervisor", "desk")
    south = cluster.device("operator", "south", "south")
    time.sleep(3)  # Their enrolments leave the region.
    cluster.network.split({*REGION_A, name, "desk"}, SURVIVORS)
    sale = office.sell(1, seat("14C"))["sale"]
    assert office.syncs() and desk.syncs()
    office.offline()
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    lose_region(cluster)
    cluster.command(*GIVE_UP)
    expect(not broken_sales(south), "a refund shows without its sale, although no device was listed and no flag was given")


@mark.fixed("mesa-8")
def test_the_roll_call_waits_for_a_site_whose_lost_host_was_replaced_by_itself() -> None:
    cluster, _ = three_regions(south=[1, 4, 5])
    till, desk = cluster.device("till", "south-till", "south"), cluster.device("supervisor", "desk", "south")
    west = cluster.device("operator", "west", "west")
    if not CONTROL:
        cluster.must("cluster", "replace-after", 5)  # In place of an outage of ten minutes.
    time.sleep(3)  # All of that leaves the region.
    cluster.network.split({*REGION_A, "south-till", "desk"}, SURVIVORS)
    sale = till.sell(1, ENTRY)["sale"]
    assert till.syncs() and desk.syncs()
    till.offline()
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    lose_region(cluster)
    if not CONTROL:
        until(lambda: re.search(r"^south +[4-9,]+ +voters [4-9,]+ led", cluster.command("cluster", "show").said, re.MULTILINE), 1)
    cluster.command(*GIVE_UP)
    is_broken = eventually(lambda: broken_sales(west, "south"), 60, 1)
    expect(not is_broken, "a refund shows without its sale, although no device was listed and no flag was given")


@mark.fixed("mesa-3")
def test_the_roll_call_waits_for_a_device_that_has_parked_and_enrolled_in_the_last_moments() -> None:
    cluster, _ = three_regions()
    south = cluster.device("operator", "south", "south")
    side = {*REGION_A, "desk"}
    if not CONTROL:
        cluster.network.split(side, SURVIVORS)
    desk = cluster.device("supervisor", "desk")
    time.sleep(3)
    cluster.network.split(side, SURVIVORS)
    sale = desk.sell(1, seat("14C"))["sale"]
    desk.ask("watch_orders", day="fri")
    assert desk.syncs()
    lose_region(cluster)
    refund = desk.ask("refund", sale=sale)
    until(lambda: desk.has_receipt(refund["group"]))
    desk.offline()
    cluster.command(*GIVE_UP)
    expect(not eventually(lambda: broken_sales(south), 30, 1), "a refund shows without its sale, although no flag was given")


@mark.fixed("mesa-9")
def test_a_give_up_after_one_of_its_servers_was_replaced_stops_no_other_site() -> None:
    cluster, till = three_regions(north=[1, 4, 5], tour=[6, 7, 8], spares=[2, 3])
    west = cluster.device("member", "west", "west")
    cluster.network.split({*REGION_A, "till"}, SURVIVORS)
    till.sell(1, BEER)
    assert till.syncs()
    lose_region(cluster)
    time.sleep(5)  # The region's silence is noticed.
    if not CONTROL:
        assert "STILL TAKEN FOR A PEER" in within(60, cluster, "cluster", "replace", 1).said
    assert "is given up" in within(90, cluster, *GIVE_UP).said
    has_stopped = eventually(lambda: west.put("tick") and not west.syncs(40), 60, 1)
    expect(not has_stopped, f"another site is shown nothing more, since history is `{cluster.recovery().get('history')}`")
