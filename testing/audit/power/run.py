"""Power cuts of three servers and of all the devices. It needs root.

Each server has an ext4 file system of its own, and the devices share one. A cut kills the programs and shuts their
file system down without flushing it, which drops what they had not synced. The records are kept outside.
"""

import contextlib
import glob
import os
import signal
import time

from ..rig.cluster import Cluster
from ..rig.drivers import Driver
from ..rig.hardware import Disk, Ext4Disk
from ..rig.processes import SCOPES
from ..rig.threads import wait_until
from .devices import HOME

SHORT = ["--cuts", "8", "--devices", "2", "--tills", "1"]


def treat_servers(turn, cluster):
    """In every eight turns one server is cut twice, and then all are, and stay down for two turns."""
    victims = {0: [turn % 3 + 1], 3: [1, 2, 3], 7: [turn % 3 + 1]}.get(turn % 8, [])
    for number in victims:
        cluster.servers[number].stop()
    for number in victims:
        cluster.disks[number].cut_power()
    for number in {3: [], 5: [1, 2, 3]}.get(turn % 8, victims):
        cluster.servers[number].start()


def is_alive(group):
    """Whether a process group still has a thread. One that is killed during a sync keeps its locks until that ends."""
    for path in glob.glob("/proc/[0-9]*/task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path, "rb") as file:
            state, _, its_group = file.read().rpartition(b")")[2].split()[:3]
            if int(its_group) == group and state not in (b"Z", b"X"):
                return True
    return False


def work_and_lose_power(turn, cluster, drivers):
    loads = [driver.start_load(start_new_session=True) for driver in drivers]
    try:
        time.sleep(cluster.draw.uniform(0.3, 3))
        treat_servers(turn, cluster)
        time.sleep(cluster.draw.uniform(0, 2.5))
    finally:
        for load in loads:
            os.killpg(load.pid, signal.SIGKILL)
            load.wait()
        wait_until(lambda: not any(is_alive(load.pid) for load in loads), "the killed devices are gone")


def add_options(parser):
    parser.add_argument("--cuts", type=int, default=72, help="of the devices; a multiple of 8")
    parser.add_argument("--devices", type=int, default=6, help="that work as in the scenario `store`")
    parser.add_argument("--tills", type=int, default=3)


def run(given, verdict):
    new_disk = Ext4Disk if given.may_mount else Disk
    with Cluster(given, {scope: [1, 2, 3] for scope in (*SCOPES, HOME)}, {}, new_disk=new_disk, is_proxied=False) as cluster:
        disk = new_disk(given.folder / "devices")
        drivers = [Driver(cluster, "power", disk, "--gates", "--tills", given.tills),
                   Driver(cluster, "store", disk, "--devices", given.devices, "--rate", 8, "--fault-gap-s", 0, "--seconds", 999)]
        for driver in drivers:
            driver.run("stock")
        for turn in range(given.cuts):
            work_and_lose_power(turn, cluster, drivers)
            disk.cut_power()
        cluster.wait_until_repaired()
        for phase in ("settle", "final"):
            for driver in drivers:
                driver.run(phase)
        verdict.expect("no_alarm", not cluster.count_alarms())
    for image in given.folder.glob("*.image"):
        image.unlink()
