"""A region is lost, and is given up."""

import time

from cases.rig import CONTROL, Device, eventually, expect, result, seat, until
from cases.rig.regions import FLAG, GIVE_UP, REGION_A, SURVIVORS, fall_behind, lose_region, move_north, three_regions, within
from pytest import mark


def refund_a_sale_whose_till_stays_away(till: Device, desk: Device) -> None:
    sale = till.sell(1, seat("14C"))["sale"]
    assert till.syncs() and desk.syncs()
    till.offline()
    desk.ask("refund", sale=sale)
    assert desk.syncs()


def broken_sales(reader: Device) -> list[str]:
    books = reader.ask("audit", site="north", day="fri", detached=True, timeout_ms=60_000)["sales"]
    return [it["sale"] for it in books if "broken" in it["order"]]


@mark.fixed("far-1")
def test_a_seat_that_is_created_again_during_the_roll_call_is_not_sold_twice() -> None:
    cluster, till = three_regions()
    office = cluster.device("operator", "office")
    cluster.network.split({*REGION_A, "till", "office"}, SURVIVORS)
    office.create("encore", ["A1", "A2"])
    first = till.sync().sell(1, seat("A1", "encore"))
    till.sync().offline()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    if CONTROL:
        assert till.online().syncs()
    cluster.load("scope,item,seats,price\nnorth,encore,A1 A2,45.00\n")  # This may be refused for now.
    second = cluster.device("till", "other").offer(2, seat("A1", "encore"), wait_ms=5000)
    assert till.online().syncs()
    cluster.must(*GIVE_UP)
    assert first["sale"] in cluster.confirmed()
    expect(result(second) != "confirmed", "seat A1 has two buyers, although no flag was given and nothing was released")


@mark.fixed("far-6")
def test_the_roll_call_waits_for_a_till_that_was_reinstated_while_a_server_was_down() -> None:
    cluster, till = three_regions()
    desk, south = cluster.device("supervisor", "desk"), cluster.device("operator", "south", "south")
    cluster.must("cluster", "revoke", "north/till")
    time.sleep(3)  # Each server writes down whom it knows to be revoked.
    if not CONTROL:
        cluster.kill(3)
    until(lambda: cluster.command("cluster", "reinstate", "north/till").worked, 1)
    assert till.syncs()
    time.sleep(3)
    cluster.network.split({*REGION_A, "till", "desk"}, SURVIVORS)
    refund_a_sale_whose_till_stays_away(till, desk)
    lose_region(cluster, *(REGION_A if CONTROL else (1, 2)))
    assert "Its scopes serve" in cluster.command(*GIVE_UP).said
    expect(not broken_sales(south), "with no flag, another site is shown a refund without its sale")


@mark.fixed("far-4")
def test_a_seam_is_forced_although_its_last_handover_was_lost_with_its_region() -> None:
    region = (*REGION_A, 10)
    cluster, till = three_regions(tour=[6, 7, 8], spares=[10], regions="aaabbbccca")
    fall_behind(cluster, region, not CONTROL)
    move_north(cluster, 1, 2, 10)
    lose_region(cluster, *region)
    until(lambda: "is given up" in within(15, cluster, *GIVE_UP).said, 1)
    expect(eventually(lambda: "north" in cluster.leaders(*SURVIVORS), 60, 1), "a minute after the give-up, north's seam has no leader")
    assert till.syncs()


@mark.fixed("far-5")
def test_the_roll_call_waits_for_the_tills_of_a_site_that_had_just_left_the_region() -> None:
    cluster, till = three_regions(tour=[6, 7, 8])
    desk, south = cluster.device("supervisor", "desk"), cluster.device("operator", "south", "south")
    fall_behind(cluster, REGION_A, True)
    refund_a_sale_whose_till_stays_away(till, desk)
    if not CONTROL:
        move_north(cluster, 4, 5, 6)
    lose_region(cluster)
    until(lambda: "is given up" in within(50, cluster, *GIVE_UP).said, 1)
    desk.syncs(1 if CONTROL else 75)
    expect(not broken_sales(south), "with no flag, another site is shown a refund without its sale")
    expect(eventually(lambda: "north" in cluster.leaders(*SURVIVORS), 60, 1), "north's seam has no leader")


@mark.fixed("far-12")
def test_the_roll_call_takes_its_flag_after_a_new_server_has_joined_under_the_regions_name() -> None:
    cluster, till = three_regions()
    till.offline()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    words = ("cluster", "add-server", 10, "--address", cluster.address(10), "--region", "d" if CONTROL else "a", "--no-wait")
    if cluster.command(*words).worked:
        cluster.add(10)
        until(lambda: cluster.serves(10))
    expect(*within(100, cluster, *GIVE_UP, FLAG))
