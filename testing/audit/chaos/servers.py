"""A cluster whose layout and tuning the seed draws, and the faults of servers that only this scenario deals."""

import argparse
import contextlib
import json
import random
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from ..rig.cluster import Cluster
from ..rig.hardware import Disk, frozen, replace_contents
from ..rig.processes import SCOPES, Server
from ..rig.threads import wait_until
from . import clocks
from .history import Json

FAULTS = ["kill_briefly", "kill_all", "kill_while_starting", "kill_while_stopping", "pause", "limp", "hunt_leader", "skew_clock",
          "empty_disk", "old_disk", "full_disk", "damage_disk", "cut_off_and_lose", "move", "replace", "add_stock_scope",
          "stay_dead", "vouch", "force"]
# The least and the most that each setting is given.
TUNING = {
    "seal_interval_ms": (1, 50), "batch_bytes": (500, 50_000), "causes_bytes": (1000, 100_000), "page_bytes": (2000, 50_000),
    "recent_bytes": (2000, 100_000), "tombstones": (2, 200), "segment_bytes": (16_000, 200_000), "checkpoint_interval_ms": (200, 3000),
    "log_bytes_min": (1, 100_000), "log_bytes_max": (100_000, 1_000_000), "cut_interval_ms": (1, 200), "scrub_pause_ms": (500, 5000),
    "recall_wait_ms": (200, 1000), "recall_timeout_ms": (1000, 4000), "offer_interval_ms": (5, 200), "share_interval_ms": (20, 500),
    "ack_timeout_ms": (1, 60), "degraded_wait_ms": (30, 200), "probation_ms": (100, 3000), "live_wait_ms": (1, 50), "gate_lag_ms": (5, 250),
}
ROLES = Path(__file__).parents[3] / "docs/roles.toml"
# Whatever is bound to happen gets this long, so that a slow machine fails nothing.
PATIENCE_S = 180


def comes_true(condition: Callable[[], object], limit_s: float = PATIENCE_S) -> bool:
    """For a wait whose outcome the judge is to decide on."""
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def table(header: str, values: Json) -> str:
    return f"\n{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def staff_role() -> Json:
    """The shipped supervisor and gate in one, with a notice board."""
    shipped = tomllib.loads(ROLES.read_text())["role"]
    role: Json = shipped["supervisor"]
    role["create"] += shipped["gate"]["create"]
    role["read"].append("@home:board/")
    role["write"].append("@home:board/")
    return role


class DrawnCluster(Cluster):
    def __init__(self, given: argparse.Namespace, note: Callable[..., float]) -> None:
        draw = random.Random(f"{given.seed}/layout")
        self.regions: dict[int, str] = {}
        self.is_calling_the_roll = False
        self.sound_links = threading.Lock()  # No link fails while this is held.
        hosts = self.lay_out(draw)
        self.tuned_share = draw.choice([0, 0.5, 1])
        super().__init__(given, hosts, {}, note, lambda path: Disk(path, given.may_mount))  # type: ignore[no-untyped-call]
        if draw.random() < 0.25 and self.may_replace_silent_hosts():
            self.command("cluster", "replace-after", 3)

    def lay_out(self, draw: random.Random) -> dict[str, list[int]]:
        """Gives each server its region, and returns each scope's hosts."""
        numbers = range(1, draw.randint(3, 6) + 1)
        scopes = [*SCOPES, *(f"stock{index}" for index in range(draw.randint(0, 2)))]
        region_count = draw.randint(1, 3)
        hosts = {scope: draw.sample(numbers, 3) for scope in scopes}
        self.regions = {number: f"region{number % region_count}" for number in sorted(set().union(*hosts.values()))}
        return hosts

    def may_replace_silent_hosts(self) -> bool:
        return True

    def members(self, _hosts: dict[str, list[int]]) -> list[int]:
        return list(self.regions)

    def init(self, numbers: list[int], _tuning: Json) -> None:
        text = 'root = "tour"\n'
        for number in numbers:
            text += table("[[server]]", {"id": number, "address": self.address(number), "region": self.regions[number]})
        for scope, hosts in self.hosts.items():
            text += table("[[scope]]", {"name": scope, "hosts": hosts, "stock": scope not in SCOPES})
        config = self.given.folder / "cluster.toml"
        config.write_text(text + table("[role.staff]", staff_role()))
        subprocess.run([self.given.binary, "init", self.folder, "--config", config], check=True, stdout=subprocess.DEVNULL)

    def prepare(self, server: Server) -> None:
        """Each server has a tuning of its own."""
        draw = random.Random(f"{self.given.seed}/tuning/{server.number}")
        drawn = {key: round(least * (most / least) ** draw.random()) for key, (least, most) in TUNING.items()}
        tuning = {key: value for key, value in drawn.items() if draw.random() < self.tuned_share}
        config = self.given.folder / f"server{server.number}.toml"
        config.write_text((self.folder / "cluster.toml").read_text() + table("[tuning]", tuning))
        server.command[server.command.index("--config") + 1] = config

    def command(self, *words: object, check: bool = True) -> Any:
        """Links fail while orders are given, so an order that must succeed is given again until it does."""
        deadline = time.monotonic() + PATIENCE_S
        while (done := super().command(*words, check=False)).returncode and check:  # type: ignore[no-untyped-call]
            self.note("operator", "order failed", words=list(map(str, words)), said=done.stderr)
            assert time.monotonic() < deadline and "panicked" not in done.stderr, f"{words}: {done.stderr}"
            time.sleep(1)
        return done

    def overview(self) -> Json:
        return dict(json.loads(self.command("cluster", "show", "--json").stdout))

    def was_root_forced(self) -> bool:
        return bool(self.overview()["charters"][SCOPES[0]]["forced_at"])

    def release_frozen(self) -> None:
        self.command("release-frozen", "--accept-selling-twice")

    def running(self) -> list[Server]:
        return [server for server in list(self.servers.values()) if server.process.poll() is None]

    def leaders(self) -> dict[str, Server]:
        seams = [(seam, server) for server in self.running() for seam in server.status().get("seams", [])]
        return {seam["scope"]: server for seam, server in seams if seam["condition"] == "leading"}

    def expect_leaders(self, when: str) -> None:
        are_all_led = comes_true(lambda: self.hosts.keys() <= self.leaders().keys())
        self.note("operator", "leaders", when=when, are_all_led=are_all_led, led=list(self.leaders()))

    def kill_all(self, _victim: Server) -> None:
        self.kill(*self.servers.values(), down_s=(0, 2))

    def kill_while_starting(self, victim: Server) -> None:
        self.kill(victim, down_s=(0, 1))
        time.sleep(2 ** self.draw.uniform(-6, 0))
        self.kill(victim, down_s=(0, 1))

    def kill_while_stopping(self, victim: Server) -> None:
        assert victim.process
        victim.process.send_signal(signal.SIGTERM)
        time.sleep(2 ** self.draw.uniform(-8, 0))
        victim.stop()
        victim.start()

    def limp(self, victim: Server) -> None:
        stall_s = self.draw.uniform(0.05, 0.5)
        until = time.monotonic() + 3
        while time.monotonic() < until:
            with frozen(victim.process):
                time.sleep(stall_s)
            time.sleep(stall_s / 10)

    def hunt_leader(self, _victim: Server) -> None:
        """Three times, whoever leads one seam is killed or paused."""
        scope = self.draw.choice(list(self.hosts))
        for _ in range(3):
            comes_true(lambda: scope in self.leaders(), 3)
            if leader := self.leaders().get(scope):
                self.draw.choice([self.kill_briefly, self.limp])(leader)

    def skew_clock(self, victim: Server) -> None:
        victim.command[:victim.command.index(self.given.binary)] = clocks.wrapper(clocks.draw_skew_s(self.draw))
        self.kill(victim, down_s=(0, 1))

    def damage_disk(self, victim: Server) -> None:
        """Inverts one byte of a log or of the state. The stamp beside their folders is spared, since only an operator can mend that."""
        self.wait_until_repaired()
        victim.stop()
        path = self.draw.choice([path for path in sorted(victim.data.glob("*/*")) if path.is_file() and any(path.read_bytes())])
        written = path.read_bytes().rstrip(b"\0")
        offset = self.draw.randrange(len(written))
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([written[offset] ^ 0xFF]))
        self.note(f"server{victim.number}", "damaged", path=str(path), offset=offset)
        victim.start()

    def cut_off_and_lose(self, victim: Server) -> None:
        """Handhelds go on uploading to a server that has no peers, and whose disk is then lost."""
        self.wait_until_repaired()
        with self.isolated(victim, "server"):
            time.sleep(self.draw.uniform(0.1, 0.8))
            victim.stop()
            self.network.reset(lambda caller, port: caller == f"server{victim.number}" or port == self.port(victim.number))
        replace_contents(victim.data)
        victim.start()

    def add_stock_scope(self, _victim: Server) -> None:
        scope = f"stock{len(self.hosts)}"
        hosts = self.draw_hosts(scope)
        self.command("cluster", "add-scope", scope, "--stock", "--hosts", ",".join(map(str, hosts)))
        self.hosts[scope] = hosts

    def draw_hosts_with(self, _scope: str, newcomer: Server) -> list[int]:
        return [newcomer.number, *self.draw.sample(sorted(self.servers.keys() - {newcomer.number}), 2)]

    def stay_dead(self, victim: Server) -> None:
        """The victim stays down until every seam is led without it. It may have just been given a scope."""
        with self.sound_links:
            self.wait_until_repaired()
            self.expect_leaders("with all up")
            if self.draw.random() < 0.5:
                scope = self.draw.choice(list(self.hosts))
                self.command("cluster", "move", scope, "--no-wait", "--to", ",".join(map(str, self.draw_hosts_with(scope, victim))))
            victim.stop()
            time.sleep(2)  # A leader that has lost its majority takes a moment to say so.
            self.expect_leaders("with one server dead")
            victim.start()

    @contextlib.contextmanager
    def standstill(self, victim: Server, way_out: str) -> Iterator[list[str]]:
        """A seam stands still while one voter is dead and another has restarted. Edits with no limit must still be received."""
        with self.sound_links:
            self.wait_until_repaired()
            voted_in = [seam["scope"] for seam in victim.status().get("seams", [])]
            victim.stop()
            self.kill(*self.draw.sample(self.running(), 2), down_s=(0, 1))
            wait_until(lambda: all(server.status().get("serving") for server in self.running()), "the servers that are left serve")
            self.note("operator", "edited in a standstill", is_received=comes_true(self.clients[0].edit_and_sync))
            yield voted_in
            self.expect_leaders(way_out)
            if self.draw.random() < 0.5:
                replace_contents(victim.data)
            victim.start()

    def vouch(self, victim: Server) -> None:
        with self.standstill(victim, "after a vouch"):
            numbers = ",".join(str(server.number) for server in self.running())
            self.command("cluster", "vouch", numbers, "--accept-selling-twice")

    def force(self, victim: Server) -> None:
        with self.standstill(victim, "after a force") as voted_in:
            unforced = [scope for scope in self.hosts if scope in voted_in]  # The root is the first.
            for pause_s in (0, 4):  # A leader that has lost its majority takes a moment to say so.
                time.sleep(pause_s)
                for scope in list(unforced):
                    if scope not in self.leaders() and self.force_seam(scope):
                        unforced.remove(scope)  # A second force would hide one that had left it with no leader.

    def force_seam(self, scope: str) -> bool:
        """False if the seam has found a leader by itself. The root of three members first needs a vouch, which is true."""
        is_forced = False

        def is_led() -> bool:
            nonlocal is_forced
            done = self.command("cluster", "force-seam", scope, "--accept-selling-twice", check=False)
            is_forced = done.returncode == 0
            if len(self.servers) == 3 and "seamline cluster vouch" in done.stderr:
                numbers = ",".join(str(server.number) for server in self.running())
                self.command("cluster", "vouch", numbers, "--accept-selling-twice")
            return is_forced or scope in self.leaders()

        comes_true(is_led)
        return is_forced
