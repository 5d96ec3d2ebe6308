"""A gateway's lease has lapsed, although its server is quick."""

import collections
import time

from cases.rig import CONTROL, Cluster, expect, line, result, seat, until
from pytest import mark


@mark.fixed("reader-4")
def test_a_gateway_says_sold_out_to_a_few_customers_a_second() -> None:
    """In the control they come too far apart to be a crowd."""
    cluster = Cluster()
    cluster.office(lawn=1, arena=["14C", "14D"])
    gateway = cluster.gateway()
    assert result(gateway.sell("first", line("lawn"), seat("14C"), wait_ms=20_000)) == "confirmed"
    time.sleep(5)

    def ask(id: object, wanted: object) -> str:
        return result(gateway.call("/v1/reservations", {"sale": f"north/fri/web/{id}", "lines": [wanted], "wait_ms": 20_000})[1])

    until(lambda: ask("probe", line("lawn")) == "sold_out", 1)
    heard = {}
    for name, wanted in {"lawn": line("lawn"), "14C": seat("14C")}.items():
        time.sleep(2)
        answers = []
        for id in range(30):
            answers.append(ask(f"{name}-{id}", wanted))
            time.sleep(0.7 if CONTROL else 0.25)
        heard[name] = dict(collections.Counter(answers))
    expect(heard == {"lawn": {"sold_out": 30}, "14C": {"seat_taken": 30}}, f"at rest, four customers a second hear {heard}")
