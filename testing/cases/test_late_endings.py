"""Refunds that reach the servers after their day was archived."""

from pytest import mark

from cases.rig import CONTROL, ENTRY, FRIDAY, V34, Cluster, eventually, expect, sync
from cases.rig.processes import V35


def details(cluster: Cluster, kind: str) -> str:
    return " ".join(f"{alarm['subject']} {alarm['detail']}" for alarm in cluster.alarms() if alarm["kind"] == kind)


@mark.fixed("K20-lost")
def test_an_alarm_names_a_lost_sale_of_an_archived_day_and_no_sale_that_the_archive_has() -> None:
    cluster = Cluster()
    seller, desk = cluster.device("till"), cluster.device("supervisor")
    desk.ask("watch_orders", day="fri")
    kept = seller.sell("kept", ENTRY)["sale"]
    sync(seller, desk)
    backup = cluster.backup()
    lost = seller.sell("lost", ENTRY)["sale"]
    sync(seller, desk)
    for sale in (kept, lost):
        desk.offline().ask("refund", sale=sale)
    seller.close()
    desk.close()
    cluster.restore(backup)
    cluster.accept_losses(seller.name, desk.name)
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    desk.open().sync()
    expect(cluster.alarm_names(lost), "a refund has no sale, and no alarm tells")
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
        is_checked = eventually(lambda: lost in (said := details(cluster, "unchecked_sale")) and kept not in said, 30, 1)
        expect(is_checked, "the archive does not tell its own sale from the lost one")


@mark.fixed("K20-old")
def test_a_second_refund_is_found_on_a_day_that_an_earlier_release_archived() -> None:
    cluster = Cluster(binary=V34)
    early, late = cluster.device("supervisor", "early"), cluster.device("supervisor", "late")
    sale = early.sell(1, ENTRY)["sale"]
    late.ask("watch_orders", day="fri")
    sync(early, late)
    for desk in (late.offline(), early):
        desk.ask("refund", sale=sale)
    early.sync().close()
    late.close()
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.install(V35)
    cluster.restart()
    cluster.must("cluster", "finalize")
    cluster.update()
    late.binary = cluster.binary
    late.open().sync()
    expect(cluster.alarm_names(sale), "a ticket was paid back twice, and no alarm tells")
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    expect(eventually(lambda: sale in details(cluster, "ended_twice"), 30, 1), "the archive does not show the first refund")
