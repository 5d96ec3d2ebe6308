"""Requests whose app has failed to find what they are for."""

from pytest import mark

from cases.rig import CONTROL, ENTRY, Cluster, expect


@mark.fixed("booth-7")
@mark.parametrize(("op", "field"), [("refund", "places"), ("refund", "lines"), ("transfer", "places")])
def test_a_selection_that_is_null_does_not_mean_the_whole_order(op: str, field: str) -> None:
    desk = Cluster().device("supervisor")
    sale = desk.sell(1, ENTRY | {"count": 4})["sale"]
    more = {"to": {"name": "Ada"}} if op == "transfer" else {}
    # An app that has failed to find the customer's choice. An empty list is refused, as is a null for `matching`.
    answer = desk.attempt(op, sale=sale, **{field: [] if CONTROL else None}, **more)
    expect(not desk.order(sale)["lines"][0]["ended"], f'`{op}` with "{field}":null ended all four, for {answer.get("total")}')
