"""A crowd of devices watches one large list, loses its servers together, and catches up under further faults."""

import contextlib
import json
import random
import threading
import time

from ..rig.cluster import OVERLAPPING_HOSTS, Cluster
from ..rig.hardware import Disk, frozen
from ..rig.record import Recorder
from ..rig.threads import spawn, together, wait_until
from . import judge
from .clients import LIST, WRITERS, Stream, Watcher, Writer, compact

TUNINGS = {
    "default": {},
    "small": {"recent_bytes": 1 << 17, "page_bytes": 1 << 13, "tombstones": 2000},
    "tiny": {"recent_bytes": 1 << 14, "page_bytes": 1 << 11, "tombstones": 100, "checkpoint_interval_ms": 1000,
             "segment_bytes": 1 << 16, "log_bytes_min": 1 << 17, "log_bytes_max": 1 << 19},
    "pages": {"page_bytes": 1 << 11},
    "memory": {"recent_bytes": 1 << 16, "page_bytes": 1 << 11},
}
ABSENCES = ["linger", "restart", "empty_disk", "old_disk", "fall_behind", "move"]
CATCH_UP_WITHIN_S = 120
SHORT = ["--seconds", "25", "--devices", "7"]


class Run:
    def __init__(self, given, cluster):
        self.given, self.cluster, self.note, self.network = given, cluster, cluster.note, cluster.network
        self.draw, self.hosts, self.doomed, self.is_lagging = cluster.draw, cluster.hosts["east"], set(), contextlib.ExitStack()
        self.writers = [Writer(cluster, name) for name in WRITERS]
        wide, narrow = {"east": LIST, "tour": LIST}, {"east": f"{LIST}east/w0/"}
        kinds = ["kotlin", "python", "python", "python"] + ["json"] * given.devices
        self.watchers = [Watcher(cluster, f"gate{n}", kinds[n], narrow if n % 6 == 5 else wide, 300 * (n % 7 == 6)) for n in range(given.devices)]
        self.stream = Stream(cluster, "gateway", "east", "gateway", False)
        self.clients = [*self.writers, *self.watchers, self.stream]

    def open(self):
        for client in self.clients:
            client.start()
        together([(client.wait_until_open,) for client in self.clients])
        spawn(self.stream.follow, "rows", 2)
        together([(writer.fill,) for writer in self.writers])

    def only(self, *hosts):
        """The crowd can reach just these servers. So can one writer, whose outbox then has to wait with it."""
        ports = set(map(self.cluster.port, hosts))
        return self.network.cut(lambda caller, port: caller.startswith(("gate", "w1")) and port not in ports)

    def strike(self, absence, server):
        """What happens while the crowd is away, to the server that it will come back to."""
        if absence in ("empty_disk", "old_disk"):
            return getattr(self.cluster, absence)(server)
        if absence == "restart":
            return self.cluster.kill(server)
        if absence == "fall_behind":
            self.is_lagging.enter_context(self.cluster.isolated(server, callers="server"))
        self.cluster.linger()
        if absence == "move":
            self.hosts = self.draw.sample(list(self.cluster.servers), 3)
            self.move("--no-wait")

    def move(self, *flags):
        self.cluster.command("cluster", "move", "east", "--to", ",".join(map(str, self.hosts)), *flags)

    def spent(self, name):
        self.note(name, "fault", fault="link ended by bytes")
        if random.random() < 0.15:
            self.doomed.add(name)

    def visit(self, host):
        """The crowd has this host alone, which may be starved of CPU, have its links rationed, and then be killed."""
        server, ends = self.cluster.servers[host], time.time() + self.draw.uniform(0.7, 3.5)
        is_starved, is_rationed, dies = (self.draw.random() < share for share in (0.4, 0.6, 0.25))
        self.note(f"server{host}", "fault", fault="visit" + ", starved" * is_starved + ", killed" * dies)
        self.network.on_spent = self.spent if is_rationed else None
        with self.only(host):
            while time.time() < ends:
                with frozen(server.process) if is_starved else contextlib.nullcontext():
                    time.sleep(random.uniform(0.03, 0.25))
                time.sleep(0.02)
            if dies:
                assert server.process.poll() is None, "a server stopped by itself"
                server.stop()
                server.start()
        self.network.on_spent = None

    def roam(self):
        """Every host can be reached, but no link lasts, so one catch-up is served by several."""
        self.note("crowd", "fault", fault="roam")
        self.network.on_spent = self.spent
        time.sleep(self.draw.uniform(2, 5))
        self.network.on_spent = None

    def upset(self, until):
        absences = []
        while time.time() < until:
            absences = absences or self.draw.sample(ABSENCES, len(ABSENCES))
            absence, host = absences.pop(), self.draw.choice(self.hosts)
            self.note(f"server{host}", "fault", fault=f"absence, {absence}")
            with self.is_lagging:
                with self.only():
                    self.strike(absence, self.cluster.servers[host])
                self.visit(host)
                for _ in range(self.draw.randint(0, 3)):
                    self.visit(self.draw.choice(self.hosts))
                if self.draw.random() < 0.5:
                    self.roam()
            if absence == "move":
                self.move()
            time.sleep(self.draw.uniform(1, 4))

    def suffer(self, client, until):
        """A device dies when its ration does, and now and then besides. Between times it reads all that it holds."""
        faults = ["kill", "pause"] + ["copy", "copy", "old_disk", "empty_disk"] * (client is not self.stream)
        while time.time() < until:
            time.sleep(0.05)
            fault = "kill" if client.name in self.doomed else client.draw.choice(faults) if random.random() < 0.001 else None
            if fault and {"old_disk": client.copied_at, "copy": client.has_opened}.get(fault, True):
                client.note("fault", fault=f"device, {fault}" + " as its link ended" * (client.name in self.doomed))
                self.doomed.discard(client.name)
                getattr(client, fault)()
            elif client.process.poll() is not None:
                client.kill()
            elif client is not self.stream and random.random() < 0.005:
                spawn(client.read)

    def trade(self):
        """The writers go on after the last fault, until everybody has what they had written by then."""
        def suffer_and_recover():
            together([(self.upset, until), *((self.suffer, client, until) for client in [*self.watchers, self.stream])])
            self.cluster.wait_until_repaired()
            self.wait_for_all()
            is_over.set()

        until, is_over = time.time() + self.given.seconds, threading.Event()
        together([(suffer_and_recover,), *((writer.work, is_over) for writer in self.writers)])

    def wait_for_all(self):
        """Nobody calls `sync`, which could wake a feed that had stalled."""
        def has_arrived(client):
            live = dict(list(client.shapes.items())[:None if client.kind == "json" else 1])
            return all(client.heads.get(key, 0) >= number for key, number in heads.items() if judge.covers(live, key))

        began = time.time()
        heads = {f"{LIST}{scope}/{writer.name}/head": writer.number for writer in self.writers for scope in writer.scopes}
        together([(client.wait_until_open,) for client in self.clients])
        with contextlib.suppress(AssertionError):
            wait_until(lambda: all(map(has_arrived, self.clients)), "all have arrived", CATCH_UP_WITHIN_S)
        self.note("audit", "waited", seconds=time.time() - began, late=[client.name for client in self.clients if not has_arrived(client)])

    def converge(self):
        self.wait_for_all()
        together([(client.read,) for client in self.writers + self.watchers])
        for scope in ("east", "tour"):
            rows = map(json.loads, self.cluster.command("export", scope, "--rows=-", f"--prefix={LIST}").stdout.splitlines())
            self.note("export", "view", source=f"export {scope}", shapes={scope: LIST}, reset=True, rows=compact(rows))
        for server in self.cluster.servers.values():
            self.note(f"server{server.number}", "counters", counters=server.status()["counters"])
        for client in self.clients:
            client.stop()


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--devices", type=int, default=36)
    parser.add_argument("--rows", type=int, default=600, help="of each writer, in each of its scopes")
    parser.add_argument("--tuning", choices=TUNINGS, default="small")


def run(given, _verdict):
    with contextlib.closing(Recorder(given.folder / "crowd.record")) as recorder:
        with Cluster(given, OVERLAPPING_HOSTS, TUNINGS[given.tuning], recorder.note, lambda path: Disk(path, given.may_mount)) as cluster:
            crowd = Run(given, cluster)
            for phase in (crowd.open, crowd.trade, crowd.converge):
                recorder.note("audit", "phase", phase=phase.__name__)
                phase()
