"""Devices edit, sell and refund in three scopes, while they and six servers are killed, paused, wiped and rolled back."""

import time

from ..rig.cluster import Cluster
from ..rig.drivers import Driver
from ..rig.hardware import Disk

HOSTS = {"tour": [1, 3, 5], "east": [1, 2, 3], "west": [4, 5, 6]}
FAULTS = ["kill_briefly", "kill_hosts", "pause", "empty_disk", "oldest_disk"]
# With logs this short, a server that comes back has to copy its scopes, and a device is sent its shapes afresh.
SMALL = {"segment_bytes": 16384, "log_bytes_min": 32768, "log_bytes_max": 262144, "checkpoint_interval_ms": 1000,
         "tombstones": 20, "recent_bytes": 16384, "page_bytes": 8192}
SHORT = ["--seconds", "30", "--devices", "4", "--small-logs"]


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--devices", type=int, default=10)
    parser.add_argument("--small-logs", action="store_true")


def run(given, verdict):
    with Cluster(given, HOSTS, SMALL if given.small_logs else {}, is_proxied=False, repair_limit_s=120) as cluster:
        driver = Driver(cluster, "store", Disk(given.folder / "devices"), "--seconds", given.seconds, "--devices", given.devices, "--casuals", 2)
        driver.run("stock")
        load = driver.start_load()
        cluster.suffer(time.time() + given.seconds, FAULTS)
        assert load.wait() == 0, "the driver failed"
        cluster.wait_until_repaired()
        driver.run("settle")
        driver.run("final")
        verdict.expect("no_alarm", not cluster.count_alarms())
        verdict.counts.update(cluster.suffered)
