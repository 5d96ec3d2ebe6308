"""What is refused while devices that may have sold frozen units are waited for, and what the refusal says."""

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, Cluster, Device, expect, result, seat, until
from cases.test_regions import GIVE_UP, SURVIVORS, lose_a_sale, three_regions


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
        expect(not worked and "parked" in said and "give-up-region" in said, said)
        expect("silent" not in said and "empty disk" not in said, said)
