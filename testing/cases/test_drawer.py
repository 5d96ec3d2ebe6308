"""What the fixes of tills and of stock broke, or left."""

import shutil
import subprocess
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, OLD, Cluster, eventually, expect, line, result, spawn, sync, until

PASSES = "scope,item,stock,price,days\nnorth,pass,100,45.00,fri sat\nsouth,pass,100,45.00,fri sat\n"


@mark.fixed("drawer-1")
@mark.parametrize("delay_s", [0.3, 0.5])
def test_a_restored_till_on_a_slow_link_sells_no_retry_again(delay_s):
    """The retry has the default wait. With the longer delay, connecting alone takes over 2 s."""
    cluster, request = Cluster(is_proxied=True), {"op": "sell", "sale": "north/fri/main/1", "lines": [BEER]}
    till = cluster.device("till")
    shutil.copytree(till.sync().close().folder, "copy")
    till.open().ask(**request)
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    cluster.network.delay_s["till"] = 0 if CONTROL else delay_s
    till.open().attempt(**request)
    cluster.network.delay_s["till"] = 0
    till.sync()
    expect(len(cluster.confirmed()) == 1, "the retry is sold again")


@mark.fixed("drawer-2")
def test_a_gateway_that_is_restarted_while_the_roots_seam_is_down_sells_its_sites_items():
    cluster = Cluster(tour=[1, 4, 5])
    cluster.office(cap=50)
    gateway = cluster.gateway()
    gateway.sell(1, line("cap"))
    cluster.kill(4, 5)
    time.sleep(6)  # The others give up on them.
    assert result(gateway.sell(2, line("cap"), wait_ms=20_000)) == "confirmed"
    if CONTROL:
        gateway.process.kill()
    gateway.stop()
    gateway.process = spawn(gateway.binary, "gateway", "--data", gateway.folder, "--listen", gateway.address, stderr=subprocess.DEVNULL)
    expect(eventually(gateway.is_ready, 40), "its site is well, and it does not serve")
    expect(result(gateway.sell(3, line("cap"), wait_ms=20_000)) == "confirmed", "it does not sell")


@mark.fixed("drawer-3")
@mark.parametrize("way", ["upgraded and refunded", "transferred"])
def test_a_neighbours_hint_gives_no_false_refusal_of_a_refund(way):
    cluster = Cluster()
    one, other = tills = [cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other")]
    for till in tills:
        till.ask("watch_orders", day="fri")
        till.ask("watch_gate", day="fri")
    until(lambda: all(till.status("neighbours") == 1 for till in tills))
    sale = one.sell(1, *([ENTRY] if way == "transferred" else [ENTRY, BEER]))["sale"]
    sync(one, other)
    if not CONTROL:
        cluster.kill()
    if way == "transferred":
        one.ask("transfer", sale=sale, to={"name": "Heir"})
    else:
        [better] = one.ask("upgrade", sale=sale, line="1", to={**ENTRY, "item": "vip", "price": 9000})["lines"]
        one.ask("refund", sale=sale, lines=[better["line"]])
    time.sleep(3)  # The hints cross.
    if way == "transferred":
        answer = other.attempt("refund", sale=sale)
        expect("refunded in full" not in str(answer), f"nobody has refunded anything: {answer}")
    else:
        answer = other.attempt("refund", sale=sale, lines=["2"])
        expect(answer.get("total") == 500, f"the beer, which nobody has touched, cannot be refunded: {answer}")


@mark.fixed("drawer-3")
def test_a_neighbours_refund_of_a_ticket_that_it_transferred_is_not_paid_again():
    cluster = Cluster()
    one, other = tills = [cluster.device("supervisor", name, options=cluster.nearby) for name in ("one", "other")]
    for till in tills:
        till.ask("watch_orders", day="fri")
        till.ask("watch_gate", day="fri")
    until(lambda: all(till.status("neighbours") == 1 for till in tills))
    sale = one.sell(1, {**ENTRY, "count": 3})["sale"]
    sync(one, other)
    cluster.kill()
    [heir] = one.ask("transfer", sale=sale, places=[2], to={"name": "Heir"})["lines"]
    one.ask("refund", sale=sale, lines=[heir["line"]])
    time.sleep(5)  # The hints cross.
    answer = other.attempt("refund", sale=sale)
    expect(answer.get("total") == 2 * ENTRY["price"], f"two of the three tickets are left: {answer}")


@mark.fixed("drawer-4")
@mark.parametrize("scope, counts", [("south", [5]), ("north", [5, 10])])
def test_a_hold_that_is_under_way_does_not_outlive_the_shift(scope, counts):
    cluster = Cluster(south=[1, 2, 3])
    cluster.load(PASSES).must()
    till = cluster.office().sync()
    holds = [{"op": "hold", "scope": scope, "item": "pass", "count": count} for count in counts]
    if CONTROL:
        till.pipeline(holds)
        holds = []
    assert till.pipeline([*holds, {"op": "hand_back"}, {"op": "sync"}])[-1] == {}
    held = till.sync().held("pass")
    expect(not held, f"it holds {held} after `hand_back` and `sync`")


@mark.fixed("drawer-5")
def test_a_pending_sale_with_a_closed_unlimited_line_is_declined():
    cluster = Cluster()
    cluster.load("scope,item,stock,price\nnorth,cap,10,45.00\nnorth,party,unlimited,45.00\n").must()
    office, till = cluster.office(), cluster.device("till").sync().offline()
    sale = till.pend(1, line("cap"), line("party"))
    office.ask("set_item", item="cap" if CONTROL else "party", closed=True)
    office.sync()
    settled = till.online().settlement(sale)
    expect(result(settled) == "closed", f"a closed item is sold: {settled}")


@mark.fixed("drawer-6")
def test_a_pass_that_says_it_admits_and_is_left_pending_gets_its_days():
    cluster = Cluster.for_old_apps(south=[1, 2, 3])
    cluster.load(PASSES).must()
    till = cluster.device("till", binary=OLD)
    till.sync().close().binary = NEW
    cluster.kill()
    cluster.install()
    sale = till.open().offline().pend(1, line("pass") if CONTROL else line("pass", admits=True))
    cluster.restart()
    [sold] = till.online().settlement(sale)["lines"]
    expect(sold.get("days") == ["fri", "sat"], f"the weekend pass is sold as {sold}")


@mark.fixed("drawer-7")
@mark.parametrize("way", ["corrected", "erased"])
def test_a_restored_till_knows_a_retry_whose_customer_has_changed_in_the_books(way):
    cluster, name = Cluster(), "north/fri/main/1"
    till = cluster.device("supervisor")
    requests = [
        {"op": "reserve", "sale": name, "lines": [BEER], "customer": {"name": "Ann"}},
        {"op": "confirm", "sale": name, "customer": {"name": "Ann Lee" if way == "corrected" and not CONTROL else "Ann"}},
    ]
    shutil.copytree(till.sync().close().folder, "copy")
    till.open()
    for request in requests:
        till.ask(**request)
    if way == "erased" and not CONTROL:
        till.ask("erase", sale=name)
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    till.open().sync()
    for request in requests:
        till.attempt(**request)
    till.sync()
    expect(len(cluster.confirmed()) == 1, "the retry is sold again")
