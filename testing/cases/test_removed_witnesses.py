"""Servers are replaced while they are cut off, and a till that they served comes over to the other side."""

from itertools import count

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result, until


@mark.bug("mesa-6")
@mark.parametrize("replaced", [[1], [1, 2]], ids=["one", "both"])
def test_replacing_servers_that_are_cut_off_stops_no_other_site(replaced: list[int]) -> None:
    cluster = Cluster(is_proxied=True, tour=[3, 4, 5], north=[1, 3, 4], south=[3, 4, 5], spares=[2, 6])
    office, hq = cluster.device("operator", "office", "south"), cluster.network.proxy("hq")
    office.create("cap", 1000, "south")
    till, other = cluster.device("till"), cluster.device("till", "other", "south")
    majority = {3, 4, 5, 6, "other", "office", "hq"}
    cluster.split({1, 2, "till"}, majority)
    till.sell(1, BEER)
    assert till.syncs()
    till.offline()
    for number in () if CONTROL else replaced:
        assert "STILL TAKEN FOR A PEER" in cluster.must("cluster", "replace", number, *hq)
    cluster.network.split({1, 2}, {*majority, "till"})
    till.online()
    until(lambda: "catch up" in str(till.status("waiting_for")))
    ids = count()

    def sells() -> bool:
        return result(other.offer(next(ids), line("cap"), wait_ms=20_000)) == "confirmed"

    has_stopped = eventually(lambda: not sells(), 75, 0.5)
    history = cluster.recovery(*hq).get("history")
    cluster.network.split()
    end = "until the partition ends" if eventually(sells, 60, 0.5) else "even after the partition has ended"
    expect(not has_stopped, f"no disk was lost, but history is `{history}`, and another site gets no stock {end}")
