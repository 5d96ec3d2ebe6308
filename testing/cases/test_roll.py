"""What a recovery from a restore overlooks, or takes for a fault."""

import contextlib
import shutil
from pathlib import Path

from pytest import mark

from audit.rig.hardware import frozen
from cases.rig import CONTROL, ENTRY, Cluster, Device, Refused, eventually, expect, result, seat, sync, until


def write_cause_and_effect(till, desk):
    desk.ask("watch", prefix="kv/")
    till.put("kv/cause")
    sync(till, desk)
    assert desk.keys("kv/")
    desk.put("kv/effect")
    desk.sync()


def expect_no_effect_alone(desk):
    expect(not (desk.syncs(30) and desk.keys("kv/") == {"kv/effect"}), "with no flag, an edit shows without its cause")


@mark.fixed("roll-1")
def test_a_wiped_till_that_enrols_again_does_not_answer_for_its_former_self():
    cluster = Cluster()
    desk, backup, token = cluster.device("member", "desk"), cluster.backup(), cluster.token("till", "member")
    till = Device("till").open("--token", token)
    write_cause_and_effect(till, desk)
    shutil.rmtree(till.close().folder)
    cluster.restore(backup)
    if not CONTROL:
        with contextlib.suppress(Refused):
            till.open("--token", token)
    expect_no_effect_alone(desk)


def bring_a_resale_back_before_its_refund():
    cluster = Cluster()
    cluster.office(arena=["14C"])
    till, desk = cluster.device("till"), cluster.device("supervisor")
    first = till.sell(1, seat("14C"))["sale"]
    sync(till, desk)
    backup = cluster.backup()
    desk.ask("refund", sale=first)
    desk.sync().close()
    until(lambda: result(till.offer(2, seat("14C"))) == "confirmed")
    till.sync()
    cluster.restore(cluster.backup() if CONTROL else backup)
    until(lambda: len(cluster.recovery()["missing"]) == 1)
    return cluster, till, desk


def logs_units_twice():
    return any("alarm: these units" in log.read_text() for log in Path().glob("server-*.log"))


@mark.fixed("roll-3")
def test_a_resale_that_is_back_before_its_refund_logs_no_alarm():
    _, till, desk = bring_a_resale_back_before_its_refund()
    expect(not eventually(logs_units_twice, 30), "a seam logs a false alarm")
    sync(desk.open(), till)
    expect(not eventually(logs_units_twice, 35), "nothing was lost, and a server logs an alarm")


@mark.fixed("roll-3")
def test_a_resale_whose_refund_is_given_up_logs_the_alarm():
    cluster, _, desk = bring_a_resale_back_before_its_refund()
    cluster.accept_losses(desk.name)
    expect(CONTROL or eventually(logs_units_twice, 60), "a seat has two tickets, and no server logs that")


@mark.fixed("roll-2")
def test_a_resale_that_is_back_before_its_refund_is_no_double_spend():
    cluster, till, desk = bring_a_resale_back_before_its_refund()

    def counted():
        return sum(cluster.status(number)["counters"]["double_spends"] for number in cluster.servers)

    expect(not eventually(counted, 20), "the servers count a double spend that nobody can see")
    sync(desk.open(), till)
    expect(not eventually(counted, 5), "nothing was lost, and the servers count a double spend")


@mark.fixed("roll-4")
def test_a_recovery_notices_a_copy_that_lacks_only_plain_edits():
    cluster = Cluster()
    desk, till = cluster.device("member", "desk"), cluster.device("member", "till", options=["--witness", "till.witness"])
    backup = cluster.backup()
    with frozen(till.sync().process):
        shutil.copytree(till.folder, "copy")
    write_cause_and_effect(till, desk)
    till.kill()
    if not CONTROL:
        shutil.rmtree(till.folder)
        shutil.copytree("copy", till.folder)
    cluster.restore(backup)
    till.open()
    expect_no_effect_alone(desk)


@mark.fixed("roll-7")
def test_the_ledger_keeps_the_payment_of_a_sale_whose_upgrade_was_given_up():
    cluster = Cluster()
    office, first, second = cluster.office(), cluster.device("supervisor", "first"), cluster.device("supervisor", "second")
    sale = first.sell(1, ENTRY)["sale"]
    sync(first, second)
    backup = cluster.backup()
    assert result(first.ask("upgrade", sale=sale, to=ENTRY | {"item": "vip", "price": 9000})) == "confirmed"
    sync(first, second)
    second.ask("refund", sale=sale)
    second.sync()
    away = [] if CONTROL else [first.close().name]
    cluster.restore(backup)
    cluster.accept_losses(*away)
    sync(second, office)
    amounts = [payment["amount"] for payment in office.books()[sale]["ledger"]["payments"]]
    expect(sum(amounts) == office.ask("takings", day="fri", site="north")["total"], f"the ledger lists only {amounts}")
