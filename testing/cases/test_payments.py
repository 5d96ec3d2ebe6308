"""Tenders, tips, discounts, tax and currencies, where the model test does not reach: beside apps of format 35, at the edges, in reports."""

import csv
import json
import random
import shutil
from collections.abc import Callable
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, V35, Cluster, Device, expect, result, run, seat, sync, until
from cases.rig.processes import Json

CATALOG = """scope,item,stock,seats,price,tax_rate,currency
north,arena,,A1-A9,45.00,20%,GBP
north,beer,unlimited,,5.10,20%,GBP
north,book,unlimited,,9.99,0,GBP
south,beer,unlimited,,6.00,"5,5 %",eur
tour,shirt,100,,25.00,20,GBP
"""
SPLIT = [{"tender": "cash", "amount": 1000}, {"tender": "card"}]
POUNDS = "".join(row for row in CATALOG.splitlines(keepends=True) if not row.startswith("south"))


def shop(catalog: str = CATALOG, **layout: object) -> Cluster:
    cluster = Cluster(**{"south": [1, 2, 3], **layout})  # type: ignore[arg-type]
    cluster.load(catalog).must()
    return cluster


def shop_for_old_tills(**layout: object) -> Cluster:
    """It has one currency, and its servers have yet to be upgraded."""
    cluster = Cluster.for_apps_of_35(**{"south": [1, 2, 3], **layout})
    cluster.load(POUNDS).must()
    return cluster


def till_of(cluster: Cluster, role: str, name: str = "", home: str = "north", **more: object) -> Device:
    till = cluster.device(role, name, home, **more)  # type: ignore[arg-type]
    until(lambda: till.sync().ask("catalog")["items"])
    return till


def drawers(takings: Json) -> dict[str, tuple[int, int]]:
    """Each tender's takings and tips."""
    sums: dict[str, tuple[int, int]] = {}
    for it in takings["takings"]:
        total, tips = sums.get(it["tender"], (0, 0))
        sums[it["tender"]] = (total + it["total"], tips + it.get("tips", 0))
    return sums


def code(answer: Json) -> object:
    return answer.get("error", {}).get("code")


def records(cluster: Cluster, book: str) -> list[dict[str, str]]:
    cluster.must("export", "north", f"--{book}", f"{book}.csv")
    return list(csv.DictReader(Path(f"{book}.csv").read_text(encoding="utf-8-sig").splitlines()))


@mark.fixed("user-6")
def test_an_offline_cashier_corrects_a_wrong_tender_and_the_seat_stays_sold() -> None:
    cluster = shop()
    till, gate, desk = till_of(cluster, "cashier"), cluster.gate(), cluster.device("supervisor")
    till.hold("arena", seats=["A1"])
    sold = till.offline().sell(1, seat("A1"), tender="cash", codes=True)
    corrected = till.attempt("correct", sale=sold["sale"], tender="card")
    expect(corrected.get("tenders") == [{"tender": "card", "amount": 4500, "tip": 0}], f"the tender stays wrong: {corrected}")
    till.kill()
    [own] = till.open().offline().ask("takings", day="fri")["takings"]
    expect((own["tender"], own["payments"], own["taken"], own["paid_out"]) == ("card", 1, 4500, 0), str(own))
    sync(till.online(), gate, desk)
    expect(desk.ask("takings", day="fri", site="north")["takings"] == [own], "the site's takings are not the till's")
    expect(gate.scan(sold) == "admitted", "the ticket is no longer good")
    expect(result(desk.offer(2, seat("A1"))) in ("seat_taken", "none_now"), "the seat is on sale again")
    expect(cluster.alarms() == [], "a correction raises an alarm")


def test_an_offline_till_does_not_resell_a_seat_that_it_has_voided() -> None:
    till = till_of(shop(), "cashier")
    till.hold("arena", seats=["A1"])
    till.offline().ask("void", sale=till.sell(1, seat("A1"), tender="cash")["sale"])
    assert till.offer(2, seat("A1"), tender="card", wait_ms=0)["outcome"] == "refused"


def test_a_correction_and_a_refund_at_two_offline_tills_both_count_once() -> None:
    cluster = shop()
    till, desk = till_of(cluster, "cashier"), till_of(cluster, "supervisor")
    desk.ask("watch_orders", day="fri")
    sale = till.sell(1, {"item": "beer", "count": 4}, tender="cash")["sale"]
    sync(till, desk)
    till.offline().ask("correct", sale=sale, tenders=SPLIT, tip=60)
    assert code(desk.offline().attempt("correct", sale=sale, tender="card")) == "conflict"
    desk.ask("refund", sale=sale, places=[4], tender="voucher")
    sync(till.online(), desk.online())
    assert drawers(desk.ask("takings", day="fri", site="north")) == {"cash": (1000, 0), "card": (1040, 60), "voucher": (-510, 0)}
    ledger = desk.books()[sale]["ledger"]
    assert (ledger["balance"], ledger["overpaid"]) == (1530, 0)

    assert till.ask("correct", sale=sale, tip=0)["tenders"][-1] == {"tender": "card", "amount": 1040, "tip": 0}
    plain = till_of(cluster, "till")
    assert code(plain.attempt("correct", sale=plain.sell(1, {"item": "beer"})["sale"], tender="card")) == "rejected"


def test_a_restored_till_pays_back_no_tip_that_it_may_have_corrected() -> None:
    cluster = shop()
    till = till_of(cluster, "cashier")
    sale = till.sell(1, {"item": "beer"}, tender="card", tip=5000)["sale"]
    shutil.copytree(till.sync().close().folder, "copy")
    till.open().ask("correct", sale=sale, tip=50)
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    assert code(till.open().sync().attempt("void", sale=sale)) == "conflict"
    assert till.ask("void", sale=till.sell(2, {"item": "beer"}, tender="card", tip=7)["sale"])["tip"] == 7
    till.sync()
    assert drawers(cluster.device("inspector").ask("takings", day="fri", site="north")) == {"card": (510, 50)}


def test_a_till_of_the_last_release_pays_back_what_each_place_cost() -> None:
    cluster = shop_for_old_tills()
    new, old = till_of(cluster, "supervisor", "new"), till_of(cluster, "supervisor", "old", binary=V35)
    gate = cluster.gate(binary=V35)
    lines = [{"item": "arena", "seats": ["A1", "A2", "A3"], "discount": 499}, {"item": "book", "count": 2}]
    sold = new.sell(1, *lines, discount=1000, tenders=SPLIT, tip=250, customer={"name": "Ada"}, codes=True)
    twin = new.sell(2, {**lines[0], "seats": ["A4", "A5", "A6"]}, lines[1], discount=1000, tender="card")["sale"]
    sync(new, old, gate)
    assert gate.scan(sold) == "admitted"
    for till, sale in ((old, sold["sale"]), (new, twin)):
        till.ask("transfer", sale=sale, places=[2], to={"name": "Bo"})
        assert till.ask("upgrade", sale=sale, places=[3], to=ENTRY | {"price": 6000}, tender="cash")["total"] == 6000 - 3715
    assert old.ask("erase", sale=sold["sale"])["people"] == 2
    by_old = [old.ask("refund", sale=sold["sale"], places=[place], tender="cash")["total"] for place in range(1, 6)]
    by_new = [new.ask("refund", sale=twin, places=[place], tender="card")["total"] for place in range(1, 6)]
    assert by_old == by_new == [3715, 3715, 6000, 928, 928]
    sync(old, new)
    assert {(it["ledger"]["balance"], it["ledger"]["overpaid"]) for it in new.books().values()} == {(0, 0)}
    order = new.order(sold["sale"])
    assert (order["customer"], order["discount"], order["lines"][0]["discount"], order["lines"][0]["price"]) == ({}, 1000, 499, 4500)

    # The old till's payments name no currency. A call that is as old as it still gets one total.
    mixed = new.ask("takings", day="fri", site="north")
    assert (mixed["currency"], mixed["total"], mixed["tips"]) == (None, 0, 250)
    assert drawers(old.ask("takings", day="fri", site="north")) == {tender: (total, 0) for tender, (total, _) in drawers(mixed).items()}
    apart = new.ask("takings", day="fri", site="north", by_currency=True)["currencies"]
    assert [(it["currency"], it["total"]) for it in apart] == [(None, -sold["total"]), ("GBP", sold["total"])]
    assert {it["kind"] for it in cluster.alarms()} == {"kept_out_device"}


@mark.fixed("odd-pennies")
def test_a_till_of_the_last_release_pays_back_a_discounts_odd_pennies() -> None:
    cluster = shop_for_old_tills()
    new, old = till_of(cluster, "supervisor", "new"), till_of(cluster, "supervisor", "old", binary=V35)
    sold = new.sell(1, {"item": "beer", "count": 3}, discount=99 if CONTROL else 100)
    sync(new, old)
    paid = old.ask("refund", sale=sold["sale"])["total"]
    assert sold["total"] - 3 < paid <= sold["total"]
    expect(paid == sold["total"], f"an order that took {sold['total']} pays back {paid}")


@mark.fixed("odd-pennies")
def test_both_releases_pay_back_the_same_for_each_place_of_any_discounted_order() -> None:
    cluster, draw = shop_for_old_tills(), random.Random(7)
    new, old = till_of(cluster, "supervisor", "new"), till_of(cluster, "supervisor", "old", binary=V35)
    twins = []
    for number in range(40):
        items = [f"item-{index}" for index in range(number % 4 + 1)]
        lines = [BEER | {"item": item, "price": draw.randint(1, 999), "count": draw.randint(1, 5)} for item in items]
        discount = draw.randint(1, sum(it["price"] * it["count"] for it in lines))
        twins.append([new.sell(f"{number}{twin}", *lines, discount=discount) for twin in "ab"])
    sync(new, old)
    for one, other in twins:
        places = range(1, 1 + sum(it["count"] for it in one["lines"]))
        by_old = [old.ask("refund", sale=one["sale"], places=[place])["total"] for place in places]
        by_new = [new.ask("refund", sale=other["sale"], places=[place])["total"] for place in places]
        expect(by_old == by_new and sum(by_old) == one["total"], f"{one['total']} is paid back as {by_old}, and as {by_new}")
    sync(old, new)
    assert {(it["ledger"]["balance"], it["ledger"]["overpaid"]) for it in new.books().values()} == {(0, 0)}
    assert {it["kind"] for it in cluster.alarms()} == {"kept_out_device"}


def test_a_line_that_a_discount_splits_keeps_its_seats_its_codes_and_its_retries() -> None:
    cluster = shop_for_old_tills()
    desk, gate, old_gate = till_of(cluster, "supervisor"), cluster.gate(), cluster.gate("old-gate", binary=V35)
    lines, terms = [{"item": "arena", "seats": ["A1", "A2", "A3"]}, {"item": "beer", "price": 0}], {"discount": 100, "codes": True}
    desk.hold("arena", seats=["A1", "A2", "A3"])
    shutil.copytree(desk.sync().close().folder, "copy")
    reserved = desk.open().ask("reserve", sale="north/fri/main/1", lines=lines, discount=100)
    sold = desk.ask("confirm", sale=reserved["sale"], codes=True)
    sync(desk, gate, old_gate)
    for answer in (reserved, sold, desk.order(sold["sale"])):
        shown = [(it["line"], it["price"], it["total"], it.get("seats") or None) for it in answer["lines"]]
        assert shown == [("1", 4500, 8934, ["A1", "A2"]), ("2", 4500, 4466, ["A3"]), ("3", 0, 0, None)]
    assert [gate.offline().scan({"codes": [it]}) for it in sold["codes"]] == ["admitted"] * 3
    assert old_gate.scan({"codes": sold["codes"][2:]}) == "admitted"
    assert [(it["total"], it["tax"]) for it in records(cluster, "orders")] == [("8934", "1489"), ("4466", "744"), ("0", "0")]

    shutil.rmtree(desk.close().folder)
    shutil.copytree("copy", desk.folder)
    repeat = desk.open().sync().offer(1, *lines, **terms)["error"]
    assert (repeat["code"], repeat["state"]) == ("conflict", "confirmed"), repeat
    desk.ask("transfer", sale=sold["sale"], places=[3], to={"name": "Bo"})
    paid = [desk.ask("refund", sale=sold["sale"], **part) for part in ({"lines": ["1"]}, {"places": [3]})]
    assert [(it["total"], it["tax"]) for it in paid] == [(8934, 1489), (4466, 744)]
    assert desk.ask("void", sale=desk.sell(2, {"item": "beer", "count": 3}, discount=100)["sale"])["total"] == 1430

    most = [{"item": "beer", "count": 2}] * 256
    assert "two lines of one" in desk.offer(3, *most, discount=1)["error"]["message"]
    assert len(desk.sell(3, *most[1:], discount=1)["lines"]) == 256


@mark.fixed("old-till-currencies")
def test_a_till_of_the_last_release_adds_no_pounds_to_euros() -> None:
    till = Device("till", binary=NEW if CONTROL else V35).open("--token", shop().token("till", "cashier", "south"))
    until(lambda: till.is_told_to_update() or till.attempt("catalog").get("items"))
    sold = till.offer(1, {"item": "beer"}, {"scope": "tour", "item": "shirt"})
    expect("error" in sold, f"6.00 EUR and 25.00 GBP come to {sold.get('total')}")


@mark.fixed("old-till-currencies")
def test_a_till_of_the_last_release_is_shown_no_second_currency_and_still_delivers() -> None:
    cluster = shop_for_old_tills(south=[4, 5, 6])
    old, gate = till_of(cluster, "supervisor", "old", binary=V35), cluster.gate(binary=V35)
    office, south = cluster.device("operator", "office", "south"), till_of(cluster, "supervisor", "south", "south")
    old.hold("arena", seats=["A1"])
    cluster.upgrade()
    until(old.is_told_to_update)
    office.ask("set_item", item="wine", price=700, unlimited=True, currency="EUR")
    office.ask("set_item", scope="north", item="book", price=1200, currency="EUR")
    sync(office, south)
    mixed = old.offer("mixed", {"item": "beer"}, {"scope": "south", "item": "wine"}, wait_ms=0)
    expect("error" in mixed, f"pounds and euros are added up: {mixed}")
    euros = south.sell(1, {"item": "wine"})["sale"]
    south.sync()
    for op, more in (("refund", {}), ("upgrade", {"to": {"item": "beer"}})):
        expect("error" in old.attempt(op, sale=euros, **more), f"an order in euros has its {op} in pounds")
    expect(old.sell(1, {"item": "beer"}, {"item": "book"})["total"] == 510 + 999, "it has seen a price in euros")

    ticket = old.sell(2, seat("A1"), codes=True)
    assert gate.scan(ticket) == "admitted"
    assert "an update" in cluster.command("status", "devices").said
    sync(old.update(), gate.update())
    assert ticket["sale"] in cluster.confirmed()
    assert "priced in EUR" in old.offer(3, {"item": "beer"}, {"item": "book"})["error"]["message"]
    assert old.ask("refund", sale=euros)["currency"] == "EUR"
    assert cluster.alarms() == []


def test_a_mistyped_currency_sells_nothing_and_can_be_taken_back() -> None:
    cluster = shop(POUNDS)
    office, till = cluster.office(), till_of(cluster, "cashier")
    assert "has not heard of the currency GPB" in office.offer(1, BEER, currency="GPB")["error"]["message"]
    office.ask("set_item", item="book", currency="GPB")
    sync(office, till)
    assert "priced in GPB" in till.offer(1, {"item": "book"})["error"]["message"]
    office.ask("set_item", item="book", currency="GBP")
    office.ask("commit", edits=[{"scope": "tour", "remove": "catalog/$currencies/GPB"}])
    office.ask("set_item", scope="tour", item="$currencies/EUR", price=1, unlimited=True)
    office.ask("set_item", item="book", price=1000)
    sync(office, till)
    assert till.sell(1, {"item": "book"})["total"] == 1000


def day_of_payments(cluster: Cluster) -> Callable[[], Json]:
    """Sells a day that format 35 cannot add up. Returns a way to ask for its takings."""
    desk = till_of(cluster, "supervisor")
    desk.sell(1, {"item": "beer", "count": 4}, tenders=SPLIT, tip=60)
    desk.sell(2, {"item": "beer"}, tender="cash")
    desk.sell(3, BEER | {"item": "cider"}, currency="EUR", tender="cash")
    return lambda: desk.sync().ask("takings", day="fri", site="north", by_currency=True)


@mark.fixed("old-archive")
def test_an_archive_by_the_last_release_changes_no_takings() -> None:
    cluster = shop()
    takings = day_of_payments(cluster)
    before = takings()
    ran = run(NEW if CONTROL else V35, "archive", "fri.archive", *FRIDAY, "--cluster", cluster.folder)
    expect(takings() == before, "the takings have lost their tenders, tips, tax and currencies")
    assert CONTROL or (not ran.worked and not Path("fri.archive").exists()), ran.said
    cluster.must("archive", "fri.archive", *FRIDAY)
    assert takings() == before


def test_the_last_release_does_not_finish_an_archive_that_it_would_add_up_wrongly() -> None:
    cluster = Cluster.for_apps_of_35(is_proxied=True, south=[1, 2, 3])
    cluster.load(CATALOG).must()
    takings = day_of_payments(cluster)
    desk = till_of(cluster, "supervisor", "bar")
    desk.sell(10, BEER | {"item": "cider"}, currency="EUR")
    desk.sell_beers(range(1000, 5000), tip=1)
    desk.sync()
    before = takings()
    cluster.interrupt_archive("fri.archive", desk, "north/fri/main/10", "north/fri/main/4999")
    ran = run(V35, "archive", "fri.archive", *FRIDAY, "--cluster", cluster.folder)
    assert not ran.worked and "not an archive that this release can read" in ran.said, ran.said
    cluster.must("archive", "fri.archive", *FRIDAY)
    assert takings() == before


def test_the_last_release_archives_a_day_of_plain_payments() -> None:
    cluster = Cluster.at_format_35()
    desk = cluster.device("supervisor")
    sale = desk.sell(1, BEER, tender="cash")["sale"]
    desk.ask("sell", sale="north/sat/main/2", lines=[BEER])
    before = desk.sync().ask("takings", day="fri", site="north")
    run(V35, "archive", "fri.archive", *FRIDAY, "--cluster", cluster.folder).must()
    assert not desk.sync().order(sale)
    assert desk.ask("takings", day="fri", site="north") == before


def test_payments_are_refused_until_the_cluster_is_finalized() -> None:
    cluster = Cluster.at_format_35()
    desk = cluster.device("operator")
    sale = desk.sell(1, BEER, tender="cash")["sale"]
    asked = [
        desk.offer(2, BEER, tip=1), desk.offer(2, BEER, discount=1), desk.offer(2, BEER | {"tax_rate": 20}),
        desk.offer(2, BEER, tenders=[{"tender": "card"}]), desk.attempt("correct", sale=sale, tender="card"),
        desk.attempt("refund", sale=sale, tenders=[{"tender": "card"}]), desk.attempt("set_currency", currency="GBP"),
        desk.attempt("set_item", item="beer", unlimited=True, tax_rate=20),
    ]
    assert all("finalize" in answer["error"]["message"] for answer in asked), asked
    assert "finalize" in cluster.load("scope,item,stock,price,currency\nnorth,cap,1,5.00,GBP\n").said
    assert desk.sync().ask("takings", day="fri", site="north")["total"] == 500
    cluster.must("cluster", "finalize")
    until(lambda: "error" not in desk.attempt("correct", sale=sale, tender="card", tip=50))
    assert drawers(desk.sync().ask("takings", day="fri", site="north")) == {"card": (500, 50)}


def test_two_currencies_are_never_added_up() -> None:
    cluster = shop()
    north, south = till_of(cluster, "supervisor", "north"), till_of(cluster, "supervisor", "south", "south")
    shirt = {"scope": "tour", "item": "shirt"}
    pounds = north.sell(1, {"item": "beer"}, shirt)
    assert (pounds["currency"], south.sell(1, {"item": "beer", "count": 2})["currency"]) == ("GBP", "EUR")
    assert "priced in GBP" in south.offer(2, {"item": "beer"}, shirt)["error"]["message"]
    assert south.sell(2, shirt | {"price": 3000})["currency"] == "EUR"
    assert code(till_of(cluster, "cashier", home="south").offer(3, shirt | {"price": 2500})) == "rejected"
    sync(north, south)
    assert south.ask("refund", sale=pounds["sale"], lines=["1"])["currency"] == "GBP"
    south.sync()
    for whose in ({}, {"site": "south"}):
        assert code(south.attempt("takings", day="fri", **whose)) == "bad_request"
        apart = south.ask("takings", day="fri", by_currency=True, **whose)["currencies"]
        assert [(it["currency"], it["total"], it["tax"]) for it in apart] == [("EUR", 4200, 563), ("GBP", -510, -85)]

    def trade(currency: str) -> tuple[int, int]:
        total = cluster.console(f"/api/trade?currency={currency}")["total"]
        return total["sales"], total["takings"]

    until(lambda: (trade("GBP"), trade("EUR")) == ((3, 2500), (3, 4200)), 0.5)
    cluster.must("archive", "south.archive", "--site", "south", "--day", "fri", "--past", "fri")
    assert south.sync().ask("takings", day="fri", site="south", by_currency=True)["currencies"] == apart


def test_a_new_currency_changes_no_price_and_no_order() -> None:
    cluster = shop()
    office, away, till = cluster.office(), till_of(cluster, "cashier", "away").offline(), till_of(cluster, "supervisor")
    before = till.sell(1, {"item": "beer"})["sale"]
    reserved = till.ask("reserve", sale="north/fri/main/2", lines=[{"item": "beer"}])
    office.ask("set_currency", currency="EUR")
    sync(office, till)
    assert till.ask("currency") == {"currency": "EUR"}
    assert "priced in GBP" in till.offer(3, {"item": "beer"})["error"]["message"]
    late = [away.sell(1, {"item": "beer"}), till.ask("confirm", sale=reserved["sale"]), till.ask("refund", sale=before)]
    assert [(it["currency"], it["total"]) for it in late] == [("GBP", 510)] * 3
    office.ask("set_item", item="beer", price=600, currency="EUR")
    office.ask("set_item", item="tea", price=200, unlimited=True)
    sync(office, till)
    assert till.sell(3, {"item": "beer"}, {"item": "tea"})["currency"] == "EUR"


def test_money_that_does_not_add_up_is_refused_and_sells_nothing() -> None:
    cluster = shop()
    desk, till = till_of(cluster, "supervisor"), till_of(cluster, "cashier")
    beer, cups, huge = {"item": "beer", "count": 2}, BEER | {"item": "cup", "price": -200}, 2**63 - 1
    senseless: list[tuple[Json, Json]] = [
        (beer, {"tenders": [{"tender": "cash", "amount": 1019}]}), (beer, {"tenders": [{"tender": "cash", "amount": 1020}], "tip": 1}),
        (beer, {"tenders": [{"tender": "cash", "amount": 1021}, {"tender": "card"}]}), (beer, {"tenders": [{"tender": "a"}] * 2}),
        (beer, {"tenders": [{"tender": "cash", "amount": -1}, {"tender": "card"}]}), (beer, {"tenders": []}),
        (beer, {"tenders": [{"tender": "cash", "amount": huge}] * 3}), (beer, {"tenders": [{"tender": "cash", "amount": None}]}),
        (beer, {"tenders": [{"tender": "x", "amount": 0}] * 8 + SPLIT[1:]}), (beer, {"tenders": SPLIT, "tender": "cash"}),
        (beer, {"tenders": [{"tender": ""}]}), (beer, {"tenders": [{"tender": "x" * 65}]}), (beer, {"currency": "£"}),
        (beer, {"tip": -1}), (beer, {"tip": huge}), (beer, {"tip": 1.5}), (beer, {"tip": None}), (cups, {"tip": 1}),
        (beer, {"discount": 1021}), (beer, {"discount": -1}), (beer, {"discount": -huge - 1}), (cups, {"discount": 1}),
        (beer | {"discount": 511}, {}), (beer | {"discount": -1}, {}), (cups | {"discount": 1}, {}),
        (beer | {"tax_rate": 101}, {}), (beer | {"tax_rate": -1}, {}), (beer | {"tax_rate": 0.00001}, {}), (beer | {"tax_rate": "20"}, {}),
    ]
    for line, more in senseless:
        assert code(desk.offer(1, line, **more)) == "bad_request", (line, more)
    for line, more in ((beer | {"discount": 1}, {}), (beer, {"discount": 1}), (beer | {"tax_rate": 0}, {})):
        assert "$any-price/beer" in till.offer(1, line, **more)["error"]["message"]
    assert desk.ask("takings", day="fri")["takings"] == till.ask("takings", day="fri")["takings"] == []

    largest = desk.sell(1, *[BEER | {"item": "car", "price": 10**12, "tax_rate": index / 4} for index in range(256)], discount=10**12 - 1)
    assert largest["total"] == sum(line["total"] for line in largest["lines"]) == 255 * 10**12 + 1
    assert code(desk.attempt("refund", sale=largest["sale"], tenders=[{"tender": "cash", "amount": 1}])) == "bad_request"
    refund = desk.ask("refund", sale=largest["sale"], tenders=SPLIT)
    assert (refund["total"], refund["taxes"]) == (largest["total"], largest["taxes"])
    assert desk.sell(2, cups, tenders=[{"tender": "cash", "amount": 200}])["tenders"][0]["amount"] == -200


def test_an_apps_rows_stand_just_when_its_sale_does() -> None:
    cluster = shop()
    desk = till_of(cluster, "operator")
    desk.ask("watch", prefix="points/")

    def edits(key: str) -> list[Json]:
        return [{"set": f"points/{key}", "value": "1"}]

    desk.hold("arena", seats=["A1", "A2"])
    sale = desk.sell(1, seat("A1"), edits=edits("sold"), tip=5)["sale"]
    assert code(desk.offer(1, seat("A1"), edits=edits("repeat"), tip=9)) == "conflict"
    assert result(desk.offer(2, seat("Z9"), edits=edits("refused"))) == "unknown_seat"
    assert code(desk.offer(2, seat("A2"), edits=edits("pending"), pending=True)) == "bad_request"
    assert code(desk.offer(2, seat("A2"), edits=[*edits("senseless"), {"set": "points/x"}])) == "bad_request"
    assert result(desk.ask("reserve", sale="north/fri/main/3", lines=[seat("A2")], wait_ms=30_000)) == "reserved"
    assert code(desk.attempt("confirm", sale="north/fri/main/3", tenders=SPLIT[:1], edits=edits("short"))) == "bad_request"
    for key in ("confirmed", "again"):
        desk.ask("confirm", sale="north/fri/main/3", edits=edits(key))
    desk.ask("refund", sale=sale, edits=edits("refunded"))
    assert desk.keys("points/") == {"points/sold", "points/confirmed", "points/refunded"}
    takings = desk.ask("takings", day="fri")
    assert (takings["total"], takings["tips"]) == (4500, 5)


def test_exports_the_console_and_an_archive_give_tenders_tips_and_tax_apart() -> None:
    cluster = shop()
    desk = till_of(cluster, "supervisor")
    sale = desk.sell(1, {"item": "beer", "count": 3, "discount": 10}, {"item": "book"}, discount=100, tenders=SPLIT, tip=101)["sale"]
    desk.ask("refund", sale=sale, places=[1], tender="cash")
    wrong = [desk.sell(id, {"item": "beer"}, tender="cash")["sale"] for id in (2, 3)]
    desk.ask("correct", sale=wrong[0], tender="card", tip=40)
    takings = desk.sync().ask("takings", day="fri", site="north")
    assert drawers(takings) == {"cash": (1000 - 480 + 510, 0), "card": (1399 + 510, 141)}
    assert takings["taxes"] == [{"rate": 0, "total": 959, "tax": 0}, {"rate": 20, "total": 1980, "tax": 330}]

    ledger = records(cluster, "ledger")
    flat = [{"tender": it["tender"], "total": int(it["amount"]), "tips": int(it["tip"])} for it in ledger]
    assert drawers({"takings": flat}) == drawers(takings)
    assert (sum(int(it["tax"] or 0) for it in ledger), {it["currency"] for it in ledger}) == (330, {"GBP"})
    assert sum(tax["total"] for it in ledger for tax in json.loads(it["taxes"] or "[]")) == takings["total"]
    columns = ("price", "discount", "order_discount", "total", "tax_rate", "tax")
    lines = [tuple(it[name] for name in columns) for it in records(cluster, "orders") if it["sale"] == sale]
    assert lines == [("510", "10", "100", "1440", "20", "240"), ("999", "", "100", "959", "0", "0")]

    def shown() -> object:
        trade = cluster.console("/api/trade")
        return {it["name"]: (it["takings"], it["tips"]) for it in trade["tenders"]}, trade["total"]["tax"], trade["total"]["sales"]

    until(lambda: shown() == (drawers(takings), 330, 3), 0.5)
    desk.offline().ask("correct", sale=wrong[1], tender="voucher")
    assert "takings of 29.39 GBP" in cluster.must("archive", "fri.archive", *FRIDAY)
    reader = cluster.device("inspector").sync()
    assert reader.books() == {} and reader.ask("takings", day="fri", site="north") == takings
    late = desk.online().sync().ask("takings", day="fri", site="north")
    assert late == desk.ask("takings", day="fri") and drawers(late)["voucher"] == (510, 0)


def test_import_takes_no_price_for_money_of_another_kind() -> None:
    cluster = Cluster(south=[1, 2, 3])
    signs = cluster.load("scope,item,stock,price\nnorth,cap,5,£25.00\nsouth,cap,5,€30.00\n")
    assert not signs.worked and "line 3" in signs.said
    assert not cluster.load("scope,item,stock,price,currency\nnorth,cap,5,€25.00,GBP\n").worked
    cluster.load("scope,item,stock,price\nnorth,mug,5,£8.00\n").must()
    said = cluster.load("scope,item,stock,price,Currency,Tax rate\nnorth,cap,5,€25.00,EUR,\nsouth,cap,5,¥3000,JPY,10%\n").must()
    office = cluster.office().sync()
    # The mug's price may be in anything, so north is not taken for a site that sells in euros.
    assert [office.ask("currency", scope=scope)["currency"] for scope in ("north", "south")] == [None, "JPY"] and "JPY" in said
    [cap] = office.ask("catalog", scope="south")["items"]
    assert (cap["price"], cap["currency"], cap["tax_rate"]) == (3000, "JPY", 10)
    assert not cluster.load("scope,item,stock,price\nsouth,cap,5,£20.00\n").worked
    assert [it["item"] for it in office.ask("items", scope="south")["items"]] == ["cap"]


def test_a_gateway_takes_a_split_payment_and_corrects_it_once() -> None:
    gateway = shop().gateway()
    until(lambda: gateway.call("/v1/currency")[1] == {"currency": "GBP"})
    sold = gateway.sell(1, {"item": "beer", "count": 4}, tenders=SPLIT, tip=60)
    assert (sold["total"], sold["tax"], sold["tenders"][1]) == (2040, 340, {"tender": "card", "amount": 1100, "tip": 60})
    first = gateway.call("/v1/corrections", {"sale": sold["sale"], "tender": "cash"}, "first")[1]
    gateway.call("/v1/corrections", {"sale": sold["sale"], "tender": "voucher"})
    assert gateway.call("/v1/corrections", {"sale": sold["sale"], "tender": "cash"}, "first")[1] == first
    assert gateway.call("/v1/refunds", {"sale": sold["sale"], "places": [1], "tender": "card"})[1]["tax"] == 85
    [takings] = gateway.call("/v1/takings?day=fri&by_currency=true")[1]["currencies"]
    assert drawers(takings) == {"voucher": (2040, 60), "card": (-510, 0)}
    answer = {"sale": "north/fri/web/2", "lines": [{"item": "beer"}], "edits": [{"set": "gateway/web/first", "value": "x"}]}
    assert gateway.call("/v1/sales", answer)[0] == 422
