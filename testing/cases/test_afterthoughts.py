"""Wrong answers that were first found by reading the code."""

import random
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, V34, V35, Cluster, Gateway, code_of, eventually, expect, result, seat, sync, until

ROW = ["A1", "A2"]


@mark.fixed("reading-1")
def test_a_refund_that_overtakes_a_released_sale_frees_its_seat_after_a_restore():
    """The sale reaches the servers only after the backup, so its till and the desk each bring their own part back."""
    cluster = Cluster()
    office, till, desk = cluster.office(arena=ROW), cluster.device("till"), cluster.device("supervisor")
    till.hold("arena", seats=["A1"])
    sale = till.sync().offline().sell(1, seat("A1"))["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.must("cluster", "release", till.id, "--accept-selling-twice")
    cluster.must("cluster", "reinstate", till.id)
    backup = cluster.backup()
    sync(till.online(), desk)
    desk.ask("refund", sale=sale)
    first, last = (till, desk) if CONTROL else (desk, till)
    sync(desk, till)
    last.offline()
    cluster.restore(backup)
    cluster.accept_losses(last.name, last.id)
    first.sync()
    time.sleep(2)  # The seam takes word of it.
    last.online().sync()
    time.sleep(2)
    cluster.must("release-frozen", "--accept-selling-twice")
    again = result(office.sync().offer(2, seat("A1")))
    expect(again == "confirmed", f"a refunded seat is {again}")


@mark.fixed("reading-2")
def test_a_retry_sells_nothing_at_a_gateway_that_has_not_heard_of_a_new_sibling():
    cluster = Cluster(is_proxied=True)

    def start(name, number, *options):
        gateway = Gateway.__new__(Gateway)
        gateway.binary, gateway.address, gateway.folder = NEW, cluster.address(number), Path(name).resolve()
        gateway.start("--token", cluster.token(name, "gateway"), *cluster.network.proxy(name), *options)
        return gateway

    old = start("old", 200)
    cluster.network.allow(lambda caller, server: CONTROL or caller != "old")
    request = {"sale": "north/fri/web/1", "lines": [BEER]}
    first = start("new", 201, "--keys", "k").call("/v1/sales", request, "key")
    cluster.network.split()
    again = old.call("/v1/sales", request, "key")
    expect(sorted(status < 300 for status, _ in (first, again)) == [False, True], f"one must sell: {again} after {first}")


@mark.fixed("reading-3")
@mark.parametrize("fields", [{"scope": "tour"}, {"item": None}], ids=["scope", "null"])
def test_a_hand_back_that_lacks_its_item_leaves_the_till_its_rights(fields):
    cluster = Cluster()
    cluster.office(shirt=5)
    till = cluster.device("till")
    till.hold("shirt", count=2)
    answer = till.attempt("hand_back", **fields | ({"item": "cap"} if CONTROL else {}))
    expect(till.held("shirt") >= 2, f"north's shirts went back: {answer}")
    till.ask("hand_back")
    assert not till.held("shirt")


@mark.fixed("reading-3")
def test_a_null_matching_erases_nobody():
    desk = Cluster().device("supervisor")
    sale = desk.sell(1, BEER, customer={"name": "Ada"})["sale"]
    answer = desk.sync().attempt("erase", sale=sale, matching={"name": "Ben"} if CONTROL else None)
    expect(desk.sync().order(sale)["customer"] == {"name": "Ada"}, f"the buyer is erased: {answer}")


def test_each_audit_event_brings_its_reader_to_one_state_of_the_view():
    """A desk numbers its notes, so every state has all of them up to some number."""
    cluster, count = Cluster(), 10_000
    desk, inspector = cluster.device("supervisor"), cluster.device("inspector")
    sales = [desk.sell(number, BEER)["sale"] for number in range(300)]
    sync(desk, inspector)
    for device in desk, inspector:
        device.ask("watch_audit", day="fri", stall="main")
    chosen = random.Random(1).choices(sales, k=count)
    for number, sale in enumerate(chosen):
        desk.send("note", sale=sale, text=str(number))
        time.sleep(0.0002)

    def states(device):
        """After each event: how many notes have been shown, and how many were written up to the latest of those."""
        shown = set()
        for event in device.heard("audit"):
            shown.update(int(text) for it in event["sales"] for text in it["order"]["notes"].values())
            yield len(shown), max(shown, default=-1) + 1

    for device in desk, inspector:
        until(lambda device=device: (count, count) in states(device))
        gaps = [(shown, written) for shown, written in states(device) if shown != written]
        expect(not gaps, f"{len(gaps)} events show a note before an earlier one, such as {gaps[:3]}")


@mark.fixed("reading-5")
def test_a_pending_sale_waits_for_a_held_up_refund_although_its_server_has_restarted():
    cluster = Cluster(north=[4, 5, 6], tuning={"checkpoint_interval_ms": 1000})
    cluster.office("tour", arena=ROW)
    desk, wanted = cluster.device("supervisor"), seat("A1", scope="tour")
    desk.ask("watch_orders", day="fri", events=False)
    desk.hold("arena", scope="tour", seats=ROW)
    first = desk.sell(1, wanted)["sale"]
    desk.sync()
    cluster.kill(5, 6)
    desk.ask("refund", sale=first)
    assert desk.syncs()
    sale = desk.offline().pend(2, wanted)
    if not CONTROL:
        time.sleep(5)  # A checkpoint has the refund, so the server does not merge it again.
        cluster.kill(4)
        cluster.start(4)
        until(lambda: cluster.serves(4))
    assert desk.online().delivers()
    eventually(lambda: not desk.status("pending"), 15)
    cluster.start(5, 6)
    settled = result(desk.settlement(sale))
    expect(settled == "confirmed", f"a seat that nobody else wants is {settled}")


@mark.fixed("reading-6")
def test_the_order_of_a_sale_that_was_declined_as_closed_says_so():
    cluster = Cluster.at_format_35()
    office, till = cluster.office(arena=ROW), cluster.device("till")
    sale = till.sync().offline().pend(1, seat("A1"), customer={"name": "Ada"})
    office.ask("set_item", item="arena", closed=True)
    office.sync()
    assert result(till.online().settlement(sale)) == "closed"
    till.sync()
    cluster.must("erase", sale)
    order = office.sync().order(sale)
    expect(CONTROL or order["reason"] == "closed", f"the till heard `closed`, and the order is {order}")
    assert cluster.device("supervisor", "old", binary=V35).order(sale)["state"] == "declined"


@mark.fixed("sales-3-unrefunded")
def test_a_released_seat_whose_sale_arrived_before_finalize_does_not_sell_after_it():
    cluster = Cluster(binary=NEW if CONTROL else V34)
    office, till = cluster.office(arena=ROW), cluster.device("till")
    till.hold("arena", seats=["A1"])
    sale = till.sync().offline().sell(1, seat("A1"))["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.must("cluster", "release", till.id, "--accept-selling-twice")
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    assert till.online().syncs()
    until(lambda: sale in cluster.confirmed())
    cluster.raise_format()
    office.update()
    time.sleep(2)  # The seams make up for what they could not record.
    second = result(office.offer(2, seat("A1")))
    expect(second != "confirmed", "the books had a sale of A1 at `finalize`, and it was then sold again")


@mark.fixed("shift-4")
def test_a_stolen_desks_reprint_is_refused_once_that_desk_is_revoked():
    cluster = Cluster()
    till, desk, gate = cluster.device("till"), cluster.device("supervisor"), cluster.gate()
    receipt = till.sell(1, ENTRY, codes=True)
    sync(till, desk)
    reprint = desk.ask("codes", sale=receipt["sale"])
    cluster.must("cluster", "revoke", desk.sync().id)
    time.sleep(2)  # Every server tells its devices.
    assert gate.sync().ask("scan", code=code_of(reprint), day="fri").get("reason") == "revoked"
    assert gate.scan(receipt) == "admitted"
