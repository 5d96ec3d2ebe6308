"""A site of the stated size waits for one absent till, after its region was given up."""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases.rig import CONTROL, Cluster, Device, expect, until
from pytest import mark

TILLS = 1500


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def put_away(till: Device) -> Device:
    assert till.process.stdout
    till.close().lines.reader.join()
    till.process.stdout.close()
    return till


def sell_and_park(till: Device) -> None:
    till.open().sell_beers(range(20), wait_ms=0)
    until(lambda: not till.status("unreceived_groups"), 0.3)
    put_away(till)


@mark.fixed("strain-8")
def test_a_host_that_has_merged_all_parked_sales_rests_while_the_roll_is_called() -> None:
    cluster = Cluster(tour=[1, 4, 7], south=[4, 5, 6], west=[7, 8, 9], regions="aaabbbccc")
    said = cluster.command("token", "--home", "north", "--name", "till", "--role", "till", "--count", TILLS).must()
    tokens = [text.split()[-1] for text in said.splitlines() if len(text) > 100]
    with ThreadPoolExecutor(12) as pool:
        tills = list(pool.map(lambda number: put_away(Device(f"till-{number}").open("--token", tokens[number]).sync()), range(TILLS)))
    cluster.kill(1, 2, 3)
    with ThreadPoolExecutor(80) as pool:
        list(pool.map(sell_and_park, tills[:1] if CONTROL else tills))
    until(lambda: "still waited for" in cluster.command("cluster", "give-up-region", "a").said)
    device, waits = cluster.device("member"), []
    for number in range(40):
        start = time.monotonic()
        device.put(f"note/{number}")
        assert device.syncs()
        waits.append(time.monotonic() - start)
        time.sleep(0.05)
    pids = [cluster.servers[number].process.pid for number in (4, 5, 6)]
    before = [cpu_s(pid) for pid in pids]
    time.sleep(10)
    share = max(cpu_s(pid) - earlier for pid, earlier in zip(pids, before, strict=True)) / 10
    summary = f"with no trade a host uses {share:.0%} of its one thread, and an edit takes {1000 * statistics.median(waits):.0f} ms to sync"
    print(summary)
    expect(share < 0.45, summary)
