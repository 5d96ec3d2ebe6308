"""An item has one keeper and one first deal, whoever creates it."""

from itertools import count

from pytest import mark

from cases.rig import CONTROL, Cluster, Device, expect, line, result, seat, sync, until
from cases.rig.processes import Json


def sells(till: Device, label: str) -> bool:
    return result(till.offer(label, seat(label, "hall", scope="tour"), wait_ms=5000)) == "confirmed"


def create_on_both_sides_of_a_force(item: Json, sale: Json) -> tuple[Device, Device]:
    """The old voters' side makes one sale. Returns a device of that side and one of the other, once the two have met."""
    cluster = Cluster(is_proxied=True, depot=[4, 5, 6], south=[7, 8, 9], spares=[10, 11])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far", "south")
    request = {"scope": "tour", "items": [item], "timeout_ms": 120_000}
    if not CONTROL:
        cluster.split([1, 2, 4, 5, 6, "near"], [3, 7, 8, 9, 10, 11, "far", "force"])
    near.ask("create_items", **request)
    assert near.syncs()
    near.sell("first", sale)
    if not CONTROL:
        until(lambda: cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice", *cluster.network.proxy("force")).worked, 1)
    far.ask("create_items", **request)
    cluster.heal()
    sync(near, far)
    return near, far


@mark.fixed("two-keepers")
def test_no_seat_sells_twice_after_both_sides_of_a_forced_root_have_created_its_item() -> None:
    near, far = create_on_both_sides_of_a_force({"item": "hall", "seats": [["1A", "1B"]]}, seat("1A", "hall", scope="tour"))
    expect(not sells(far, "1A"), "a seat is sold again, although every server has its sale")
    expect(not (sells(near, "1B") and sells(far, "1B")), "a seat is sold twice while all servers are in touch")


@mark.fixed("two-deals")
def test_no_unit_is_dealt_to_two_sites_after_both_sides_of_a_forced_root_have_created_its_item() -> None:
    shirts = line("shirt", scope="tour") | {"count": 100}
    tills = create_on_both_sides_of_a_force({"item": "shirt", "count": 1000}, shirts)
    answers = [result(till.offer(number, shirts)) for number in range(8) for till in tills]
    expect(answers.count("confirmed") <= 9, f"{100 + 100 * answers.count('confirmed')} of 1,000 shirts are sold")


def sell_all_shirts(till: Device, prefix: str) -> int:
    """Sells fifty at a time until that is refused, and returns how many shirts it sold."""
    shirts = line("shirt", scope="tour") | {"count": 50}
    return 50 * next(number for number in count() if result(till.offer(f"{prefix}{number}", shirts, wait_ms=5000)) != "confirmed")


@mark.fixed("new-scope-new-deal")
def test_a_site_that_one_side_of_a_forced_root_asks_for_oversells_no_item_unnoticed() -> None:
    cluster = Cluster(is_proxied=True, depot=[4, 5, 6], south=[7, 8, 9], spares=[10, 11])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far", "south")
    proxy = cluster.network.proxy("force")
    if not CONTROL:
        cluster.split([1, 2, 4, 5, 6, "near"], [3, 7, 8, 9, 10, 11, "far", "force"])
        until(lambda: cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice", *proxy).worked, 1)

    def adds_east(or_says: str = "") -> bool:
        ran = cluster.command("cluster", "add-scope", "east", "--hosts", "9,10,11", *proxy)
        if ran.worked:
            cluster.hosts["east"] = [9, 10, 11]
        return ran.worked or (or_says != "" and or_says in ran.said)

    until(lambda: adds_east(or_says="old voters may still be creating items"), 1)
    for device in (near, far):
        device.ask("create_items", scope="tour", items=[{"item": "shirt", "count": 1000}], timeout_ms=120_000)
    sold = sell_all_shirts(near, "apart")
    cluster.heal()
    until(adds_east, 1)
    sync(near, far)
    tills = near, far, cluster.device("operator", "new", "east")
    sold += sum(sell_all_shirts(till, "met") for till in tills)
    sync(*tills)
    is_told = any(alarm["kind"] == "double_spend" for alarm in cluster.alarms())
    expect(sold <= 1000 or is_told, f"{sold} of 1,000 shirts are sold, and no alarm names them")


@mark.fixed("replaced-rivals")
@mark.parametrize("steps", ["replace 1", "replace 1, replace 2", "replace 1, shut-out 1"])
def test_no_item_oversells_if_a_stock_scope_is_added_after_a_forced_roots_old_voters_were_replaced_while_they_ran(steps: str) -> None:
    cluster = Cluster(is_proxied=True, north=[3, 4, 5], spares=[6, 7])
    near, far = cluster.device("operator", "near", "tour"), cluster.device("operator", "far")
    proxy = cluster.network.proxy("force")
    if not CONTROL:
        cluster.split([1, 2, "near"], [3, 4, 5, 6, 7, "far", "force"])
        until(lambda: cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice", *proxy).worked, 1)
        for step in steps.split(", "):
            until(lambda: cluster.command("cluster", *step.split(), *proxy).worked, 1)  # noqa: B023

    def adds_east(or_says: str = "") -> bool:
        ran = cluster.command("cluster", "add-scope", "east", "--stock", "--hosts", "5,6,7", *proxy)
        return ran.worked or (or_says != "" and or_says in ran.said)

    until(lambda: adds_east(or_says="old voters may still be creating items"), 1)
    for device in (near, far):
        device.ask("create_items", scope="tour", items=[{"item": "shirt", "count": 1000}], timeout_ms=120_000)
    sold = sell_all_shirts(near, "apart")
    cluster.network.split()
    for number in [] if CONTROL else [1, 2]:
        until(lambda: cluster.command("cluster", "replace", number, *proxy).worked, 1)  # noqa: B023
    until(adds_east, 1)
    sync(near, far)
    sold += sell_all_shirts(near, "met") + sell_all_shirts(far, "met")
    expect(sold <= 1000, f"{sold} of 1,000 shirts are sold")
