"""The servers, the faults that they suffer, and the operator's commands."""

import json
import random
import subprocess
import threading
import time

from ..processes import Server, found_cluster
from .hardware import Disk, frozen, replace_contents

HOSTS = {"tour": [2, 3, 4], "east": [1, 2, 3], "west": [3, 4, 5]}
SMALL_LOGS = {"segment_bytes": 1 << 18, "log_bytes_min": 1 << 19, "log_bytes_max": 1 << 21, "checkpoint_interval_ms": 1000,
              "recent_bytes": 1 << 15, "page_bytes": 1 << 14}
FAULTS = ["kill", "kill_three", "pause", "cut_off", "cut_from_peers", "empty_disk", "old_disk", "full_disk", "move", "replace"]


def wait_until(condition, what, limit_s=180):
    deadline = time.time() + limit_s
    while not condition():
        assert time.time() < deadline, f"waited {limit_s} s until {what}"
        time.sleep(0.2)


class Cluster:
    def __init__(self, given, network, note, tuning):
        self.given, self.network, self.note = given, network, note
        self.folder, self.draw = given.folder / "cluster", random.Random(given.seed)
        self.servers, self.disks = {}, {}
        self.calm = threading.Lock()  # Whoever holds it has no fault of a server to fear but their own.
        addresses = [f"127.0.0.1:{self.port(number)}" for number in range(1, 6)]
        found_cluster(given.binary, self.folder, addresses, HOSTS, tuning)
        for number in range(1, 6):
            self.add(number, "--found")
        self.wait_until_repaired()

    def port(self, number):
        return self.given.port + 2 * number

    def add(self, number, *flags, data=None):
        if not data:
            self.disks[number] = Disk(self.given.folder / f"server{number}", can_fill=True)
        server = Server(self.given.binary, self.folder, number, data or self.disks[number].path, self.port(number) + 1)
        server.command += ["--proxy", self.network.url(f"server{number}")]
        server.start(*flags)
        self.servers[number] = server

    def command(self, *words, check=True):
        command = [self.given.binary, words[0], "--cluster", self.folder, *map(str, words[1:])]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0 or not check, f"{words}: {done.stderr}"
        return done

    def wait_until_repaired(self):
        """The runbook's rule: one lost disk at a time."""
        def is_repaired():
            assert all(server.process.poll() is None for server in self.servers.values()), "a server stopped by itself"
            return all(status.get("serving") and status["repaired"] for status in map(Server.status, self.servers.values()))

        wait_until(is_repaired, "every server is repaired")

    def suffer(self, until):
        while time.time() < until:
            for fault in self.draw.sample(FAULTS, len(FAULTS)):
                time.sleep(self.draw.uniform(0.5, 4))
                if time.time() >= until:
                    return
                with self.calm:
                    victim = self.draw.choice(list(self.servers.values()))
                    self.note(f"server{victim.number}", "server fault", fault=fault)
                    getattr(self, fault)(victim)

    def linger(self):
        time.sleep(self.draw.uniform(1, 6))

    def kill(self, *victims):
        for victim in victims:
            assert victim.process.poll() is None, "a server stopped by itself"
            victim.stop()
        self.linger()
        for victim in victims:
            victim.start()

    def kill_three(self, _):
        self.kill(*self.draw.sample(list(self.servers.values()), 3))

    def pause(self, victim):
        with frozen(victim.process):
            self.linger()

    def cut_off(self, victim, callers=""):
        name, own_port = f"server{victim.number}", self.port(victim.number)
        with self.network.cut(lambda caller, port: caller == name or (port == own_port and caller.startswith(callers))):
            self.linger()

    def cut_from_peers(self, victim):
        self.cut_off(victim, callers="server")

    def empty_disk(self, victim, replacement=None):
        self.wait_until_repaired()
        victim.stop()
        replace_contents(victim.data, replacement)
        victim.start()

    def old_disk(self, victim):
        copy = self.given.folder / "old-disk"
        self.wait_until_repaired()
        with frozen(victim.process):
            replace_contents(copy, victim.data)
        self.linger()
        self.empty_disk(victim, copy)
        replace_contents(copy)

    def full_disk(self, victim):
        with self.disks[victim.number].full():
            self.linger()

    def move(self, victim):
        """The victim dies while the scope moves."""
        self.wait_until_repaired()
        move = ["cluster", "move", self.draw.choice(list(HOSTS)), "--to", ",".join(map(str, self.draw.sample(list(self.servers), 3)))]
        self.command(*move, "--no-wait")
        self.kill(victim)
        self.command(*move)

    def replace(self, victim):
        self.wait_until_repaired()
        number = max(self.disks) + 1
        self.command("cluster", "add-server", number, "--address", f"127.0.0.1:{self.port(number)}", "--no-wait")
        self.add(number)
        self.wait_until_repaired()
        self.servers.pop(victim.number).stop()
        replace_contents(victim.data)
        self.command("cluster", "replace", victim.number, "--with", number)

    def export(self, site):
        """One command's orders, ledger and rows, or None if it failed."""
        paths = {book: self.given.folder / f"export.{book}" for book in ("orders", "ledger", "rows")}
        if self.command("export", site, *(f"--{book}={path}" for book, path in paths.items()), check=False).returncode == 0:
            return {book: list(map(json.loads, path.read_bytes().splitlines())) for book, path in paths.items()}

    def stop(self):
        for server in self.servers.values():
            server.stop()

    def restore(self, backup):
        """The servers must be stopped."""
        restored = self.given.folder / "restored"
        self.command("restore", backup, "--into", restored)
        self.folder = restored
        for number in list(self.servers):
            replace_contents(self.disks[number].path)
            self.add(number, "--found", data=restored / f"data-{number}")
        self.wait_until_repaired()
