"""Gates that come to a dark site late: one that no server has introduced, and one that has missed a day's scans."""

import contextlib
import os
import re
import secrets
import subprocess
import time
from pathlib import Path

from ..rig.threads import together, wait_until
from .handhelds import DAY, HOME, PASS, Handheld

PARTY = 5


@contextlib.contextmanager
def two_machines():
    """Two network namespaces that reach only each other, so no multicast leaves. Yields the commands that run a program in each."""
    holders = [subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) for _ in range(2)]
    try:
        own = os.readlink("/proc/self/ns/net")
        wait_until(lambda: all(os.readlink(f"/proc/{it.pid}/ns/net") != own for it in holders), "the namespaces are made")
        within = [["nsenter", f"--net=/proc/{holder.pid}/ns/net"] for holder in holders]
        subprocess.run([*within[0], *f"ip link add wifi type veth peer name wifi netns {holders[1].pid}".split()], check=True)
        for number, enter in enumerate(within, 1):
            subprocess.run([*enter, *f"ip address add 192.168.77.{number}/24 dev wifi".split()], check=True)
            subprocess.run([*enter, "ip", "link", "set", "wifi", "up"], check=True)
        yield within
    finally:
        for holder in holders:
            holder.kill()
            holder.wait()


def meet_by_multicast(site, verdict):
    """Two gates have never run with the option, so neither they nor their server know where the other is."""
    gates = [Handheld(site.cluster, f"stranger{number}", "gate", has_neighbours=False) for number in range(2)]
    [code] = site.sell(site.tills[1])["codes"]
    with two_machines() as within:
        for gate, enter in zip(gates, within, strict=True):
            gate.stop()
            gate.launch([*enter, *gate.command, "--nearby"])
        gates[0].call("scan", code=code, day=DAY)
        wait_until(lambda: gates[1].call("status")["neighbours"], "the gates have found each other")
        time.sleep(5)
        answer = gates[1].call("scan", code=code, day=DAY)
        verdict.expect("multicast_is_enough", answer["verdict"] == "duplicate", answer)
        for gate in gates:
            gate.stop()


def call_all(handheld, op, requests):
    """Many are under way at once, so that they share syncs."""
    answers = []
    for first in range(0, len(requests), 200):
        answers += map(handheld.lines.answer, [handheld.lines.send(op, **fields) for fields in requests[first:first + 200]])
    return answers


def memory_of(handheld):
    status = Path(f"/proc/{handheld.process.pid}/status").read_text()
    heap_mb, peak_mb = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) * 1024 / 1e6 for name in ("RssAnon", "VmHWM"))
    return f"{heap_mb:.1f} MB of its own (at most {peak_mb:.1f} MB with the program's code)"


def until_grown(file):
    """Returns when a file of hints last grew by a page. It goes on growing by less, as its device notes addresses."""
    size, grown_at = file.stat().st_size, time.time()
    while time.time() < grown_at + 3:
        time.sleep(0.05)
        earlier_size, size = size, file.stat().st_size
        if abs(size - earlier_size) >= 4096:
            grown_at = time.time()
    return grown_at


def join_after_many_scans(site, verdict, scans):
    """Prints how long the latecomer's file of hints takes to stop growing, and how much memory its process has."""
    *gates, latecomer = site.gates
    parties = [{"sale": f"{HOME}/{DAY}/box/{secrets.token_hex(8)}", "lines": [PASS | {"count": PARTY}]} for _ in range(scans // PARTY)]
    sales = [sold["sale"] for sold in call_all(site.tills[1], "sell", parties)]
    for handheld in [site.tills[1], *site.gates]:
        handheld.sync()
    with site.uplink_down():
        latecomer.stop()
        latecomer.start()
        memory_before = memory_of(latecomer)
        latecomer.stop()
        shares = [[{"sale": sale, "count": 1} for sale in sales[number::len(gates)] * PARTY] for number in range(len(gates))]
        together([(call_all, gate, "scan", share) for gate, share in zip(gates, shares, strict=True)])
        began_at = time.time()
        latecomer.start()
        took_s = until_grown(latecomer.disk.path / "data/nearby") - began_at
        print(f"A gate that joined after {scans} scans had them on its disk in {took_s:.1f} s.",
              f"Its process then had {memory_of(latecomer)}, and without them {memory_before}.")
        for answer in call_all(latecomer, "scan", [{"sale": sale} for sale in sales]):
            verdict.expect("latecomer_catches_up", answer["verdict"] == "duplicate", answer)
