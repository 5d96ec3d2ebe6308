"""An app's slip, or its retry, costs no money and loses no edit."""

import asyncio
import functools
import itertools
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import pytest
from conftest import DEADLINE, token

from seamline import Device, Need, Transaction, errors, tickets
from seamline.tickets import Offer, Till

BEER = Offer(need=Need(scope="north", item="beer"), price=5, unlimited=True)

EXITS_DURING_A_CLOSURE = """
import sys, threading, time
from seamline import Device, errors

class SlowToGo:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

def read_for_ever(device, has_begun, sleep=time.sleep):
    try:
        while True:
            device.read(lambda _: (has_begun.set(), sleep(0.1)))
    except errors.Stopped:
        pass

sys.modules["slow_to_go"] = SlowToGo()
has_begun = threading.Event()
threading.Thread(target=read_for_ever, args=(Device(sys.argv[1], token=sys.argv[2]), has_begun), daemon=True).start()
has_begun.wait()
"""


def test_a_closure_that_does_not_run_at_once_sells_nothing(device: Device, name: str) -> None:
    async def later(tx: Transaction, _: object) -> None:
        tx.put("north", name, "sold")

    def lazily(tx: Transaction, _: object) -> Iterator[None]:
        tx.put("north", name, "sold")
        yield

    for closure in later, lazily:
        with pytest.raises(errors.Misuse):
            device.spend([Need(scope="tour", item="t-shirt")], closure, wait=DEADLINE)
    assert list(device.read(lambda _: (number for number in [1]))) == [1]


def test_a_refund_of_no_lines_refunds_nothing(device: Device, name: str) -> None:
    till, sale = Till(device), f"north/{name}/bar/1"
    till.watch_orders(name, timeout=DEADLINE)
    till.sell(sale, [BEER, BEER])
    with pytest.raises(errors.InvalidArgument):
        till.refund(sale, [])
    assert till.refund(sale).total == -10


def test_a_retried_upgrade_charges_once(device: Device, name: str) -> None:
    till, sale = Till(device), f"north/{name}/bar/1"
    till.watch_orders(name, timeout=DEADLINE)
    till.sell(sale, [BEER, BEER])
    wine = Offer(need=Need(scope="north", item="wine"), price=9, unlimited=True)
    assert isinstance(till.upgrade(sale, wine, new_line="u"), tickets.Confirmed)
    with pytest.raises(errors.NameInUse):
        till.upgrade(sale, wine, new_line="u")
    assert till.takings(name).total == 14


def test_an_upgrade_of_one_of_a_party_names_its_place(device: Device, name: str) -> None:
    till, sale = Till(device), f"north/{name}/bar/1"
    till.watch_orders(name, timeout=DEADLINE)
    till.sell(sale, [Offer(need=Need(scope="north", item="day", count=4), price=5, admits=True, unlimited=True)])
    vip = Offer(need=Need(scope="north", item="vip"), price=9, admits=True, unlimited=True)
    with pytest.raises(errors.InvalidArgument):
        till.upgrade(sale, vip)
    answer = till.upgrade(sale, vip, places=[3])
    assert isinstance(answer, tickets.Confirmed) and answer.receipt.total == 4


def test_a_retry_of_a_pending_sale_is_not_told_that_it_was_made(device: Device, name: str) -> None:
    till, sale, offer = Till(device), f"north/{name}/bar/1", Offer(need=Need(scope="north", item=name), price=1)
    device.set_offline(True)
    assert isinstance(till.sell(sale, [offer], may_pend=True), tickets.Pending)
    with pytest.raises(errors.OrderState, match="still pending"):
        till.sell(sale, [offer], may_pend=True)


def test_python_exits_cleanly_while_a_daemon_thread_is_in_a_closure(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-c", EXITS_DURING_A_CLOSURE, tmp_path, token()], check=True, timeout=DEADLINE)


def test_a_closure_that_only_starts_a_task_sells_nothing(device: Device, name: str) -> None:
    async def later(tx: Transaction) -> None:
        tx.put("north", name, "sold")

    loop = asyncio.new_event_loop()
    tasks = []

    def start(tx: Transaction, _: object) -> object:
        tasks.append(loop.create_task(later(tx)))
        return tasks[0]

    try:
        with pytest.raises(errors.Misuse):
            device.spend([Need(scope="tour", item="t-shirt")], start, wait=DEADLINE)
    finally:
        loop.run_until_complete(asyncio.gather(*tasks, return_exceptions=True))
        loop.close()


def test_a_value_with_a_number_that_is_not_finite_is_an_error_and_not_a_null(device: Device, name: str) -> None:
    for value in [float("nan"), {"totals": [1.5, None, float("inf")]}]:
        with pytest.raises(errors.InvalidArgument):
            device.transact(lambda tx: tx.put_json("north", name, value))
    device.transact(lambda tx: tx.put_json("north", name, {"totals": [1.5, None, 10**30]}))


def test_a_value_with_raw_json_may_have_a_null(device: Device, name: str) -> None:
    device.transact(lambda tx: tx.put_json("north", name, {"raw": msgspec.Raw(b"[1]"), "note": None}))


def test_a_generator_expression_that_has_yet_to_edit_sells_nothing(device: Device, name: str) -> None:
    shirt = Need(scope="tour", item="t-shirt")
    with pytest.raises(errors.Misuse):
        device.spend(
            [shirt],
            lambda tx, spent: (tx.put("north", name, it.voucher) for it in spent),  # type: ignore[func-returns-value]
            wait=DEADLINE,
        )
    assert list(device.transact(lambda tx: (letter for letter in tx.dot)).value)


def _through_a_helper(tx: Transaction, key: str) -> object:
    def write(value: str) -> None:
        tx.put("north", key, value)

    return (write(value) for value in "ab")  # type: ignore[func-returns-value]


def _through_a_method(tx: Transaction, key: str) -> object:
    put: Callable[..., object] = tx.put
    return (put("north", key, value) for value in "ab")


LAZY_EDITS: dict[str, Callable[[Transaction, str], object]] = {
    "map": lambda tx, key: map(lambda value: tx.put("north", key, value), "ab"),
    "map of a method": lambda tx, key: map(tx.put, ["north"], [key], "a"),
    "starmap": lambda tx, key: itertools.starmap(tx.put, [("north", key, "a")]),
    "function": lambda tx, key: lambda: tx.put("north", key, "a"),
    "partial": lambda tx, key: functools.partial(tx.put, "north", key, "a"),
    "in a tuple": lambda tx, key: (tx.dot, map(tx.put, ["north"], [key], "a")),
    "in a dictionary": lambda tx, key: {"rows": [map(tx.put, ["north"], [key], "a")]},
    "generator with a helper": _through_a_helper,
    "generator with a method": _through_a_method,
}


@pytest.mark.parametrize("form", LAZY_EDITS)
def test_a_result_that_has_yet_to_edit_commits_no_half(device: Device, name: str, form: str) -> None:
    def half(tx: Transaction) -> object:
        tx.put("north", name, "the first half")
        return LAZY_EDITS[form](tx, f"{name}/rest")

    with pytest.raises(errors.Misuse):
        device.transact(half)
    assert device.fetch("north", prefixes=[name]).entries == []


def test_a_lazy_result_that_does_not_use_the_transaction_is_a_value(device: Device, name: str) -> None:
    kept: list[Transaction] = []

    def whole(tx: Transaction) -> tuple[Iterator[str], Callable[[], str], Transaction]:
        kept.append(tx)
        tx.put("north", name, "whole")
        return map(str.upper, [name]), lambda: name, tx

    letters, function, _ = device.transact(whole).value
    assert (list(letters), function()) == ([name.upper()], name)


def test_an_empty_list_means_neither_one_nor_all(device: Device, name: str) -> None:
    with pytest.raises(errors.InvalidArgument, match="seats is empty"):
        device.hold(Need(scope="north", item=name, seats=[]))
    with pytest.raises(errors.InvalidArgument, match="items is empty"):
        tickets.Gate(device, name, DEADLINE, items=[])


@pytest.mark.parametrize("is_till", [True, False])
def test_ctrl_c_loses_no_settlement(device: Device, operator: Device, name: str, is_till: bool) -> None:
    operator.create_item("north", name, stock=1)
    device.set_offline(True)
    device.spend_or_defer([Need(scope="north", item=name)], lambda tx, spent: None, key=name)
    device.set_offline(False)
    settler, caller, has_given_up = Till(device) if is_till else device, threading.get_ident(), threading.Event()

    def interrupt(*_: object) -> None:
        signal.pthread_kill(caller, signal.SIGINT)
        has_given_up.wait(DEADLINE)
        raise LookupError("what came of the first call")

    usual = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        settler.settle(interrupt)
    signal.signal(signal.SIGINT, usual)
    has_given_up.set()
    with pytest.raises(LookupError):
        settler.settle(lambda tx, pending, answer: None)
