"""What devices keep for a restore, and what erasures do to that."""

import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, V35, Cluster, eventually, expect, run, sync, until
from cases.rig.disks import files_with, noise


def move(cluster, till, name="moved"):
    run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token(name, "till", "south")).must()
    till.open().sync()


def back_up_and_let_devices_hear(cluster):
    """It leaves the time in which a device of an earlier release would hear of the backup."""
    time.sleep(3)
    cluster.backup()
    time.sleep(15)


@mark.fixed("former-1")
@mark.parametrize("is_revoked", [False, True], ids=["kept", "revoked"])
def test_an_older_backup_gets_back_what_a_till_sold_before_its_move(is_revoked):
    cluster = Cluster(south=[1, 2, 3])
    till, older = cluster.device("till"), cluster.backup()
    sale, old_id = till.sell(1, BEER)["sale"], till.id
    move(cluster, till)
    if is_revoked:
        cluster.must("cluster", "revoke", old_id, "--accept-refusing-tickets")
    if not CONTROL:
        back_up_and_let_devices_hear(cluster)
    cluster.restore(older)
    expect(eventually(lambda: all(it["reason"] != "absent" for it in cluster.recovery()["missing"]), 40, 1), "its old id is absent")
    if is_revoked:
        cluster.must("cluster", "reinstate", old_id)
    expect(till.syncs(60) and eventually(lambda: sale in cluster.confirmed(), 20, 1), "a received sale is lost")


@mark.fixed("former-2")
def test_an_erasure_reaches_what_a_till_keeps_for_its_revoked_old_id():
    erase_after_a_move(is_restored=False)


@mark.fixed("former-3")
def test_an_erasure_reaches_what_a_revoked_old_id_has_offered_after_a_restore():
    erase_after_a_move(is_restored=True)


def erase_after_a_move(is_restored):
    cluster, name = Cluster(south=[1, 2, 3]), noise(24)
    till = cluster.device("till")
    sale, old_id = till.sell(1, BEER, customer={"name": name})["sale"], till.sync().id
    backup = cluster.backup()
    move(cluster, till)
    if not CONTROL:
        cluster.must("cluster", "revoke", old_id, "--accept-refusing-tickets")
    if is_restored:
        cluster.restore(backup)
        if not CONTROL:
            cluster.accept_losses()
    assert files_with(name, till.sync().folder)
    cluster.must("erase", sale)
    expect(eventually(lambda: not files_with(name, till.folder), 30, 1), f"the buyer is in {files_with(name, till.folder)}")


@mark.fixed("former-2")
def test_an_erasure_reaches_a_backed_up_old_id_that_is_revoked_before_a_restore():
    cluster, name = Cluster(south=[1, 2, 3]), noise(24)
    till = cluster.device("till")
    sale, old_id = till.sell(1, BEER, customer={"name": name})["sale"], till.id
    move(cluster, till)
    back_up_and_let_devices_hear(cluster)
    cluster.must("cluster", "revoke", old_id, "--accept-refusing-tickets")
    cluster.restore(cluster.backup())
    till.sync()
    cluster.must("erase", sale)
    expect(eventually(lambda: not files_with(name, till.folder), 90, 1), f"the buyer is in {files_with(name, till.folder)}")


@mark.fixed("doors-16")
def test_a_dark_gate_hears_of_a_refund_that_is_made_again_after_going_back():
    """The desk is of the last build that retracted hints, until it has done so."""
    cluster = Cluster.at_format_35()
    desk, gate = cluster.device("supervisor", options=cluster.nearby, binary=V35), cluster.gate(options=cluster.nearby)
    kept, refunded = (desk.sell(id, ENTRY, codes=True) for id in (1, 2))
    sync(desk, gate)
    backup = cluster.backup()
    for ticket in (kept, refunded):
        desk.ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    cluster.go_back_at_format_35(backup)
    sync(desk, gate)
    desk.ask("watch_orders", day="fri")
    desk.sync().close().binary = NEW
    gate.close()
    cluster.kill()
    gate.open()
    desk.open().ask("refund", sale=refunded["sale"])
    until(lambda: gate.status("neighbours"))
    time.sleep(3)  # Hints travel.
    verdicts = [gate.scan(kept), gate.scan(refunded)]
    expect(verdicts == ["admitted", "void"], f"of a valid ticket and a refunded one, the gate says {verdicts}")
