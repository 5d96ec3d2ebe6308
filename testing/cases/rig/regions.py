"""Steps that the cases about regions share."""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Collection
from pathlib import Path
from typing import Any

from cases.rig import Cluster, Device, eventually, spawn, until
from cases.rig.disks import noise
from cases.rig.processes import Json, Ran

REGION_A = (1, 2, 3)
SURVIVORS = range(4, 10)
GIVE_UP = ("cluster", "give-up-region", "a")
FLAG = "--accept-selling-twice"
# With these, a few hundred kilobytes of edits age the logs as a day's trade would.
SHORT_LOGS = {"log_bytes_min": 1, "segment_bytes": 1 << 16, "checkpoint_interval_ms": 500}
BOUNDED_LOGS = {**SHORT_LOGS, "log_bytes_max": 600_000}


def three_regions(**layout: Any) -> tuple[Cluster, Device]:
    """North is in region a and has two seats. Its one device in good standing is a till. Its far host, 4, is no voter of the root."""
    usual: dict[str, Any] = {"is_proxied": True, "tour": [1, 6, 7], "south": [4, 5, 6], "west": [7, 8, 9], "regions": "aaabbbccc"}
    cluster = Cluster(**{**usual, **layout})
    office = cluster.device("operator")
    office.create("arena", ["14C", "14D"])
    office.close()
    cluster.must("cluster", "revoke", "north/operator")
    till = cluster.device("till")
    time.sleep(2)  # Its enrolment leaves the region. See far-13.
    return cluster, till


def lose_region(cluster: Cluster, *running: int) -> None:
    cluster.kill(*(running or REGION_A))
    cluster.network.split()
    cluster.network.is_thin = lambda sender, receiver: False
    until(lambda: "tour" in cluster.leaders(*SURVIVORS))


def fall_behind(cluster: Cluster, region: Collection[int], is_thin: bool) -> None:
    """The region's uplink gets a backlog of a minute or more. Servers' reports still get through, and `remote` reaches only the rest."""
    van = cluster.device("member", "van")
    if is_thin:
        cluster.network.throttle(lambda sender, receiver: sender in region and receiver in SURVIVORS, 150_000)
    for number in range(100):
        van.put(f"photo/{number}", noise(100_000))
    assert van.syncs()
    cluster.network.allow(lambda caller, server: caller != "remote" or server not in region)


def move_north(cluster: Cluster, *hosts: int) -> None:
    """Returns once the other regions have heard that north's seam has these voters, or after 40 s if the move waits."""
    remote = cluster.network.proxy("remote")
    cluster.begin("cluster", "move", "north", "--to", ",".join(map(str, hosts)), *remote)

    def voters() -> set[int]:
        found = re.search(r"^north .* voters ([\d,]*\d)", cluster.command("cluster", "show", *remote).said, re.MULTILINE)
        return set(map(int, found[1].split(","))) if found else set()

    eventually(lambda: voters() == set(hosts), 40, 1)


def prune_logs(cluster: Cluster) -> None:
    """Afterwards no log reaches back to the founding, so a scope can be had only by a copy."""
    van = cluster.device("member", "ager", "west")
    for number in range(40):
        van.put(f"photo/{number}", noise(10_000))
    assert van.syncs()
    until(lambda: van.put("tick") and all(cluster.status(number)["log_bytes"] < 200_000 for number in cluster.servers), 0.02)
    van.close()


def outlast_the_logs(cluster: Cluster) -> tuple[Device, set[int | str]]:
    """North loses its uplink for longer than the others keep their logs. Returns a desk there, and all that is on site."""
    desk, van, west = cluster.device("supervisor", "desk"), cluster.device("member", "van"), cluster.device("member", "west", "west")
    for number in range(100):
        van.put(f"photo/{number}", noise(10_000))
    assert van.syncs()
    prune_logs(cluster)
    site: set[int | str] = {*REGION_A, "till", "desk", "van"}
    cluster.split(site, {*SURVIVORS, "west"})
    floor = cluster.status(4)["floor"]
    until(lambda: west.put("photo/last", noise(20_000)) and cluster.status(4)["floor"] > floor + 2)
    return desk, site


def keepers(cluster: Cluster, scope: str) -> set[int]:
    """The running servers that have all of a scope."""
    kept = {number: cluster.status(number).get("scopes", []) for number in cluster.servers}
    return {number for number, scopes in kept.items() if any(it["scope"] == scope and it["hosted"] for it in scopes)}


def within(limit_s: float, cluster: Cluster, *words: object) -> Ran:
    """Runs a command that may never end."""
    command = spawn(cluster.binary, *words, "--cluster", cluster.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, encoding="utf-8")
    try:
        said = command.communicate(timeout=limit_s)[0]
    except subprocess.TimeoutExpired:
        command.kill()
        said = command.communicate()[0] + f"(It had not ended after {limit_s} s.)"
    print("$ seamline", *words, f"\n{said[:1000]}")
    return Ran(command.returncode == 0, said)


def nine_servers(**layout: Any) -> Cluster:
    """North's hosts are region a, and its far hosts are 4 and 5."""
    usual: dict[str, Any] = {"tour": [6, 7, 8], "south": [4, 5, 6], "west": [7, 8, 9], "regions": "aaabbbccc"}
    return Cluster(**{**usual, **layout})


def keep_the_founding_file(cluster: Cluster) -> None:
    """Servers restart on their own machines' `cluster.toml`, which no command updates."""
    file = shutil.copytree(cluster.folder, Path("founding").resolve()) / "cluster.toml"
    for server in cluster.servers.values():
        server.command[server.command.index("--config") + 1] = str(file)


def run_once(device: Device, op: str, **fields: object) -> Json:
    """Opens a closed device for one request."""
    request = json.dumps({"id": 1, "op": op, **fields}) + "\n"
    command = [str(device.binary), "device", "--json", "--data", str(device.folder), *device.options]
    said = subprocess.run(command, input=request, capture_output=True, text=True, timeout=60)
    [answer] = [it for it in map(json.loads, said.stdout.splitlines()) if it.get("id") == 1]
    return dict(answer["ok"])


def trade_until_the_floor_rises(cluster: Cluster, van: Device) -> None:
    """Returns once the floor has passed region a, and the other logs are well under half full again."""
    def floor() -> int:
        return int(cluster.status(7)["floor"])

    def rise() -> bool:
        before = floor()
        # An edit is made only while the log is not yet too long, so that little is left above the next floor.
        until(lambda: floor() > before or (cluster.status(7)["log_bytes"] < 620_000 and not van.put("photo", noise(20_000))))
        return eventually(lambda: all(cluster.status(number)["log_bytes"] < 250_000 for number in SURVIVORS), 5)

    until(lambda: rise() and len(keepers(cluster, "north")) > 1)
