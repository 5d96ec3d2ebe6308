"""What ends a doubt about stock too soon, which accepts a recovery's flag repeats, and what a forced seam calls sold out."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result, seat, until
from cases.rig.disks import noise
from cases.test_minutes import ARENA, copy_disks, put_disks_back


@mark.fixed("retake-1")
def test_stock_stays_in_doubt_when_the_member_that_is_away_is_replaced():
    """`cluster recovery` says to start or replace it. The control starts it."""
    cluster = Cluster(spares=[4])
    cluster.office(arena=ARENA).close()
    till, away, other = cluster.device("till"), cluster.device("till", "away"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    for device, label in (away, "14B"), (till, "14C"):
        device.sync().sell(1, seat(label))
        device.sync().close()
    put_disks_back(cluster)
    cluster.kill(4)
    till.open()
    until(lambda: cluster.recovery()["unheard"] == ["till"], 1)
    assert result(other.open().sync().offer(2, seat("14B"))) == "none_now"
    if CONTROL:
        cluster.start(4)
    else:
        cluster.must("cluster", "replace", 4)
    until(till.is_withheld)
    sold = eventually(lambda: result(other.offer(2, seat("14B"))) == "confirmed", 10, 1)
    expect(not sold, f"with no flag, 14B is sold twice while its first till is away: {cluster.recovery()}")


def quarantine_a_sale(cluster, home="north"):
    """Its till is revoked, and never calls again."""
    till, desk = cluster.device("till", home=home).offline(), cluster.device("supervisor", home=home)
    sale = till.sell(1, BEER)["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.device("member", home=home).sync().close()  # Every host now knows.
    till.online()
    until(lambda: "1 groups" in cluster.must("cluster", "quarantine"), 1)
    return till.close(), desk, sale


@mark.fixed("retake-2")
def test_a_recoverys_flag_repeats_no_accept_that_was_undone_by_going_back():
    """The control takes a new backup after going back, and restores that."""
    cluster = Cluster.at_format_35()
    till, desk, sale = quarantine_a_sale(cluster)
    backup = cluster.backup()
    cluster.must("cluster", "accept", till.id)
    until(lambda: desk.sync().order(sale))
    cluster.go_back(backup)
    assert not desk.sync().order(sale)
    cluster.restore(cluster.backup() if CONTROL else backup)
    cluster.recovery("--accept-losing-edits")
    expect(not eventually(lambda: desk.sync().order(sale), 3), "a revoked till's sale is merged, although its accept had been undone")


@mark.fixed("retake-3")
def test_an_accept_is_repeated_although_its_site_was_down_at_the_flag():
    """The flag is given again once the site is back. In the control the site stays up."""
    cluster = Cluster(south=[4, 5, 6])
    till, desk, sale = quarantine_a_sale(cluster, "south")
    backup = cluster.backup()
    cluster.must("cluster", "accept", till.id)
    until(lambda: desk.sync().order(sale))
    desk.ask("refund", sale=sale)
    desk.sync()
    cluster.restore(backup)
    until(lambda: "supervisor" not in [it["subject"] for it in cluster.recovery()["missing"]], 1)
    if not CONTROL:
        cluster.kill(4, 5, 6)
        time.sleep(7)  # The others give them up.
        cluster.command("cluster", "recovery", "--accept-losing-edits")
        cluster.start(4, 5, 6)
        cluster.wait_until_well()
    cluster.recovery("--accept-losing-edits")
    expect("broken" not in desk.sync().books()[sale]["order"], "a refund shows without its sale, which the backup has")


@mark.fixed("retake-4")
def test_grants_wait_until_the_leader_has_a_missed_cut_that_has_turned_up():
    expect_a_found_cut_to_count(is_early=False)


@mark.fixed("retake-4-early")
def test_a_missed_cut_counts_although_it_turns_up_just_after_it_was_noted():
    expect_a_found_cut_to_count(is_early=not CONTROL)


def expect_a_found_cut_to_count(is_early):
    """Server 4 brings a megabyte of history back. The link to the leader is slow, except in the control."""
    cluster = Cluster(is_proxied=True, spares=[4])
    cluster.office(arena=ARENA, cap=100).close()
    till, other, writer = cluster.device("till"), cluster.device("till", "other").sync().close(), cluster.device("member")
    copy_disks(cluster)
    for number in range(300):
        writer.put(f"k{number}", noise(4000))
    writer.sync().close()
    till.sync().sell(1, seat("14C"))
    till.sync().close()
    time.sleep(2)  # Server 4 gets the last batches.
    cluster.kill()
    for number in 1, 2, 3:
        shutil.rmtree(data := cluster.servers[number].data)
        shutil.move(f"{data}.old", data)
    cluster.start(1, 2, 3)
    until(lambda: cluster.serves(1, 2, 3))
    till.open()
    until(lambda: cluster.recovery()["unheard"] == ["till"], 1)
    leader = until(lambda: cluster.leaders(1, 2, 3).get("north"))
    cluster.network.allow(lambda caller, server: caller != "other" or server == leader % 3 + 1)
    other.open().sync()
    if is_early:
        assert result(other.offer(0, seat("A1", "no-such-item"))) == "none_now"
    assert result(other.offer(1, line("cap"))) == "none_now"
    if not CONTROL:
        cluster.network.throttle(lambda _, receiver: receiver == leader, 400_000)
    cluster.start(4)
    until(lambda: result(other.offer(1, line("cap"), wait_ms=300)) == "confirmed", 0.01)
    answer = other.offer(2, seat("14C"), wait_ms=5000)
    expect(result(answer) != "confirmed", "with no flag, 14C is sold twice, although the till's own host has its first sale")
