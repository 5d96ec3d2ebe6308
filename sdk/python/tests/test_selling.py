import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import DEADLINE, NO_NETWORK, pass_on, token

from seamline import Confirmed, Device, Forecast, Need, Pending, Refusal, Refused, Spent, Transaction, errors, tickets
from seamline import Shortage
from seamline.tickets import Bad, BadCode, Gate, Offer, OrderState, Scanned, Till, Verdict


def test_a_seat_is_sold_once_until_it_is_refunded(device: Device, operator: Device, name: str) -> None:
    def fail(tx: Transaction, spent: list[Spent]) -> None:
        raise ValueError

    with pytest.raises(errors.Rejected):
        device.create_item("north", name, stock=1)
    operator.create_item("north", name, seats=[["1A"]])
    seat = [Need(scope="north", item=name, seats=["1A"])]
    with pytest.raises(ValueError):
        device.spend([Need(scope="tour", item="t-shirt")], fail, wait=DEADLINE)
    sale = device.spend(seat, lambda _, spent: spent[0], wait=DEADLINE)
    assert isinstance(sale, Confirmed) and sale.commit.value.seats == ["1A"]
    device.sync(DEADLINE)
    assert isinstance(operator.spend(seat, fail, wait=DEADLINE), Refused)
    report = operator.item_report("north", name)
    assert report and report.sold == 1

    shortage = Shortage(scope="north", item=name, seat="1A")
    assert operator.shortages() == [shortage]
    operator.transact(lambda tx: tx.refund(sale.commit.value.voucher))
    operator.until_worth_offering(shortage)
    assert operator.shortages() == []
    deadline = time.monotonic() + DEADLINE
    while operator.hold(seat[0]) is not None:
        assert time.monotonic() < deadline, "the seat never went back on sale"
        time.sleep(0.05)


def test_offline_it_sells_what_it_holds_and_defers_the_rest(tmp_path: Path, operator: Device, name: str) -> None:
    operator.create_item("north", name, stock=1000)
    with Device(tmp_path, token=token()) as device:
        device.sync(DEADLINE)
        [held] = device.prepare([Forecast(scope="north", item=name, units=5)])
        assert held >= 5

    with Device(tmp_path, proxy=NO_NETWORK) as device:
        [holding] = device.holdings()
        everything = [Need(scope="north", item=name, count=holding.count)]
        assert isinstance(device.spend(everything, lambda *_: None), Confirmed)
        assert device.spend(everything, lambda *_: None) == Refused(need=0, reason=Refusal.OFFLINE)
        assert isinstance(device.spend_or_defer(everything, lambda *_: None, key=name, intent="Ada"), Pending)

    with Device(tmp_path) as device:
        intent, spent = device.settle(lambda _, pending, answer: (pending.intent, answer)).value
        assert intent == b"Ada" and isinstance(spent, list) and spent[0].count == holding.count
        assert device.pendings() == []
        device.end_shift().received(DEADLINE)


def test_a_ticket_from_till_to_gate(device: Device, operator: Device, name: str) -> None:
    def seat(label: str, price: int) -> Offer:
        return Offer(need=Need(scope="north", item=name, seats=[label]), price=price)

    operator.create_item("north", name, seats=[["1A", "1B"]])
    till, gate, sale = Till(device), Gate(operator, name, DEADLINE), f"north/{name}/box/1"
    assert isinstance(till.sell(sale, [seat("1A", 4500)], wait=DEADLINE), tickets.Confirmed)
    with pytest.raises(errors.NameInUse):
        till.sell(sale, [seat("1B", 4500)])
    upgrade = till.upgrade(sale, seat("1B", 6000), wait=DEADLINE)
    assert isinstance(upgrade, tickets.Confirmed) and upgrade.receipt.total == 1500
    till.note(sale, "aisle, please", id="n")
    assert till.order(sale).notes == {"n": "aisle, please"}

    pass_on(device, operator)
    scans = [gate.scan_sale(other) for other in (sale, sale, f"{sale}0")]
    assert [scan and scan.verdict for scan in scans] == [Verdict.ADMITTED, Verdict.DUPLICATE, None]
    assert till.refund(sale).total == -6000
    with pytest.raises(errors.OrderState):
        till.refund(sale)


def test_a_counted_item_admits_only_if_its_offer_says_so(device: Device, operator: Device, name: str) -> None:
    operator.create_item("north", name, stock=2)
    till, gate, need = Till(device), Gate(device, name, DEADLINE), Need(scope="north", item=name)
    for offer, verdict in (Offer(need=need, price=1), Verdict.VOID), (Offer(need=need, price=2, admits=True), Verdict.ADMITTED):
        sold = till.sell(f"north/{name}/box/{offer.price}", [offer], wait=DEADLINE)
        assert isinstance(sold, tickets.Confirmed)
        scanned = gate.scan_sale(sold.receipt.sale)
        assert scanned and scanned.verdict == verdict


def test_passes_sold_offline_admit_by_their_codes_and_are_in_the_takings(tmp_path: Path, device: Device, name: str) -> None:
    gate, sale = Gate(device, name, DEADLINE), f"north/{name}/box/1"
    passes = Offer(need=Need(scope="north", item="pass", count=4), price=50, days=[name, "later"], unlimited=True)
    with Device(tmp_path / "dark", token=token()) as dark:
        Till(dark).watch_orders(name, timeout=DEADLINE)
    with Device(tmp_path / "dark", proxy=NO_NETWORK) as dark:
        till = Till(dark)
        sold = till.sell(sale, [passes], cashier="Ada", tender="cash")
        assert isinstance(sold, tickets.Confirmed)
        assert till.refund(sale, places=[4], cashier="Ada", tender="cash").total == -50
        assert [code.place for code in till.reprint(sale)] == [1, 2, 3]
        takings = till.takings(name)
        assert [(sum.cashier, sum.tender, sum.taken, sum.paid_out) for sum in takings.sums] == [("Ada", "cash", 200, 50)]

    code = sold.receipt.codes[0].text
    scans = [gate.scan(code), gate.scan(code), gate.scan(code, exit=True), gate.scan(code)]
    verdicts = [scan.verdict for scan in scans if isinstance(scan, Scanned) and scan.on_trust]
    assert verdicts == [Verdict.ADMITTED, Verdict.DUPLICATE, Verdict.LEFT, Verdict.ADMITTED]
    guess = gate.scan(sold.receipt.sale)
    assert isinstance(guess, Bad) and guess.reason == BadCode.UNREADABLE

    with Device(tmp_path / "dark") as dark:
        dark.sync(DEADLINE)
    deadline = time.monotonic() + DEADLINE
    while Till(device).takings(name, site="north").total != takings.total:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert Till(device).admissions(sale)[name].inside == [1]


def test_a_customer_finds_a_pending_sale_before_and_after_it_settles(tmp_path: Path, name: str) -> None:
    sale, shirt = f"north/{name}/box/1", Offer(need=Need(scope="tour", item="t-shirt"), price=1500)
    with Device(tmp_path, token=token()) as device:
        Till(device).watch_orders(name, timeout=DEADLINE)
    with Device(tmp_path, proxy=NO_NETWORK) as device:
        till = Till(device)
        pending = till.sell(sale, [shirt], customer={"email": "ada@example.com"}, may_pend=True)
        assert isinstance(pending, tickets.Pending)
        [order] = till.orders_by_customer("email", name).find("ada@example.com")
        assert order.state == OrderState.PENDING

    with Device(tmp_path) as device:
        till = Till(device)
        with till.orders_by_customer("email", name) as by_email:
            assert len(by_email.find("ada@example.com")) == 1
            assert isinstance(till.settle(), tickets.Confirmed)
            till.note(sale, "a gift")
            [order] = by_email.find("ada@example.com")
            assert (order.sale, order.state, len(order.notes)) == (pending.sale, OrderState.CONFIRMED, 1)
            assert by_email.find("bob@example.com") == []


def test_the_example_till(tmp_path: Path) -> None:
    example = Path(__file__).parent / "../example/till.py"
    assert "for 3000 pence" in subprocess.check_output([sys.executable, example, tmp_path, token()], text=True)


def test_a_damaged_device_is_salvaged_and_its_pending_sale_abandoned(tmp_path: Path, device: Device, name: str) -> None:
    lost = tmp_path / "lost"
    Device(lost, token=token()).close()
    with Device(lost, proxy=NO_NETWORK) as till:
        needs = [Need(scope="north", item=name, count=1)]
        assert isinstance(till.spend_or_defer(needs, lambda *_: None, key=name), Pending)
    with open(lost / "device.db", "r+b") as database:
        database.write(b"damage")
    with pytest.raises(errors.Storage, match="damaged"):
        Device(lost)

    salvage = Device.salvage(lost)
    assert salvage is not None and salvage.groups_kept == 1
    with Device(lost) as till:
        pass_on(till, device)
    device.abandon("north", name).received(DEADLINE)


def test_a_device_becomes_the_one_that_a_new_token_is_for(tmp_path: Path, name: str) -> None:
    Device(tmp_path, token=token("gate")).close()
    Device.move_to(tmp_path, token("operator"))
    with Device(tmp_path) as device:
        device.create_item("north", name, stock=1)
