"""A cluster whose every step a case chooses, and the operator's commands."""

import itertools
import json
import shutil
import subprocess
import time
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, Self

import pytest

from audit.rig.processes import Server, make_token

from .device import Device
from .gateway import Gateway, receive, send
from .network import PROXY_PORT, Network, Node
from .processes import CLONE, NEW, V35, V36, Json, Ran, adopt, run, spawn
from .verdict import eventually, until

# The words that make `archive` take the day on which the cases sell.
FRIDAY = ("--site", "north", "--day", "fri", "--past", "fri")
SHIPPED_ROLES = (CLONE / "docs/roles.toml").read_text()


class Cluster:
    """The root is `tour`, and `north` is a site, both on servers 1 to 3. `hosts` adds scopes or moves those. `depot` is a stock scope.

    With `is_proxied`, every server and device goes through `network`. `roles` is TOML, which is added to the shipped roles.
    `spares` are servers that host nothing.
    """

    def __init__(self, is_proxied: bool = False, binary: str = NEW, roles: str = "", regions: str = "", tuning: Json | None = None,
                 spares: Sequence[int] = (), **hosts: list[int]) -> None:
        self.is_proxied = is_proxied
        self.binary = binary
        self.hosts = {"tour": [1, 2, 3], "north": [1, 2, 3], **hosts}
        self.network = Network()
        self.folder = Path("cluster").resolve()
        self.servers: dict[int, Server] = {}
        self.serial = itertools.count(1)
        # At a loopback address a device starts no mDNS.
        self.nearby = ["--nearby", f"{self.network.host}:0"]

        numbers = sorted(set(spares).union(*self.hosts.values()))
        text = 'root = "tour"\n'
        for number in numbers:
            text += f'[[server]]\nid = {number}\naddress = "{self.address(number)}"\n'
            text += f'region = "{regions[number - 1]}"\n' if regions else ""
        for scope, its_hosts in self.hosts.items():
            text += f'[[scope]]\nname = "{scope}"\nhosts = {its_hosts}\n' + ("stock = true\n" if scope == "depot" else "")
        text += "[tuning]\n" + "".join(f"{key} = {value}\n" for key, value in (tuning or {}).items())
        Path("founding.toml").write_text(text + (SHIPPED_ROLES + roles if roles else ""))
        run(binary, "init", self.folder, "--config", "founding.toml").must()
        for number in numbers:
            self.add(number, "--found")
        self.wait_until_well()

    @classmethod
    def for_old_apps(cls, **layout: Any) -> Self:
        """Its servers take apps of formats 33 and 34, until `update` or a restore. Commands and other devices are this build's."""
        cluster = cls(binary=V35, **layout)
        cluster.binary = NEW
        return cluster

    @classmethod
    def at_format_35(cls, **layout: Any) -> Self:
        """It runs this build, but is not finalized. So release 0.3.0 reads its backups."""
        cluster = cls(binary=V35, **layout)
        cluster.upgrade()
        return cluster

    @classmethod
    def for_apps_of_35(cls, **layout: Any) -> Self:
        """Release 0.4.0's servers have payments, and take apps of format 35 until `upgrade`. Commands and devices are this build's."""
        cluster = cls(binary=V36, **layout)
        cluster.binary = NEW
        return cluster

    def address(self, number: int) -> str:
        return f"{self.network.host}:{PROXY_PORT + number}"

    def add(self, number: int, *flags: str, disk: Path = Path()) -> None:
        data = disk.resolve() / f"data-{number}"
        self.servers[number] = Server(self.binary, self.folder, number, data, self.address(100 + number), f"server-{number}.log")
        self.start(number, flags=flags)

    def start(self, *numbers: int, flags: Sequence[str] = ()) -> None:
        for number in numbers or self.servers:
            server: Any = self.servers[number]
            server.start(*flags, *(self.network.proxy(number) if self.is_proxied else []))
            adopt(server.process)

    def kill(self, *numbers: int) -> None:
        victims: list[Any] = [self.servers[number] for number in numbers or self.servers]
        for victim in victims:
            victim.process.kill()
        for victim in victims:
            victim.stop()

    def restart(self, *numbers: int) -> None:
        self.kill(*numbers)
        self.start(*numbers)
        self.wait_until_well()

    def empty_disk(self, number: int) -> None:
        self.kill(number)
        shutil.rmtree(self.servers[number].data)
        self.start(number)

    def upgrade(self, binary: str = NEW) -> None:
        """Restarts the servers on a build, one at a time."""
        self.install(binary)
        for number in self.servers:
            self.kill(number)
            self.start(number)
            self.wait_until_well()

    def install(self, binary: str = NEW) -> None:
        """Commands, new devices and each server's next start run this build."""
        self.binary = binary
        for server in self.servers.values():
            server.command[0] = binary

    def update(self) -> None:
        """Restarts all the servers at once, on this build."""
        self.install()
        self.restart()

    def raise_format(self, *numbers: int) -> None:
        """Stops servers of format 33 or 34, and starts them on this build with its flag for that."""
        self.install()
        self.kill(*numbers)
        self.start(*numbers, flags=["--raise-format"])
        self.wait_until_well(*numbers)

    def status(self, number: int) -> Json:
        return dict(self.servers[number].status())

    def serves(self, *numbers: int) -> bool:
        return all(self.status(number).get("serving") for number in numbers or self.servers)

    def leaders(self, *numbers: int) -> dict[str, int]:
        seams = [(seam, number) for number in numbers or self.servers for seam in self.status(number).get("seams", [])]
        return {seam["scope"]: number for seam, number in seams if seam["condition"] == "leading"}

    def wait_until_well(self, *numbers: int) -> None:
        until(lambda: all(self.status(number).get("repaired") for number in numbers or self.servers))
        until(lambda: self.serves(*numbers) and self.leaders(*numbers).keys() == self.hosts.keys())

    def split(self, *sides: Collection[Node]) -> None:
        """Cuts the network, and waits until each side has given up on the other."""
        self.network.split(*sides)
        time.sleep(6)
        until(self.serves)

    def heal(self) -> None:
        self.network.split()
        self.wait_until_well()

    def command(self, *words: object, under: Sequence[object] = ()) -> Ran:
        ran = run(*under, self.binary, *words, "--cluster", self.folder)
        if ran.said:
            print("$ seamline", *words, f"\n{ran.said[:1000]}")
        return ran

    def must(self, *words: object) -> str:
        return self.command(*words).must()

    def begin(self, *words: object, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[Any]:
        return spawn(self.binary, *words, "--cluster", self.folder, stdout=stdout, stderr=subprocess.DEVNULL)

    def interrupt_archive(self, file: str, reader: Device, after: str, before: str) -> None:
        """Kills an archive of Friday between its removals of two sales. A slow link leaves time for that."""
        self.network.delay_s["archive"] = 0.1
        archive = self.begin("archive", file, *FRIDAY, *self.network.proxy("archive"))
        until(lambda: not reader.order(after), 0.02)
        archive.kill()
        time.sleep(2)  # What it had sent still arrives.
        if reader.order(after) or not reader.order(before):
            pytest.skip("the archive was not caught midway")

    def load(self, catalog: str, *options: object) -> Ran:
        Path("catalog.csv").write_text(catalog, encoding="utf-8")
        return self.load_file("catalog.csv", *options)

    def load_file(self, file: str, *options: object) -> Ran:
        """Counted items that do not say otherwise are goods, as they are for the releases that lack that option."""
        goods = ["--goods"] if "--goods" in run(self.binary, "import", "--help").said else []
        return self.command("import", file, *goods, *options)

    def export(self, book: str = "orders", archive: str = "") -> list[Json]:
        path = Path(f"export-{next(self.serial)}.jsonl")
        words = ["export", "north", f"--{book}", path, *(["--archive", archive] if archive else [])]
        ran = self.command(*words)
        # A case may look at one side of a partition.
        (self.command(*words, "--accept-missing-edits") if "--accept-missing-edits" in ran.said else ran).must()
        return [json.loads(text) for text in path.read_bytes().splitlines()]

    def confirmed(self) -> set[str]:
        return {order["sale"] for order in self.export() if order.get("state") == "confirmed"}

    def alarms(self) -> list[Json]:
        return list(json.JSONDecoder().raw_decode(self.command("status", "alarms", "--json").said)[0]["alarms"])

    def alarm_names(self, *names: str) -> bool:
        return eventually(lambda: any(name in json.dumps(alarm) for alarm in self.alarms() for name in names), 20, 1)

    def console(self, path: str) -> Json:
        return receive(send(self.servers[1].admin, (self.folder / "console.password").read_text().strip(), path))[1]

    def backup(self) -> str:
        name = f"{next(self.serial)}.backup"
        self.must("backup", name)
        return name

    def restore(self, backup: str, *options: str, without: int | None = None, binary: str = "") -> str:
        """Follows "Restoring" in docs/incidents.md, and returns what the command said. The server `without` is not started."""
        self.kill()
        restored = Path(f"restored-{next(self.serial)}").resolve()
        said = run(binary or self.binary, "restore", backup, "--into", restored, *options, "--cluster", self.folder).must()
        print(f"$ seamline restore {backup}", *options, f"\n{said[:1000]}")
        self.folder = restored
        for number in self.servers:
            if number != without:
                self.add(number, "--found", disk=restored)
        if not without:
            self.wait_until_well()
        return said

    def restore_at_format_35(self, backup: str) -> None:
        """Release 0.3.0 restores it, and is then upgraded but not finalized."""
        self.install(V35)
        self.restore(backup)
        self.upgrade()

    def go_back(self, backup: str) -> None:
        """Starts the servers on what the last build with `restore --go-back` stored for that. It reads no backup after format 35."""
        self.restore(backup, "--go-back", binary=V35)

    def go_back_at_format_35(self, backup: str) -> None:
        """Release 0.3.0 founds the cluster too, so that its apps are still served. It is then upgraded but not finalized."""
        self.install(V35)
        self.go_back(backup)
        self.upgrade()

    def recovery(self, *flags: str) -> Json:
        said = self.must("cluster", "recovery", "--json", *flags)
        return dict(json.JSONDecoder().raw_decode(said, said.index("{"))[0])

    def accept_losses(self, *away: str) -> None:
        """Ends a recovery by the operator's flag, once every device has answered but those that are `away`."""
        until(lambda: all(it["reason"] != "absent" or it["subject"] in away for it in self.recovery()["missing"]))
        self.recovery("--accept-losing-edits")

    def until_history_is(self, stage: str) -> None:
        until(lambda: self.recovery().get("history") == stage, 0.2)

    def end_doubt(self, *back: Device) -> None:
        """The operator's step after lost history, once these devices have delivered all that they have."""
        self.until_history_is("lost")
        until(lambda: all(device.is_withheld() for device in back))
        assert self.recovery("--accept-selling-twice")["history"] == "accepted"

    def token(self, name: str, role: str, home: str = "north") -> str:
        return str(make_token(self.binary, self.folder, home, name, role))

    def device(self, role: str, name: str = "", home: str = "north", options: Sequence[str] = (), **more: Any) -> Device:
        """A new device, which has synced. It is named after its role, unless it is given a name."""
        name = name or role
        proxy = self.network.proxy(name) if self.is_proxied else []
        device = Device(name, [*options, *proxy], **{"binary": self.binary, **more})
        assert device.open("--token", self.token(name, role, home)).syncs(), f"{name} did not connect"
        return device

    def gate(self, name: str = "gate", **more: Any) -> Device:
        """A gate that has Friday's list."""
        gate = self.device("gate", name, **more)
        gate.ask("watch_gate", day="fri")
        assert gate.syncs()
        return gate

    def office(self, scope: str = "north", **items: int | list[str]) -> Device:
        """An operator's device, which has created these items, each with a count or a row of seats."""
        office = self.device("operator", "office")
        for item, stock in items.items():
            office.create(item, stock, scope)
        return office

    def gateway(self, role: str = "gateway", home: str = "north") -> Gateway:
        return Gateway(self.address(200), self.token("web", role, home), self.binary)
