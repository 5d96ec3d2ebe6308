"""The console and `seamline status` say nothing false. How the pages draw it is in testing/browser."""

from pytest import mark

from cases.rig import BEER, FRIDAY, Cluster, eventually, expect, seat, sync, until
from cases.rig.processes import Json, shifted_clock


def trade(cluster: Cluster, query: str = "span=day") -> Json:
    """Once it has any payment."""
    return until(lambda: (found := cluster.console(f"/api/trade?{query}")).get("days") and found or {}, 0.3)


@mark.fixed("console-withdrawn")
@mark.parametrize("scope", ["north", "tour"])
def test_a_withdrawn_seat_is_not_drawn_as_sold(scope: str) -> None:
    cluster = Cluster(depot=[1, 2, 3])
    office = cluster.office(scope, arena=["1A", "1B", "1C", "1D"])
    office.ask("withdraw", scope=scope, item="arena", seats=["1C", "1D"])
    office.sell(1, seat("1A", scope=scope))
    office.sync()
    item = until(lambda: (it := cluster.console(f"/api/item?scope={scope}&item=arena")).get("sold") == 1 and it or {})
    states = item["rows"][0]["states"]
    expect((states[0], states[2:]) == ("#", "--"), f"one seat is sold and two are withdrawn, and the map has {states}")
    said = cluster.must("status", "item", scope, "arena")
    expect("--" in said and "- withdrawn" in said, f"`status item` does not tell them apart: {said}")


@mark.fixed("console-archived")
def test_takings_and_what_they_say_is_archived_add_up_to_what_was_taken() -> None:
    cluster = Cluster()
    till, old = cluster.device("till"), cluster.device("till", "old", under=shifted_clock("-3d"))
    till.sell_beers(range(3))
    till.sell(9, BEER, day="sat")
    old.sell(1, BEER, day="tue")
    sync(till, old)
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.must("archive", "tue.archive", "--site", "north", "--day", "tue", "--past", "tue")
    found = trade(cluster)
    left_out = {day["name"]: day["takings"] for day in found.get("archived", [])}
    expect((found["total"]["takings"], left_out) == (500, {"fri": 1500}), f"the last day took 2000: {found['total']}, {left_out}")


@mark.fixed("console-recovery")
def test_what_a_recovery_hides_does_not_pass_for_empty() -> None:
    cluster = Cluster()
    cluster.load("scope,item,stock,price\nnorth,beer,unlimited,5.00\n").must()
    till = cluster.device("till")
    till.sell(1, BEER)
    till.sync().close()
    cluster.restore(cluster.backup())
    until(lambda: any(it["kind"] == "recovering" for it in cluster.console("/api/attention").get("alarms", [])))
    expect(cluster.console("/api/attention")["coverage"].get("is_recovering"), "nothing says that the books were not searched")
    expect("Pending sales: 0" not in cluster.command("status", "alarms").said, "`status` counts pending sales that it cannot see")
    for path in ("trade", "items?scope=north", "whereabouts?search=beer"):
        answer = cluster.console(f"/api/{path}")
        expect("recover" in answer.get("error", ""), f"{path} answers {answer}")
    cluster.accept_losses("till")
    expect(trade(cluster)["total"]["takings"] == 500, "the takings do not come back")


@mark.fixed("console-devices")
def test_a_revoked_till_is_among_those_that_wait_and_no_ended_command_is() -> None:
    cluster = Cluster()
    cluster.load("scope,item,stock\nnorth,cap,5\n").must()
    cluster.export()
    _well, revoked = cluster.device("till", "well"), cluster.device("till", "revoked")
    cluster.must("cluster", "revoke", "revoked")
    revoked.offer(1, BEER)

    def shown() -> tuple[list[str], int]:
        page = cluster.console("/api/devices?troubled=true")
        return [it["name"] for it in page["devices"] if it["name"] != "revoked" or it["server"]], page["fleet"]["enrolled"]

    expect(eventually(lambda: shown() == (["revoked"], 2), 30), f"away or waiting, and enrolled: {shown()}")


@mark.fixed("console-tills")
def test_a_till_is_listed_with_its_home_and_shows_its_payments_whatever_its_clock() -> None:
    cluster = Cluster(south=[1, 2, 3])
    tills = [cluster.device("till", "north-till"), cluster.device("till", "south-till", "south")]
    tills.append(cluster.device("till", "fast", under=shifted_clock("+1h")))
    for till in tills:
        till.sell(1, BEER)
    sync(*tills)
    listed = until(lambda: len(found := trade(cluster)["tills"]) == 2 and found or [])
    [fast] = cluster.console("/api/devices?search=fast")["devices"]
    expect(len(trade(cluster, f"device={fast['id']}")["latest"]) == 1, "its page says that no payment has arrived")
    expect({it.get("home") for it in listed} == {"north", "south"}, f"nothing says where each till is: {listed}")


@mark.fixed("console-search")
def test_a_search_takes_words_in_any_order_and_finds_no_deleted_item() -> None:
    cluster = Cluster()
    office = cluster.office(**{"blue-shirt": 5, "red-shirt": 5})
    office.ask("delete_item", scope="north", item="red-shirt")
    office.sync()

    def found(text: str) -> list[str]:
        return list(cluster.console(f"/api/whereabouts?search={text}").get("found", {}).get("north", []))

    expect(until(lambda: found("shirt")) == ["blue-shirt"], "a deleted item is found")
    expect(found("shirt+blue") == ["blue-shirt"], "words in another order find nothing")


@mark.fixed("console-holders")
def test_the_largest_holder_is_listed_however_many_are_stranded() -> None:
    cluster = Cluster()
    cluster.office(cap=1000)
    large = cluster.device("till", "large")
    large.hold("cap", count=100)
    for number in range(50):
        small = cluster.device("till", f"small-{number}")
        small.hold("cap", count=1)
        small.close()
    item = until(lambda: (it := cluster.console("/api/item?scope=north&item=cap")).get("stranded", 0) >= 50 and it or {})
    expect("large" in [it["device"] for it in item["holders"]], "the holder of most of the stock is left out")
