"""Promises about prices, stock, tickets and the books, each with one quick check."""

import csv
import unicodedata
from pathlib import Path

from cases.rig import BEER, ENTRY, FRIDAY, Cluster, code_of, eventually, expect, line, result, seat, sync, until


def test_a_pass_admits_afresh_on_each_of_its_days_until_it_is_refunded():
    cluster = Cluster()
    desk, gate = cluster.device("supervisor"), cluster.gate()
    for day in ("sat", "sun"):
        gate.ask("watch_gate", day=day)
    ticket = desk.sell(1, {**ENTRY, "days": ["fri", "sat"]}, codes=True)
    sync(desk, gate)
    expect(gate.scan(ticket, items=["parking"]) == "wrong_item", "the pass admits to another item")
    verdicts = [gate.scan(ticket, day) for day in ("fri", "fri", "sat", "sun")]
    expect(verdicts == ["admitted", "duplicate", "admitted", "refused"], str(verdicts))
    desk.ask("refund", sale=ticket["sale"])
    sync(desk, gate)
    expect([gate.scan(ticket, day) for day in ("fri", "sat")] == ["void", "void"], "the refund misses a day")


def test_only_one_of_a_code_and_its_reprint_gets_in():
    cluster = Cluster()
    till, desk, gate = cluster.device("till"), cluster.device("supervisor"), cluster.gate().offline()
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, desk)
    verdicts = [gate.scan(desk.ask("codes", sale=ticket["sale"])), gate.scan(ticket)]
    expect(verdicts == ["admitted", "duplicate"], str(verdicts))


def test_a_gate_gives_no_verdict_for_a_day_that_it_never_watched():
    cluster = Cluster()
    code, gate = code_of(cluster.device("till").sell(1, ENTRY, day="sat", codes=True)), cluster.gate()
    answers = [gate.attempt("scan", code=code, day="sat"), gate.offline().attempt("scan", code=code, day="sat")]
    expect([answer.get("error", {}).get("code") for answer in answers] == ["not_held", "not_held"], str(answers))


def test_an_upgrade_that_would_take_a_ticket_or_a_day_changes_nothing():
    desk, weekend = Cluster().device("supervisor"), {**ENTRY, "count": 2, "days": ["fri", "sat"]}
    sale = desk.sell(1, weekend)["sale"]
    before = desk.sync().ask("order", sale=sale)
    for poorer in ({**weekend, "count": 1}, {**ENTRY, "count": 2}, {**BEER, "count": 2}):
        answer = desk.attempt("upgrade", sale=sale, to=poorer)
        expect("error" in answer and desk.ask("order", sale=sale) == before, str(answer))
    assert result(desk.attempt("upgrade", sale=sale, to={**weekend, "item": "lounge"})) == "confirmed"


def test_a_new_listing_reaches_a_till_and_fills_in_its_lines_offline():
    cluster = Cluster()
    office, till = cluster.office(), cluster.device("till")
    for price, days in ((9000, ["fri"]), (12_000, ["fri", "sat"])):
        office.ask("set_item", item="pass", price=price, admits=True, days=days, unlimited=True)
        sync(office, till.online())
        receipt = till.offline().sell(price, {"item": "pass"}, codes=True)
        expect((receipt["total"], [code["days"] for code in receipt["codes"]]) == (price, [days]), str(receipt))


def test_only_a_role_that_may_charges_another_price_or_pays_out():
    cluster = Cluster()
    office, till, desk = cluster.office(), cluster.device("till"), cluster.device("supervisor")
    office.ask("set_item", **BEER)
    sync(office, till, desk)
    for id, offer in enumerate(({**BEER, "price": 1}, line("deposit", price=-200, unlimited=True))):
        answer = till.offer(id, offer)
        expect(result(answer) != "confirmed", str(answer))
        assert desk.sell(id, offer)["total"] == offer["price"]


def test_an_item_is_deleted_only_once_every_unit_is_free():
    cluster = Cluster()
    office, desk = cluster.office(cap=1, shirt=1), cluster.device("supervisor")
    desk.hold("cap")
    sale = desk.sell(1, line("shirt"))["sale"]
    sync(desk, office)
    for item in ("cap", "shirt"):
        expect("error" in office.attempt("delete_item", item=item), f"the {item} is deleted while its unit is out")
    desk.ask("refund", sale=sale)
    until(lambda: "error" not in office.attempt("delete_item", item="shirt"))


def test_a_till_that_is_closed_online_keeps_only_what_its_app_asked_for():
    cluster = Cluster()
    cluster.office(cap=100, shirt=10_000, mug=100, arena=["14C"])
    till = cluster.device("till")
    till.hold("cap", count=3)
    till.prepare("mug", per_hour=5)
    reservation = till.ask("reserve", sale="north/fri/main/card", lines=[seat("14C")], wait_ms=30_000)["sale"]
    until(lambda: till.sell(next(cluster.serial), line("shirt")) and till.held("shirt") and till.held("mug"))
    till.sync().close()
    cluster.kill()
    till.open()
    expect(till.held("cap") == 3 and till.held("mug"), "a hold or a forecast is gone")
    expect(result(till.attempt("confirm", sale=reservation)) == "confirmed", "the reservation is gone")
    expect(not till.held("shirt"), "the till keeps what it had stocked up on")


def test_two_spellings_of_a_seat_are_one_seat():
    cluster = Cluster()
    composed, decomposed = ([unicodedata.normalize(form, name) for name in ("É1", "théâtre")] for form in ("NFC", "NFD"))
    cluster.office().create(composed[1], [composed[0], "É2"])
    till = cluster.device("till")
    expect(result(till.offer(1, seat(*decomposed))) == "confirmed", "the other spelling does not sell")
    expect(result(till.sync().offer(2, seat(*composed))) != "confirmed", "the seat is sold in both spellings")


def test_a_bad_catalog_or_a_dry_run_creates_nothing_and_a_second_import_adds_nothing():
    cluster = Cluster()
    office, catalog = cluster.office(), "scope,item,stock,seats\nnorth,cap,5,\nnorth,arena,,A1-A3\n"

    def stock():
        return {report["item"]: report["stock"] for report in office.sync().ask("stock")["items"]}

    expect(not cluster.load(catalog + "north,mug,many,\n").worked, "a bad catalog is taken")
    cluster.load(catalog, "--dry-run").must()
    expect(stock() == {}, "a bad catalog or a dry run has created items")
    for _ in range(2):
        cluster.load(catalog).must()
        expect(eventually(lambda: stock() == {"cap": 5, "arena": 3}, 60), "the stock differs from the catalog")


def test_an_archive_leaves_a_pending_sale_and_a_ticket_for_a_later_day():
    cluster = Cluster()
    office, till, lost, gate = cluster.office(arena=["14C"]), cluster.device("till"), cluster.device("till", "lost"), cluster.gate()
    gate.ask("watch_gate", day="sat")
    beer, ticket = till.sell(1, BEER), till.sell(2, {**ENTRY, "days": ["fri", "sat"]}, codes=True)
    pending = lost.sync().offline().pend(3, seat("14C"))
    # A revoked till delivers its pending sale, and cannot settle it.
    cluster.must("cluster", "revoke", lost.id)
    sync(till, office)
    until(lambda: lost.online().heard("received"))
    lost.kill()
    until(lambda: cluster.command("cluster", "accept", lost.id).worked, 1)
    until(lambda: office.sync().order(pending).get("state") == "pending")
    cluster.must("archive", "fri.archive", *FRIDAY)
    assert not office.sync().order(beer["sale"])
    expect(office.order(pending).get("state") == "pending", "the pending sale is gone")
    expect(office.order(ticket["sale"]) and gate.sync().scan(ticket, "sat") == "admitted", "the pass is gone")


def test_the_exports_agree_with_the_takings_and_with_each_other():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    sales = [desk.sell(id, {**ENTRY, "count": 2}, BEER)["sale"] for id in range(3)]
    desk.ask("refund", sale=sales[0], places=[2])
    desk.ask("upgrade", sale=sales[1], places=[1], to={**ENTRY, "item": "lounge", "price": 6000})
    desk.ask("refund", sale=sales[2], day="sat")
    desk.sync()
    cluster.must("export", "north", "--day", "fri", "--ledger", "ledger.csv", "--accounts", "accounts.csv")

    def total(file):
        return sum(int(payment["amount"]) for payment in csv.DictReader(Path(file).read_text(encoding="utf-8-sig").splitlines()))

    def worth(line):
        return line["price"] * (line["count"] - sum(count for _, count in line["ended_places"]))

    friday = 3 * 9500 - 4500 + 1500
    expect(total("ledger.csv") == desk.ask("takings", day="fri", site="north")["total"] == friday, "the ledger is not the takings")
    valid = sum(worth(line) for order in cluster.export() for line in order["lines"])
    expect(total("accounts.csv") == valid == friday - 9500, "the accounts differ from the orders")


def test_a_read_of_many_pages_is_one_state():
    cluster = Cluster()
    writer, reader = cluster.device("member", "writer"), cluster.device("member", "reader")
    for number in range(40):
        writer.put(f"wide/m{number}", "x" * 100_000)
    sync(writer, reader)
    for _ in range(3):
        fetch = reader.send("fetch", prefixes=["wide/"])
        for _ in range(50):
            writer.ask("commit", edits=[{"add": "wide/a", "amount": 1}, {"add": "wide/z", "amount": 1}])
        answer = reader.answer(fetch)
        assert answer["pages"] > 1
        counts = {row["key"]: row.get("count") for row in answer["rows"]}
        expect(counts.get("wide/a") == counts.get("wide/z"), "the read has half a group")


def test_a_gateway_that_is_cut_off_sells_what_it_holds_and_hands_the_rest_back_when_it_is_stopped():
    cluster = Cluster()
    office, gateway = cluster.office(shirt=10_000), cluster.gateway()

    def report():
        return office.sync().ask("stock", item="shirt")["items"][0]

    until(lambda: gateway.sell(next(cluster.serial), line("shirt")) and report()["held"] > 3)
    gateway.sell(next(cluster.serial), line("shirt"))  # The rest of its grant has now arrived.
    cluster.kill()
    expect(eventually(lambda: not gateway.is_ready(), 60), "the gateway says that it is ready with no server")
    expect(result(gateway.sell("cut-off", line("shirt"))) == "confirmed", "the gateway does not sell what it holds")
    cluster.restart()
    expect(eventually(gateway.is_ready, 60), "the gateway is never ready again")
    gateway.stop()
    expect(eventually(lambda: report()["held"] == 0, 60), "the stopped gateway holds units")


def test_a_gateway_sells_nothing_for_a_body_that_is_too_large():
    cluster = Cluster()
    gateway = cluster.gateway()
    status, _ = gateway.call("/v1/sales", {"sale": "north/fri/web/1", "lines": [BEER], "customer": {"name": "x" * 65_536}})
    sale = gateway.sell(2, BEER)["sale"]
    expect(status == 413 and until(cluster.confirmed) == {sale}, f"the answer is {status}, or the sale is made")
