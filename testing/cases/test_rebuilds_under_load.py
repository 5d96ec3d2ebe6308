"""Work that starts over after 50,000 changes, and that takes longer than those take to come."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from cases.rig import CONTROL, Cluster, Device, Gateway, eventually, expect, sync
from pytest import mark


@contextlib.contextmanager
def steadily(per_s: float, change: Callable[[range], object]) -> Iterator[None]:
    """Makes so many changes a second, numbered from 0, for at most three minutes."""
    is_over, step = threading.Event(), 250

    def go_on() -> None:
        start = time.monotonic()
        for first in range(0, int(180 * per_s), step):
            if is_over.wait(start + first / per_s - time.monotonic()):
                return
            change(range(first, first + step))

    thread = threading.Thread(target=go_on)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def write_jobs(device: Device, numbers: range, rows: int) -> None:
    device.ask("commit", edits=[{"set": f"job/{number % rows:07}", "json": {"c0": number}} for number in numbers])


@mark.fixed("strain-3")
def test_a_table_is_built_while_its_rows_change_at_a_rate_that_it_can_follow() -> None:
    """The rate is 100,000 changes in the time of one build. In the control the table is built first, and follows that rate."""
    cluster, rows = Cluster(), 600_000
    writer, desk = cluster.device("member", "writer"), cluster.device("member", "desk")
    desk.ask("watch", prefix="job/")
    for first in range(0, rows, 1000):
        write_jobs(writer, range(first, first + 1000), rows)
    sync(writer, desk)
    table = {
        "prefix": "job/",
        "columns": {f"c{number}": "integer" for number in range(120)},
        "indexes": [[f"c{number}"] for number in range(6)],
    }
    start = time.monotonic()
    desk.ask("declare_table", name="jobs", **table)
    desk.ask("sql", sql="SELECT key FROM jobs LIMIT 1")
    build_s = time.monotonic() - start
    with steadily(100_000 / build_s, lambda numbers: write_jobs(writer, numbers, rows)):
        if not CONTROL:
            desk.ask("declare_table", name="jobs", **table | {"indexes": [*table["indexes"][:5], ["c6"]]})
        time.sleep(build_s)
        limit_s = max(60, 6 * build_s)
        answer = desk.answer(desk.send("sql", sql="SELECT key FROM jobs LIMIT 1"), limit_s)
    print(f"a build takes {build_s:.1f} s")
    expect(
        "rows" in answer,
        f"a build takes {build_s:.0f} s, and at {100_000 / build_s:.0f} changes a second a query has no answer in {limit_s:.0f} s",
    )


def streams_at_once(gateway: Gateway) -> bool:
    """Whether a new stream has its first page within 3 s."""
    return bool(gateway.changes("of=rows&pages=true", limit_s=3))


@mark.fixed("strain-2")
def test_the_stream_of_a_gateway_that_restarts_during_trade_catches_up() -> None:
    cluster, rows = Cluster(), 1_000_000
    writer, gateway = cluster.device("member", "writer"), cluster.gateway("member")
    for first in range(0, rows, 1000):
        write_jobs(writer, range(first, first + 1000), rows)
    writer.sync()
    gateway.stop()
    gateway.start("--follow", "job/")
    with steadily(15_000, lambda numbers: write_jobs(writer, numbers, rows)):
        time.sleep(10)
        assert eventually(lambda: streams_at_once(gateway), 20), "the gateway cannot follow this rate at all"
        if not CONTROL:
            gateway.stop()
            gateway.start("--follow", "job/")
        expect(eventually(lambda: streams_at_once(gateway), 60), "a minute after the gateway was ready, its stream still stands still")
