"""What is refused while the devices of a lost region or a recovery are waited for, and what the refusal says."""

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, V36, Cluster, Device, eventually, expect, result, seat, until
from cases.test_regions import FLAG, GIVE_UP, SURVIVORS, lose_a_sale, resell_in_the_last_moments, three_regions


def release(office: Device, label: str, timeout_ms: int = 60_000) -> dict[str, object]:
    return office.attempt("release", scope="north", item="arena", seats=[label], timeout_ms=timeout_ms)


@mark.fixed("give-up-release")
def test_an_apps_release_waits_for_a_lost_regions_tills() -> None:
    cluster, till = three_regions()
    lose_a_sale(cluster, till)
    assert "nothing can be released" in cluster.command(*GIVE_UP).said
    office = cluster.device("operator", "office", "south")
    if not CONTROL:
        answer = release(office, "14C")
        expect("give-up-region a" in str(answer), f"a till that has sold the seat is waited for, and the answer is {answer}")
    assert till.online().syncs(90)
    cluster.must(*GIVE_UP)
    expect(release(office, "14D") == {}, "an unsold seat cannot be released after the wait")
    expect(result(cluster.device("till", "other").offer(2, seat("14C"))) != "confirmed", "a seat is sold twice")


def test_an_apps_release_waits_for_a_recovery() -> None:
    cluster = Cluster()
    office, till = cluster.office(arena=["14C", "14D"]), cluster.device("till")
    backup = cluster.backup()
    till.sell(1, seat("14C"))
    till.sync().offline()
    cluster.restore(backup)
    until(office.is_withheld)
    expect("error" in release(office, "14C", 5000), "a seat is released while its till is waited for")
    assert till.online().syncs() and office.syncs()
    expect(release(office, "14D") == {}, "an unsold seat cannot be released after the recovery")
    expect(result(cluster.device("till", "other").offer(2, seat("14C"))) != "confirmed", "a seat is sold twice")


@mark.fixed("give-up-parked")
def test_commands_that_need_parked_edits_blame_no_server_that_is_well() -> None:
    cluster, absent = three_regions()
    till = cluster.device("till", "parker")
    absent.offline()
    cluster.kill(1, 2, 3)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]) and "tour" in cluster.leaders(*SURVIVORS))
    assert "has not called" in cluster.command(*GIVE_UP).said
    for words in [("erase", sale["sale"]), ("export", "north", "--orders", "orders.csv"), ("archive", "fri.archive", *FRIDAY)]:
        worked, said = cluster.command(*words)
        expect(not worked and "waits for the devices of region a" in said and "give-up-region" in said, said)
        expect("silent" not in said and "empty disk" not in said, said)
    cluster.binary = V36
    said = cluster.command("export", "north", "--orders", "orders.csv").said
    expect("parked" in said, f"a program of format 36 is given no reason that it can read: {said}")


def valid_sales(desk: Device) -> set[str]:
    sales = desk.ask("audit", site="north", day="fri", detached=True, timeout_ms=120_000)["sales"]
    return {it["sale"] for it in sales if not it["order"]["lines"][0]["ended"]}


@mark.fixed("give-up-accept")
def test_a_revoked_tills_resale_is_not_accepted_ahead_of_its_refund() -> None:
    cluster, reseller, desk = resell_in_the_last_moments()
    south = cluster.device("operator", "south", "south")
    cluster.must("cluster", "revoke", "north/till")
    reseller.online()
    assert "north/desk" in cluster.command(*GIVE_UP).said
    [first] = valid_sales(south)
    until(lambda: reseller.id in cluster.command("cluster", "quarantine").said, 1)
    if not CONTROL:
        said = cluster.command("cluster", "accept", "north/till").said
        expect(valid_sales(south.sync()) == {first}, "another site is shown the resale without its refund")
        expect("give-up-region a" in said, said)
    desk.online()
    until(lambda: "north/desk" not in cluster.command(*GIVE_UP).said)
    cluster.must(*GIVE_UP, FLAG)
    until(lambda: cluster.command("cluster", "accept", "north/till").worked, 1)
    expect(eventually(lambda: len(valid := valid_sales(south)) == 1 and first not in valid, 90, 1), "the resale is not the only valid sale")


@mark.fixed("give-up-accept")
def test_a_revoked_tills_units_are_not_released_during_the_roll_call() -> None:
    cluster, till = three_regions()
    till.hold("arena", seats=["14C"])
    till.sync()
    cluster.backup()  # It waits until the far hosts have the hold.
    lose_a_sale(cluster, till)
    cluster.must("cluster", "revoke", "north/till")
    assert "nothing can be released" in cluster.command(*GIVE_UP).said
    if not CONTROL:
        worked, said = cluster.command("cluster", "release", "north/till", FLAG)
        expect(not worked and "give-up-region a" in said, said)
    cluster.must(*GIVE_UP, FLAG)
    expect(cluster.command("cluster", "release", "north/till", FLAG).worked, "nothing is released after the roll call")
