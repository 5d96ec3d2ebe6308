"""Handhelds and gateways through all their runs, and the faults that they suffer. A scenario adds what each watches and records."""

import http.client
import itertools
import json
import random
import subprocess
import time
from pathlib import Path

from .hardware import DeviceFiles, Disk, frozen
from .processes import JsonLines, make_token
from .threads import spawn, wait_until

SDKS = Path(__file__).parent.parent / "sdks"
BEARER = "a" * 64
HEADERS = {"Authorization": f"Bearer {BEARER}", "Content-Type": "application/json"}


class Client:
    """`link` is set while it can take requests. In the instants before a fault, `is_hurried` makes it work flat out."""

    FAULTS = {"kill": 6, "kill_while_opening": 2, "copy": 4, "old_disk": 2, "empty_disk": 0.5, "pause": 1, "full_disk": 2}

    def __init__(self, cluster, name, home, kind, can_fill):
        self.cluster, self.given, self.name, self.home, self.kind = cluster, cluster.given, name, home, kind
        if kind in ("python", "kotlin") and kind not in self.given.sdks:
            self.kind = "json"
        self.disk, self.draw = Disk(self.given.folder / name, can_fill and self.given.may_mount), random.Random(f"{self.given.seed}/{name}")
        self.files, self.log = DeviceFiles(self.disk.path, self.given.folder / f"{name}.copy"), self.given.folder / f"{name}.log"
        self.process = None
        cluster.clients.append(self)
        self.link, self.is_hurried, self.has_opened, self.copied_at, self.disk_count = None, False, False, None, 0

    def note(self, what, **fields):
        return self.cluster.note(self.name, what, **fields)

    def start(self):
        self.note("start", home=self.home, kind=self.kind)
        self.launch(make_token(self.given.binary, self.cluster.folder, self.home, self.name), self.cluster.network.url(self.name))

    def stop(self):
        if self.process.poll() is not None:
            self.note("exit", has_opened=self.has_opened, kind=self.kind, status=self.process.returncode, said=self.log.read_text()[-400:])
        self.end()
        self.cluster.network.reset(lambda caller, _: caller == self.name)

    def wait_until_open(self):
        def is_open():
            if self.process.poll() is not None:
                self.kill()
            return self.link

        wait_until(is_open, f"{self.name} is open")

    def suffer(self, until):
        def lose_network():
            while time.time() < until - 20:
                time.sleep(random.uniform(0, 12))
                self.note("fault", fault="cut_off")
                with self.cluster.network.cut(lambda caller, _: caller == self.name):
                    time.sleep(random.uniform(0.5, 8))
                time.sleep(6)

        cuts = spawn(lose_network)
        while time.time() < until:
            time.sleep(max(0, min(self.draw.expovariate(1 / (8 if self.kind == "kotlin" else 4)), until - time.time())))
            [fault] = self.draw.choices(list(self.FAULTS), self.FAULTS.values())
            if {"old_disk": self.copied_at, "full_disk": self.disk.can_fill, "copy": self.has_opened}.get(fault, True):
                self.is_hurried = True
                time.sleep(self.draw.uniform(0, 0.04))
                self.note("fault", fault=fault)
                getattr(self, fault)()
                self.is_hurried = False
        cuts.join()

    def kill(self):
        self.stop()
        self.start()

    def kill_while_opening(self):
        self.kill()
        time.sleep(self.draw.uniform(0, {"python": 0.5, "kotlin": 2}.get(self.kind, 0.1)))
        self.kill()

    def pause(self):
        with frozen(self.process):
            self.is_hurried = False
            time.sleep(self.draw.uniform(0.5, 4))

    def copy(self):
        self.copied_at = self.note("copy")
        with frozen(self.process):
            self.files.take_copy()

    def old_disk(self):
        self.stop()
        self.disk_count += 1
        self.note("disk lost", since=self.copied_at)
        self.files.put_copy_back()
        self.start()

    def empty_disk(self):
        self.stop()
        self.disk_count += 1
        self.note("disk lost", since=0)
        self.files.wipe()
        self.has_opened, self.copied_at = False, None
        self.start()

    def full_disk(self):
        """It goes on flat out, to use up any room that its files have in hand. Sometimes it dies before there is more."""
        dies = self.draw.random() < 0.3
        self.note("disk full")
        with self.disk.full():
            time.sleep(self.draw.uniform(1, 5))
            if dies:
                self.stop()
        self.note("disk has room")
        if dies:
            self.start()


class Handheld(Client):
    """`seamline device --json`, or one of the SDKs behind the same lines. A subclass has `open` and `hear`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.runs = itertools.count()
        self.wrapper = []  # Words to put before its command, such as `env` and some variables.

    def launch(self, token, proxy):
        built, arguments = self.given.target, [self.files.data, self.files.witness, token, proxy]
        options = [f"--{name}={value}" for name, value in zip(("data", "witness", "token", "proxy"), arguments)]
        java = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8"]
        command = {
            "json": [self.given.binary, "device", "--json", *options],
            "python": [built / "python/bin/python", "-I", SDKS / "sdk_device.py", *arguments],
            "kotlin": [*java, f"-Djna.tmpdir={self.given.folder}", "-cp", f"{built}/audit/kotlin/classes:{built}/audit/kotlin/dependency/*", "SdkDeviceKt", *arguments],
        }[self.kind]
        run = f"{self.name}-{next(self.runs)}"
        self.lines = JsonLines(self.wrapper + command, self.log, lambda direction, line: self.hear(run, direction, line))
        self.process, self.opening = self.lines.process, spawn(self.open, self.lines)

    def end(self):
        self.lines.kill()
        self.opening.join()
        self.link = None

    def call(self, op, **fields):
        link = self.link
        return link and link.call(op, **fields)


class Gateway(Client):
    """`seamline gateway`. A subclass has `hear`, for the events of its streams."""

    PORTS = itertools.count(17000)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.port, self.bearer_file = next(self.PORTS), self.given.folder / f"{self.name}.bearer"
        self.bearer_file.write_text(BEARER + "\n")

    def launch(self, token, proxy):
        command = [self.given.binary, "gateway", "--data", self.files.data, "--witness", self.files.witness, "--token", token, "--proxy", proxy]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*command, f"--listen={self.cluster.host}:{self.port}", "--bearer-tokens", self.bearer_file], stdout=log, stderr=log)
        self.opening = spawn(self.open, self.process)

    def open(self, process):
        while process.poll() is None and not self.link:
            time.sleep(0.05)
            if self.request("GET", "/v1/status")[0] == 200:
                self.link = self.has_opened = True
                self.note("ready")

    def end(self):
        self.process.kill()
        self.process.wait()
        self.opening.join()
        self.link = None

    def while_servers_are_in_touch(self, lose_disk):
        """A gateway with a new disk opens only once it has heard from every server."""
        self.is_hurried = False
        with self.cluster.calm:
            self.cluster.wait_until_repaired()
            lose_disk()
            self.wait_until_open()

    def old_disk(self):
        """A copy starts only once it is told that the original is stopped."""
        put_back, mark = super().old_disk, self.files.data / "is-a-copy"

        def restore() -> None:
            put_back()
            wait_until(lambda: self.link or self.process.poll() is not None, f"{self.name} is open, or knows that it is a copy")
            if mark.exists():
                self.end()
                mark.unlink()
                self.start()

        self.while_servers_are_in_touch(restore)

    def empty_disk(self):
        """Its replacement takes no new key until the lost device is revoked."""
        lose_disk = super().empty_disk

        def replace() -> None:
            listed = map(json.loads, self.cluster.command("cluster", "devices", "--json").stdout.splitlines())
            lost = [it["device"] for it in listed if it.get("name") == self.name and it["standing"] != "revoked"]
            lose_disk()
            for device in lost:
                self.cluster.command("cluster", "revoke", device)

        self.while_servers_are_in_touch(replace)

    def request(self, method, path, body=None, **headers):
        connection = http.client.HTTPConnection(self.cluster.host, self.port, timeout=60)
        try:
            connection.request(method, path, body and json.dumps(body), HEADERS | headers)
            answer = connection.getresponse()
            return answer.status, json.load(answer)
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def follow(self, of, away_s):
        """A reader of the stream, which hangs up now and then and comes back with its token."""
        token = None
        while True:
            connection, until = http.client.HTTPConnection(self.cluster.host, self.port, timeout=60), time.time() + random.uniform(0, 10)
            try:
                asked_at = time.monotonic()
                connection.request("GET", f"/v1/changes?of={of}", headers=HEADERS | ({"Last-Event-ID": token} if token else {}))
                for text in connection.getresponse():
                    if text.startswith(b"data:") and text.endswith(b"\n"):
                        event = json.loads(text[5:])
                        self.hear(of, asked_at, event)
                        token = event["token"]
                        if time.time() > until:
                            break
            except (OSError, http.client.HTTPException):
                pass
            connection.close()
            time.sleep(random.uniform(0.05, away_s))
