"""SQL over declared tables, and over the books."""

import pytest
from conftest import DEADLINE, hold

from seamline import Column, Device, Need, Transaction, errors
from seamline.tickets import Offer, Till

ENDLESS = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"


def test_a_table_answers_sql_once_and_live(device: Device, name: str) -> None:
    def add_jobs(tx: Transaction) -> None:
        for due in (1, 2, 2**62):
            tx.put_json("north", f"{name}/{due}", {"due": due, "at": {"city": f"Zoë's {due}"}})

    device.declare_table("jobs", "north", name, {"due": "integer", "city": Column("text", "at.city")}, [["due"]])
    with pytest.raises(errors.NotHeld):
        device.sql("SELECT * FROM jobs")
    hold(device, name)
    with device.live_sql("SELECT max(due) AS due FROM jobs WHERE due > ?", [1]) as latest:
        assert latest.next(DEADLINE) == [{"due": None}]
        device.transact(add_jobs)
        assert latest.next(DEADLINE) == [{"due": 2**62}]
    assert device.sql("SELECT key, due FROM jobs WHERE city = ?", ["Zoë's 2"]) == [{"key": f"{name}/2", "due": 2}]

    with pytest.raises(errors.InvalidArgument):
        device.sql("DELETE FROM jobs")
    for param in (b"x", 2**63, float("nan")):
        with pytest.raises(errors.InvalidArgument):
            device.sql("SELECT ?", [param])


def test_a_timeout_ends_a_query(device: Device) -> None:
    # More than can run at once.
    for _ in range(8):
        with pytest.raises(TimeoutError):
            device.sql(ENDLESS, timeout=0.05)
    assert device.sql("SELECT 1 AS one") == [{"one": 1}]


def test_orders_come_in_pages(device: Device, name: str) -> None:
    till = Till(device)
    till.declare_books([name], timeout=DEADLINE)
    cola = Offer(need=Need(scope="north", item="cola", count=2), price=300, unlimited=True)
    for buyer in "abc":
        till.sell(f"north/{name}/bar/{buyer}", [cola], customer={"name": buyer})
    page = till.orders(limit=2)
    rest = till.orders(after=page.next)
    assert [order.customer["name"] for order in page.orders + rest.orders] == ["c", "b", "a"]
    assert (rest.next, rest.orders[0].total, rest.orders[0].lines[0].count) == (None, 600, 2)
    assert device.sql("SELECT sum(amount) AS taken FROM payments") == [{"taken": 1800}]
