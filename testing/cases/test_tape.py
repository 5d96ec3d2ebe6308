"""Whom a recovery fails to wait for, whom it doubts and what it holds up, and some answers that are false or late."""

import shutil
import signal
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, V34, Cluster, Device, eventually, expect, line, result, run, sync, until


def missing(cluster):
    return {(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]}


def ends_by_itself(cluster):
    return eventually(lambda: cluster.recovery()["stage"] == "whole", 15, 1)


def refund(desk, sale):
    until(lambda: desk.syncs() and desk.order(sale))
    desk.ask("refund", sale=sale)
    assert desk.syncs()


def expect_no_refund_alone(cluster, desk, sale):
    """The sale must be back, or the recovery must wait."""
    assert desk.delivers()
    if ends_by_itself(cluster):
        order = until(lambda: desk.syncs() and desk.books().get(sale))["order"]
        expect("broken" not in order, f"with no flag, a refund shows without its sale: {order}. Alarms: {cluster.alarms()}")
    else:
        listed = missing(cluster)
        expect(listed & {("till", "absent"), ("supervisor", "unlisted")}, f"the recovery waits, but for {listed}")


@mark.fixed("tape-1")
def test_a_recovery_waits_for_a_till_whose_site_had_not_heard_of_its_revocation():
    """The partial backup has the revocation, and the till's own hosts go on serving it."""
    cluster = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb")
    till, desk = cluster.device("till", home="south"), cluster.device("supervisor", home="south")
    sync(till, desk)
    whole = cluster.backup()
    cluster.split({1, 2, 3, "operator"}, {4, 5, 6, "till", "supervisor"})
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id, *cluster.network.proxy("operator"))
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    refund(desk, sale)
    cluster.must("backup", "partial", "--partial", *cluster.network.proxy("operator"))
    till.close()
    cluster.kill()
    cluster.network.split()
    cluster.restore(whole, "partial")
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("tape-2")
def test_a_recovery_waits_for_a_copy_from_before_a_move():
    """A spare handheld is set up from the till's last copy. The backup shows that id as moved."""
    cluster = Cluster(south=[1, 2, 3])
    till, desk = cluster.device("till"), cluster.device("supervisor")
    shutil.copytree(till.sync().close().folder, "spare")
    if not CONTROL:
        run(NEW, "move", "--data", till.folder, "--token", cluster.token("moved", "till", "south")).must()
        till.open().sync()
    backup = cluster.backup()
    spare = Device("spare").open().sync()
    sale = spare.sell(1, BEER)["sale"]
    spare.sync().close()
    refund(desk, sale)
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("tape-3")
def test_a_seal_counts_although_its_server_had_served_nobody_before_the_backup():
    """That server never restarts. It is replaced after the restore."""
    cluster = Cluster(is_proxied=True, spares=[4])
    cluster.network.allow(lambda caller, server: server != 3 or isinstance(caller, int))
    office, till = cluster.device("operator"), cluster.device("till")
    office.ask("create_items", scope="north", items=[{"item": "cap", "count": 100}])
    till.sell(1, line("cap"))
    till.ask("hand_back")
    assert till.syncs()
    office.close()

    def fail_over():
        cluster.network.allow(lambda caller, server: caller != "till" or server == 3)
        until(lambda: till.status("server") == 3 and till.syncs())

    if CONTROL:
        fail_over()
    backup = cluster.backup()
    fail_over()
    till.sell(2, line("cap"))
    assert till.syncs()
    till.close()
    cluster.network.split()
    cluster.restore(backup)
    cluster.kill(3)
    cluster.must("cluster", "replace", 3, "--with", 4)
    cluster.must("cluster", "shut-out", 3)
    assert office.open().delivers() and till.open().delivers()
    expect(ends_by_itself(cluster), f"an honest till's sale is doubted: {missing(cluster)}")


@mark.bug("tape-4")
def test_one_absent_till_keeps_no_later_edit_from_the_others_after_a_restore():
    """The absent till has never made an edit."""
    cluster = Cluster()
    absent, one, other = (cluster.device("member", name) for name in ("absent", "one", "other"))
    other.ask("watch", prefix="job/")
    backup = cluster.backup()
    if not CONTROL:
        absent.close()
    cluster.restore(backup)
    until(lambda: missing(cluster) <= {("absent", "absent")})
    one.put("job/1")
    assert one.delivers()
    expect(eventually(lambda: other.keys("job/"), 20), "an edit that has its receipt does not spread")


@mark.fixed("tape-5")
def test_a_refunded_unit_is_not_sold_out_while_the_seam_of_its_sale_has_no_leader():
    """One of the north's hosts is dead, and another restarts. The south's hosts have none of the north's rows."""
    cluster, cap = Cluster(north=[4, 5, 6], south=[1, 2, 3]), line("cap", scope="tour")
    office, desk, till = cluster.device("operator", home="south"), cluster.device("supervisor"), cluster.device("till", home="south")
    office.create("cap", 200, "tour")
    for seller in (desk, till):
        seller.prepare("cap", 50, "tour")
    until(lambda: desk.held("cap") and till.held("cap"))
    sale = desk.sell(1, cap)["sale"]
    for seller in (desk, till):
        seller.ask("hand_back")
    sync(desk, till)
    until(lambda: result(till.offer(2, line("cap", scope="tour", count=199))) == "confirmed")
    sync(desk, till)
    cluster.kill(6)
    if not CONTROL:
        cluster.kill(5)
        cluster.start(5)
    refund(desk, sale)
    time.sleep(10)
    answer = result(till.offer(3, cap, wait_ms=3000))
    expect(answer != "sold_out", "ten seconds after a refund's receipt, its unit is sold out")


@mark.fixed("tape-6")
def test_a_code_whose_refund_crossed_an_upgrade_is_void_at_an_exit_too():
    cluster = Cluster()
    desk, other, gate = cluster.device("supervisor"), cluster.device("supervisor", "other"), cluster.gate()
    desk.ask("watch", prefix="order/")
    receipt = desk.sell(1, ENTRY, codes=True)
    sync(desk, other)
    desk.offline().ask("refund", sale=receipt["sale"], lines=["1"])
    if not CONTROL:
        assert result(other.ask("upgrade", sale=receipt["sale"], line="1", new_line="vip", to={**ENTRY, "item": "vip"})) == "confirmed"
    sync(desk.online(), other, gate)
    assert gate.scan(receipt) == "void"
    expect((verdict := gate.scan(receipt, exit=True)) == "void", f"a gate that has the refund says {verdict}")


@mark.fixed("tape-6")
@mark.parametrize("change", ["upgrade", "transfer"])
def test_the_old_code_of_a_change_at_format_34_is_not_taken_for_a_refunded_one(change):
    cluster = Cluster(binary=V34)
    desk, gate = cluster.device("supervisor"), cluster.gate()
    old = desk.sell(1, ENTRY, codes=True)
    desk.sync().ask(change, sale=old["sale"], to=ENTRY | {"item": "vip"} if change == "upgrade" else {"name": "Bo"}, codes=True)
    desk.sync().close()
    cluster.raise_format()
    gate.update().sync()
    expect(gate.scan(old, exit=True) == "left", "the exit of a guest whose entry this gate missed does not count")


@mark.bug("tape-7")
def test_a_till_that_was_put_back_answers_by_its_deadline_while_servers_are_silent():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER)
    till.sync().close()
    if not CONTROL:
        shutil.copytree(till.folder.rename("old"), till.folder)
    for server in cluster.servers.values():
        server.process.send_signal(signal.SIGSTOP)
    till.open()
    began = time.monotonic()
    till.sell(2, BEER, wait_ms=0)
    took_s = time.monotonic() - began
    for server in cluster.servers.values():
        server.process.send_signal(signal.SIGCONT)
    expect(took_s < 2, f"a sale that was not to wait took {took_s:.1f} s")
