"""What a till asks its servers before it acts, and what it does with no answer."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from pytest import mark, skip

from cases.rig import BEER, NEW, OLD, V34, Cluster, eventually, expect, line, result, until
from cases.rig.disks import noise

PASSES = "scope,item,stock,price,days\nnorth,pass,100,45.00,fri sat\nsouth,pass,100,45.00,fri sat\n"


@mark.fixed("sales-5")
def test_a_restored_till_that_cannot_hear_every_receipt_keeps_to_its_waits():
    """Each question about its past fails after 5 s."""
    cluster = Cluster(south=[4, 5, 6])
    till = cluster.device("till")
    shutil.copytree(till.sync().close().folder, "copy")
    till.open().sell(0, BEER)
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    cluster.kill(3, 4)
    till.open()
    until(lambda: till.status("server"))
    began = time.monotonic()
    answers = till.pipeline({"op": "sell", "sale": f"north/fri/main/{id}", "lines": [BEER], "wait_ms": 0} for id in range(8))
    took_s = time.monotonic() - began
    expect(took_s < 10, f"eight sales that may not wait took {took_s:.1f} s")
    expect(["error" in it for it in answers] == [True] + [False] * 7, str(answers))


@mark.fixed("sales-4")
def test_a_gateway_with_a_sibling_does_not_wait_for_the_servers_ticks():
    """Two ticks take at least 0.1 s."""
    cluster = Cluster()
    gateway, office = cluster.gateway(), cluster.office()
    office.put("gateway/sibling/key")
    office.sync()
    time.sleep(1)  # The gateway hears of it.

    def is_quick():
        began = time.monotonic()
        gateway.sell(time.monotonic_ns(), BEER)
        return time.monotonic() - began < 0.09

    expect(eventually(is_quick, 30), "every sale waits for a tick")


@mark.fixed("listings-1")
@mark.parametrize("way", ["hold", "prepare", "prepare offline"])
def test_an_offline_till_sells_another_sites_pass_that_it_holds(way):
    cluster = Cluster(south=[1, 2, 3])
    cluster.load(PASSES).must()
    till = cluster.office().sync()
    if way == "hold":
        till.hold("pass", scope="south")
    elif way == "prepare":
        till.prepare("pass", 5, "south")
    else:
        till.offline().ask("prepare", items=[{"scope": "south", "item": "pass", "per_hour": 5}], hours=1)
        till.close().open()
        until(lambda: till.held("pass"))
        till.sync()
    till.close()
    cluster.kill()
    answer = till.open().offer(1, line("pass", scope="south"), codes=True)
    expect(answer.get("codes") and answer["lines"][0]["days"] == ["fri", "sat"], str(answer))


@mark.fixed("listings-2")
def test_a_pass_that_was_left_pending_before_the_catalog_arrived_admits():
    cluster = Cluster.for_old_apps(south=[1, 2, 3])
    cluster.load(PASSES).must()
    till = cluster.device("till", binary=OLD)
    till.sync().close().binary = NEW
    cluster.kill()
    cluster.install()
    sale = till.open().offline().pend(1, line("pass"))
    cluster.restart()
    [sold] = till.online().settlement(sale)["lines"]
    expect(sold["admits"] and sold["days"] == ["fri", "sat"], f"the pass is sold as {sold}")


@mark.fixed("listings-3")
@mark.parametrize("way", ["sold", "told"])
def test_an_offline_till_remembers_that_an_item_has_stock(way):
    cluster = Cluster()
    cluster.office(cap=1)
    till = cluster.device("till").sync()
    assert ("error" in till.offer(1, line("cap", unlimited=way == "told"))) == (way == "told")
    answer = till.offline().offer(2, line("cap", count=3, unlimited=True))
    expect(result(answer) != "confirmed", "3 are sold of a stock of 1")


@mark.fixed("fetch-1")
def test_a_slow_fetch_lacks_nothing_that_a_later_one_has_shown():
    cluster = Cluster(is_proxied=True)
    van, office = cluster.device("member", "van"), cluster.office()
    for number in range(60):
        office.put(f"job/{number}", noise(30_000))
    office.sync()
    van.sync()
    cluster.network.throttle(lambda *ends: "van" in ends, 500_000)
    slow = ThreadPoolExecutor().submit(van.answer, van.send("fetch", prefixes=["job/"]))
    van.put("job/own")
    assert van.ask("fetch", keys=["job/own"])["rows"]
    time.sleep(0.5)  # An answer that came first has been read by now.
    if slow.done():
        skip("the first fetch was not overtaken")
    expect("job/own" in [row["key"] for row in slow.result()["rows"]], "the later answer lacks a row of the earlier")


@mark.fixed("sales-10")
def test_a_till_that_was_restored_before_its_upgrade_voids_a_later_sale_offline():
    cluster = Cluster.for_old_apps()
    cluster.office(cap=100)
    till = cluster.device("cashier", binary=V34)
    shutil.copytree(shutil.move(till.sync().close().folder, "copy"), till.folder)
    sale = till.open().sync().sell(1, line("cap"))["sale"]
    till.sync().close().binary = NEW
    cluster.kill()
    answer = till.open().attempt("void", sale=sale)
    expect("error" not in answer, str(answer))


@mark.fixed("questions-1")
def test_a_restored_tills_questions_fail_no_refund_of_a_visible_sale():
    cluster = Cluster(south=[4, 5, 6])
    till = cluster.device("supervisor")
    till.ask("watch_orders", day="fri")
    sale = till.sell(0, BEER)["sale"]
    shutil.copytree(shutil.move(till.sync().close().folder, "copy"), till.folder)
    cluster.kill(3, 4)
    till.open()
    until(lambda: till.status("server"))
    answer = till.attempt("refund", sale=sale, timeout_ms=1000)
    expect("error" not in answer, str(answer))
