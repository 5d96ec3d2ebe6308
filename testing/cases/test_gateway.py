"""The gateway's requests and its stream of changes."""

import contextlib
import itertools
import shutil
import sqlite3
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, OLD, Cluster, Refused, eventually, expect, result, run, sync, until
from cases.rig.cluster import SHIPPED_ROLES
from cases.rig.disks import flip
from cases.rig.rows import text


class Follower:
    """A program that keeps a copy of the sales, as docs/gateway.md says."""

    def __init__(self, gateway):
        self.gateway = gateway
        self.query = ""
        self.sales = {}

    def catch_up(self):
        events = until(lambda: self.gateway.changes(self.query, quiet_s=2))
        for event in events:
            self.query = f"after={event['token']}"
            self.sales.update({it["sale"]: it for it in event["sales"]})
        return events


def cash(sales):
    return sum((sale["ledger"] or {}).get("balance", 0) for sale in sales)


@mark.fixed("restore-1")
def test_a_follower_that_was_away_over_an_archive_gets_what_it_missed_or_is_told():
    cluster = Cluster()
    gateway, desk = cluster.gateway(), cluster.device("supervisor")
    follower = Follower(gateway)
    desk.sell_beers(range(2))
    until(lambda: cash(gateway.sales()) == 1000)
    follower.catch_up()
    desk.sync().ask("refund", sale="north/fri/main/0")
    desk.sell_beers(range(2, 5))
    desk.sync()
    until(lambda: cash(gateway.sales()) == 2000)
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
        until(lambda: not gateway.sales())
    events = follower.catch_up()
    sales = follower.sales | {it["sale"]: it for event in events for it in event.get("after_archive", [])}
    # A follower that missed nothing gets these fields too.
    usual = {"token", "reset", "sales", "archived", "after_archive"}
    is_told = any(value for event in events for field, value in event.items() if field not in usual)
    expect(is_told or (len(sales) == 5 and cash(sales.values()) == 2000), "the stream skipped three sales and a refund in silence")


@mark.fixed("restore-4", race=True)
def test_a_restore_that_loses_a_late_scan_does_not_delete_its_archived_sale():
    cluster = Cluster()
    gateway, till, gate = cluster.gateway(), cluster.device("till"), cluster.gate()
    follower, ticket = Follower(gateway), till.sell(1, ENTRY, codes=True)
    sync(till, gate)
    gate.offline().scan(ticket)
    until(lambda: follower.catch_up() and follower.sales)
    cluster.must("archive", "fri.archive", *FRIDAY)
    backup = cluster.backup()
    gate.online().sync().close()
    if CONTROL:
        backup = cluster.backup()
    follower.catch_up()
    assert follower.sales[ticket["sale"]]["order"]
    cluster.restore(backup)
    cluster.accept_losses(gate.name)
    until(gateway.is_ready)
    time.sleep(3)
    follower.catch_up()
    sync(gate.open(), till)
    follower.catch_up()
    expect(follower.sales[ticket["sale"]]["order"], "the stream sent an archived sale as lost, and never sent it again")


@mark.fixed("restore-1")
def test_a_follower_is_told_of_an_archived_day_once_if_its_gateway_was_away():
    cluster = Cluster()
    gateway, desk = cluster.gateway(), cluster.device("supervisor")
    follower = Follower(gateway)
    for day in ("fri", "sat"):
        desk.sell(1, BEER, day=day)
    until(lambda: cash(gateway.sales()) == 1000)
    follower.catch_up()
    gateway.stop()
    if not CONTROL:
        desk.sell(2, BEER, day="sat")
    desk.sync()
    for day in ("fri", "sat"):
        cluster.must("archive", f"{day}.archive", "--site", "north", "--day", day, "--past", day)
    gateway.start()
    until(lambda: not gateway.sales())
    missed = {day for event in follower.catch_up() for day in event.get("missed", [])}
    expect(CONTROL or "sat" in missed, f"the follower is told that it missed {missed}")
    expect(not any("missed" in event for event in follower.catch_up()), "the follower is told again")


@mark.fixed("disks-8")
def test_a_flipped_bit_in_the_streams_file_skips_no_sale_in_silence():
    gateway = Cluster().gateway()
    gateway.sell(1, BEER)
    until(gateway.sales)
    token = gateway.changes()[0]["token"]
    second = gateway.sell(2, BEER)["sale"]
    until(lambda: len(gateway.sales()) == 2)
    gateway.stop()
    file = gateway.folder / "changes.db"

    def query(path, *statement):
        with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
            return database.execute(*statement).fetchall()

    def hides_the_sale(offset, bit):
        flip(Path(shutil.copy(file, "trial.db")), offset, bit)
        with contextlib.suppress(sqlite3.Error):
            return not query("trial.db", "SELECT key, row FROM rows WHERE number > ?", [int(token.split("-")[1])])

    end = 4096 * query(file, "SELECT rootpage FROM sqlite_master WHERE name = 'rows_by_number'")[0][0]
    places = itertools.product([*range(end - 1, end - 200, -1), end - 4096 + 4], range(8))  # The index's entries, and their count.
    if not CONTROL:
        flip(file, *next(place for place in places if hides_the_sale(*place)))
    with contextlib.suppress(Refused):
        gateway.start()
        for event in gateway.changes(f"after={token}"):
            expect(second in [it["sale"] for it in event["sales"]], "the stream skipped a sale")


@mark.fixed("clients-1", race=True)
@mark.parametrize("cut", ["connection", "gateway"])
def test_a_change_of_the_catalog_that_is_retried_acts_once(cut):
    role = SHIPPED_ROLES[SHIPPED_ROLES.index("[role.gateway]"):].replace("role.gateway", "role.office")
    role = role.replace('write = ["@home:gateway/"]', 'write = ["@home:gateway/", "*:catalog/"]\nchange_stock = true')
    gateway = Cluster(roles=role).gateway("office")

    def post(change, key):
        until(lambda: gateway.call("/v1/items", change, key)[0] == 200)

    def price():
        return until(lambda: gateway.call("/v1/items")[1].get("items"))[0]["price"]

    post({"item": "beer", "unlimited": True, "price": 1}, "first")
    delay_s, deadline, turn = 0.01, time.monotonic() + 90, 0
    while time.monotonic() < deadline:
        turn += 1
        change = {"item": "beer", "price": 1000 + turn}
        with contextlib.closing(gateway.send("/v1/items", change, f"shop-{turn}")) as connection:
            if CONTROL:
                connection.getresponse().read()
            time.sleep(delay_s)
            if cut == "gateway":
                gateway.process.kill()
                gateway.process.wait()
                gateway.start()
        time.sleep(0.03)
        took_effect = price() == change["price"]
        delay_s = min(delay_s * (0.9 if took_effect else 1.1), 2)  # This homes in on the moment at which the change is written.
        if took_effect:
            post({"item": "beer", "price": 650}, f"manager-{turn}")
            assert price() == 650
            post(change, f"shop-{turn}")
            expect(price() == 650, "a retry undid the manager's later price")


@mark.fixed("boxoffice-4")
def test_a_seat_that_follows_a_huge_free_line_has_a_code():
    cluster = Cluster()
    cluster.load("scope,item,stock,seats,price\nnorth,arena,,1A 1B,45.00\nnorth,map,unlimited,,0.00\n").must()
    gateway = cluster.gateway()
    lines = [{"item": "map", "count": 2 if CONTROL else 2**64 - 1}, {"item": "arena", "seats": ["1A"]}]
    status, answer = until(lambda: (it := gateway.call("/v1/sales", {"sale": "north/fri/web/1", "lines": lines}))[0] != 503 and it)
    if status not in (400, 422):
        assert result(answer) == "confirmed"
        expect(gateway.call("/v1/orders/north/fri/web/1/codes")[1].get("codes"), "1A is sold and charged, and has no code")
        expect("Without" not in str(cluster.alarms()), "the sale raises an alarm")


@mark.fixed("stress-9")
def test_the_gateway_refunds_and_confirms_an_order_at_the_stated_limits():
    cluster = Cluster()
    office = cluster.office()
    office.ask("set_item", item="season", price=9000, unlimited=True, days=[f"2026-07-{day:02}" for day in range(1, 32)] + ["2026-08-01"])
    office.sync()
    till, gateway, lines = cluster.device("till"), cluster.gateway(), [{"item": "season"}] * (16 if CONTROL else 256)
    sale = till.sell(1, *lines, day="2026-07-01")["sale"]
    until(lambda: gateway.call(f"/v1/orders/{sale}")[0] == 200)
    status, answer = gateway.call("/v1/refunds", {"sale": sale})
    expect(status in (200, 202), f"the refund fails: {answer}")
    if gateway.call("/v1/reservations", {"sale": "north/2026-07-01/web/1", "lines": lines})[0] == 201:
        status, answer = gateway.call("/v1/reservations/confirmations", {"sale": "north/2026-07-01/web/1"})
        expect(status in (200, 202), f"the confirmation fails: {answer}")


@mark.fixed("stress-4")
def test_streams_that_take_a_reset_hold_no_other_up():
    cluster = Cluster()
    till, gateway = cluster.device("till"), cluster.gateway()
    till.sell_beers(range(40_000))
    till.sync()
    token = until(lambda: [event["token"] for event in gateway.changes() if len(event["sales"]) == 40_000], 2)[0]
    live = gateway.send(f"/v1/changes?after={token}", limit_s=600).getresponse()

    def lag_s(id):
        began = time.monotonic()
        sale = gateway.sell(id, BEER)["sale"]
        assert any(sale.encode() in event for event in live)
        return time.monotonic() - began

    lag_s("before")
    for _ in range(12):
        gateway.send(f"/v1/changes?after={token}" if CONTROL else "/v1/changes")
    time.sleep(0.5)
    waited_s = lag_s("after")
    expect(waited_s <= 5, f"12 new streams held a follower up for {waited_s:.0f} s")


@mark.fixed("stress-5")
def test_streams_that_nobody_reads_give_up_their_places():
    cluster = Cluster()
    till, gateway = cluster.device("till"), cluster.gateway()
    till.sell_beers(range(1000), customer={"wish": "x" * 10_000})
    until(lambda: len(gateway.sales()) == 1000, 1)
    time.sleep(1)
    unread = [gateway.send("/v1/changes") for _ in range(40)]
    time.sleep(3)
    for connection in unread if CONTROL else []:
        connection.close()

    def can_follow():
        till.sell(time.monotonic_ns(), BEER)
        with contextlib.closing(gateway.send("/v1/changes")) as connection:
            return connection.getresponse().status == 200

    expect(eventually(can_follow, 200, 5), "after 200 s in which nobody read a byte, a new follower is still refused")


@mark.fixed("stress-13")
def test_an_order_with_a_long_chain_of_upgrades_stops_nothing():
    cluster = Cluster()
    desk, gateway = cluster.device("supervisor"), cluster.gateway()
    sale = desk.sell(1, ENTRY, ENTRY)["sale"]
    desk.sync().ask("transfer", sale=sale, places=[2], to={"name": "Ada"})

    def upgrade(number):
        """Its row. Committing those is quicker than asking for each."""
        id, earlier = (f"AAAAAA{it:05x}{desk.tag}" for it in (number, number - 1))
        value = "\1\1\1\2\0\0\1" + text("1" if CONTROL or number == 0 else earlier) + "\0\1" + text("north") + text("entry") + "\1"
        return {"set": f"order/{sale.removeprefix('north/')}/add/{id}", "value": value, "greatest": True}

    for first in range(0, 10_000, 1000):
        desk.attempt("commit", edits=[upgrade(number) for number in range(first, first + 1000)])
    desk.sync()
    time.sleep(2)
    export = cluster.begin("export", "north", "--orders", "orders.jsonl")
    expect(gateway.changes(limit_s=14), "the stream gives no event")
    expect(eventually(lambda: export.poll() is not None, 20), "the export does not end")
    for _ in range(6):
        gateway.send(f"/v1/orders/{sale}")
        time.sleep(0.5)
    began = time.monotonic()
    gateway.sell(1, BEER)
    expect(time.monotonic() - began < 20, "six lookups of the order hold a sale up")


@mark.fixed("runbook-4")
def test_an_archive_deletes_nothing_from_the_stream_of_an_old_gateway_that_was_stopped():
    cluster = Cluster(binary=OLD)
    gateway = cluster.gateway("member")
    gateway.sell(1, BEER)
    until(gateway.sales)
    follower = Follower(gateway)
    follower.catch_up()
    until(cluster.export)
    gateway.stop()
    cluster.raise_format()
    gateway.binary = NEW
    if CONTROL:
        gateway.start()
        follower.catch_up()
    cluster.must("archive", "fri.archive", *FRIDAY)
    gateway.stop()
    gateway.start()
    is_deleted = eventually(lambda: follower.catch_up() and not all(it["order"] for it in follower.sales.values()), 60)
    expect(not is_deleted, "the stream reports archived sales as gone")


@mark.fixed("runbook-8")
def test_the_stream_of_a_gateway_that_moved_site_invents_no_lost_sale():
    cluster = Cluster(south=[1, 2, 3])
    gateway = cluster.gateway()
    gateway.sell(1, BEER)
    until(lambda: gateway.sales() and cluster.confirmed())
    follower = Follower(gateway)
    follower.catch_up()
    gateway.stop()
    run(NEW, "move", "--data", gateway.folder, "--token", cluster.token("web", "gateway", "north" if CONTROL else "south")).must()
    gateway.start()
    is_lost = eventually(lambda: follower.catch_up() and [sale for sale, it in follower.sales.items() if not it["order"]], 20)
    expect(not is_lost, f"the stream reports {is_lost} as lost")
