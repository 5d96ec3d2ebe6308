"""What a till loses or gets wrong after an upgrade, a restore or damage, or for want of another device's news."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, OLD, V34, Cluster, Device, eventually, expect, line, result, run, sync
from cases.rig.disks import noise
from cases.rig.processes import shifted_clock
from cases.test_kiosk import says_to_reverse_the_charge


@mark.fixed("unseen-3")
def test_an_erasure_with_a_fast_clock_spares_the_later_note_of_a_desk_that_has_not_read_the_order():
    cluster = Cluster()
    eraser = cluster.device("supervisor", "eraser", under=() if CONTROL else shifted_clock("+1h"))
    sale = eraser.sell(1, ENTRY, customer={"name": "Ada"})["sale"]
    eraser.sync().ask("erase", sale=sale)
    eraser.sync()
    time.sleep(1)  # The clocks order the two.
    desk = cluster.device("supervisor", "desk")
    desk.ask("note", sale=sale, text="needs a ramp")
    desk.sync()
    is_gone = eventually(lambda: "needs a ramp" not in str(cluster.export()), 5 if CONTROL else 60, 1)
    expect(not is_gone, "a note that has its receipt is gone")


def expect_sale_to_outlive_the_database(cluster, till, sale):
    """The database and the journal read as zeros, which leaves the second copy of what is unsent."""
    for file in [till.close().folder / "device.db", *till.folder.glob("*journal*")]:
        file.write_bytes(bytes(file.stat().st_size))
    cluster.restart()
    said = run(NEW, "salvage", "--data", till.folder).said
    till.open().sync()
    expect(sale in cluster.confirmed(), said)


@mark.fixed("unseen-5")
def test_damage_loses_no_unsent_sale_that_an_earlier_release_saved():
    cluster = Cluster.for_old_apps()
    till = cluster.device("till", binary=NEW if CONTROL else V34).sync()
    cluster.kill()
    cluster.install()
    sale = till.sell(1, ENTRY, wait_ms=0)["sale"]
    till.close().binary = NEW
    till.open().sell(2, ENTRY, wait_ms=0)
    expect_sale_to_outlive_the_database(cluster, till, sale)


@mark.fixed("unseen-6")
def test_damage_loses_no_sale_behind_a_large_backlog():
    cluster = Cluster()
    van = cluster.device("member").sync().offline()
    cluster.kill()
    for number in range(10 if CONTROL else 400):
        van.put(f"photo/{number}", noise(120_000))
    expect_sale_to_outlive_the_database(cluster, van, van.sell(1, ENTRY)["sale"])


@mark.fixed("unseen-7")
def test_a_pending_sale_is_declined_if_another_site_has_closed_its_unlimited_item():
    site = "north" if CONTROL else "south"
    cluster = Cluster(south=[1, 2, 3])
    cluster.load(f"scope,item,stock,price\nnorth,cap,10,45.00\n{site},party,unlimited,45.00\n").must()
    office, desk = cluster.office(), cluster.device("supervisor").sync().offline()
    sale = desk.pend(1, line("cap"), line("party", scope=site, unlimited=True, admits=False))
    office.ask("set_item", scope=site, item="party", closed=True)
    office.sync()
    settled = desk.online().settlement(sale)
    expect(result(settled) == "closed", f"a closed item is sold: {settled}")


@mark.fixed("unseen-15")
def test_a_till_that_is_upgraded_offline_sells_no_pass_without_a_code():
    cluster = Cluster.for_old_apps()
    cluster.load("scope,item,stock,price,days\nnorth,pass,100,45.00,fri sat\n").must()
    till = cluster.device("till", binary=NEW if CONTROL else OLD)
    till.hold("pass")
    till.sync().close().binary = NEW
    cluster.kill()
    answer = till.open().offer(1, line("pass"), codes=True, wait_ms=0)
    expect(answer.get("outcome") != "confirmed" or answer.get("codes"), f"the pass admits nobody: {answer}")


@mark.fixed("weekend-3")
def test_a_till_that_enrols_while_its_hosts_clocks_are_years_behind_is_not_barred_once_they_are_right():
    cluster = Cluster()
    commands = {number: server.command[:] for number, server in cluster.servers.items()}
    for server in cluster.servers.values():
        server.command[:0] = shifted_clock("+0d" if CONTROL else "-9000d")
    cluster.restart()
    till = cluster.device("till").sync()
    for number, server in cluster.servers.items():
        server.command[:] = commands[number]
    cluster.restart()
    expect(till.syncs(20) and not till.status("barred"), f"a minute after it enrolled, the till is {till.status('barred')}")


@mark.fixed("unseen-21")
def test_a_counter_does_not_wrap_although_its_additions_did_not_see_each_other():
    cluster = Cluster()
    vans = [cluster.device("member", name) for name in ("one", "other")]
    for van in vans:
        van.ask("watch", prefix="visits")
    for van in vans:
        van.offline().ask("commit", edits=[{"add": "visits", "amount": 2**40}])
        van.attempt("commit", edits=[{"add": "visits", "amount": 2**61 if CONTROL else 2**62}])
    sync(*(van.online() for van in vans))
    for row in vans[0].attempt("read", keys=[{"key": "visits"}]).get("rows", []):
        expect(row["count"] > 0, f"two additions come to {row['count']}")


@mark.bug("unseen-33")
def test_a_till_that_was_restored_before_its_upgrade_voids_a_later_unlimited_sale_offline():
    cluster = Cluster.for_old_apps()
    till = cluster.device("cashier", binary=NEW if CONTROL else V34)
    shutil.copytree(shutil.move(till.sync().close().folder, "copy"), till.folder)
    sale = till.open().sync().sell(1, BEER)["sale"]
    till.sync().close().binary = NEW
    cluster.kill()
    answer = till.open().attempt("void", sale=sale)
    expect("error" not in answer, str(answer))


def namesake(cluster):
    """Another till called `first`, except in the control."""
    return Device("later").open("--token", cluster.token("later" if CONTROL else "first", "supervisor"))


def expect_no_reversal(cluster, seller, asked):
    """One till confirms a reservation offline, and the other is asked to confirm it too."""
    sync(seller, asked)
    sale = seller.offline().ask("reserve", sale="north/fri/main/1", lines=[BEER])["sale"]
    seller.ask("confirm", sale=sale)
    answer = asked.attempt("confirm", sale=sale)
    seller.online().sync()
    assert sale in cluster.confirmed()
    expect(not says_to_reverse_the_charge(answer), f"of a sale that stands, it says {answer}")


@mark.fixed("unseen-36")
def test_a_till_does_not_take_a_living_earlier_namesake_for_replaced():
    cluster = Cluster()
    first = cluster.device("supervisor", "first")
    time.sleep(1.1)  # An enrolment is dated to the second.
    expect_no_reversal(cluster, first, namesake(cluster))


@mark.fixed("unseen-37")
def test_a_till_does_not_take_a_later_namesake_of_the_same_second_for_replaced():
    """The servers date enrolments. Their clocks stand still, so that a busy machine fits both into one second too."""
    cluster = Cluster()
    for server in cluster.servers.values():
        server.command[:0] = shifted_clock(time.strftime("%Y-%m-%d %H:%M:%S"))
    cluster.restart()
    first = cluster.device("supervisor", "first")
    expect_no_reversal(cluster, namesake(cluster), first)
