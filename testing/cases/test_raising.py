"""No server runs below format 35: raising an old cluster, keeping old programs out, and what a backup can say of them."""

import itertools
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

from pytest import mark

from cases.rig import BEER, NEW, OLD, V34, V35, V36, Cluster, Device, eventually, expect, line, run, until

RAISE = ["--raise-format"]
RELEASES = mark.parametrize("release", [OLD, V34], ids=["33", "34"])
SALE_NUMBERS = itertools.count(100)


def put_on(cluster: Cluster, binary: str, *numbers: int) -> None:
    """Stops these servers. Their next start runs another binary."""
    cluster.kill(*numbers)
    for number in numbers or cluster.servers:
        cluster.servers[number].command[0] = binary


def raise_all(cluster: Cluster) -> None:
    put_on(cluster, NEW)
    cluster.binary = NEW
    cluster.start(flags=RAISE)
    cluster.wait_until_well()


def is_refused(cluster: Cluster, number: int) -> bool:
    ran = run(*cluster.servers[number].command)
    return not ran.worked and "--raise-format" in ran.said


def update(device: Device) -> Device:
    device.close().binary = NEW
    return device.open()


def sell_cap(till: Device, id: int) -> str:
    return str(till.sell(id, line("cap", admits=False))["sale"])


def waits_for_old_commands(cluster: Cluster) -> bool:
    return any(it["reason"] == "lost_change" and "0.2.0" in it["subject"] for it in cluster.recovery()["missing"])


@contextmanager
def selling(*tills: Device) -> Iterator[set[str]]:
    """The tills sell without a pause. At the end, the set has every sale that one confirmed."""
    sold: set[str] = set()
    stop = Event()

    def sell(till: Device) -> None:
        for number in SALE_NUMBERS:
            sold.add(till.sell(number, BEER)["sale"])
            if stop.wait(0.005):
                return

    with ThreadPoolExecutor() as pool:
        sellers = [pool.submit(sell, till) for till in tills]
        try:
            yield sold
        finally:
            stop.set()
        for seller in sellers:
            seller.result()


@mark.fixed("raising-1")
@RELEASES
@mark.parametrize("is_unfinalized", [False, True], ids=["direct", "unfinalized"])
def test_old_data_is_refused_untouched_and_then_raised_with_every_sale_and_right(release: str, is_unfinalized: bool) -> None:
    cluster = Cluster(binary=release)
    office, till = cluster.office(cap=10), cluster.device("member", "till")
    office.close()
    till.hold("cap", count=4)
    sold = {sell_cap(till, 1)}
    assert till.syncs()
    if is_unfinalized:
        put_on(cluster, V35)
        cluster.start()
        cluster.wait_until_well()
    earlier = cluster.servers[1].command[0]
    put_on(cluster, NEW, 1)
    expect(is_refused(cluster, 1), "a server took old data with no flag")
    cluster.servers[1].command[0] = earlier
    cluster.start(1)
    cluster.wait_until_well()

    with selling(till) as beers:
        until(lambda: len(beers) > 200)
        raise_all(cluster)
    sold |= beers | {sell_cap(till, 2)}
    expect({cluster.status(number)["formats"]["current"] for number in cluster.servers} == {35}, "the flag did not suffice")
    expect(not till.delivers(5), "an old app was served")
    cluster.restart()

    assert update(till).syncs()
    sold.add(sell_cap(till.offline(), 3))
    assert till.online().syncs()
    expect(cluster.confirmed() == sold, "the books lack a sale, or have one too many")
    newcomer = cluster.device("member", "newcomer")
    sell_cap(newcomer, 4)
    expect(cluster.alarms() == [], "an alarm was raised")


@mark.fixed("raising-2")
@RELEASES
def test_an_old_app_and_an_old_command_are_told_to_update(release: str) -> None:
    cluster = Cluster()
    ran = run(release, "device", "--data", "old", "--token", cluster.token("old", "till"))
    expect(not ran.worked and "release" in ran.said, f"it said {ran.said!r}")
    ran = run(release, "cluster", "show", "--cluster", cluster.folder)
    expect(not ran.worked, "an old command was served")


@mark.fixed("raising-3")
@RELEASES
def test_a_server_that_is_left_behind_or_comes_back_old_or_empty_loses_nothing(release: str) -> None:
    cluster = Cluster(binary=release)
    till, straggler = cluster.device("member", "till"), cluster.device("member", "straggler")
    with selling(till, straggler) as sold:
        until(lambda: len(sold) > 200)
        cluster.kill()
    shutil.copytree(cluster.servers[1].data, "old-disk")
    cluster.binary = NEW
    for number in 1, 2:
        cluster.servers[number].command[0] = NEW
    cluster.start(3)
    for _ in range(3):  # Each is killed at some point of its raise.
        cluster.start(1, 2, flags=RAISE)
        until(lambda: cluster.status(1), 0.01)
        cluster.kill(1, 2)
    cluster.start(1, 2, flags=RAISE)
    update(till)

    with selling(straggler) as unsent:
        sold.add(till.sell("after", BEER)["sale"])
        assert till.delivers()
        expect(cluster.status(3).get("formats", {}).get("current") != 35 and not straggler.delivers(5), "the old server took part")
    put_on(cluster, NEW, 3)
    cluster.start(3, flags=RAISE)
    cluster.wait_until_well()
    assert update(straggler).syncs()

    cluster.kill(1)
    shutil.rmtree(cluster.servers[1].data)
    shutil.copytree("old-disk", cluster.servers[1].data)
    expect(is_refused(cluster, 1), "a server took an old disk with no flag")
    cluster.start(1, flags=RAISE)
    cluster.wait_until_well()
    cluster.empty_disk(2)
    cluster.wait_until_well()
    expect(cluster.confirmed() == sold | unsent, "the books lack a sale, or have one too many")


@mark.fixed("raising-4")
def test_a_command_refuses_a_cluster_that_an_earlier_build_runs_below_format_35() -> None:
    cluster = Cluster(binary=V34)
    put_on(cluster, V35)
    cluster.start()
    cluster.wait_until_well()
    cluster.binary = NEW
    ran = cluster.command("cluster", "show")
    expect(not ran.worked and "release" in ran.said, f"it said {ran.said!r}")


@mark.fixed("raising-5")
@mark.parametrize("release", [V35, V36], ids=["35", "36"])
def test_a_cluster_is_upgraded_and_rolled_back_while_it_sells(release: str) -> None:
    cluster = Cluster(binary=release)
    tills = cluster.device("till", "earlier"), cluster.device("till", "later", binary=NEW)
    with selling(*tills) as sold:
        for binary, number in itertools.product([NEW, release, NEW], cluster.servers):
            put_on(cluster, binary, number)
            cluster.start(number)
            cluster.wait_until_well()
    assert all(till.syncs() for till in tills)
    expect(cluster.confirmed() == sold, "the books lack a sale, or have one too many")
    expect(cluster.alarms() == [], "an alarm was raised")


@mark.fixed("raising-6")
@mark.parametrize("upgraded", [2, 3])
def test_a_backup_needs_the_flag_and_excuses_no_revoked_till_while_one_server_takes_old_commands(upgraded: int) -> None:
    cluster = Cluster(binary=V35)
    till = cluster.device("till").close()
    cluster.must("cluster", "revoke", till.id)
    for number in range(1, upgraded + 1):
        put_on(cluster, NEW, number)
        cluster.start(number)
        cluster.wait_until_well()
    cluster.binary = NEW
    cluster.restore(cluster.backup())
    if upgraded == 3:
        expect(eventually(lambda: not cluster.recovery()["missing"], 30), "the recovery waits although no server took old commands")
        return
    expect(waits_for_old_commands(cluster), "the recovery does not wait for the operator")
    expect(any(it["subject"] == "till" for it in cluster.recovery()["missing"]), "the revoked till is excused")
    cluster.restore(cluster.backup())
    expect(waits_for_old_commands(cluster), "a backup during the recovery has lost that")


@mark.fixed("raising-7")
@mark.parametrize("release", [NEW, V34], ids=["founded", "raised"])
def test_the_first_backup_after_founding_raising_or_restoring_needs_no_flag(release: str) -> None:
    cluster = Cluster(binary=release)
    if release != NEW:
        raise_all(cluster)
    for _ in range(3):
        cluster.restore(cluster.backup())
        expect(not cluster.recovery()["missing"], "the recovery waits although no server took old commands")


@mark.fixed("raising-8")
def test_a_cluster_of_an_earlier_release_is_backed_up_during_its_recovery() -> None:
    cluster = Cluster(binary=V34)
    backup, cluster.binary = cluster.backup(), NEW
    cluster.restore(backup)
    assert waits_for_old_commands(cluster)
    expect(cluster.command("backup", "during.backup").worked, "the backup failed")
