"""The devices that write the list and those that watch it.

A row's key is `gate/<scope>/<writer>/<name>`. Only that writer edits it, and each of its groups sets its `head` to the
group's number. So any view says which groups it holds, and the judge knows what every other row must be.
"""

import hashlib
import itertools
import random
import time
import zlib

from ..rig.clients import Gateway, Handheld

LIST = "gate/"  # The SDKs' drivers and the gateway follow this prefix already.
# Each writer's home, and the scopes that it edits.
WRITERS = {"w0": ("east", ["east"]), "w1": ("east", ["east"]), "w2": ("east", ["east", "tour"]), "w3": ("west", ["tour"])}


def short(value):
    return value if len(value) < 16 else f"{value.partition(':')[0]}:{zlib.crc32(value.encode())}"


def compact(rows):
    """No row should ever have two values, so joining them makes one that the judge won't expect."""
    return {row["key"]: None if row.get("gone") else short("|".join([row["value"], *row.get("others", [])])) for row in rows}


class Watcher(Handheld):
    """`shapes` has a prefix for each scope that it watches, its home first."""

    def __init__(self, cluster, name, kind, shapes, interval_ms=0):
        super().__init__(cluster, name, next(iter(shapes)), kind, False)
        self.shapes, self.interval_ms, self.asked, self.heads = shapes, interval_ms, {}, {}

    def open(self, lines):
        watches = [dict(op="watch", scope=scope, prefix=prefix) for scope, prefix in self.shapes.items()]
        if self.kind == "json":
            watches = [watch | dict(events=True, interval_ms=self.interval_ms) for watch in watches]
        for request in watches + [dict(op="watch_books")] * (self.kind != "json"):
            while lines.call(**request) is None:
                if lines.is_dead:
                    return
                time.sleep(0.5)
        self.link = lines
        self.read()

    def read(self):
        return self.call("read", prefixes=[{"scope": scope, "prefix": prefix} for scope, prefix in self.shapes.items()])

    def hear(self, run, direction, line):
        request_id = f"{run}/{line.get('id', line.get('watch'))}"
        if direction == "sent":
            self.asked[request_id] = line
            self.note("sent", id=request_id, op=line["op"])
        elif line.get("event") == "rows":
            scope, rows = self.asked[request_id]["scope"] if "watch" in line else self.home, compact(line["rows"])
            self.note("view", source=f"live {scope}", shapes={scope: self.shapes[scope]}, reset=line.get("initial", False), rows=rows)
            self.heads = self.heads | {key: int(value) for key, value in rows.items() if key.endswith("/head") and value}
        elif line.get("event") in ("connection", "watch_failed"):
            self.note(line["event"], line=line)
        elif "event" in line:
            self.has_opened = True
        elif "error" in line:
            self.note("error", op=self.asked[request_id]["op"], error=line["error"])
        elif self.asked[request_id]["op"] == "read":
            self.note("view", source="read", id=request_id, shapes=self.shapes, reset=True, rows=compact(line["ok"]["rows"]))


class Writer(Watcher):
    """It is cut off like the others, but never killed, so that every group that it is sent must show in the end."""

    def __init__(self, cluster, name):
        home, self.scopes = WRITERS[name]
        super().__init__(cluster, name, "json", {home: LIST, "tour": LIST})
        self.number = 0

    def write(self, names, removed_share):
        self.number += 1
        number, rows = self.number, {}
        for scope, name in itertools.product(self.scopes, names):
            value = f"{number}:{hashlib.shake_128(f'{number}/{name}'.encode()).hexdigest(self.draw.choice([10, 40, 200]))}"
            rows[f"{LIST}{scope}/{self.name}/{name}"] = None if self.draw.random() < removed_share else value
        rows |= {f"{LIST}{scope}/{self.name}/head": str(number) for scope in self.scopes}
        edits = [{"scope": key.split("/")[1]} | ({"set": key, "value": value} if value else {"remove": key}) for key, value in rows.items()]
        self.note("group", number=number, rows={key: value and short(value) for key, value in rows.items()})
        if self.call("commit", edits=edits):
            self.note("saved", number=number)

    def fill(self):
        for first in range(0, self.given.rows, 200):
            self.write(range(first, min(first + 200, self.given.rows)), 0)

    def work(self, is_over):
        """Spells of a few seconds: with no removals, some or many, over a few hot rows or all of them, or at rest."""
        while not is_over.is_set():
            spell_ends, removed_share = time.time() + self.draw.uniform(1, 5), self.draw.choice([0, 0, 0.02, 0.4])
            spread, sizes = self.draw.choice([30, self.given.rows, self.given.rows]), self.draw.choice([[], [1], [1, 3, 8], [1, 3, 8, 60]])
            while time.time() < spell_ends:
                if sizes:
                    self.write([self.draw.randrange(spread) for _ in range(self.draw.choice(sizes))], removed_share)
                time.sleep(random.expovariate(20))


class Stream(Gateway):
    """A gateway, and a reader of its stream of rows."""

    shapes, heads = {"east": LIST}, {}

    def hear(self, of, asked_at, event):
        rows = compact(event["rows"])
        self.note("view", source="stream", shapes=self.shapes, reset=event["reset"], rows=rows)
        self.heads = self.heads | {key: int(value) for key, value in rows.items() if key.endswith("/head") and value}
