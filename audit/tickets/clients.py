"""Handhelds and gateways through all their runs: their faults, and the record of all that they are sent and say."""

import base64
import hashlib
import http.client
import itertools
import json
import random
import subprocess
import time
from pathlib import Path

from ..processes import JsonLines, make_token
from .cluster import wait_until
from .hardware import Disk, frozen, replace_contents, spawn
from .history import BOOKS, DAY

BEARER = "a" * 64
HEADERS = {"Authorization": f"Bearer {BEARER}", "Content-Type": "application/json"}


def bulk_value(number):
    """32 KB that does not compress well."""
    return f"{number}:" + base64.b64encode(hashlib.shake_128(str(number).encode()).digest(24_000)).decode()


def digest(rows):
    books = sorted((row["key"], json.dumps(row["value"])) for row in rows if row["key"].startswith(BOOKS))
    return hashlib.sha256(json.dumps(books).encode()).hexdigest()


def keys(rows):
    """Books are judged by their keys, which docs/tickets.md lays out."""
    rows = [row for row in rows if row["key"].startswith(BOOKS)]
    return {"keys": [row["key"] for row in rows if not row.get("gone")], "gone": [row["key"] for row in rows if row.get("gone")]}


class Client:
    """`link` is set while it can take requests. In the instants before a fault, `is_hurried` makes it work flat out."""

    FAULTS = {"kill": 6, "kill_while_opening": 2, "copy": 4, "old_disk": 2, "empty_disk": 0.5, "pause": 1, "full_disk": 2}

    def __init__(self, cluster, name, home, kind, can_fill):
        self.cluster, self.given, self.name, self.home, self.kind = cluster, cluster.given, name, home, kind
        self.disk, self.draw = Disk(self.given.folder / name, can_fill), random.Random(f"{self.given.seed}/{name}")
        self.data, self.witness = self.disk.path / "data", self.disk.path / "witness"
        self.backup, self.log = self.given.folder / f"{name}.copy", self.given.folder / f"{name}.log"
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
            replace_contents(self.backup, self.data)

    def old_disk(self):
        """The witness is left alone: rolling both back is outside the promises."""
        self.stop()
        self.disk_count += 1
        self.note("disk lost", since=self.copied_at)
        replace_contents(self.data, self.backup)
        self.start()

    def empty_disk(self):
        self.stop()
        self.disk_count += 1
        self.note("disk lost", since=0)
        replace_contents(self.disk.path)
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
    """`seamline device --json`, or one of the SDKs behind the same lines. A gate also holds the bulk."""

    def __init__(self, *arguments, is_gate):
        super().__init__(*arguments)
        self.is_gate, self.runs = is_gate, itertools.count()

    def launch(self, token, proxy):
        built, arguments = self.given.binary.parent, [self.data, self.witness, token, proxy]
        options = [f"--{name}={value}" for name, value in zip(("data", "witness", "token", "proxy"), arguments)]
        java = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8"]
        command = {
            "json": [self.given.binary, "device", "--json", *options],
            "python": [built / "python/bin/python", "-I", Path(__file__).with_name("sdk_device.py"), *arguments],
            "kotlin": [*java, f"-Djna.tmpdir={self.given.folder}", "-cp", f"{built}/kotlin/classes:{built}/kotlin/dependency/*", "SdkDeviceKt", *arguments],
        }[self.kind]
        run = f"{self.name}-{next(self.runs)}"
        self.lines = JsonLines(command, self.log, lambda direction, line: self.hear(run, direction, line))
        self.process, self.opening = self.lines.process, spawn(self.open, self.lines)

    def open(self, lines):
        books = dict(op="watch", prefix="", events=True) if self.kind == "json" else dict(op="watch_books")
        requests = [books, dict(op="watch_gate", day=DAY, events=False)] + [dict(op="watch", scope="tour", prefix="bulk/")] * self.is_gate
        for request in requests:
            while lines.call(**request) is None:
                if lines.is_dead:
                    return
                time.sleep(0.5)
        self.link = lines
        if self.is_gate:
            lines.call("read", prefixes=[{"scope": "tour", "prefix": "bulk/"}])

    def end(self):
        self.lines.kill()
        self.opening.join()
        self.link = None

    def hear(self, run, direction, line):
        rows = line.get("ok", {}).get("rows")
        if line.get("event") == "rows":
            self.note("view", reset=line.get("initial", False), **keys(line["rows"]))
        elif "event" in line:
            self.has_opened = True
            self.note(line["event"], line=line)
        elif rows and rows[0]["key"].startswith("bulk/"):
            numbers = {row["key"]: row["value"].partition(":")[0] for row in rows}
            damaged = [row["key"] for row in rows if "others" in row or row["value"] != bulk_value(numbers[row["key"]])]
            self.note("bulk", numbers=sorted(map(int, numbers.values())), damaged=damaged)
        elif rows is None:
            self.note(direction, id=f"{run}/{line['id']}", line=line)

    def call(self, op, **fields):
        link = self.link
        return link and link.call(op, **fields)

    def digest(self):
        self.call("sync", timeout_ms=60_000)
        found = self.call("read", prefixes=[{"scope": self.home, "prefix": book} for book in BOOKS])
        return found and digest(found["rows"])


class Gateway(Client):
    def __init__(self, *arguments, port):
        super().__init__(*arguments)
        self.port, self.bearer_file = port, self.given.folder / f"{self.name}.bearer"
        self.bearer_file.write_text(BEARER + "\n")

    def launch(self, token, proxy):
        command = [self.given.binary, "gateway", "--data", self.data, "--witness", self.witness, "--token", token, "--proxy", proxy]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*command, f"--listen=127.0.0.1:{self.port}", "--bearer-tokens", self.bearer_file], stdout=log, stderr=log)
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
        """That is when docs/gateway.md says to replace a gateway."""
        self.is_hurried = False
        with self.cluster.calm:
            self.cluster.wait_until_repaired()
            lose_disk()
            self.wait_until_open()

    def old_disk(self):
        self.while_servers_are_in_touch(super().old_disk)

    def empty_disk(self):
        self.while_servers_are_in_touch(super().empty_disk)

    def request(self, method, path, body=None, **headers):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        try:
            connection.request(method, path, body and json.dumps(body), HEADERS | headers)
            answer = connection.getresponse()
            return answer.status, json.load(answer)
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def post(self, key, op, body, what="sent"):
        self.note(what, id=key, line={"op": op, **body})
        status, answer = self.request("POST", {"sell": "/v1/sales", "refund": "/v1/refunds"}[op], body, **{"Idempotency-Key": key})
        line = {"ok": answer} if status in (200, 202) else answer or {"error": {"code": "failed"}}
        self.note("got" if what == "sent" else f"{what} got", id=key, status=status, line=line)
        return status, answer

    def hear(self, of, asked_at, event):
        content = keys(event["rows"]) if of == "rows" else {"sales": event["sales"]}
        self.note("stream", of=of, asked_at=asked_at, reset=event["reset"], **content)

    def follow(self, of, away_s):
        """A reader of the stream, which hangs up now and then and comes back with its token."""
        token = None
        while True:
            connection, until = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60), time.time() + random.uniform(0, 10)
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
