"""A restore loses many rights of one device."""

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, seat
from pytest import mark

SECTIONS, SEATS = 3, 6000


@mark.fixed("strain-7")
def test_a_recovery_takes_back_named_seats_about_as_fast_as_they_were_sold() -> None:
    """Each named seat has a right of its own. In the control, as many sales share a few rights."""
    cluster = Cluster()
    shop = cluster.device("operator", "shop")
    for section in range(SECTIONS):
        shop.create(f"section-{section}", SEATS if CONTROL else [f"S{number}" for number in range(SEATS)])
    backup = cluster.backup()
    for section in range(SECTIONS):
        item = f"section-{section}"
        if CONTROL:
            shop.hold(item, count=SEATS)
        for first in range(0, SEATS, 200):
            sales = [{"op": "sell", "sale": f"north/fri/web/{section}-{number}", "wait_ms": 20_000,
                      "lines": [line(item) if CONTROL else seat(f"S{number}", item)]} for number in range(first, first + 200)]
            assert {result(answer) for answer in shop.pipeline(sales)} == {"confirmed"}
    shop.sync()
    cluster.restore(backup)
    is_over = eventually(lambda: not cluster.recovery()["missing"], 45, 3)
    expect(is_over, f"after 45 s the whole cluster still waits for {shop.status('unreceived_groups')} sales of one device")
