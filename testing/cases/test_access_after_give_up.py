"""Tokens and expiry, when a region is lost."""

import time

from cases.rig import BEER, CONTROL, Cluster, Device, Refused, eventually, expect, until
from pytest import mark

SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a")
FLAG = "--accept-selling-twice"


def three_regions(**hosts: list[int]) -> Cluster:
    return Cluster(is_proxied=True, tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc", **hosts)


def lose_the_region(cluster: Cluster) -> None:
    cluster.kill(1, 2, 3)
    cluster.network.split()
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))


@mark.fixed("badge-1")
def test_a_token_that_was_used_in_a_regions_last_moments_makes_no_second_device() -> None:
    cluster = three_regions(north=[1, 2, 4], east=[1, 2, 3])
    token = cluster.token("desk", "supervisor")
    if not CONTROL:
        cluster.network.split({1, 2, 3, "desk"}, SURVIVORS)
    desk = Device("desk", cluster.network.proxy("desk")).open("--token", token)
    desk.sell(1, BEER)
    assert desk.syncs()
    if CONTROL:
        cluster.backup()  # It waits until the other regions have the enrolment.
    desk.offline()
    lose_the_region(cluster)
    cluster.must(*GIVE_UP, FLAG)
    try:
        twin = Device("twin", cluster.network.proxy("twin")).open("--token", token)
    except Refused as refusal:
        assert "try again later" not in str(refusal), refusal
        return
    desk.online().syncs(40)

    def are_both_served() -> bool:
        return all(device.syncs(10) and not device.status("barred") for device in (desk, twin))

    def is_named() -> bool:
        # That alarm is raised with no second device too.
        return any(alarm["device"] == desk.id and alarm["kind"] != "lost_history" for alarm in cluster.alarms())

    expect(eventually(lambda: not are_both_served() or is_named(), 20, 2), "one token has made two supervisors, and nothing tells of it")


@mark.fixed("badge-1")
def test_a_token_that_has_enrolled_on_both_sides_of_a_force_raises_an_alarm() -> None:
    cluster = Cluster(is_proxied=True, tour=[3, 4, 5])
    token = cluster.token("desk", "supervisor")
    cluster.split({1, 2, "desk"}, {3, 4, 5, "twin"})
    desk = Device("desk", cluster.network.proxy("desk")).open("--token", token)
    assert desk.syncs()
    desk.offline()
    cluster.kill(1, 2)
    until(lambda: cluster.command("cluster", "force-seam", "north", FLAG).worked, 1)
    assert Device("twin", cluster.network.proxy("twin")).open("--token", token).syncs()
    cluster.network.split()
    desk.online()
    expect(cluster.alarm_names("its token has made two devices"), "one token has made two supervisors, and nothing tells of it")


@mark.bug("badge-3", race=True)
def test_an_expired_till_that_has_delivered_is_not_said_to_be_absent_from_the_roll_call() -> None:
    cluster = three_regions()
    till = cluster.device("till").offline()
    till.sell(1, BEER)
    cluster.must("cluster", "certificate-life", 3600 if CONTROL else 8)
    cluster.backup()  # It waits until the far host has the enrolment.
    time.sleep(9)
    lose_the_region(cluster)
    assert "Its scopes serve" in cluster.command(*GIVE_UP).said
    till.online()
    until(lambda: not till.status("unreceived_groups"))
    worked, said = cluster.command(*GIVE_UP)
    expect(worked or "expired" in said or "reinstate" in said, f"the till has delivered everything, and the operator reads: {said}")


@mark.fixed("mesa-2")
def test_an_acceptance_that_the_root_must_agree_works_during_a_recovery() -> None:
    cluster = three_regions()
    till, absent = cluster.device("till"), cluster.device("till", "absent")
    sale = till.offline().sell(1, BEER)
    cluster.must("cluster", "revoke", "north/till")
    till.online()
    until(lambda: till.has_receipt(sale["group"]))
    backup = cluster.backup()
    absent.kill()
    cluster.restore(backup)
    assert cluster.recovery()["stage"] == "open"
    expect(eventually(lambda: cluster.command("cluster", "accept", till.id).worked, 60, 1), "nothing can be accepted")
    cluster.recovery("--accept-losing-edits")
    expect(eventually(lambda: sale["sale"] in cluster.confirmed(), 30, 1), "the accepted sale is not in the books")
