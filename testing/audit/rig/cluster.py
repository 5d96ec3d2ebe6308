"""The one way to start a cluster, the faults that its servers suffer, and the operator's commands.

`seamline up` would not do: the audit kills each server by itself, swaps its disk, and stands between it and its peers.
"""

import collections
import json
import random
import subprocess
import threading
import time

from .hardware import Disk, frozen, replace_contents
from .network import Network
from .processes import Server
from .threads import wait_until

ALARMS = ("double_spends", "overruled_decisions", "digests_differed")
# Five servers, of which one hosts every scope.
OVERLAPPING_HOSTS = {"tour": [2, 3, 4], "east": [1, 2, 3], "west": [3, 4, 5]}
FIRST_PORT = 16000


class Cluster:
    """`hosts` maps each scope to three servers, which are numbered from 1. Leaving a `with` kills the servers and `clients`."""

    def __init__(self, given, hosts, tuning, note=lambda who, what, **fields: None, new_disk=Disk, is_proxied=True, repair_limit_s=180):
        self.given, self.hosts, self.note, self.new_disk, self.is_proxied = given, hosts, note, new_disk, is_proxied
        self.repair_limit_s = repair_limit_s
        self.folder, self.draw = given.folder / "cluster", random.Random(given.seed)
        self.servers, self.disks, self.clients, self.suffered = {}, {}, [], collections.Counter()
        self.calm = threading.Lock()  # Whoever holds it has no fault of a server to fear but their own.
        # With a loopback address of its own, a cluster can run beside any other.
        self.host = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
        self.network = Network(self.host, FIRST_PORT)
        numbers = self.members(hosts)
        self.init(numbers, tuning)
        for number in numbers:
            self.add(number, "--found")
        self.wait_until_repaired()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in [*self.clients, *self.servers.values()]:
            if node.process:
                node.process.kill()

    def members(self, hosts: dict[str, list[int]]) -> list[int]:
        return sorted(set().union(*hosts.values()))

    def init(self, numbers, tuning):
        text = 'root = "tour"\n'
        text += "".join(f'[[server]]\nid = {number}\naddress = "{self.address(number)}"\n' for number in numbers)
        text += "".join(f'[[scope]]\nname = "{scope}"\nhosts = {hosts}\n' for scope, hosts in self.hosts.items())
        text += "[tuning]\n" + "".join(f"{key} = {value}\n" for key, value in tuning.items())
        config = self.given.folder / "cluster.toml"
        config.write_text(text)
        subprocess.run([self.given.binary, "init", self.folder, "--config", config], check=True, stdout=subprocess.DEVNULL)

    def port(self, number):
        return FIRST_PORT + 2 * number

    def address(self, number):
        return f"{self.host}:{self.port(number)}"

    def add(self, number, *flags, data=None):
        if not data:
            self.disks[number] = self.new_disk(self.given.folder / f"server{number}")
            data = self.disks[number].path / "data"
        server = Server(self.given.binary, self.folder, number, data, f"{self.host}:{self.port(number) + 1}", self.given.folder / f"server{number}.log")
        if self.is_proxied:
            server.command += ["--proxy", self.network.url(f"server{number}")]
        self.prepare(server)
        server.start(*flags)
        self.servers[number] = server

    def prepare(self, server):
        """A subclass may change a server's command before its first start."""

    def count_alarms(self):
        return sum(server.status()["counters"][alarm] for server in self.servers.values() for alarm in ALARMS)

    def command(self, *words, check=True):
        command = [self.given.binary, words[0], "--cluster", self.folder, *map(str, words[1:])]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300)
        assert done.returncode == 0 or not check, f"{words}: {done.stderr}"
        return done

    def check_all_run(self):
        assert all(server.process.poll() is None for server in self.servers.values()), "a server stopped by itself"

    def wait_until_repaired(self):
        """The runbook's rule: one lost disk at a time."""
        def is_repaired():
            self.check_all_run()
            return all(status.get("serving") and status["repaired"] for status in map(Server.status, self.servers.values()))

        wait_until(is_repaired, "every server is repaired", self.repair_limit_s)

    def suffer(self, until, faults):
        """Goes round `faults`, which name methods below, in a new order each time."""
        while time.time() < until:
            for fault in self.draw.sample(faults, len(faults)):
                time.sleep(self.draw.uniform(0.5, 4))
                if time.time() >= until:
                    return
                with self.calm:
                    victim = self.draw.choice(list(self.servers.values()))
                    self.note(f"server{victim.number}", "server fault", fault=fault)
                    self.suffered[fault] += 1
                    self.check_all_run()
                    getattr(self, fault)(victim)

    def linger(self):
        time.sleep(self.draw.uniform(1, 6))

    def kill(self, *victims, down_s=(1, 6)):
        for victim in victims:
            assert victim.process.poll() is None, "a server stopped by itself"
            victim.stop()
        time.sleep(self.draw.uniform(*down_s))
        for victim in victims:
            victim.start()

    def kill_three(self, _):
        self.kill(*self.draw.sample(list(self.servers.values()), 3))

    def kill_briefly(self, victim):
        self.kill(victim, down_s=(0, 3))

    def kill_hosts(self, _):
        """All the hosts of one scope, which must not have moved."""
        self.kill(*map(self.servers.get, self.draw.choice(list(self.hosts.values()))), down_s=(0, 3))

    def pause(self, victim):
        with frozen(victim.process):
            self.linger()

    def isolated(self, victim, callers):
        name, own_port = f"server{victim.number}", self.port(victim.number)
        return self.network.cut(lambda caller, port: caller == name or (port == own_port and caller.startswith(callers)))

    def cut_off(self, victim, callers=""):
        with self.isolated(victim, callers):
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

    def oldest_disk(self, victim):
        """Each time the victim gets the same copy back, which grows ever older."""
        copy = self.given.folder / f"server{victim.number}.copy"
        if not copy.exists():
            self.wait_until_repaired()
            victim.stop()
            replace_contents(copy, victim.data)
            victim.start()
            time.sleep(3)
        self.empty_disk(victim, copy)

    def full_disk(self, victim):
        with self.disks[victim.number].full():
            self.linger()

    def draw_hosts(self, _scope: str) -> list[int]:
        return self.draw.sample(list(self.servers), 3)

    def options_for_newcomer(self, _number: int, _victim: Server) -> list[str]:
        return []

    def move(self, victim):
        """The victim dies while the scope moves."""
        self.wait_until_repaired()
        scope = self.draw.choice(list(self.hosts))
        move = ["cluster", "move", scope, "--to", ",".join(map(str, self.draw_hosts(scope)))]
        self.command(*move, "--no-wait")
        self.kill(victim)
        self.command(*move)

    def replace(self, victim):
        self.wait_until_repaired()
        number = max(self.disks) + 1
        self.command("cluster", "add-server", number, "--address", self.address(number), "--no-wait", *self.options_for_newcomer(number, victim))
        self.add(number)
        self.wait_until_repaired()
        self.servers.pop(victim.number).stop()
        replace_contents(victim.data)
        replace = ["cluster", "replace", victim.number, "--with", number]
        if (done := self.command(*replace, check=False)).returncode:
            # A server whose disk stalls stops serving, and is rightly refused meanwhile. Nothing else excuses a failure.
            assert f"server {number} is not serving" in done.stderr, f"{replace}: {done.stderr}"
            wait_until(lambda: self.servers[number].status().get("serving"), "the newcomer serves again", self.repair_limit_s)
            _, _, since_serving = (self.given.folder / f"server{number}.log").read_text().partition("condition=Serving")
            assert "a slow sync" in since_serving, f"{replace}: {done.stderr}"
            self.command(*replace)

    def export(self, site):
        """One command's orders, ledger and rows, or None if it failed."""
        options = {"ledger": "accounts"}  # The judge compares each order with all its payments, other sites' too.
        paths = {book: self.given.folder / f"export.{book}" for book in ("orders", "ledger", "rows")}
        if self.command("export", site, *(f"--{options.get(book, book)}={path}" for book, path in paths.items()), check=False).returncode == 0:
            return {book: list(map(json.loads, path.read_bytes().splitlines())) for book, path in paths.items()}

    def stop(self):
        for server in self.servers.values():
            server.stop()

    def restore(self, backup, *flags):
        """The servers must be stopped."""
        restored = self.given.folder / f"restored-{time.time_ns()}"
        self.command("restore", backup, "--into", restored, *flags)
        self.folder = restored
        for number in list(self.servers):
            replace_contents(self.disks[number].path)
            self.add(number, "--found", data=restored / f"data-{number}")
        self.wait_until_repaired()
