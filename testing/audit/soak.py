"""Edits a fixed set of keys while servers restart, and samples what each server holds.

Server 4 is never restarted, so that its memory says something.
"""

import json
import random
import signal
import statistics
import threading
import time
from pathlib import Path

from .rig.cluster import Cluster
from .rig.hardware import DeviceFiles
from .rig.processes import Device, make_token

HOSTS = {"tour": [1, 2, 3], "east": [1, 2, 4], "west": [1, 2, 3]}
# Small enough for a light load to fill every allowance within minutes.
TUNING = {"segment_bytes": 65536, "log_bytes_min": 524288, "checkpoint_interval_ms": 3000, "tombstones": 500,
          "recent_bytes": 65536}
KEYS = 200
# A shorter run may still be filling its allowances.
JUDGED_SECONDS_MIN = 300
SHORT = ["--seconds", "6", "--restarts", "3"]


def edit_forever(device, home, seed):
    draw = random.Random(seed)
    device.call("watch", prefix="k/")
    device.call("watch", scope="tour", prefix="k/")
    while not device.is_dead:
        time.sleep(0.05)
        scope, key = draw.choice([home, home, "tour"]), draw.randrange(KEYS)
        edit = draw.choice([
            {"set": f"k/register/{key}", "value": draw.randbytes(32).hex()},
            {"remove": f"k/register/{key}"},
            {"add": f"k/counter/{key}", "amount": draw.choice([-1, 1])},
            {"insert": "k/set", "member": str(key)},
            {"discard": "k/set", "member": str(key)},
            None,
        ])
        if edit:
            device.call("commit", edits=[{"scope": scope, **edit}])
            continue
        need = {"scope": scope, "item": draw.choice(["counted", "seated"])}
        sale = device.call("spend", needs=[need], edits=[{"set": f"k/sale/{key}", "value": "sold"}], wait_ms=500)
        if sale and sale["outcome"] == "confirmed":
            device.call("commit", edits=[{"remove": f"k/sale/{key}"}], give_back=[sale["spends"][0]["token"]])


def size_bytes(folder, pattern="*"):
    total = 0
    for file in folder.glob(pattern):
        try:
            total += file.stat().st_size
        except FileNotFoundError:
            pass  # It was pruned just now.
    return total


def sample(server):
    memory = Path(f"/proc/{server.process.pid}/status").read_text()
    return {
        "server": server.number,
        "up_s": time.monotonic() - server.started_at,
        "log_bytes": size_bytes(server.data / "lanes"),
        "state_bytes": size_bytes(server.data / "state"),
        "table_bytes": size_bytes(server.data / "state", "*.sst"),
        "seam_bytes": size_bytes(server.data / "seams"),
        "memory_bytes": int(memory.split("VmRSS:")[1].split()[0]) * 1024,
        "status": server.status(),
    }


def start_devices(binary, folder):
    devices = []
    for number, home in enumerate(["east", "west"] * 2):
        token, data = make_token(binary, folder / "cluster", home, f"till-{number}", "operator"), folder / f"d{number}"
        devices.append(Device(binary, DeviceFiles(data, None), token, f"{data}.log"))
        items = [{"item": "counted", "count": 200}, {"item": "seated", "seats": [[f"A{n}" for n in range(50)]]}]
        for scope in (home, "tour"):
            devices[-1].insist("create_items", scope=scope, items=items)
        threading.Thread(target=edit_forever, args=(devices[-1], home, number), daemon=True).start()
    return devices


def soak(cluster, folder, seconds, restarts):
    servers = list(cluster.servers.values())
    cluster.clients += start_devices(cluster.given.binary, folder)
    began = time.monotonic()
    with open(folder / "samples.jsonl", "w", buffering=1) as samples:
        for restart in range(restarts):
            time.sleep(max(0, began + (restart + 1) * seconds / restarts - time.monotonic()))
            rows, victim = [sample(server) for server in servers], servers[restart % 3]
            victim.stop(signal.SIGKILL if restart % 2 else signal.SIGTERM)
            victim.start()
            while not victim.status().get("serving"):
                cluster.check_all_run()
                time.sleep(0.02)
            rows[restart % 3]["start_ms"] = (time.monotonic() - victim.started_at) * 1000
            for row in rows:
                print(json.dumps({"at_s": time.monotonic() - began, **row}), file=samples)


def figures(row):
    counters, traffic = row["status"]["counters"], row["status"]["traffic"]
    found = {name.replace("bytes", "KiB"): row[name] / 1024 for name in row if name.endswith("_bytes")}
    found["live_KiB"] = sum(scope["bytes"] for scope in row["status"]["scopes"]) / 1024
    found["lanes"] = row["status"]["lanes"]
    found["gossip_bytes_per_s"] = traffic["gossip_bytes"] / row["up_s"]
    if "start_ms" in row:
        found["start_ms"] = row["start_ms"]
    for what, per in (("sealed", "sealed_groups"), ("uploaded", "uploaded_groups"), ("cut", "cuts_sent")):
        if counters[per] >= 50:
            found[f"{what}_metadata_bytes_each"] = counters[f"{what}_metadata_bytes"] / counters[per]
    return found


def report(rows, parts=6):
    """Prints the median of each figure, for each server and each sixth of the run."""
    table, end_s = {}, rows[-1]["at_s"] + 0.001
    for row in filter(lambda row: row["status"], rows):
        for name, value in figures(row).items():
            columns = table.setdefault((name, row["server"]), [[] for _ in range(parts)])
            columns[int(row["at_s"] / end_s * parts)].append(value)
    print(f"{sum('start_ms' in row for row in rows)} restarts in {end_s:.0f} s")
    for (name, server), columns in sorted(table.items()):
        print(f"{name:30} server {server}", *(f"{statistics.median(c):9.1f}" if c else f"{'-':>9}" for c in columns))


def judge_growth(rows, verdict):
    """What grows steadily from nothing is 2.5 times as large, in the middle of the last third, as at the end of the first."""
    end_s = rows[-1]["at_s"]
    if end_s < JUDGED_SECONDS_MIN:
        return
    for server in sorted({row["server"] for row in rows}):
        own = [(row["at_s"], figures(row)) for row in rows if row["server"] == server and row["status"]]
        for name in ("live_KiB", "log_KiB"):
            early = max(found[name] for at_s, found in own if at_s <= end_s / 3)
            late = statistics.median(found[name] for at_s, found in own if at_s >= end_s * 2 / 3)
            verdict.expect("state_is_bounded", late <= 1.5 * early, server, name, early, late)


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--restarts", type=int, default=200)


def run(given, verdict):
    with Cluster(given, HOSTS, TUNING, is_proxied=False) as cluster:
        soak(cluster, given.folder, given.seconds, given.restarts)
        verdict.expect("no_alarm", not cluster.count_alarms())
    rows = [json.loads(line) for line in open(given.folder / "samples.jsonl")]
    judge_growth(rows, verdict)
    report(rows)
