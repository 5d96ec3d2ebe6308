"""One region is silent, and the others go on."""

from pytest import mark

from cases.rig import CONTROL, Cluster, expect, line, result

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
