"""Orders, searches, and what the console says of them."""

import re
import signal
import time

from pytest import mark, skip

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, line, seat, sync, until
from cases.rig.disks import fail_last_sync
from cases.rig.processes import shifted_clock


@mark.fixed("boxoffice-3")
def test_a_note_with_a_mistyped_stamp_does_not_hide_its_sale():
    cluster = Cluster()
    till, desk = cluster.device("till"), cluster.device("supervisor")
    sale = till.sell(17, BEER)["sale"]
    mistyped = sale[:-1] + ("y" if sale.endswith("x") else "x")
    till.attempt("note", sale=sale if CONTROL else mistyped, text="wheelchair")
    sync(till, desk)
    for op in ("order", "refund"):
        answer = desk.attempt(op, sale="north/fri/main/17")
        expect("error" not in answer, str(answer))


@mark.fixed("boxoffice-8", "outside-12", "stress-10")
def test_a_search_ignores_case_and_accents():
    typed_for = {"Zoë Müller": "ZOE MULLER", "ИВАНОВ": "Иванов"} if CONTROL else {
        "Παππάς": "ΠΑΠΠΑΣ", "ΠΑΠΑΔΟΠΟΥΛΟΣ": "Παπαδόπουλος", "Yıldız": "YILDIZ", "AYDIN": "Aydın",
        "Weiß": "WEISS", "Søren": "soren", "Michał": "michal",
    }
    till = Cluster().device("till")
    for id, name in enumerate(typed_for):
        till.sell(id, BEER, customer={"name": name})
    till.sync()
    assert all(till.ask("find_orders", text=name)["orders"] for name in typed_for)
    missed = [typed for typed in typed_for.values() if not till.ask("find_orders", text=typed)["orders"]]
    expect(not missed, f"{missed} find nobody")


@mark.fixed("design-12")
def test_a_search_for_items_lists_every_match():
    cluster = Cluster()
    cluster.office(**dict.fromkeys(["t-shirt", "tour-shirt", "tote-bag" if CONTROL else "shirt-bag"], 5))

    def found(text):
        return [it["item"] for it in cluster.console(f"/api/items?scope=north&search={text}").get("items", [])]

    until(lambda: len(found("")) == 3)
    expect("t-shirt" in until(lambda: found("shirt")), "the console hides t-shirt")
    expect("t-shirt" in cluster.must("status", "stock", "north", "shirt"), "`status stock` hides t-shirt")


def shown(cluster, kind, under="alarms"):
    return [alarm for alarm in cluster.console("/api/attention").get(under, []) if alarm["kind"] == kind]


@mark.fixed("design-13")
def test_an_alarm_writes_money_as_the_console_does():
    cluster = Cluster()
    desks = [cluster.device("supervisor", name) for name in ("one", "other")]
    sale = desks[0].sell(1, {**BEER, "price": 4500})["sale"]
    for desk in desks:
        desk.ask("watch_orders", day="fri")
        desk.sync().offline()
    for desk in desks[:1] if CONTROL else desks:
        desk.ask("refund", sale=sale)
    sync(*(desk.online() for desk in desks))
    until(lambda: CONTROL or shown(cluster, "ended_twice"))
    for alarm in shown(cluster, "ended_twice"):
        expect(not re.search(r"\b4500 too much|paid out 4500(,|\.( |$))", alarm["detail"]), alarm["detail"])


@mark.fixed("design-14", race=True)
def test_a_second_outage_is_not_covered_by_the_first_ones_acknowledgement():
    cluster = Cluster()

    def shows_outage():
        return shown(cluster, "dead_server") or shown(cluster, "dead_server", "acknowledged")

    def keep_looking(for_s):
        eventually(lambda: shows_outage() and False, for_s, 0.5)

    def outage():
        cluster.kill(3)
        until(shows_outage)
        keep_looking(8)  # Until the alarm's words have settled.

    outage()
    if not CONTROL:
        cluster.must("cluster", "acknowledge", shown(cluster, "dead_server")[0]["id"], "--note", "a planned restart")
        [seen] = until(lambda: shown(cluster, "dead_server", "acknowledged"))
        cluster.must("cluster", "acknowledge", seen["id"])
        expect("a planned restart" in cluster.command("status", "alarms").said, "acknowledging it again erased its note")
    cluster.restart(3)
    until(lambda: not shows_outage())
    keep_looking(15)
    outage()
    expect(eventually(lambda: shown(cluster, "dead_server"), 10), "the second outage raises no alarm")


@mark.fixed("design-15", race=True)
def test_the_consoles_tables_add_up_to_its_headline():
    """The till's clock is 14.5 minutes slow, so that its payments soon leave the console's last 15."""
    cluster = Cluster()
    till = cluster.device("till", under=[] if CONTROL else shifted_clock("-870s"))
    readings = 0
    for id in range(120):
        till.sell(id, BEER, tender="cash")
        time.sleep(0.5)
        if (trade := cluster.console("/api/trade?span=minutes")).get("tenders"):
            readings += 1
            sums = [trade["total"]["takings"], *(sum(row["takings"] for row in trade[table]) for table in ("tenders", "tills"))]
            expect(len(set(sums)) == 1, f"the headline, the tenders and the tills come to {sums}")
    assert readings > 50


@mark.fixed("counter-2")
def test_events_end_a_transfer_that_a_refund_has_made_void():
    cluster = Cluster()
    desk, other, screen = (cluster.device("supervisor", name) for name in ("desk", "other", "screen"))
    sale = desk.sell(1, ENTRY)["sale"]
    for device, watch in (other, "watch_orders"), (screen, "watch_orders"), (screen, "watch_gate"):
        device.ask(watch, day="fri")
    sync(desk, other)
    other.offline()
    desk.ask("transfer", sale=sale, to={"name": "Bo"})
    desk.sync()
    if CONTROL:
        other.online().sync()
    other.ask("refund", sale=sale)
    sync(other.online(), screen)
    assert all(it["ended"] for it in screen.ask("ticket", sale=sale)["ticket"]["lines"])
    newcomer = cluster.gate()

    def valid_lines(device, kind):
        events = device.heard(kind)
        added, ended, parts = ({it[1] for event in events for it in event.get(news, [])} for news in ("added", "ended", "ended_places"))
        return added - ended - parts

    watches = [(screen, "gate"), (screen, "orders"), (newcomer, "gate")]
    expect(eventually(lambda: not any(valid_lines(*watch) for watch in watches), 5), "the events add up to a valid ticket")


@mark.fixed("counter-6", race=True)
def test_an_upgrade_that_waited_does_not_credit_a_ticket_that_was_refunded_meanwhile():
    cluster = Cluster(south=[4, 5, 6])
    cluster.office("south", vip=5)
    upgrader, refunder = cluster.device("supervisor", "upgrader"), cluster.device("supervisor", "refunder")
    sale = refunder.sell(1, ENTRY, gate_site="south")["sale"]
    for desk in (refunder, upgrader) if CONTROL else (refunder,):
        desk.ask("watch_orders", day="fri")
    sync(refunder, upgrader)
    leader = cluster.servers[until(lambda: cluster.leaders().get("south"))].process
    leader.send_signal(signal.SIGSTOP)
    upgrade = upgrader.send("upgrade", sale=sale, to=line("vip", scope="south", admits=True), wait_ms=30_000)
    refunder.attempt("refund", sale=sale)
    until(lambda: any(it["ended"] for it in upgrader.order(sale).get("lines", [])))
    if upgrade in upgrader.lines.answers:
        skip("the upgrade ended before its desk showed the refund")
    upgrader.answer(upgrade)
    leader.send_signal(signal.SIGCONT)
    expect(not until(upgrader.sync().books)[sale]["ledger"]["overpaid"], "a desk credited a ticket that it had shown as refunded")


@mark.fixed("counter-7", race=True)
def test_a_confirm_whose_error_says_to_reverse_the_charge_leaves_no_sale():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C"]), cluster.device("till")
    sale = till.ask("reserve", sale="north/fri/main/1", lines=[seat("14C")], wait_ms=30_000)["sale"]
    till.sync()
    time.sleep(3)
    if not CONTROL:
        fail_last_sync(till.process, till.folder)
    error = till.attempt("confirm", sale=sale, tender="card").get("error")
    assert CONTROL or error, "no sync has failed"
    sync(till.close().open(), office)
    if error and error["code"] != "unavailable" and error.get("state") != "confirmed":
        expect(office.order(sale).get("state") != "confirmed", f"the sale stands after {error}")


@mark.fixed("counter-8")
def test_a_till_whose_certificate_has_expired_can_void_what_it_sells():
    cluster = Cluster()
    till = cluster.device("cashier").sync().close()
    for server in cluster.servers.values():
        server.command[:0] = shifted_clock("+1d" if CONTROL else "+600d")
    cluster.restart()
    till.open()
    until(lambda: till.offline() if CONTROL else till.status("barred") == "expired")
    answer = till.attempt("void", sale=till.sell(1, BEER)["sale"])
    expect("error" not in answer, str(answer))
