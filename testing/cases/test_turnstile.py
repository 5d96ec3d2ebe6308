"""Sales whose listings come or change late, pending sales of closed items, a repeated confirmation, and a hold beside a forecast."""

from pytest import mark, skip

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, line, result, sync, until
from cases.rig.disks import full, noise, small_disk

PASS = {"item": "pass", "price": 4500, "unlimited": True}


def listed_while_off(**listing):
    """A till that was off while an item was listed, and has just been opened on a sound link. The control lets it sync first."""
    cluster = Cluster(is_proxied=True)
    office, till = cluster.office(), cluster.device("till").close()
    office.ask("set_item", **listing)
    office.sync()
    cluster.network.delay_s["till"] = 0.05
    till.open()
    return till.sync() if CONTROL else till


@mark.fixed("turnstile-1")
def test_an_unlimited_pass_that_was_listed_while_its_till_was_off_is_sold_with_a_code():
    answer = listed_while_off(**PASS, days=["sat", "sun"]).offer(1, PASS, codes=True)
    expect(result(answer) != "confirmed" or answer["codes"], f"the pass is paid for, and admits nobody: {answer}")


@mark.fixed("turnstile-1")
def test_a_pending_sale_gives_its_unlimited_pass_the_listed_days():
    cluster = Cluster()
    office, till = cluster.office(cap=10), cluster.device("till").offline()
    office.ask("set_item", **PASS, days=["sat", "sun"])
    office.sync()
    sale = till.pend(1, line("pass") if CONTROL else PASS, line("cap"))
    settled = till.online().settlement(sale)
    assert settled["outcome"] == "confirmed" and "pass" in str(till.ask("catalog"))
    expect(till.ask("codes", sale=sale)["codes"], f"the pass is paid for, and admits nobody: {settled['lines'][0]}")


@mark.fixed("turnstile-2")
def test_a_sale_that_was_declined_as_closed_does_not_stay_pending_after_going_back():
    cluster = Cluster.at_format_35(is_proxied=True, south=[4, 5, 6])
    office, till = cluster.office("south", cap=1), cluster.device("supervisor")
    cluster.network.split({1, 2, 3, "supervisor"}, {4, 5, 6})
    sale = till.pend(1, line("cap", scope="south", admits=False, count=2))
    assert till.delivers()
    till.close()
    cluster.heal()
    backup = cluster.backup()
    if not CONTROL:
        office.ask("set_item", scope="south", item="cap", closed=True)
        office.sync()
    assert till.open().settlement(sale)["reason"] == ("none_now" if CONTROL else "closed")
    sync(till, office)
    cluster.go_back(backup)
    sync(till, office)
    assert not till.close().open().sync().status("pending")
    expect(eventually(lambda: office.order(sale).get("state") == "declined", 15), f"nothing will settle {office.order(sale)}")


@mark.fixed("turnstile-3")
def test_a_till_that_has_just_been_opened_does_not_call_a_listed_item_unknown():
    answer = listed_while_off(**BEER).offer(1, {"item": "beer", "price": 500})
    expect(result(answer) == "confirmed", f"its server has the listing, and answered, but the till says {answer}")


@mark.fixed("turnstile-4")
def test_a_till_that_has_refused_a_held_item_as_closed_confirms_no_pending_sale_of_it():
    cluster, scope = Cluster(is_proxied=True, south=[1, 2, 3], east=[4, 5, 6]), "north" if CONTROL else "south"
    office, till = cluster.office(scope, show=10), cluster.device("supervisor")
    office.create("cap", 10, "east")
    till.hold("show", scope=scope, count=2)
    cluster.split({1, 2, 3, "office", "supervisor"}, {4, 5, 6})
    show = line("show", scope=scope, admits=True)
    sale = till.pend(1, show, line("cap", scope="east", admits=False))
    office.ask("set_item", scope=scope, item="show", closed=True)
    assert office.syncs() and till.syncs()
    assert result(till.offer(2, show)) == "closed" and till.status("pending") == 1
    cluster.heal()
    settled = till.settlement(sale)
    expect(settled["outcome"] == "declined", f"the till knew that the show is closed, and sold {settled.get('lines')}")


@mark.fixed("turnstile-5")
@mark.needs("namespaces")
def test_a_gateway_on_a_full_disk_does_not_fail_the_repeat_of_a_confirmation():
    cluster, disk, name = Cluster(), small_disk(64, "web"), {"sale": "north/fri/web/1"}
    gateway = cluster.gateway()
    assert gateway.call("/v1/reservations", {**name, "lines": [ENTRY]})[0] == 201
    sale = gateway.call("/v1/reservations/confirmations", name, "first")[1]["sale"]
    with full(disk):
        large = ({"sale": f"north/fri/bar/{id}", "lines": [BEER], "customer": {"name": noise(3000)}} for id in range(10_000))
        try:
            until(lambda: CONTROL or gateway.call("/v1/sales", next(large), limit_s=10)[0] == 500, 0)
        except TimeoutError:
            skip("the disk filled just as a sale was being saved")
        repeats = [gateway.call("/v1/reservations/confirmations", name, f"repeat-{number}")[1] for number in range(12)]
    assert sale in cluster.confirmed()
    errors = [answer["error"] for answer in repeats if "error" in answer]
    reversals = [error for error in errors if error["code"] != "unavailable" and error.get("state") != "confirmed"]
    expect(not reversals, f"of a sale that stands, it says {reversals[:1]}")


@mark.fixed("turnstile-6")
@mark.parametrize("is_pending", [True, False])
def test_a_ticket_that_was_rung_up_by_its_listing_keeps_its_day(is_pending):
    cluster, ticket = Cluster(is_proxied=True), {"item": "ticket"}
    office = cluster.office(ticket=10)
    office.ask("set_item", item="ticket", price=4500, admits=True)
    office.sync()
    till = cluster.device("till").offline()
    sale = till.pend(1, ticket) if is_pending else None
    till.close()
    office.ask("set_item", item="ticket", price=9000, **({} if CONTROL else {"days": ["sat", "sun"]}))
    office.sync()
    cluster.network.delay_s["till"] = 0.05
    till.open()
    receipt = till.settlement(sale) if sale else till.sell(1, ticket)
    verdict = cluster.gate().scan(till.ask("codes", sale=receipt["sale"]))
    expect(verdict == "admitted" or receipt["total"] == 9000, f"Friday's ticket was paid for, and this was sold: {receipt['lines']}")


@mark.bug("turnstile-7")
def test_a_tills_own_forecast_does_not_refuse_its_hold_of_a_seat():
    cluster = Cluster()
    cluster.office(arena=[f"A{number}" for number in range(1000)])
    till = cluster.device("till")
    till.prepare("arena", 5)
    own = until(lambda: till.sync().ask("holdings")["rights"])[0]["seats"]
    label = next(f"A{number}" for number in range(1000) if (f"A{number}" in own) != CONTROL)
    is_held = eventually(lambda: result(till.ask("hold", item="arena", seats=[label])) == "held", 6, 2)
    expect(is_held, f"the only till cannot hold {label}, which is unsold and in its own hands")
