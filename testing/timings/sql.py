#!/usr/bin/env python3
"""Times SQL over the books of one day, through Python, JSON lines and TypeScript. Run it with a Python that has the SDK."""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from seamline import Device, Need
from seamline.testing import Cluster
from seamline.tickets import Offer, Till

TILLS = 8
WINDOW = 200
BY_HOUR = "SELECT time_ms / 3600000 AS hour, item, sum(valid_count) AS sold, sum(worth) AS worth FROM lines GROUP BY 1, 2"
MANY_ROWS = "SELECT * FROM lines LIMIT 10000"
SALE_IDS = itertools.count()


class JsonLines:
    def __init__(self, folder: Path, *options: str) -> None:
        command = [os.environ.get("SEAMLINE", "seamline"), "device", "--json", "--data", str(folder), *options]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(self, *requests: dict[str, Any]) -> Any:
        """Returns the answer that comes last."""
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write("".join(json.dumps({"id": 1, **request}) + "\n" for request in requests))
        self.process.stdin.flush()
        messages = (json.loads(line) for line in self.process.stdout)
        return [it["ok"] for it in itertools.islice((it for it in messages if "id" in it), len(requests))][-1]


def basket(number: int) -> list[dict[str, Any]]:
    """A few items are far busier than the rest, and every third sale has two lines."""
    items = [f"ware-{1000 // (1 + number * 7919 % 1000)}", "cup"][: 1 + (number % 3 == 0)]
    return [{"item": item, "count": 1 + number % 2, "price": 450, "unlimited": True} for item in items]


def sell_all(folder: Path, token: str, numbers: range) -> None:
    till = JsonLines(folder, "--token", token.strip())
    for first in range(0, len(numbers), WINDOW):
        sale = {"op": "sell", "tender": "card"}
        window = numbers[first : first + WINDOW]
        till.ask(*({**sale, "sale": f"north/fri/bar/{n}", "lines": basket(n), "customer": {"name": f"Buyer {n}"}} for n in window))
    till.ask({"op": "sync", "every_host": True, "timeout_ms": 600_000})
    till.process.communicate()


def milliseconds(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return 1000 * (time.perf_counter() - began)


def show(name: str, call: Callable[[], object], repeats: int = 15) -> None:
    times = [milliseconds(call) for _ in range(repeats)]
    print(f"{name}: {statistics.median(times):.2f}" + (f" (worst {max(times):.1f})" if repeats > 1 else ""), flush=True)


def time_sales(name: str, with_tables: Till, without: Till) -> None:
    """The two take turns, so that the machine treats them alike."""
    beer = [Offer(need=Need(scope="north", item="beer"), price=500, unlimited=True)]
    times: tuple[list[float], list[float]] = ([], [])
    for _ in range(1000):
        for till, its_times in zip((with_tables, without), times, strict=True):
            its_times.append(milliseconds(lambda: till.sell(f"north/fri/desk/{next(SALE_IDS)}", beer)))  # noqa: B023
    cuts = [statistics.quantiles(it, n=100) for it in times]
    print(f"sale, {name}: p50 {cuts[0][49]:.2f} p99 {cuts[0][98]:.2f}; with no tables {cuts[1][49]:.2f}, {cuts[1][98]:.2f}", flush=True)


def time_sales_beside(name: str, work: Callable[[], object], with_tables: Till, without: Till) -> None:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            work()

    with ThreadPoolExecutor() as pool:
        working = pool.submit(repeat)
        time_sales(name, with_tables, without)
        is_over.set()
        working.result()


def time_python(cluster: Cluster, folder: Path, sales: int) -> None:
    with Device(folder, token=cluster.token("office", "north")) as device:
        till = Till(device)
        shapes = till.declare_books(["fri"])
        cluster.sync(device)
        show("python: first page, with the build", till.orders, 1)
        worth = sum(line["count"] * line["price"] for number in range(sales) for line in basket(number))
        assert sum(row["worth"] for row in device.sql(BY_HOUR)) == worth
        middle = device.sql("SELECT time_ms || '/' || sale AS place FROM orders ORDER BY time_ms LIMIT 1 OFFSET ?", [sales // 2])
        show("python: page", till.orders)
        show("python: middle page", lambda: till.orders(day="fri", after=middle[0]["place"]))
        show("python: by id", lambda: till.orders(id_prefix=str(sales - 1)))
        show("python: by hour and item", lambda: device.sql(BY_HOUR), 5)
        show("python: 10,000 rows", lambda: device.sql(MANY_ROWS), 5)

        plain = cluster.device("plain", "north")
        for shape in shapes:
            plain.watch(shape.scope, shape.prefix, every=1)
        cluster.sync(plain)
        time_sales("tables on", till, Till(plain))
        time_sales_beside("beside reports", lambda: device.sql(BY_HOUR), till, Till(plain))
        stalls = itertools.cycle(["bar", None])
        time_sales_beside("beside builds", lambda: (till.declare_books(["fri"], next(stalls)), till.orders()), till, Till(plain))
        till.declare_books(["fri"])
        till.orders()
    began = time.perf_counter()
    with Device(folder) as device:
        Till(device).orders()
        print(f"python: restart to first page: {1000 * (time.perf_counter() - began):.0f}")


def time_json_lines(folder: Path) -> None:
    office = JsonLines(folder)
    office.ask({"op": "orders"})
    show("json: page", lambda: office.ask({"op": "orders"}))
    show("json: by hour and item", lambda: office.ask({"op": "sql", "sql": BY_HOUR}), 5)
    show("json: 10,000 rows", lambda: office.ask({"op": "sql", "sql": MANY_ROWS}), 5)
    office.ask({"op": "sell", "sale": "north/fri/desk/last", "lines": basket(1)})
    office.process.kill()
    office.process.wait()
    began, office = time.perf_counter(), JsonLines(folder)
    assert office.ask({"op": "orders"})["orders"][0]["sale"].startswith("north/fri/desk/last")
    print(f"json: kill to first page: {1000 * (time.perf_counter() - began):.0f}", flush=True)
    office.process.communicate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sales", type=int, default=200_000)
    sales = parser.parse_args().sales
    print(f"{sales} sales, in ms", flush=True)
    with Cluster() as cluster, tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(TILLS) as pool:
        tills = [(Path(scratch, f"till-{n}"), cluster.token(f"till-{n}", "north"), range(n, sales, TILLS)) for n in range(TILLS)]
        list(pool.map(lambda till: sell_all(*till), tills))
        office = Path(scratch, "office")
        time_python(cluster, office, sales)
        time_json_lines(office)
        subprocess.run(["node", Path(__file__).with_name("sql.mjs"), office, BY_HOUR, MANY_ROWS], check=True)
        print("MB of tables, and of rows:", *((office / it).stat().st_size >> 20 for it in ("device.tables", "device.db")))


if __name__ == "__main__":
    main()
