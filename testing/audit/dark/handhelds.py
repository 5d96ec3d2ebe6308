"""The gates and tills of a dark site, through all their runs."""

from ..rig.hardware import Disk, Ext4Disk
from ..rig.processes import JsonLines, make_token
from ..rig.threads import wait_until

HOME, DAY, FIRST_PORT = "east", "fri", 18000
ROLES = """
[role.supervisor]
read = ["@home:order/", "@home:gate/"]
write = ["@home:order/", "@home:stock/", "@home:ledger/", "@home:gate/"]
sell = ["@home:"]
refund = true
[role.gate]
read = ["@home:gate/"]
create = ["@home:gate/*/*/*/*/*/scan/*{device}"]
"""
PASS = {"item": "pass", "price": 100, "unlimited": True, "admits": True}


class Handheld:
    """`lines` is set while it can take requests. Only its own disk loses power with it."""

    def __init__(self, cluster, name, role, has_neighbours=True):
        self.cluster, self.name, self.role, self.port = cluster, name, role, FIRST_PORT + len(cluster.clients)
        self.disk = (Ext4Disk if cluster.given.may_mount else Disk)(cluster.given.folder / name)
        self.command = [cluster.given.binary, "device", "--json", "--data", self.disk.path / "data"]
        self.network_flags = [f"--proxy={cluster.network.url(name)}"] + [f"--nearby={cluster.host}:{self.port}"] * has_neighbours
        self.process, self.lines = None, None
        cluster.clients.append(self)
        self.start("--token", make_token(cluster.given.binary, cluster.folder, HOME, name, role))
        self.call("watch_gate" if role == "gate" else "watch_orders", day=DAY, events=False)
        self.sync()

    def start(self, *flags):
        self.launch([*self.command, *self.network_flags, *flags])

    def launch(self, command):
        lines = JsonLines(command, self.cluster.given.folder / f"{self.name}.log", self.hear)
        self.process = lines.process
        assert lines.call("status"), f"{self.name} does not open"
        self.lines = lines

    def hear(self, direction, line):
        if line.get("event", "ready") == "ready":
            self.cluster.note(self.name, direction, line=line)

    def stop(self):
        self.cluster.note(self.name, "stopped", by_itself=self.process.poll() is not None)
        lines, self.lines = self.lines, None
        lines.kill()

    def call(self, op, **fields):
        lines = self.lines
        return lines and lines.call(op, **fields)

    def sync(self):
        wait_until(lambda: self.call("sync", every_host=True) is not None, f"{self.name} has synced")
