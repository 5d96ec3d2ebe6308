"""The whole audit on one machine: six servers that are killed, paused, wiped and rolled back, under `drive.py`'s load."""

import argparse
import collections
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from processes import Server, found_cluster

HERE = Path(__file__).parent
HOSTS = {"tour": [1, 3, 5], "east": [1, 2, 3], "west": [4, 5, 6]}
# With logs this short, a server that comes back has to copy its scopes, and a device is sent its shapes afresh.
SMALL = {"segment_bytes": 16384, "log_bytes_min": 32768, "log_bytes_max": 262144, "checkpoint_interval_ms": 1000,
         "tombstones": 20, "recent_bytes": 16384, "page_bytes": 8192}


def wait_until_repaired(servers):
    """The runbook's rule: one lost disk at a time."""
    deadline = time.time() + 120
    while not all(status.get("serving") and status["repaired"] for status in map(Server.status, servers)):
        assert time.time() < deadline, f"not repaired: {[server.status() for server in servers]}"
        time.sleep(0.2)


def inflict(fault, servers, draw):
    victims = [servers[number - 1] for number in draw.choice(list(HOSTS.values()))] if fault == "kill site" else [draw.choice(servers)]
    victim, backup = victims[0], Path(f"{victims[0].data}.backup")
    if fault == "pause":
        victim.process.send_signal(signal.SIGSTOP)
        time.sleep(draw.uniform(0.5, 6))
        return victim.process.send_signal(signal.SIGCONT)
    if fault in ("wipe", "rollback"):
        wait_until_repaired(servers)
    for server in victims:
        server.stop()
    if fault == "rollback" and not backup.exists():
        shutil.copytree(victim.data, backup)
        victim.start()
        time.sleep(3)
        wait_until_repaired(servers)
        victim.stop()
    if fault in ("wipe", "rollback"):
        shutil.rmtree(victim.data)
    if fault == "rollback":
        shutil.copytree(backup, victim.data)
    time.sleep(draw.uniform(0, 3))
    for server in victims:
        server.start()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--binary", default="target/release/seamline")
    parser.add_argument("--port", type=int, default=15400, help="the first of 20")
    parser.add_argument("--seconds", default="120")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--small-logs", action="store_true")
    given = parser.parse_args()
    folder, cluster = given.folder, given.folder / "cluster"
    found_cluster(given.binary, cluster, [f"127.0.0.1:{given.port + n}" for n in range(6)], HOSTS, SMALL if given.small_logs else {})
    servers = [Server(given.binary, cluster, n + 1, folder / f"s{n + 1}", given.port + 10 + n) for n in range(6)]
    for server in servers:
        server.start("--found")
    drive = [sys.executable, HERE / "drive.py", "--binary", given.binary, "--cluster", cluster, "--seed", given.seed]
    drive += ["--data", folder / "devices", "--record", folder / "record", "--seconds", given.seconds, "--casuals", "2"]
    subprocess.run([*drive, "stock"], check=True)
    load, draw, faults = subprocess.Popen([*drive, "load"]), random.Random(given.seed), collections.Counter()
    until = time.time() + float(given.seconds)
    while time.time() < until:
        time.sleep(draw.uniform(0.5, 5))
        assert all(server.process.poll() is None for server in servers), "a server stopped by itself"
        fault = draw.choice(["kill", "kill site", "pause", "wipe", "rollback"])
        inflict(fault, servers, draw)
        faults[fault] += 1
    load.wait()
    wait_until_repaired(servers)
    for phase in ("settle", "final"):
        subprocess.run([*drive, phase], check=True)
    alarms = ("double_spends", "overruled_decisions", "digests_differed")
    alarm_count = sum(server.status()["counters"][alarm] for server in servers for alarm in alarms)
    print(f"server faults: {dict(faults)}; alarms in /status: {alarm_count}", flush=True)
    for server in servers:
        server.stop()
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", folder / "record"]).returncode or alarm_count > 0)


if __name__ == "__main__":
    main()
