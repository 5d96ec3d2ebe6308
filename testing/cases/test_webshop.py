"""The gateway's keys and stream, the prompt, and requests that are pipelined."""

import json
import subprocess
import threading
import time
from pathlib import Path

from pytest import mark, skip

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, Cluster, Gateway, eventually, expect, line, result, until
from cases.rig.cluster import SHIPPED_ROLES
from cases.rig.gateway import receive
from cases.rig.processes import adopt


class NamedGateway(Gateway):
    """One of several gateways. The network knows it as `web-NUMBER`."""

    def __init__(self, cluster, number, name, role="gateway", home="north", keys=""):
        self.binary, self.address, self.folder = NEW, cluster.address(200 + number), Path(f"web-{number}").resolve()
        proxy = cluster.network.proxy(f"web-{number}") if cluster.is_proxied else []
        self.start("--token", cluster.token(name, role, home), f"--keys={keys}", *proxy)


def type_at(device, *commands, day="fri"):
    """Closes a device, types at its prompt, and opens it again. Returns what the prompt said."""
    device.close()
    words = [NEW, "device", "--data", device.folder, "--day", day]
    said = subprocess.run(words, input="\n".join([*commands, "sync\n"]), text=True, capture_output=True, check=True, timeout=120).stdout
    device.open().sync()
    return said


def follow(gateway, first):
    """A follower's copy of the sales, from its first event and those since."""
    sales = {}
    for event in [first, *until(lambda: gateway.changes(f"after={first['token']}", quiet_s=1))]:
        sales = ({} if event["reset"] else sales) | {it["sale"]: it for it in event["sales"] + event.get("after_archive", [])}
    return {name for name, it in sales.items() if it["order"]}


def pass_sale(id):
    return {"sale": f"north/fri/web/{id}", "lines": [{"item": "pass"}]}


def two_gateways():
    """The first is on server 1 and the second on server 3. Both have sold a pass."""
    cluster, servers = Cluster(is_proxied=True), {"web-0": 1, "web-1": 3}
    cluster.network.allow(lambda caller, server: servers.get(caller, server) == server)
    office = cluster.office()
    office.ask("set_item", item="pass", price=4500, unlimited=True, admits=True)
    office.sync()
    gateways = [NamedGateway(cluster, number, f"web-{number}", keys=keys) for number, keys in enumerate(["", "first-1"])]
    for number, gateway in enumerate(gateways):
        assert result(gateway.call("/v1/sales", pass_sale(f"first-{number}"), f"first-{number}")[1]) == "confirmed"
    return cluster, *gateways


@mark.fixed("webshop-1")
def test_a_retry_of_a_200_at_another_gateway_outwaits_a_blip():
    cluster, first, second = two_gateways()
    usual = cluster.network.allows
    if not CONTROL:
        cluster.network.allow(lambda caller, server: caller != "web-1" and usual(caller, server))
    status, answer = first.call("/v1/sales", pass_sale(1), "basket-1")
    assert status == 200
    time.sleep(1)
    began, retry = time.monotonic(), second.send("/v1/sales", pass_sale(1), "basket-1")
    time.sleep(0.1)
    cluster.network.allow(usual)
    until(lambda: second.call("/v1/takings?day=fri")[0] == 200)
    away_s = time.monotonic() - began
    status, again = receive(retry)
    expect(status == 421 and again["error"]["gateway"] == "web-0", f"after {away_s:.1f} s, the retry of {answer['sale']} got {again}")


@mark.fixed("webshop-2")
def test_a_till_with_many_reads_under_way_sells_no_stocked_item_as_unlimited():
    cluster = Cluster(is_proxied=True)
    cluster.office(shirt=1).sell("only", line("shirt"))
    till = cluster.device("supervisor").sync()
    cluster.network.delay_s["supervisor"] = 0.1
    reads = [{"op": "order", "sale": f"north/fri/bar/{number}"} for number in range(10 if CONTROL else 500)]
    answer = till.pipeline([*reads, {"op": "sell", "sale": "north/fri/main/1", "lines": [line("shirt", unlimited=True)]}])[-1]
    if till.heard("connection", server=None):
        skip("the till lost its connection, and so was not online")
    expect(result(answer) != "confirmed", "an online till sold a second shirt of a stock of one")


@mark.fixed("webshop-3")
def test_the_stream_takes_back_a_lost_sale_that_came_after_its_days_archive():
    cluster = Cluster()
    gateway, till = cluster.gateway(), cluster.device("till")
    till.sell(1, BEER)
    late = till.sync().offline().sell(2, BEER)["sale"]
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    backup = cluster.backup()
    till.online().sync().close()
    first = until(lambda: [event for event in gateway.changes() if late in [it["sale"] for it in event["sales"]]])[0]
    cluster.restore(backup)
    cluster.accept_losses(till.name)
    until(lambda: gateway.is_ready() and late not in [it["sale"] for it in gateway.sales()])
    expect(eventually(lambda: late not in follow(gateway, first), 10), "the stream never said that the sale was lost")


@mark.fixed("webshop-4")
def test_the_gateways_of_two_sites_share_no_key():
    role = SHIPPED_ROLES[SHIPPED_ROLES.index("[role.gateway]"):].replace("role.gateway", "role.shop") + "change_stock = true\n"
    cluster = Cluster(roles=role, south=[1, 2, 3])
    office = cluster.office("tour", shirt=50)
    for number, home in enumerate(["north", "south"]):
        gateway = NamedGateway(cluster, number, f"web-{home}" if CONTROL else "web", "shop", home)
        assert gateway.call("/v1/stock/additions", {"scope": "tour", "items": [{"item": "shirt", "count": 100}]}, "delivery-1")[0] == 200
    expect(eventually(lambda: office.sync().ask("stock", scope="tour")["items"][0]["stock"] == 250, 5), "a 200 added no stock")


@mark.fixed("webshop-5")
@mark.parametrize("command", ["refund", "note"])
def test_the_prompt_drops_no_words_after_a_hash(command):
    till, sign = Cluster().office(), "" if CONTROL else "#"
    sale = till.sell(1, BEER, ENTRY)["sale"]
    said = type_at(till, f"refund 1 {sign}1" if command == "refund" else f"note 1 bag in locker {sign}12")
    order = till.order(sale)
    expect(not order["lines"][1]["ended"], f"a refund of line 1 ended line 2 too: {said}")
    expect(all(note.endswith("12") for note in order["notes"].values()), f"the note was cut short: {order['notes']}")


@mark.fixed("webshop-6")
def test_an_upgrade_at_the_prompt_to_a_line_with_gate_admits():
    till = Cluster().office(voucher=5, vip=5)
    sale = till.sell(1, line("voucher"))["sale"]
    assert "confirmed: 4500 to pay" in type_at(till, "upgrade 1 vip@9000 --admits true" if CONTROL else "upgrade 1 vip@9000+gate")
    expect(till.ask("codes", sale=sale)["codes"], "the upgrade was charged, and admits nobody")


@mark.fixed("webshop-7")
@mark.parametrize(("command", "cash"), [("refund {}", -4500), ("upgrade {} coat@9000", 4500)])
def test_the_prompt_books_a_payment_to_its_trading_day(command, cash):
    till = Cluster().office(shirt=5, coat=5)
    sale = till.sell(1, line("shirt"), day="sat" if CONTROL else "fri")["sale"]
    before = till.sync().ask("takings", day="sat", site="north")["total"]
    assert "4500 to pay" in type_at(till, command.format(sale), day="sat")
    expect(till.ask("takings", day="sat", site="north")["total"] == before + cash, "Saturday's payment is in Friday's takings")


@mark.fixed("webshop-8")
@mark.parametrize(("edit", "values"), [({"remove": "job/1"}, []), ({"set": "job/1", "value": "1 open", "greatest": True}, ["1 open"])])
def test_an_edit_replaces_the_devices_own_greatest_write_after_a_restart(edit, values):
    device = Cluster().device("member")
    device.ask("commit", edits=[{"set": "job/1", "value": "2 paid", "greatest": True}])
    device.sync()
    if not CONTROL:
        device.close().open()
    device.ask("commit", edits=[edit])
    rows = device.sync().ask("fetch", keys=["job/1"])["rows"]
    expect([row["value"] for row in rows] == values, f"the device's own earlier write stands: {rows}")


@mark.fixed("webshop-9")
def test_the_stream_leaves_no_stand_in_for_a_note_that_came_before_its_sale():
    cluster = Cluster()
    gateway, till, desk = cluster.gateway(), cluster.device("till"), cluster.device("supervisor")
    sale = till.offline().sell(1, BEER)["sale"]
    desk.ask("note", sale=sale if CONTROL else "north/fri/main/1", text="wheelchair")
    until(lambda: gateway.changes("of=rows")[0]["rows"])
    first = gateway.changes()[0]
    till.online().sync()
    until(lambda: [it["sale"] for it in gateway.sales() if it["ledger"]] == [sale])
    copy = follow(gateway, first)
    expect(copy == {it["sale"] for it in gateway.sales()}, f"there is one sale, and the follower has {copy}")


@mark.fixed("webshop-10")
def test_an_erasure_takes_effect_before_the_next_request():
    desk = Cluster().device("supervisor")
    desk.ask("watch_orders", day="fri", events=False)
    for id in range(20):
        sale = desk.offline().sell(id, BEER, customer={"name": "Ada"})["sale"]
        asked = [{"op": "note", "sale": sale, "text": "asked to be erased"}, {"op": "erase", "sale": sale}, {"op": "order", "sale": sale}]
        _, erased, read = [desk.ask(**it) for it in asked] if CONTROL else desk.pipeline(asked)
        assert erased["people"] == 1
        expect(not read["order"]["customer"], "a read that follows the erasure still has the buyer")


@mark.fixed("webshop-11", race=True)
def test_a_confirmation_does_not_answer_for_a_later_sale():
    till = Cluster().device("till").offline()
    for id in range(100):
        sale = f"north/fri/main/{id}"
        till.ask("reserve", sale=sale, lines=[ENTRY])
        requests = [{"op": "cancel", "sale": sale}, {"op": "confirm", "sale": sale}, {"op": "sell", "sale": sale, "lines": [BEER]}]
        cancelled, confirmed, _ = [till.attempt(**it) for it in requests] if CONTROL else till.pipeline(requests)
        assert cancelled == {"cancelled": True}
        expect(confirmed["error"].get("state") == "ended", f"the app is told to keep the charge for a cancelled reservation: {confirmed}")


@mark.fixed("webshop-12", race=True)
def test_a_slow_reader_hears_of_a_settlement_before_its_receipt():
    cluster = Cluster()
    cluster.office(shirt=5000)
    till = cluster.device("till").offline()
    sales = [till.pend(id, line("shirt")) for id in range(100)]
    till.close()
    process = adopt(subprocess.Popen([NEW, "device", "--json", "--data", till.folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    deadline = threading.Timer(120, process.kill)
    deadline.start()
    received, early, settled = {}, 0, 0
    for event in map(json.loads, process.stdout):
        time.sleep(0.003)
        writer, _, number = event.get("group", ":0").partition(":")
        if event.get("event") == "ready" and not CONTROL:
            process.stdin.write(b'{"op":"status"}\n' * 1000)
            process.stdin.flush()
        elif event.get("event") == "received":
            received[writer] = max(received.get(writer, 0), int(number))
        elif event.get("event") == "settled":
            early += received.get(writer, 0) >= int(number)
            if (settled := settled + 1) == len(sales):
                break
    deadline.cancel()
    assert settled == len(sales)
    expect(not early, f"{early} receipts came before the `settled` that names their group")
