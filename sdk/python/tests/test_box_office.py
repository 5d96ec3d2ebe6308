"""The catalog, reservations, and what follows a sale."""

from pathlib import Path

import pytest
from conftest import DEADLINE, NO_NETWORK, token

from seamline import Device, Need, Refusal, errors
from seamline.tickets import Confirmed, Gate, Offer, Refused, Reservation, Scanned, SeatState, Till, Verdict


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


def test_an_order_is_found_transferred_and_voided(operator: Device, name: str) -> None:
    till, ticket = Till(operator), [Offer(need=Need(scope="north", item=name), price=900, admits=True)]
    operator.create_item("north", name, stock=5)
    gate = Gate(operator, name, DEADLINE)
    sold = till.sell(f"north/{name}/box/1", ticket, customer={"name": "Zoë Müller"}, wait=DEADLINE)
    assert isinstance(sold, Confirmed)
    [order] = till.find_orders("MULL zoe", days=[name]).orders
    moved = till.transfer(order.sale, {"name": "Grace"})
    scans = [gate.scan(receipt.codes[0].text) for receipt in (sold.receipt, moved)]
    assert [scan.verdict for scan in scans if isinstance(scan, Scanned)] == [Verdict.VOID, Verdict.ADMITTED]
    assert till.find_orders("grac", days=[name]).orders[0].lines[1].holder == {"name": "Grace"}
    assert (till.reprint(order.sale), len(till.reprint(order.sale, line=moved.sold[0].id))) == ([], 1)

    till.sell(f"north/{name}/box/2", ticket, wait=DEADLINE)
    assert till.void(f"north/{name}/box/2").total == -900
    with pytest.raises(errors.OrderState):
        till.void(f"north/{name}/box/2")
    with pytest.raises(Exception, match="names nobody"):
        till.erase(f"north/{name}/box/1", matching={})
    assert till.erase(f"north/{name}/box/1", matching={"name": "Nobody"}) == 0
    assert till.erase(f"north/{name}/box/1") == 2
    assert till.order(f"north/{name}/box/1").customer == {}


def test_a_reservation_is_confirmed_offline_after_a_restart(operator: Device, name: str, tmp_path: Path) -> None:
    operator.create_item("north", name, seats=[["A1", "A2"]])
    seat = [Offer(need=Need(scope="north", item=name), price=900)]
    paid, declined = f"north/{name}/box/1", f"north/{name}/box/2"
    with Device(tmp_path, token=token("till")) as device:
        reserved = [Till(device).reserve(sale, seat, wait=DEADLINE, lasts=3600) for sale in (paid, declined)]
        assert isinstance(reserved[0], Reservation)
    with Device(tmp_path, proxy=NO_NETWORK) as device:
        till = Till(device)
        assert till.reservations() == reserved
        assert till.cancel(declined)
        with pytest.raises(errors.NoReservation):
            till.confirm(declined)
        for _ in range(2):
            receipt = till.confirm(paid, tender="card")
            assert (receipt.sale, receipt.sold, len(receipt.codes)) == (reserved[0].sale, reserved[0].lines, 1)
        assert [(it.tender, it.total) for it in till.takings(name).sums] == [("card", 900)]


def test_another_tills_reservation_is_in_doubt(operator: Device, name: str, tmp_path: Path) -> None:
    operator.create_item("north", name, stock=1)
    cap = [Offer(need=Need(scope="north", item=name), price=900)]
    with Device(tmp_path, token=token("till")) as device:
        reservation = Till(device).reserve(f"north/{name}/box/1", cap, wait=DEADLINE)
        assert isinstance(reservation, Reservation)
        device.set_offline(True)
        Till(device).confirm(reservation.sale)
        with pytest.raises(errors.InDoubt):
            Till(operator).confirm(reservation.sale)
