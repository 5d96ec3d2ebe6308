"""Bugs that a record of clients' requests has shown."""

import os
import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, expect, line, result, seat, sync, until


@mark.fixed("tally-1", race=True)
def test_a_watch_that_was_answered_outlives_a_kill():
    """A wider shape has the rows, so the answer comes before the new shape is saved."""
    device = Cluster().device("member")
    for number in range(20):
        device.ask("watch", prefix="kv/")
        device.ask("watch", prefix=f"kv/{number}/")
        if CONTROL:
            device.sync()
        device.kill()
        device.open().sync().ask("unwatch", prefix="kv/")
        answer = device.sync().attempt("read", prefixes=[{"prefix": f"kv/{number}/"}])
        expect("rows" in answer, f"try {number}: the device has forgotten the shape: {answer}")


@mark.fixed("tally-2")
def test_one_slow_answer_does_not_let_a_till_sell_stock_as_unlimited():
    cluster = Cluster(is_proxied=True)
    cluster.office(shirt=2)
    till = cluster.device("till")
    if not CONTROL:
        cluster.network.delay_s["till"] = 0.55
    till.offer(0, line("shirt", unlimited=True))
    cluster.network.delay_s.clear()
    till.sync().hold("shirt", count=1)
    answers = [result(till.offer(id, line("shirt", unlimited=True))) for id in range(1, 6)]
    expect("confirmed" not in answers, f"an online till that holds 1 of 2 shirts says {answers}")


@mark.fixed("tally-3")
def test_a_restored_till_sells_promptly_while_it_cannot_hear_every_receipt():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(0, BEER)
    till.sync().close()
    if not CONTROL:
        shutil.copytree(shutil.move(till.folder, "copy"), till.folder)
    cluster.kill(2, 3)
    cluster.start(2)
    until(lambda: cluster.serves(1, 2))
    assert till.open().syncs()
    began = time.monotonic()
    till.sell_beers(range(1, 6))
    took_s = time.monotonic() - began
    expect(took_s < 12, f"five beers took {took_s:.0f} s")


@mark.fixed("tally-3")
def test_a_restored_till_that_has_synced_sells_promptly_at_a_large_stall():
    """Every server is well. The stall's orders take over 6 s at 400 kbit/s, so each sale begins to fetch them again."""
    cluster = Cluster(is_proxied=True)
    till, other = cluster.device("till"), cluster.device("till", "other")
    sales = [{"sale": f"north/fri/main/o{id}", "customer": {"reference": os.urandom(250).hex()}} for id in range(3000)]
    other.pipeline({"op": "sell", "lines": [BEER], **sale} for sale in sales)
    sync(other, till)
    till.close()
    if not CONTROL:
        shutil.copytree(shutil.move(till.folder, "copy"), till.folder)
    cluster.network.throttle(lambda _, receiver: receiver == "till", 50_000)
    till.open().sync()
    began = time.monotonic()
    till.sell_beers(range(5))
    took_s = time.monotonic() - began
    expect(took_s < 15, f"five beers took {took_s:.0f} s")


@mark.fixed("tally-4")
@mark.parametrize("op", ["sell", "refund"])
def test_a_restored_till_that_is_online_and_catching_up_does_nothing_twice(op):
    """It has a megabyte to catch up on, at 400 kbit/s. Its questions about its past wait behind that, and give up after 6 s."""
    cluster = Cluster(is_proxied=True)
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("watch_orders", day="fri", events=False)
    first = till.sell(1, BEER)["sale"]
    shutil.copytree(till.sync().close().folder, "copy")
    till.open().sell(2, BEER)
    till.ask("refund", sale=first)
    till.sync().close()
    desk.pipeline({"op": "note", "sale": f"north/fri/bar/{id}", "text": os.urandom(500).hex()} for id in range(2000))
    desk.sync()
    shutil.rmtree(till.folder)
    shutil.copytree("copy", till.folder)
    if not CONTROL:
        cluster.network.throttle(lambda _, receiver: receiver == "till", 50_000)
    till.open()
    until(lambda: till.status("server"))
    answer = till.offer(2, BEER) if op == "sell" else till.attempt("refund", sale=first)
    assert len(till.heard("connection")) == 1, "the till did not stay online"
    cluster.network.throttle(lambda *_: False, 50_000)
    sync(till, desk)
    total = desk.ask("takings", day="fri", site="north")["total"]
    expect(total == 500, f"two beers and one refund come to {total}: {answer}")


@mark.fixed("tally-5")
@mark.parametrize("how", ["held", "pending"])
def test_another_sites_weekend_seat_admits_on_each_of_its_listed_days(how):
    cluster = Cluster(south=[1, 2, 3])
    office = cluster.office("south", stand=["A1"])
    office.ask("set_item", scope="south", item="stand", title="Weekend seat", price=4500, days=["sat", "sun"])
    office.sync()
    till = cluster.device("supervisor")
    if how == "held":
        till.hold("stand", scope="south", seats=["A1"])
    if not CONTROL:
        till.offline()
    answer = till.offer(1, seat("A1", "stand", scope="south"), gate_site="south", pending=True)
    till.online()
    if result(answer) == "pending":
        answer = till.settlement(answer["sale"])
    if result(answer) == "confirmed":
        codes, gate = till.sync().ask("codes", sale=answer["sale"]), cluster.device("gate", home="south")
        verdicts = {}
        for day in ["fri", "sat", "sun"]:
            gate.ask("watch_gate", day=day)
            verdicts[day] = gate.scan(codes, day)
        expect([day for day in verdicts if verdicts[day] == "admitted"] == ["sat", "sun"], f"a weekend seat gets {verdicts}")


@mark.fixed("tally-6")
def test_a_restore_puts_no_unit_on_sale_that_a_late_sale_had_taken():
    """Before the restore, the late sale has taken the other shirt. The restore forgets the release, and leaves both sales on one."""
    cluster = Cluster()
    office = cluster.office(shirt=2)
    lost, till = cluster.device("till", "lost"), cluster.device("till")
    lost.hold("shirt", count=1)
    backup = cluster.backup()
    lost.offline().sell(1, line("shirt"))
    cluster.must("cluster", "revoke", lost.id)
    cluster.must("cluster", "release", lost.id, "--accept-selling-twice")

    def free():
        return office.sync().ask("stock", item="shirt")["items"][0]["free"]

    until(lambda: free() == 2)
    till.sell(2, line("shirt"))
    cluster.must("cluster", "reinstate", lost.id)
    sync(lost.online(), till)
    until(lambda: free() == 0)
    cluster.restore(cluster.backup() if CONTROL else backup)
    sync(lost, till, office)
    assert len(cluster.confirmed()) == 2
    cluster.must("release-frozen", "--accept-selling-twice")
    expect(result(till.sync().offer(3, line("shirt"))) != "confirmed", "a third of two shirts is sold")


@mark.fixed("tally-7")
def test_a_pending_sale_of_another_sites_unlimited_item_is_not_declined_as_unknown():
    cluster = Cluster(south=[1, 2, 3])
    office = cluster.office()
    office.ask("set_item", scope="south", item="entry", price=4500, admits=True, unlimited=True)
    office.sync()
    till = cluster.device("supervisor")
    if not CONTROL:
        till.offline()
    answer = till.offer(1, line("entry", scope="south", admits=True), gate_site="south", pending=True)
    if result(answer) == "pending":
        answer = till.online().settlement(answer["sale"])
    expect(result(answer) != "unknown_item", f"an item that is listed, and has no limit: {answer}")
