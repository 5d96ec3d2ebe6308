"""Neither a till's backlog nor its questions to a server hold up its next sale."""

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, line, result
from cases.rig.disks import noise


@mark.fixed("user-5")
@mark.parametrize(("bytes_per_s", "rows_in_group", "wait_ms"), [(125_000, 1, 4000), (30_000, 4, 10_000)])
def test_a_claim_goes_ahead_of_a_backlog_on_a_thin_uplink(bytes_per_s: int, rows_in_group: int, wait_ms: int) -> None:
    """A full window of uploads outlasts the sale's wait. In the second case one group does."""
    cluster = Cluster(is_proxied=True)
    office = cluster.office(shirt=100)
    till = cluster.device("member", "till")
    cluster.network.throttle(lambda sender, _: sender == "till", bytes_per_s)
    photo = [] if CONTROL else [{"set": f"photo/{number:02}", "value": noise(120_000)} for number in range(25)]
    for first in range(0, len(photo), rows_in_group):
        till.ask("commit", edits=photo[first : first + rows_in_group])
    till.sell(1, BEER)
    shirt = till.offer(2, line("shirt"), wait_ms=wait_ms)
    expect(result(shirt) == "confirmed", f"an online till says {shirt}")

    cluster.network.throttle(lambda *_: False, bytes_per_s)
    till.sync()
    rows = office.sync().ask("fetch", prefixes=["photo/"])["rows"]
    assert [row["value"] for row in rows] == [edit["value"] for edit in photo]


@mark.fixed("busy-1")
def test_a_refunds_question_holds_up_only_the_requests_about_its_sale() -> None:
    cluster = Cluster(is_proxied=True)
    cluster.office(shirt=1000)
    till = cluster.device("member", "till")
    till.ask("watch_orders", day="fri")
    till.hold("shirt", count=500)
    cluster.network.delay_s["till"] = 0.1
    ids = iter(range(500))

    def is_passed() -> bool:
        sale, other = (till.sell(next(ids), line("shirt"))["sale"] for _ in range(2))
        refund, of_other, sold, of_same = (
            int(answer["group"].split(":")[1])
            for answer in till.pipeline(
                [
                    {"op": "refund", "sale": sale},
                    {"op": "note", "sale": other, "text": "late"},
                    {"op": "sell", "sale": f"north/fri/main/{next(ids)}", "lines": [line("shirt")]},
                    {"op": "note", "sale": sale, "text": "refunded"},
                ]
            )
        )
        assert refund < of_same
        return of_other < sold < refund

    expect(eventually(is_passed, 30), "a note and a sale from held rights wait for the refund of another sale")
