"""What a recovery overlooks or asks for in vain, stock that stays off sale or is called sold out, and gates that do not meet."""

import shutil
import signal
import time

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V34, V35, Cluster, Device, eventually, expect, line, result, run, sync, until
from cases.rig.wifi import Wifi
from cases.test_nearby import expect_one_entry, gates_and_ticket, open_on
from cases.test_tape import ends_by_itself, expect_no_refund_alone, missing, refund


@mark.fixed("third-1")
def test_a_recovery_waits_for_a_copy_that_was_already_running_when_its_original_moved():
    """A spare stands in for a till under repair, which then goes to another site. In the control the spare connects again."""
    cluster = Cluster(south=[1, 2, 3])
    till, desk = cluster.device("till"), cluster.device("supervisor")
    shutil.copytree(till.sync().close().folder, "spare")
    spare = Device("spare").open().sync()
    run(NEW, "move", "--data", till.folder, "--token", cluster.token("moved", "till", "south")).must()
    till.open().sync()
    backup = cluster.backup()
    if CONTROL:
        spare.offline().online().sync()
    sale = spare.sell(1, BEER)["sale"]
    spare.sync().close()
    refund(desk, sale)
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("third-2")
def test_a_recovery_waits_for_a_till_that_an_earlier_release_reinstated_and_revoked_again():
    """The control leaves it reinstated."""
    cluster = Cluster(binary=V34)
    till, desk = cluster.device("till", binary=V35), cluster.device("supervisor", binary=V35)
    cluster.must("cluster", "revoke", till.id)
    backup = cluster.backup()
    cluster.must("cluster", "reinstate", till.id)
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    till.close()
    refund(desk, sale)
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id)
    cluster.binary = NEW
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk.update(), sale)


@mark.fixed("third-3")
def test_a_recovery_names_an_import_that_an_earlier_release_made_after_finalize():
    """The control imports with this release's command."""
    cluster = Cluster.for_old_apps()
    till = cluster.device("till", binary=NEW)
    till.sync()
    backup = cluster.backup()
    cluster.binary = NEW if CONTROL else V34
    cluster.load("scope,item,stock\nnorth,cup,10\n").must()
    sale = till.sell(1, line("cup"))["sale"]
    assert till.syncs()
    cluster.binary = NEW
    cluster.restore(backup)
    if ends_by_itself(cluster):
        assert till.sync().order(sale)
        expect(result(till.offer(2, line("cup"))) != "unknown_item", "with no flag, a sale shows without its item")
    else:
        expect("lost_change" in {reason for _, reason in missing(cluster)}, f"the recovery waits, but for {missing(cluster)}")


@mark.bug("third-4")
def test_a_restore_frees_the_units_that_were_kept_for_a_hold_which_it_has_ended():
    """A late sale shares its numbers with a hold that is never sold. The control hands that back before the second backup."""
    cluster = Cluster()
    office, till, desk = cluster.office(shirt=6), cluster.device("till"), cluster.device("supervisor")
    backup = cluster.backup()
    till.hold("shirt", count=2)
    sale = till.sync().offline().sell(1, line("shirt", count=2))["sale"]
    cluster.restore(backup)
    cluster.accept_losses("till")
    sync(office, desk)
    cluster.must("release-frozen", "--accept-selling-twice")
    desk.hold("shirt", count=2)
    sync(till.online(), desk)
    until(lambda: sale in cluster.confirmed())
    if CONTROL:
        desk.ask("hand_back")
    time.sleep(3)
    sync(till, desk, office)
    cluster.restore(cluster.backup())
    cluster.accept_losses()
    sync(till, desk, office)
    time.sleep(3)
    cluster.must("release-frozen", "--accept-selling-twice")
    is_sold = eventually(lambda: result(office.offer(2, line("shirt", count=4), wait_ms=3000)) == "confirmed", 10, 1)
    expect(is_sold, f"2 of 6 shirts are sold, and the rest are not on sale: {office.ask('stock', item='shirt')}")


@mark.fixed("third-5")
def test_a_pending_sale_is_not_declined_for_a_unit_that_was_refunded_just_after_a_leader_hung():
    """The leader is the north's, and the desk's server is another. The south's hosts have none of the north's rows."""
    cluster, cap = Cluster(is_proxied=True, north=[4, 5, 6], south=[1, 2, 3]), line("cap", scope="tour")
    office, desk, till = cluster.device("operator", home="south"), cluster.device("supervisor"), cluster.device("till", home="south")
    office.create("cap", 200, "tour")
    for seller in (desk, till):
        seller.prepare("cap", 50, "tour")
    until(lambda: desk.held("cap") and till.held("cap"))
    sale = desk.sell(1, cap)["sale"]
    for seller in (desk, till):
        seller.ask("hand_back")
    sync(desk, till)
    until(lambda: result(till.offer(2, {**cap, "count": 199})) == "confirmed")
    leader = cluster.leaders()["north"]
    cluster.network.allow(lambda caller, server: caller != desk.name or server != leader)
    sync(desk, till)
    pending = till.offline().pend(3, cap)
    if not CONTROL:
        cluster.servers[leader].process.send_signal(signal.SIGSTOP)
    desk.ask("refund", sale=sale)
    assert desk.delivers()
    time.sleep(0.2)
    answer = result(till.online().settlement(pending))
    expect(answer == "confirmed", f"after a refund's receipt, a pending sale of its unit ends as {answer}")


@mark.fixed("third-6")
@mark.needs("namespaces")
def test_gates_meet_by_link_local_addresses_if_only_one_has_an_address_on_another_network():
    (one, other, ticket), wifi = gates_and_ticket(), Wifi()
    docked, handheld = (wifi.handheld(f"port-{number}", f"fe80::{number}/64") for number in (1, 2))
    if not CONTROL:
        docked.ip("link add dock up type veth peer name printer")
        docked.ip("link set printer up")
        docked.ip("address add 10.8.0.1/24 dev dock")
    time.sleep(3)
    open_on(docked, one)
    open_on(handheld, other)
    eventually(lambda: one.status("neighbours"), 38)
    expect_one_entry(one, other, ticket)


@mark.fixed("third-7")
def test_a_hold_of_one_seat_leaves_a_till_its_forecast_to_sell_offline():
    """The control holds a seat that its forecast has not brought."""
    cluster = Cluster()
    cluster.office(arena=[f"A{number}" for number in range(1000)])
    till = cluster.device("supervisor")
    till.prepare("arena", 20)
    until(lambda: till.held("arena") >= 20)
    [[own, _], *_] = till.sync().ask("holdings")["rights"][0]["units"]
    till.ask("hold", item="arena", seats=[f"A{(own + 500) % 1000 if CONTROL else own}"], wait_ms=3000)
    till.sync().offline()
    sold = [result(till.offer(id, line("arena"), wait_ms=0)) for id in range(20)].count("confirmed")
    expect(sold == 20, f"a till that had stocked up for 20 sales, and has synced, makes {sold}")


@mark.bug("third-8")
def test_a_recovery_from_both_sides_of_a_split_does_not_wait_for_a_till_that_all_knew_as_revoked():
    """One spare server is down, and so is away from both partial backups."""
    cluster = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbbb", spares=[7])
    cluster.must("cluster", "revoke", cluster.device("till", "retired").close().id)
    cluster.device("supervisor").sync()
    time.sleep(2)
    if not CONTROL:
        cluster.kill(7)
    cluster.network.split({1, 2, 3, "east", "supervisor"}, {4, 5, 6, 7, "west"})
    time.sleep(7)
    for side in ("east", "west"):
        cluster.must("backup", side, "--partial", *cluster.network.proxy(side))
    if not CONTROL:
        cluster.start(7)
    cluster.kill()
    cluster.network.split()
    cluster.restore("east", "west")
    expect(ends_by_itself(cluster), f"the recovery needs its flag for {missing(cluster)}")
