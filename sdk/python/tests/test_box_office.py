"""The catalog, reservations, and what follows a sale."""

from pathlib import Path

import pytest
from conftest import DEADLINE, token

from seamline import Device, Need, Refusal, errors
from seamline.tickets import Confirmed, Offer, Refused, SeatState, Till


def test_a_till_sells_by_the_catalog(operator: Device, name: str, tmp_path: Path) -> None:
    office, seat = Till(operator), Need(scope="north", item=name)
    operator.create_item("north", name, seats=[["A1-A2"]])
    office.delete_item("north", name)
    operator.create_item("north", name, seats=[["A1", "A2"]])
    office.set_item("north", name, title="Stalls", price=4500, days=["fri", "sat"])
    with Device(tmp_path, token=token("till")) as device:
        till = Till(device)
        while not any(it.item == name and it.title == "Stalls" for it in till.catalog()):
            device.sync(DEADLINE)
        sold = till.sell(f"north/{name}/box/1", [Offer(need=seat)], wait=DEADLINE)
        assert isinstance(sold, Confirmed)
        assert (sold.receipt.total, sold.receipt.sold[0].days) == (4500, ["fri", "sat"])
        with pytest.raises(errors.Rejected):
            till.sell(f"north/{name}/box/2", [Offer(need=seat, price=1)])
    last = office.seat_map("north", name)[0][-1]
    assert (last.label, last.state) == ("A2", SeatState.FREE)
    office.set_item("north", name, closed=True)
    refused = office.sell(f"north/{name}/box/3", [Offer(need=seat)])
    assert isinstance(refused, Refused) and refused.reason == Refusal.CLOSED
