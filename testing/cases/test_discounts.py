"""What ending a part of a discounted order pays back."""

from pytest import mark

from cases.rig import CONTROL, ENTRY, Cluster, Device, eventually, expect, line, sync
from cases.rig.processes import V35, Json

SHIRT = line("shirt", price=2500, unlimited=True)


def discount(amount: int) -> Json:
    return line("discount", price=-amount, unlimited=True)


def ledger(desk: Device, sale: str) -> Json:
    return dict(desk.sync().books()[sale]["ledger"])


@mark.fixed("discount-1")
def test_two_offline_tills_pay_back_just_what_a_discounted_order_took() -> None:
    cluster = Cluster()
    one, other = desks = [cluster.device("supervisor", name) for name in ("one", "other")]
    for desk in desks:
        desk.ask("watch_orders", day="fri")
    sale = one.sell(1, SHIRT | {"count": 3}, line("cap", price=1000, unlimited=True), discount(4250))["sale"]
    sync(one, other)
    parts: list[tuple[Device, Json]] = [
        (one, {"places": [1]}), (other, {"places": [2, 3]}), (other, {"lines": ["2"]}), (one, {"lines": ["3"]}),
    ]
    paid = [desk.offline().ask("refund", sale=sale, **part)["total"] for desk, part in parts]
    expect(paid == [1250, 2500, 500, 0], f"an order that took 4250 pays back {paid}")

    odd = one.sell(2, SHIRT | {"count": 3}, discount(6500))["sale"]
    paid = [one.ask("refund", sale=odd, places=places)["total"] for places in ([3], [1, 2])]
    expect(paid == [333, 667], f"an order that took 1000 pays back {paid}")
    sync(one.online(), other.online())
    for name in (sale, odd):
        account = ledger(one, name)
        expect((account["balance"], account["overpaid"]) == (0, 0), str(account))
    expect(one.ask("takings", day="fri", site="north")["total"] == 0, "the takings are not the cash")


@mark.fixed("discount-1")
def test_a_ticket_keeps_its_discount_through_transfers_and_upgrades() -> None:
    desk = Cluster().device("supervisor")
    sale = desk.sell(1, ENTRY | {"count": 2}, discount(4000))["sale"]
    desk.ask("transfer", sale=sale, places=[1], to={"name": "Bo"})
    prices = {1: 6000, 2: 1000}
    totals = [desk.ask("upgrade", sale=sale, places=[place], to=ENTRY | {"price": price})["total"] for place, price in prices.items()]
    expect(totals == [1500, -2500], f"an upgrade and a downgrade come to {totals}")
    refused = desk.attempt("upgrade", sale=sale, line="2", to=discount(9000))
    expect("error" in refused, f"an upgrade pays out more than was taken: {refused}")
    paid = [desk.ask("refund", sale=sale, places=[place])["total"] for place in (1, 2)]
    expect(paid == [4000, 0], f"the tickets pay back {paid}")
    expect(ledger(desk, sale)["balance"] == 0, "the ledger does not balance")


@mark.fixed("discount-1")
def test_a_deposit_is_paid_out_and_a_void_undoes_just_what_was_paid() -> None:
    desk = Cluster().device("supervisor")
    cups = desk.sell(1, line("cup", price=-200, count=3, unlimited=True), line("water", price=300, unlimited=True))
    assert cups["total"] == -300
    paid = [desk.ask("refund", sale=cups["sale"], **part)["total"] for part in ({"lines": ["2"]}, {"places": [1]}, {})]
    expect(paid == [0, -100, -200], f"an order that paid out 300 pays back {paid}")
    shirt = desk.sell(2, SHIRT, discount(1001))
    expect(desk.ask("void", sale=shirt["sale"])["total"] == shirt["total"], "a void does not pay what was taken")


@mark.fixed("discount-2")
def test_refunds_that_an_earlier_release_made_at_full_price_are_allowed_for() -> None:
    cluster = Cluster(binary=V35)
    desk = cluster.device("supervisor")
    partly, overpaid = (desk.sell(id, SHIRT | {"count": 3}, discount(2500))["sale"] for id in (1, 2))
    assert desk.ask("refund", sale=partly, places=[1])["total"] == 2500
    if not CONTROL:
        assert desk.ask("refund", sale=overpaid, lines=["1"])["total"] == 7500
    desk.sync().close()
    cluster.upgrade()
    later = cluster.device("supervisor", "later")
    paid = [later.ask("refund", sale=partly, places=[place])["total"] for place in (2, 3)]
    expect(paid == [1250, 1250], f"with 2500 left of the order, it pays back {paid}")
    due = 0 if CONTROL else 2500
    expect(ledger(later, overpaid)["overpaid"] == due, "the ledger does not show what was overpaid")
    named = [] if CONTROL else [overpaid]
    expect(eventually(lambda: [it["subject"] for it in cluster.alarms() if it["kind"] == "ended_twice"] == named, 30, 1), "no alarm")


@mark.fixed("discount-3")
def test_a_downgrade_by_an_earlier_release_is_allowed_for_in_an_order_that_paid_out() -> None:
    cluster = Cluster.at_format_35()
    desk = cluster.device("supervisor", "desk")
    earlier = desk if CONTROL else cluster.device("supervisor", "earlier", binary=V35)
    sale = desk.sell(1, line("water", price=300, unlimited=True), line("cup", price=-200, count=3, unlimited=True))["sale"]
    desk.sync()
    earlier.sync().ask("upgrade", sale=sale, line="1", to=line("tap-water", price=100, unlimited=True))
    sync(earlier, desk)
    desk.ask("refund", sale=sale)
    account = ledger(desk, sale)
    expect(account["balance"] + account["overpaid"] == 0, f"all is refunded, the balance is {account['balance']}, and nothing is overpaid")
    expect(CONTROL or cluster.alarm_names(sale), "no alarm names the sale")


@mark.fixed("discount-3")
@mark.parametrize(("first", "second", "balance"), [("2", "1", -300), ("1", "2", 300)], ids=["overpaid", "overcharged"])
def test_an_earlier_release_that_refunds_the_rest_of_such_an_order_raises_an_alarm(first: str, second: str, balance: int) -> None:
    cluster = Cluster(binary=V35)
    earlier = cluster.device("supervisor", "earlier")
    cluster.upgrade()
    desk = cluster.device("supervisor", "desk")
    basket = line("water", price=300, unlimited=True), line("cup", price=-200, count=3, unlimited=True)
    mixed, alike = (desk.sell(id, *basket)["sale"] for id in (1, 2))
    desk.ask("refund", sale=mixed, lines=[first])
    sync(desk, earlier)
    earlier.ask("refund", sale=mixed, lines=[second])
    earlier.ask("refund", sale=alike)
    earlier.sync()
    assert [ledger(desk, sale)["balance"] for sale in (mixed, alike)] == [balance, 0]
    expect(ledger(desk, mixed)["overpaid"] == max(0, -balance), "the ledger does not show what was overpaid")
    expect(eventually(lambda: [it["subject"] for it in cluster.alarms() if it["kind"] == "ended_twice"] == [mixed], 60, 1), "no alarm")
