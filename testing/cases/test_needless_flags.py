"""Recoveries that need an operator's flag, although nothing is missing."""

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V35, Cluster, expect, until
from cases.test_meetings_of_currencies import EUROS, POUNDS
from cases.test_payments import till_of
from cases.test_regions import three_regions


def expect_no_flag(cluster: Cluster, subject: str, reason: str) -> None:
    """Waits until the recovery has ended, or has found that one fault. Neither depends on how long it takes."""
    def is_blamed() -> bool:
        return any(subject in it["subject"] and it["reason"] == reason for it in cluster.recovery()["missing"])

    until(lambda: cluster.recovery()["stage"] == "whole" or is_blamed(), 0.5)
    expect(cluster.recovery()["stage"] == "whole", f"the recovery waits for {cluster.recovery()['missing']}")


@mark.bug("flag-for-a-killed-request", race=True)
def test_a_recovery_needs_no_flag_for_an_item_that_was_created_at_the_second_try() -> None:
    """The first request is stuck on its link when its device is killed. The case passes if it had not been sent yet."""
    cluster = Cluster(is_proxied=True)
    office = cluster.office().sync()
    if not CONTROL:
        cluster.network.throttle(lambda sender, _: sender == "office", 1)
        office.send("create_items", scope="north", items=[{"item": "shirt", "count": 10}])
        until(lambda: cluster.network.thin_bytes)
    office.kill()
    cluster.network.throttle(lambda *_: False, 1)
    office.open().create("shirt", 10)
    cluster.restore(cluster.backup())
    expect_no_flag(cluster, "office", "lost_stock")


@mark.fixed("flag-for-a-second-currency")
def test_a_recovery_needs_no_flag_for_an_old_till_that_has_delivered_all() -> None:
    cluster = Cluster.for_apps_of_35(south=[1, 2, 3])
    cluster.load(POUNDS).must()
    old = till_of(cluster, "till", "old", binary=V35)
    old.sell(1, {"item": "beer"})
    old.sync().close()
    cluster.update()
    cluster.load(EUROS).must()
    cluster.restore(cluster.backup())
    old.binary = NEW if CONTROL else V35
    old.open()
    if not CONTROL:
        [reason] = until(lambda: [it["reason"] for it in cluster.recovery()["missing"] if it["reason"] != "absent"], 0.5)
        expect(reason == "old_library", f"a till that only needs an update is named as {reason}")
        old.update()
    expect_no_flag(cluster, "old", "barred")


@mark.bug("flag-after-a-short-backup")
def test_a_recovery_from_a_short_backup_needs_no_flag_for_a_till_that_was_revoked_before_it() -> None:
    cluster, till = three_regions()
    cluster.must("cluster", "revoke", cluster.device("till", "retired").close().id)
    cluster.backup()  # It waits until the far hosts have the revocation.
    if not CONTROL:
        cluster.kill(1, 2, 3)
    until(lambda: cluster.command("backup", "fri.backup").worked, 1)
    cluster.restore("fri.backup")
    till.sell(1, BEER)
    assert till.delivers(180)
    expect_no_flag(cluster, "retired", "absent")
