"""Tills that act before they have heard what they could hear, and what a gate makes of a transfer on another day."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CLONE, CONTROL, ENTRY, FRIDAY, Cluster, Device, expect, line, result, run, seat, sync

TYPESCRIPT = "sdk/typescript/dist/src/index.js"
WEEKEND = ["sat", "sun"]


def namesake(cluster, name, folder):
    """A second device under a name, with the role of that name."""
    proxy = cluster.network.proxy(folder) if cluster.is_proxied else []
    return Device(folder, proxy).open("--token", cluster.token(name, name)).sync()


def switch_on(cluster, till):
    """Opens a till on a sound link with round trips of 40 ms. The control lets it sync before its first request."""
    cluster.network.delay_s[till.name] = 0.02
    till.open()
    if CONTROL:
        till.sync()


def says_to_reverse_the_charge(answer):
    error = answer.get("error")
    return bool(error) and error["code"] != "unavailable" and error.get("state") != "confirmed"


def far_stand(seats):
    """A cluster whose site `south` has other hosts than `north`, and seats that are listed for the weekend."""
    cluster = Cluster(is_proxied=True, south=[4, 5, 6])
    office = cluster.device("operator", home="south")
    office.create("stand", [f"A{number}" for number in range(seats)], "south")
    office.ask("set_item", item="stand", price=4500, days=WEEKEND)
    office.sync().close()
    return cluster


def far_sale(number):
    return {"sale": f"north/fri/main/{number}", "lines": [seat(f"A{number}", "stand", scope="south")], "gate_site": "south"}


@mark.fixed("kiosk-1")
@mark.parametrize("op", ["sell", "reserve"])
def test_a_pass_that_was_listed_while_its_till_was_off_is_sold_with_a_code(op):
    cluster = Cluster(is_proxied=True)
    office, till = cluster.office(), cluster.device("till").close()
    office.create("pass", 10)
    office.ask("set_item", item="pass", price=4500, admits=True, days=WEEKEND)
    office.sync()
    switch_on(cluster, till)
    if op == "reserve":
        sale = till.ask("reserve", sale="north/fri/main/1", lines=[line("pass")], wait_ms=30_000)["sale"]
        answer = till.ask("confirm", sale=sale, codes=True)
    else:
        answer = till.offer(1, line("pass"), codes=True)
    expect(result(answer) != "confirmed" or answer["codes"], f"the pass is paid for, and admits nobody: {answer}")


@mark.fixed("kiosk-2")
@mark.parametrize("op", ["refund", "void"])
def test_a_till_that_has_just_been_opened_does_not_pay_an_old_refund_again(op):
    cluster = Cluster(is_proxied=True)
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("watch_orders", day="fri")
    sale = till.sell(1, ENTRY)["sale"]
    till.sync().close()
    desk.ask("refund", sale=sale)
    desk.sync()
    switch_on(cluster, till)
    answer = till.attempt(op, sale=sale)
    expect("error" in answer, f"with its server in reach, the till pays {answer.get('total')} back again")


@mark.fixed("kiosk-3")
def test_a_seat_that_was_left_pending_while_its_site_was_cut_off_gets_its_listed_days():
    """Each till asks for the listing less and less often. They begin at different times, so that not all ask just at the healing."""
    cluster = far_stand(3)
    tills = [cluster.device("supervisor", f"till-{number}") for number in range(3)]
    if not CONTROL:
        cluster.split([1, 2, 3, *(till.name for till in tills)], [4, 5, 6])
    sales = []
    for number, till in enumerate(tills):
        sales.append(till.ask("sell", **far_sale(number), pending=True, wait_ms=0)["sale"])
        time.sleep(4)
    time.sleep(12)
    cluster.heal()
    settled = [till.settlement(sale) for till, sale in zip(tills, sales, strict=True)]
    days = [it["lines"][0].get("days") for it in settled if result(it) == "confirmed"]
    expect(all(its == WEEKEND for its in days), f"the weekend seats were sold with the days {days}")


@mark.fixed("kiosk-4")
def test_a_seat_that_is_sold_as_its_site_comes_back_gets_its_listed_days():
    cluster = far_stand(200)
    till = cluster.device("supervisor")
    if not CONTROL:
        cluster.split([1, 2, 3, till.name], [4, 5, 6])
    requests = []
    for number in range(200):
        requests.append(till.send("sell", **far_sale(number)))
        time.sleep(0.05)
        if number == 100:
            cluster.network.split()
    sold = [answer["lines"][0] for answer in map(till.answer, requests) if result(answer) == "confirmed"]
    assert sold
    for_friday = [it["seats"] for it in sold if it.get("days") != WEEKEND]
    expect(not for_friday, f"these weekend seats admit only on Friday: {for_friday}")


@mark.fixed("kiosk-5")
def test_a_replacement_till_does_not_deny_a_received_sale_that_its_own_server_lacks():
    cluster = Cluster(is_proxied=True, south=[3, 4, 5])
    till = cluster.device("till")
    spare = namesake(cluster, "till", "spare")
    if not CONTROL:
        cluster.split([1, 2, "till"], [3, 4, 5, "spare"])
    till.ask("reserve", sale="north/fri/main/1", lines=[BEER])
    till.ask("confirm", sale="north/fri/main/1")
    assert till.delivers()
    till.kill()
    time.sleep(2)
    assert spare.syncs()
    answer = spare.attempt("confirm", sale="north/fri/main/1")
    expect(not says_to_reverse_the_charge(answer), f"of a sale that two servers have, it says {answer}")


@mark.fixed("kiosk-6")
def test_a_till_does_not_take_a_later_namesake_for_one_that_it_has_replaced():
    cluster = Cluster()
    first = cluster.device("supervisor")
    time.sleep(1)  # An enrolment is dated to the second.
    later = cluster.device("supervisor", "later") if CONTROL else namesake(cluster, "supervisor", "later")
    sync(later, first)
    sale = later.offline().ask("reserve", sale="north/fri/main/1", lines=[BEER])["sale"]
    later.ask("confirm", sale=sale)
    answer = first.attempt("confirm", sale=sale)
    later.online().sync()
    assert sale in cluster.confirmed()
    expect(not says_to_reverse_the_charge(answer), f"of a sale that stands, it says {answer}")


@mark.fixed("kiosk-7")
def test_admitting_a_buyer_by_name_spares_a_transferred_ticket_on_a_day_that_an_upgrade_added():
    day = "fri" if CONTROL else "sat"
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.device("gate")
    sale = desk.sell(1, {**ENTRY, "count": 2})["sale"]
    desk.ask("transfer", sale=sale, places=[2], to={"name": "Bo"})
    both_days = {**ENTRY, "price": 9000, "days": ["fri", "sat"]}
    desk.ask("upgrade", sale=sale, places=[1], to=both_days)
    bos = desk.ask("upgrade", sale=sale, places=[2], to=both_days, codes=True)
    gate.ask("watch_gate", day=day)
    sync(desk, gate)
    buyer = gate.ask("scan", sale=sale, day=day)
    verdict = gate.scan(bos, day)
    expect(verdict == "admitted", f"the buyer came in on {buyer['count']} places, and the new holder hears {verdict}")


@mark.fixed("kiosk-8")
def test_an_upgrade_that_names_its_days_does_not_swap_a_pass_for_an_item_that_admits_nobody():
    cluster = Cluster()
    office = cluster.office(lounge=5)
    office.ask("set_item", item="lounge", price=4500, admits=False)
    office.sync()
    desk = cluster.device("supervisor")
    sale = desk.sell(1, {**ENTRY, "days": WEEKEND})["sale"]
    answer = desk.attempt("upgrade", sale=sale, to=line("lounge") if CONTROL else line("lounge", days=WEEKEND), wait_ms=30_000)
    expect(desk.ask("codes", sale=sale)["codes"], f"nobody said that the guest is to have no ticket: {answer}")


@mark.fixed("kiosk-9")
def test_the_ledger_of_an_archive_adds_up_to_its_days_takings():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    desk.sell(1, BEER)
    desk.ask("refund", sale=desk.sell(2, ENTRY)["sale"], day="fri" if CONTROL else "sat")
    takings = desk.sync().ask("takings", day="fri", site="north")["total"]
    cluster.must("archive", "fri.archive", *FRIDAY)
    exported = sum(payment["amount"] for it in cluster.export("ledger", "fri.archive") for payment in it["ledger"]["payments"])
    expect(exported == takings, f"Friday's takings are {takings}, and the ledger of its archive adds up to {exported}")


@mark.fixed("kiosk-10")
def test_a_restored_till_that_watches_its_orders_takes_no_other_sale_for_a_retry():
    till = Cluster().device("supervisor")
    if not CONTROL:
        till.ask("watch_orders", day="fri")
    shutil.copytree(till.close().folder, "copy")
    till.open().sell(17, BEER, customer={"name": "Ada"})
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    answer = till.open().sync().offer(17, ENTRY, customer={"name": "Bo"})
    expect(answer.get("error", {}).get("state") != "confirmed", f"Bo's ticket is said to be sold, because Ada's beer was: {answer}")


@mark.fixed("kiosk-11")
def test_a_till_that_has_just_been_opened_sells_no_stocked_item_as_unlimited():
    cluster = Cluster(is_proxied=True)
    cluster.office(backstage=1)
    till = cluster.device("till").close()
    switch_on(cluster, till)
    answer = till.offer(1, line("backstage", count=5, unlimited=True, admits=True))
    expect(result(answer) != "confirmed", "with its server in reach, the till sells five of an item whose stock is one")


def node(body):
    """Runs an app that has opened the `device` in the folder `app`."""
    opening = f'import {{ Device, Till }} from "{(CLONE / TYPESCRIPT).as_uri()}"; const device = await Device.open("app");'
    return run("node", "--input-type=module", "--eval", opening + body)


@mark.fixed("kiosk-12")
@mark.sdk
@mark.needs(TYPESCRIPT)
def test_typescript_tells_of_a_sale_that_a_killed_run_had_settled():
    """The control opens the same folder with JSON lines."""
    cluster = Cluster()
    cluster.office(shirt=5)
    till = cluster.device("till", "app")
    till.offline().pend(1, line("shirt"))
    till.close()
    node("""
        for await (const { event } of device.events()) if (event === "settled") process.kill(process.pid, "SIGKILL");
    """)
    if CONTROL:
        events = [it["event"] for it in till.open().sync().events]
    else:
        events = node("""
            const events = device.events();
            void device.sync().then(() => device.close());
            for await (const { event } of events) console.log(event);
        """).must().split()
    assert cluster.confirmed()
    expect({"settled", "settled_earlier"} & set(events), f"an app that listens from its first moment hears only {events}")


@mark.fixed("kiosk-13")
@mark.sdk
@mark.needs(TYPESCRIPT)
def test_typescript_keeps_a_transaction_ahead_of_later_calls_while_a_refund_is_under_way():
    Cluster().device("member", "app").close()
    said = node(f"""
        const till = new Till(device);
        await device.watch("north", "locker");
        await till.watchOrders("fri");
        const {{ sale }} = await till.sell("north/fri/main/1", [{{ item: "beer", price: 500, unlimited: true }}]);
        await device.sync();
        const refunding = {"await" if CONTROL else ""} till.refund(sale);
        const writing = device.transact((tx) => {{ tx.put("north", "locker", "Ada"); tx.memo("taken"); }});
        const forgetting = device.forgetMemos("taken");
        const locker = device.read((view) => view.get("north", "locker"));
        await Promise.all([refunding, writing, forgetting]);
        console.log(locker, device.read((view) => view.hasMemo("taken")));
        await device.close();
    """).must()
    expect(said == "Ada false", f"the later read, and whether the forgotten memo is still there: {said}")
