"""Items, rights and pending sales."""

import signal
import time

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, seat, sync, until
from cases.rig.disks import noise

ARENA = ["14A", "14B", "14C"]


@mark.fixed("clients-10")
def test_forget_day_keeps_the_name_of_a_pending_sale():
    cluster = Cluster()
    office, till = cluster.office(shirt=100), cluster.device("till")
    till.offline().pend(1, line("shirt"))
    if not CONTROL:
        till.attempt("forget_day", day="fri")
    till.offer(1, line("shirt"), pending=True, wait_ms=0)
    till.online()
    until(lambda: not till.status("pending"))
    sync(till, office)
    total = office.ask("takings", day="fri", site="north")["total"]
    expect(total <= 4500, f"a sale of 4500 and its retry took {total}")


@mark.fixed("seam-4")
def test_a_pending_sale_of_an_item_that_was_closed_is_declined():
    cluster = Cluster()
    office, till = cluster.office(show=500, parking=500), cluster.device("till")
    if not CONTROL:
        till.prepare("show", 10)
        until(lambda: till.held("show"))
    sale = till.sync().offline().pend(1, line("show"), line("parking"))
    office.ask("set_item", item="show", closed=True)
    office.sync()
    time.sleep(2)
    expect(result(till.online().settlement(sale)) != "confirmed", "a ticket was confirmed online, after its item was closed")


@mark.fixed("seam-11", race=True)
def test_a_pending_sale_gets_the_seat_that_its_own_till_refunded():
    cluster = Cluster(is_proxied=True)
    cluster.network.delay_s["supervisor"] = 0.05
    office, desk = cluster.office(), cluster.device("supervisor")
    desk.ask("watch_orders", day="fri", events=False)
    for backlog in (0, 500, 1000):
        arena = f"arena-{backlog}"
        office.create(arena, ARENA)
        first = desk.sell(f"first-{backlog}", seat("14C", arena))["sale"]
        if CONTROL:
            desk.ask("refund", sale=first)
        desk.sync().offline().sell_beers(range(backlog), stall=arena)
        if not CONTROL:
            desk.ask("refund", sale=first)
        answer = desk.offer(f"second-{backlog}", seat("14C", arena), pending=True, wait_ms=0)
        desk.online()
        if answer["outcome"] == "pending":
            answer = desk.settlement(answer["sale"])
        expect(answer["outcome"] != "declined", f"a seat that nobody else wants is {result(answer)}")


@mark.fixed("seam-12", race=True)
def test_a_pending_sale_gets_the_units_that_its_own_till_holds():
    cluster = Cluster(is_proxied=True)
    cluster.network.delay_s["till"] = 0.05
    office, till = cluster.office(), cluster.device("till")
    for turn in range(3):
        passes, parking = f"pass-{turn}", f"parking-{turn}"
        office.create(passes, 10)
        office.create(parking, 500)
        till.hold(passes, count=10)
        till.sync().offline()
        if not CONTROL:
            till.pend(f"party-{turn}", line(passes, count=12))
        sale = till.pend(turn, line(passes), line(parking))
        settled = result(till.online().settlement(sale))
        expect(settled == "confirmed", f"with 10 passes in hand, a sale of one is {settled}")
        until(lambda: not till.status("pending"))


@mark.fixed("seam-2")
def test_a_pending_sale_keeps_no_held_unit_from_other_customers():
    cluster = Cluster(depot=[3, 4, 5])
    seats = [f"A{number}" for number in range(100)]
    cluster.office("tour", arena=seats)
    till = cluster.device("till")
    till.hold("arena", scope="tour", seats=seats[:10])
    till.sync()
    cluster.kill(4, 5)
    time.sleep(3)
    assert till.syncs()
    if not CONTROL:
        till.offer("party", line("arena", scope="tour", count=12), pending=True, wait_ms=2000)
    for id in range(8):
        time.sleep(0.7)
        held, answer = till.held("arena"), result(till.offer(id, line("arena", scope="tour"), wait_ms=2000))
        expect(answer == "confirmed" or not held, f"with {held} seats in hand, a sale of one is {answer}")


@mark.fixed("seam-3", race=True)
def test_the_end_of_a_shift_outlives_a_restart():
    """A claim is left with a paused seam. `sync` must then wait for it, or the grant is stranded on a till that was put away."""
    cluster = Cluster(depot=[4, 5, 6])
    office, till = cluster.office("tour", arena=ARENA), cluster.device("till")
    till.sell(1, seat("14A", scope="tour"))
    till.sync()
    leader = until(lambda: cluster.leaders().get("depot"))
    followers = [cluster.servers[number].process for number in (4, 5, 6) if number != leader]
    for follower in followers:
        follower.send_signal(signal.SIGSTOP)
    assert till.offer(2, seat("14C", scope="tour"), wait_ms=2000)["outcome"] == "refused"
    till.ask("hand_back")
    if not CONTROL:
        till.close().open()
    if is_put_away := till.syncs(5):
        till.close()
    for follower in followers:
        follower.send_signal(signal.SIGCONT)
    if not is_put_away:
        till.sync().close()
    cluster.wait_until_well()
    time.sleep(15)
    expect(not office.ask("stock", scope="tour", item="arena")["items"][0]["held"], "after `hand_back` and `sync`, the till holds 14C")


@mark.fixed("clients-13")
def test_handing_an_item_back_covers_a_seat_that_is_reserved():
    cluster = Cluster()
    cluster.office(arena=ARENA)
    desk, till, sale = cluster.device("supervisor"), cluster.device("till"), "north/fri/main/1"
    desk.hold("arena", seats=["14C"])
    assert result(desk.ask("reserve", sale=sale, lines=[seat("14C")])) == "reserved"
    if CONTROL:
        desk.ask("cancel", sale=sale)
    desk.ask("hand_back", item="arena")
    assert desk.syncs()
    desk.ask("cancel", sale=sale)
    desk.sync()
    expect(eventually(lambda: result(till.offer(2, seat("14C"))) == "confirmed", 15), "nobody else can sell the seat")


@mark.fixed("seam-10")
def test_an_item_that_is_made_on_demand_leaves_the_tills():
    cluster = Cluster()
    office, till = cluster.office(vip=500), cluster.device("till")
    if not CONTROL:
        till.prepare("vip", 50)
        until(lambda: till.held("vip"))
    office.ask("set_item", item="vip", on_demand=True)
    office.sync()
    till.prepare("vip", 50)
    until(lambda: till.sync().ask("catalog")["items"][0]["on_demand"])
    expect(eventually(lambda: not till.held("vip"), 15), "a till that has heard keeps its units")
    expect(result(till.offline().offer(1, line("vip"), wait_ms=0)) != "confirmed", "the item sells offline")


@mark.fixed("K32")
def test_a_hold_of_a_closed_item_says_that_it_is_closed():
    cluster = Cluster()
    office, till = cluster.office(shirt=100), cluster.device("till")
    office.ask("set_item", item="shirt", price=4500, closed=True)
    office.sync()
    until(lambda: any(it.get("closed") for it in till.sync().ask("catalog")["items"]))
    answer = till.offer(1, line("shirt")) if CONTROL else till.attempt("hold", item="shirt", count=1, wait_ms=30_000)
    expect("closed" in str(answer), f"the till answers {answer}")


@mark.fixed("seam-9", race=True)
def test_a_deleted_item_that_never_sold_is_not_sold_out():
    cluster = Cluster()
    office, till = cluster.office(cap=3), cluster.device("till")
    if not CONTROL:  # This makes the till's server remember the item.
        assert result(till.offer("party", line("cap", count=4))) == "none_now"
    office.ask("delete_item", item="cap")
    for id in range(3):
        time.sleep(5)
        expect(result(till.offer(id, line("cap"))) != "sold_out", "an item with no sale is sold out")


@mark.fixed("clients-12", "ledger-4")
def test_creating_a_once_deleted_item_with_another_stock_acts_or_fails():
    office = Cluster().office()
    if not CONTROL:
        office.create("shirt", 100)
        office.ask("delete_item", item="shirt")
    office.create("shirt", 50)
    same, other = (office.attempt("create_items", items=[{"item": "shirt", "count": count}]) for count in (50, 150))
    stock = office.sync().ask("stock", item="shirt")["items"][0]["stock"]
    expect("error" in other or stock == 150, f"creating 150 succeeded, and the stock is {stock}")
    expect(same == {}, "creating the same again failed")


@mark.fixed("seam-7")
def test_the_seats_of_a_deleted_item_do_not_count_against_its_successor():
    office = Cluster().office()
    rows = range(40 if CONTROL else 60)
    wrong, right = ([{"item": "arena", "seats": [[f"{block}{row}-{n}" for n in range(100)] for row in rows]}] for block in "XA")
    office.ask("create_items", items=wrong)
    if "error" not in office.attempt("delete_item", item="arena"):
        answer = office.attempt("create_items", items=right)
        expect(answer == {}, str(answer))


@mark.fixed("seam-8")
def test_a_refused_deletion_changes_nothing_in_a_stock_scope():
    cluster = Cluster() if CONTROL else Cluster(depot=[1, 2, 3])
    office, till = cluster.office(), cluster.device("till")
    creation = {"op": "create_items", "scope": "tour", "items": [{"item": "cap", "count": 100}, {"item": "shirt", "count": 100}]}
    office.ask(**creation)
    office.sync().ask(**creation)
    till.sell(1, line("cap", scope="tour"))
    till.sync()
    assert result(office.attempt("delete_item", scope="tour", item="cap")) == "rejected"
    answer = office.attempt(**creation)
    expect(answer == {}, f"creating the same again now fails: {answer}")


@mark.fixed("seam-15", race=True)
def test_a_tills_own_forecast_does_not_refuse_its_hold():
    cluster, scope = Cluster(south=[1, 2, 3]), "north" if CONTROL else "tour"
    cluster.office(scope, shirt=1000)
    till = cluster.device("till")
    till.prepare("shirt", 400, scope)
    time.sleep(15)
    is_held = eventually(lambda: result(till.ask("hold", scope=scope, item="shirt", count=200)) == "held", 29, 15)
    expect(is_held, "the only till is refused 200 of 1000")


@mark.fixed("seam-6", race=True)
def test_a_till_offers_again_the_held_units_that_a_cancel_frees():
    cluster = Cluster()
    cluster.office(camping=4)
    till = cluster.device("till")
    if not CONTROL:
        till.hold("camping", count=4)
    assert result(till.ask("reserve", sale="north/fri/main/1", lines=[line("camping", count=4)], wait_ms=30_000)) == "reserved"
    assert result(till.offer(2, line("camping"))) == "none_now"
    until(lambda: till.ask("shortages")["shortages"])
    assert till.ask("cancel", sale="north/fri/main/1")["cancelled"]
    till.sync()
    expect(eventually(lambda: not till.ask("shortages")["shortages"], 20), "the till still lists the item as short")
    till.sell(3, line("camping"))


@mark.fixed("seam-13", race=True)
def test_a_till_that_is_released_and_reinstated_is_topped_up():
    cluster = Cluster()
    cluster.office(shirt=1000)
    till = cluster.device("till")
    till.prepare("shirt", 50)
    until(lambda: till.held("shirt"))
    till.sync()
    cluster.must("cluster", "revoke", "north/till")
    if not CONTROL:
        cluster.must("cluster", "release", "north/till", "--accept-selling-twice")
    cluster.must("cluster", "reinstate", "north/till")
    until(till.syncs)
    time.sleep(3)
    until(till.syncs)
    expect(eventually(lambda: till.held("shirt"), 80), "the till has a forecast, and holds nothing")


@mark.fixed("seam-14", race=True)
def test_a_site_whose_tills_have_gone_gives_its_share_back():
    cluster = Cluster(south=[1, 2, 3])
    cluster.office("tour", shirt=1000)
    north, south = cluster.device("till", "north"), cluster.device("till", "south", "south")
    south.prepare("shirt", 2000, "tour")
    time.sleep(12)
    south.offline()
    north.prepare("shirt", 300, "tour")
    time.sleep(15)
    south.ask("hand_back")
    (south.online() if CONTROL else south.close().open()).sync()
    eventually(lambda: north.held("shirt") >= 300, 150)
    north.prepare("shirt", 300, "tour")
    expect(north.held("shirt") >= 300, f"the only till with a forecast, of 300, holds {north.held('shirt')}")


@mark.fixed("stress-11", race=True)
def test_top_ups_of_sold_out_items_leave_claims_for_customers():
    cluster = Cluster()
    office, prints = cluster.office(arena=[str(number) for number in range(5000)]), [f"print-{number}" for number in range(2000)]
    office.ask("create_items", items=[{"item": item, "count": 1} for item in prints])
    for first in range(0, len(prints), 200):
        office.sell(f"prints-{first}", *map(line, prints[first:first + 200]))
    office.sync()
    till = cluster.device("till")
    till.attempt("prepare", items=[{"item": item, "per_hour": 0.2} for item in (prints[:100] if CONTROL else prints)], hours=1)
    for id in range(600):
        answer = result(till.offer(id, seat(str(3 * id))))
        expect(answer == "confirmed", f"a free seat is {answer}")
        time.sleep(0.05)


@mark.fixed("ledger-1", race=True)
@mark.parametrize("change", ["refund", "opening"])
def test_a_pending_sale_is_not_judged_without_what_its_till_had_seen_in_an_outage(change):
    """A change at the site puts 14C back on sale. When the uplink returns, the claim overtakes that change's backlog."""
    far, site, wanted = {1, 2, 3}, {4, 5, 6}, seat("14C", scope="tour")
    cluster = Cluster(is_proxied=True, north=sorted(site))
    office, till = cluster.office("tour", arena=ARENA), cluster.device("till")
    till.ask("watch_orders", day="fri")
    if change == "refund":
        request = {"op": "refund", "sale": office.sell("first", wanted)["sale"]}
    else:
        request = {"op": "set_item", "scope": "tour", "item": "arena", "price": 4500, "closed": False}
        office.ask(**request | {"closed": True})
    if CONTROL:
        office.ask(**request)
    sync(office, till)
    time.sleep(2)
    cluster.split(far, site)
    for number in range(20):
        office.put(f"backlog/{number}", noise(50_000))
    if not CONTROL:
        office.ask(**request)
    assert office.syncs() and till.syncs()
    till.ask("catalog")
    sale = till.pend(1, wanted)
    cluster.network.throttle(lambda sender, receiver: sender in site and receiver in far, 500_000)
    cluster.network.split()
    settled = result(till.settlement(sale))
    expect(settled == "confirmed", f"a seat that nobody else wants is {settled}")


@mark.fixed("ledger-2", race=True)
def test_a_hold_that_is_repeated_before_its_answer_holds_once():
    cluster = Cluster(is_proxied=True)
    cluster.office(shirt=20, arena=ARENA)
    till = cluster.device("till")
    cluster.network.delay_s["till"] = 0.05

    def hold_twice(**want):
        requests = [{"op": "hold", "wait_ms": 30_000, **want}] * 2
        return [result(answer) for answer in ([till.ask(**it) for it in requests] if CONTROL else till.pipeline(requests))]

    hold_twice(item="shirt", count=10)
    time.sleep(3)
    expect(till.held("shirt") <= 10, f"a hold of 10 holds {till.held('shirt')}")
    expect(hold_twice(item="arena", seats=["14C"]) == ["held", "held"], "14C is refused to the till that holds it")


@mark.fixed("ledger-3", race=True)
def test_a_basket_that_was_refused_as_too_large_does_not_count_against_its_till():
    cluster = Cluster(roles='[role.kiosk]\nread = ["*:"]\nwrite = ["*:"]\nsell = ["*:"]\nunits_max = 20\n')
    cluster.office(adult=1000, child=1000)
    till = cluster.device("kiosk")
    assert CONTROL or result(till.offer("party", line("adult", count=20), line("child", count=5))) == "holds_too_many"
    for id in range(5):
        expect(result(till.offer(id, line("adult"), wait_ms=4000)) != "unavailable", "with every server well, one ticket is unavailable")
        time.sleep(1)


@mark.fixed("ledger-5", race=True)
def test_a_sale_with_no_price_of_a_far_sites_item_keeps_to_its_wait():
    cluster = Cluster(is_proxied=True, south=[4, 5, 6])
    cluster.load("scope,item,stock,price\nsouth,camping,100,45.00\n").must()
    desk = cluster.device("supervisor")
    cluster.split({1, 2, 3}, {4, 5, 6})
    assert desk.syncs()
    for id in range(3):
        began = time.monotonic()
        desk.offer(id, {"scope": "south", "item": "camping"} | ({"price": 4500} if CONTROL else {}), wait_ms=300, pending=True)
        took_s = time.monotonic() - began
        expect(took_s <= 2.5, f"a sale that may wait 0.3 s took {took_s:.1f} s")


@mark.fixed("counter-1", race=True)
def test_a_till_that_is_closed_while_it_settles_tells_of_every_settlement():
    cluster = Cluster()
    cluster.office(camping=100_000)
    till, ticket = cluster.device("till"), line("camping", admits=True)
    for id in range(4):  # So that it stocks up by itself.
        till.sell(f"early-{id}", ticket)
    sales = [{"op": "sell", "sale": f"north/fri/main/{id}", "lines": [ticket], "pending": True} for id in range(500)]
    untold = {answer["sale"] for answer in till.sync().offline().pipeline(sales) if answer["outcome"] == "pending"}
    assert untold
    if not CONTROL:
        till.online()
        until(lambda: till.heard("settled"), 0.001)
    till.close().lines.reader.join()
    untold -= {event["sale"] for event in till.heard("settled")}
    till.open()
    until(lambda: not till.status("pending"))
    expect(eventually(lambda: untold <= {event["sale"] for event in till.heard("settled")}, 5), "sales settled with no event")


@mark.fixed("seam-11")
@mark.parametrize("way", ["open loan", "slice", "stock scope"])
def test_a_pending_sale_waits_for_a_refund_that_is_held_up_at_its_sites_seam(way):
    """The site's seam has lost its majority, and the refund cannot reach the item's own seam without it."""
    cluster = Cluster(north=[4, 5, 6], **({"depot": [1, 2, 3]} if way == "stock scope" else {}))
    cluster.office("tour", arena=ARENA, shirt=100)
    desk = cluster.device("supervisor")
    desk.ask("watch_orders", day="fri", events=False)
    wanted = line("shirt", scope="tour") if way == "slice" else seat("14C", scope="tour")
    desk.hold("arena", scope="tour", seats=["14B", "14C"])
    first = desk.sell(1, wanted)["sale"]
    if way == "slice":
        desk.sync().sell(2, line("shirt", scope="tour", count=99))
        until(lambda: result(desk.sync().offer(3, wanted)) == "sold_out")
    desk.sync().offline()
    if not CONTROL:
        cluster.kill(5, 6)
    desk.ask("refund", sale=first)
    sale = desk.pend(4, wanted)
    desk.online()
    if not CONTROL:
        eventually(lambda: not desk.status("pending"), 15)
        cluster.start(5, 6)
    settled = result(desk.settlement(sale))
    expect(settled == "confirmed", f"a unit that nobody else wants is {settled}")


@mark.fixed("seam-10")
def test_an_on_demand_item_leaves_a_till_that_does_not_watch_its_catalog():
    cluster = Cluster(south=[1, 2, 3])
    office, desk = cluster.office("south", vip=500), cluster.device("supervisor")
    if not CONTROL:
        desk.prepare("vip", 50, "south")
        until(lambda: desk.held("vip"))
    office.ask("set_item", scope="south", item="vip", on_demand=True)
    office.sync()
    expect(eventually(lambda: not desk.held("vip"), 30), "a till that is online keeps its units")
