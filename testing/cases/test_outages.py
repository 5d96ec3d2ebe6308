"""One region is silent, and the others go on."""

import json

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, run, seat, sync, until

SOUTH = (4, 5, 6)
SHIRT = line("shirt", scope="tour")


def lose_the_south(cluster: Cluster) -> None:
    if not CONTROL:
        cluster.split([1, 2, 3, 7], SOUTH)


@mark.fixed("weekend-1")
@mark.parametrize("scope", ["south", "depot"])
def test_an_item_is_repriced_closed_and_deleted_while_a_site_or_its_keeper_is_silent(scope: str) -> None:
    cluster = Cluster(is_proxied=True, spares=[7], **{scope: list(SOUTH)})
    office, till = cluster.office("tour", shirt=5000), cluster.device("till")
    office.ask("set_item", scope="tour", item="water", unlimited=True)
    lose_the_south(cluster)
    changes = [{"price": 1500}, {"closed": True}]
    answers = [office.attempt("set_item", scope="tour", item="shirt", timeout_ms=60_000, **change) for change in changes]
    answers.append(office.attempt("delete_item", scope="tour", item="water", timeout_ms=60_000))
    expect(all("error" not in answer for answer in answers), str(answers))
    assert office.syncs() and till.syncs()
    expect(result(till.offer(1, SHIRT)) == "closed", "the shirt still sells")


def root_voters(cluster: Cluster) -> set[int]:
    return set(json.loads(cluster.must("cluster", "show", "--json"))["charters"]["tour"]["voters"])


@mark.fixed("weekend-2")
def test_a_silent_voter_of_the_root_is_replaced_from_a_region_that_has_none() -> None:
    cluster = Cluster(regions="abcbd", north=[2, 3, 5], spares=[4])
    cluster.must("cluster", "replace-after", 5)
    cluster.kill(1)
    until(lambda: 1 not in root_voters(cluster), 1)
    expect(root_voters(cluster) == {2, 3, 5}, "two of the root's voters are in one region")


@mark.fixed("weekend-2")
def test_status_names_each_region_whose_loss_would_stop_the_others() -> None:
    def warned() -> list[str]:
        warnings = json.loads(cluster.must("status", "--json"))["warnings"]
        return [it["subject"] for it in warnings if it["kind"] == "vital_region"]

    cluster = Cluster(regions="aabcd", spares=[4, 5])
    expect(warned() == ['region "a"'], "nothing says that one region has most of the root's voters")
    cluster.must("cluster", "move", "tour", "--to", "1,3,4")
    expect(not warned(), "the warning outlives its cause")


def sell_all_of_a_new_item_without(scope: str) -> None:
    cluster = Cluster(is_proxied=True, spares=[7], **{scope: list(SOUTH)})
    office = cluster.office()
    lose_the_south(cluster)
    items = [{"item": "hall", "seats": [["1A", "1B"]]}, {"item": "shirt", "count": 1000}]
    office.ask("create_items", scope="tour", items=items, timeout_ms=60_000)
    assert office.syncs()
    answers = [office.offer(1, seat("1A", "hall", scope="tour")), office.offer(2, SHIRT | {"count": 900})]
    expect([result(answer) for answer in answers] == ["confirmed"] * 2, str(answers))


@mark.fixed("weekend-5")
def test_all_of_an_item_that_is_created_while_a_site_is_silent_sells() -> None:
    sell_all_of_a_new_item_without("south")


@mark.fixed("weekend-5-keeper")
def test_all_of_an_item_that_is_created_while_a_stock_scope_is_silent_sells() -> None:
    sell_all_of_a_new_item_without("depot")


@mark.bug("forced-for-good")
def test_a_new_item_passes_over_a_silent_stock_scope_once_a_forced_roots_old_voters_are_replaced() -> None:
    def insist(*words: object) -> None:
        until(lambda: cluster.command("cluster", *words).worked, 1)

    cluster = Cluster(north=[3, 7, 8], depot=list(SOUTH), spares=[9, 10])
    if not CONTROL:
        cluster.kill(1, 2)
        insist("force-seam", "tour", "--accept-selling-twice")
        for dead in (1, 2):
            insist("replace", dead)
            insist("shut-out", dead)
    insist("move", "tour", "--to", "3,7,8")
    office = cluster.office()
    cluster.kill(*SOUTH)
    until(lambda: not {"4", "5", "6"} & json.loads(cluster.must("cluster", "show", "--json"))["present"].keys(), 1)
    office.ask("create_items", scope="tour", items=[{"item": "hall", "seats": [["1A", "1B"]]}], timeout_ms=60_000)
    assert office.syncs()
    answer = office.offer(1, seat("1A", "hall", scope="tour"))
    expect(result(answer) == "confirmed", str(answer))


@mark.fixed("weekend-4")
def test_a_till_that_has_sold_only_its_sites_items_ends_its_shift_with_no_uplink() -> None:
    cluster = Cluster(is_proxied=True, north=list(SOUTH))
    cluster.office(entry=5000)
    till = cluster.device("till")
    till.close().open()
    lose_the_south(cluster)
    till.sell(1, line("entry"))
    till.ask("hand_back")
    expect(till.syncs(40), "the end of its shift waits for the root")


@mark.fixed("weekend-4")
@mark.parametrize("is_killed", [False, True])
def test_a_shift_waits_for_a_seam_that_may_have_its_claim_but_the_next_shift_syncs(is_killed: bool) -> None:
    cluster = Cluster(is_proxied=True, north=list(SOUTH))
    cluster.office(entry=5000).create("shirt", 5, "tour")
    till = cluster.device("till")
    till.sell(1, SHIRT)
    till.kill() if is_killed else till.close()
    cluster.split([1, 2, 3], SOUTH)
    till.open().ask("hand_back")
    assert "error" in till.attempt("sync", timeout_ms=5000), "the shift ended without the root's word"
    expect(eventually(lambda: "shift" in str(till.status("waiting_for")), 40), "its status does not say what it waits for")
    till.sell(2, line("entry"))
    expect(till.syncs(40) and till.close().open().syncs(40), "it does not sync in its next shift")


@mark.fixed("weekend-4")
def test_a_shift_waits_only_for_the_stock_scopes_that_keep_what_it_claimed() -> None:
    cluster = Cluster(is_proxied=True, spares=[*SOUTH, 7], south=[1, 2, 3])
    office = cluster.office("tour", cap=5)
    cluster.must("cluster", "add-scope", "depot", "--hosts", "4,5,6", "--stock")
    cluster.hosts["depot"] = list(SOUTH)
    cluster.wait_until_well()
    office.create("shirt", 5, "tour")
    lucky, unlucky = cluster.device("till", "lucky"), cluster.device("till", "unlucky")
    lucky.sell(1, line("cap", scope="tour"))
    unlucky.sell(2, SHIRT)
    cluster.split([1, 2, 3, 7], SOUTH)
    unlucky.ask("hand_back")
    lucky.ask("hand_back")
    expect(lucky.syncs(40), "it waits for a stock scope that never had a claim of its")
    assert "error" in unlucky.attempt("sync", timeout_ms=5000), "the shift ended without its keeper's word"
    token = cluster.token("lucky-2", "till", "south")
    run(cluster.binary, "move", "--data", lucky.close().folder, "--token", token, *cluster.network.proxy("lucky")).must()
    cluster.heal()
    assert unlucky.syncs()


@mark.fixed("weekend-1")
def test_a_report_names_a_silent_site_and_counts_none_of_its_units_as_free() -> None:
    cluster = Cluster(is_proxied=True, spares=[7], south=list(SOUTH))
    office, desk = cluster.office("tour", shirt=5000, hall=["1A", "1B"], cap=3), cluster.device("operator", "desk", "south")
    desk.sell(1, SHIRT)
    desk.hold("hall", scope="tour", seats=["1A"])
    sync(desk, office)
    cluster.split([1, 2, 3, 7], SOUTH)
    assert result(office.attempt("stock", scope="tour", item="shirt", timeout_ms=60_000)) == "unavailable"

    answer = office.attempt("stock", scope="tour", partial=True, touched=True, timeout_ms=60_000)
    expect("items" in answer, str(answer))
    hall, shirt = answer["items"]
    assert (hall["missing"], hall["free"], hall["held"], hall["unknown"]) == (["south"], 1, 1, 0)
    assert shirt["missing"] == ["south"] and shirt["unknown"] > 1000 and shirt["free"] + shirt["unknown"] == 5000
    cap, _, shelved = office.ask("items", scope="tour", partial=True, timeout_ms=60_000)["items"]
    assert "missing" not in cap and (shelved["free"], shelved["unknown"]) == (shirt["free"], shirt["unknown"])
    assert office.ask("seat_map", scope="tour", item="hall", partial=True, timeout_ms=60_000)["missing"] == ["south"]

    cluster.kill(*SOUTH)
    assert not cluster.command("status", "item", "tour", "shirt", "--json").worked
    assert "PARTIAL: shirt lacks the books of south" in cluster.must("status", "stock", "tour")
    assert cluster.console("/api/item?scope=tour&item=shirt&partial=true")["unknown"] == shirt["unknown"]


@mark.fixed("weekend-1")
def test_a_report_with_a_silent_keeper_shows_nothing_as_free() -> None:
    cluster = Cluster(is_proxied=True, spares=[7], depot=list(SOUTH))
    office = cluster.office("tour", hall=["1A", "1B"])
    office.sell(1, seat("1A", "hall", scope="tour"))
    cluster.split([1, 2, 3, 7], SOUTH)
    answer = office.attempt("stock", scope="tour", item="hall", partial=True, timeout_ms=60_000)
    expect("items" in answer, str(answer))
    assert [(it["missing"], it["free"], it["sold"], it["unknown"]) for it in answer["items"]] == [(["depot"], 0, 0, 2)]
    assert result(office.attempt("seat_map", scope="tour", item="hall", partial=True, timeout_ms=60_000)) == "unavailable"
