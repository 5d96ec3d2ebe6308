"""One region is silent, and the others go on."""

import json

from pytest import mark

from cases.rig import CONTROL, Cluster, expect, line, result, seat, until

SOUTH = (4, 5, 6)
SHIRT = line("shirt", scope="tour")


def lose_the_south(cluster: Cluster) -> None:
    if not CONTROL:
        cluster.split([1, 2, 3, 7], SOUTH)


@mark.fixed("weekend-1")
@mark.parametrize("scope", ["south", "depot"])
def test_an_item_is_repriced_closed_and_deleted_while_a_site_or_its_keeper_is_silent(scope: str) -> None:
    cluster = Cluster(is_proxied=True, spares=[7], **{scope: list(SOUTH)})  # type: ignore[arg-type]
    office, till = cluster.office("tour", shirt=5000), cluster.device("till")
    office.ask("set_item", scope="tour", item="water", unlimited=True)
    lose_the_south(cluster)
    answers = [office.attempt("set_item", scope="tour", item="shirt", timeout_ms=60_000, **change) for change in ({"price": 1500}, {"closed": True})]
    answers.append(office.attempt("delete_item", scope="tour", item="water", timeout_ms=60_000))
    expect(all("error" not in answer for answer in answers), answers)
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
    cluster.must("cluster", "move-scope", "tour", "--hosts", "1,3,4")
    expect(not warned(), "the warning outlives its cause")


@mark.fixed("weekend-5")
@mark.parametrize("scope", ["south", "depot"])
def test_all_of_an_item_that_is_created_during_an_outage_sells(scope: str) -> None:
    cluster = Cluster(is_proxied=True, spares=[7], **{scope: list(SOUTH)})  # type: ignore[arg-type]
    office = cluster.office()
    lose_the_south(cluster)
    office.ask("create_items", scope="tour", items=[{"item": "hall", "seats": [["1A", "1B"]]}, {"item": "shirt", "count": 1000}], timeout_ms=60_000)
    assert office.syncs()
    answers = [office.offer(1, seat("1A", "hall", scope="tour")), office.offer(2, SHIRT | {"count": 900})]
    expect([result(answer) for answer in answers] == ["confirmed"] * 2, answers)
