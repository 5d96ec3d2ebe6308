"""A till that wants the very units that it has just let go."""

import time

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, expect, line, result, seat


@mark.fixed("booth-4")
def test_a_shop_can_cancel_a_basket_and_reserve_its_seat_again() -> None:
    cluster = Cluster()
    labels = [f"A{number}" for number in range(10)]
    cluster.office(arena=labels)
    gateway, refusals = cluster.gateway(), []
    for label in labels:
        sale = f"north/fri/web/{label}"
        assert gateway.call("/v1/reservations", {"sale": sale, "lines": [seat(label)]})[0] == 201
        # The customer adds a beer. Another basket under that name is a conflict, so the shop must cancel first.
        assert gateway.call("/v1/reservations/cancellations", {"sale": sale})[1] == {"cancelled": True}
        if CONTROL:
            time.sleep(1)
        status, answer = gateway.call("/v1/reservations", {"sale": sale, "lines": [seat(label), BEER], "wait_ms": 20_000})
        assert status in (200, 201), answer
        refusals += [answer["reason"]] if status == 200 else []
    expect(not refusals, f"with no other customer, {len(refusals)} of 10 seats that were just let go were refused: {set(refusals)}")


@mark.fixed("booth-4")
@mark.parametrize("undo", ["cancel", "void"])
@mark.parametrize("is_seated", [True, False])
def test_a_till_can_sell_at_once_the_last_unit_that_it_has_taken_back(undo: str, is_seated: bool) -> None:
    cluster = Cluster()
    cluster.office(arena=["A1"], cap=1)
    till, last = cluster.device("cashier"), seat("A1") if is_seated else line("cap")
    for number in range(6):
        sale = f"north/fri/main/{number}"
        answer = till.attempt("reserve" if undo == "cancel" else "sell", sale=sale, lines=[last], wait_ms=20_000)
        expect(result(answer) in ("reserved", "confirmed"), f"try {number}, with no other customer: {answer}")
        till.ask(undo, sale=sale)
        if CONTROL:
            time.sleep(1)
