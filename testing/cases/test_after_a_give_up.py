"""What a give-up leaves for operators who acted before it, or have not heard of it."""

import shutil
import time
from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, Device, Refused, eventually, expect, until
from cases.rig.regions import FLAG, GIVE_UP, REGION_A, SURVIVORS, lose_region, three_regions, within
from pytest import mark


@mark.bug("ford-1")
def test_a_give_up_after_one_of_its_servers_was_shut_out_stops_no_other_site() -> None:
    cluster, till = three_regions(north=[1, 4, 5], tour=[6, 7, 8], spares=[2, 3])
    west = cluster.device("member", "west", "west")
    cluster.network.split({*REGION_A, "till"}, SURVIVORS)
    till.sell(1, BEER)
    assert till.syncs()
    till.offline()
    lose_region(cluster)
    time.sleep(5)  # The region's silence is noticed.
    assert "seamline cluster shut-out 1" in within(60, cluster, "cluster", "replace", 1).said
    if not CONTROL:
        cluster.command("cluster", "shut-out", 1)  # To refuse this is a fix too.
    assert "is given up" in within(90, cluster, *GIVE_UP).said
    till.online()
    has_stopped = eventually(lambda: west.put("tick") and not west.syncs(40), 30, 1)
    expect(not has_stopped, f"another site is shown nothing more, since history is `{cluster.recovery().get('history')}`")


def used_from_a_folder_that_missed_a_give_up() -> Cluster:
    cluster = Cluster(tour=[1, 2, 4], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    other = shutil.copytree(cluster.folder, Path("other").resolve())
    cluster.kill(*REGION_A)
    until(lambda: cluster.command("cluster", "force-seam", "tour", FLAG).worked, 1)
    cluster.must(*GIVE_UP)
    if not CONTROL:
        cluster.folder = other
    return cluster


@mark.fixed("ford-2")
def test_an_operator_who_has_not_heard_of_a_give_up_can_import() -> None:
    cluster = used_from_a_folder_that_missed_a_give_up()
    expect(*cluster.load("scope,item,seats,price\nsouth,encore,A1 A2,45.00\n"))


@mark.bug("ford-2-token")
def test_an_operator_who_has_not_heard_of_a_give_up_can_make_a_token() -> None:
    token = used_from_a_folder_that_missed_a_give_up().token("desk", "member", "tour")
    try:
        Device("desk").open("--token", token)
    except Refused as refusal:
        assert "expired" in str(refusal), refusal
        expect(False, str(refusal))


@mark.fixed("ford-4")
def test_a_give_up_succeeds_once_its_tills_have_called_although_a_new_server_has_the_regions_name() -> None:
    cluster, till = three_regions()
    till.offline()
    lose_region(cluster)
    assert "has not called" in cluster.command(*GIVE_UP).said
    cluster.must("cluster", "add-server", 10, "--address", cluster.address(10), "--region", "d" if CONTROL else "a", "--no-wait")
    cluster.add(10)
    until(lambda: cluster.serves(10))
    assert till.online().syncs()
    until(lambda: all(alarm["kind"] != "recovering" for alarm in cluster.alarms()), 1)
    expect(*within(100, cluster, *GIVE_UP))


@mark.fixed("ford-4")
def test_a_region_is_given_up_again_when_its_new_server_has_just_died() -> None:
    cluster, _ = three_regions()
    lose_region(cluster)
    cluster.must(*GIVE_UP)
    cluster.must("cluster", "add-server", 10, "--address", cluster.address(10), "--region", "a", "--no-wait")
    cluster.add(10)
    until(lambda: cluster.serves(10))
    cluster.kill(10)
    # If it died before it had said what it hosts, the roll has the revoked office too.
    said = until(lambda: (outcome := within(100, cluster, *GIVE_UP, "--accept-selling-twice")).worked and outcome.said, 1)
    expect("stay members" not in said, said)
    assert cluster.address(10) not in (cluster.folder / "cluster.toml").read_text()
