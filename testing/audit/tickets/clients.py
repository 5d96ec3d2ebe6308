"""What tills, gates and the web shop watch, and what is recorded of all that they are sent and say."""

import base64
import hashlib
import json
import time

from ..rig.clients import Gateway, Handheld
from .history import BOOKS, BULK_WRITTEN, DAY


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


class Till(Handheld):
    """One that is a gate also holds the bulk."""

    def __init__(self, *arguments, is_gate):
        super().__init__(*arguments)
        self.is_gate = is_gate
        self.awaits_bulk = is_gate

    def open(self, lines):
        books = dict(op="watch", prefix="", events=True) if self.kind == "json" else dict(op="watch_books")
        requests = [books, dict(op="watch_gate", day=DAY, events=False)] + [dict(op="watch", scope="tour", prefix="bulk/")] * self.is_gate
        requests += [dict(op="watch", scope="tour", prefix=BULK_WRITTEN)] * self.awaits_bulk
        for request in requests:
            while lines.call(**request) is None:
                if lines.is_dead:
                    return
                time.sleep(0.5)
        while self.awaits_bulk and not (lines.call("read", prefixes=[{"scope": "tour", "prefix": BULK_WRITTEN}]) or {}).get("rows"):
            if lines.is_dead:
                return
            time.sleep(0.1)
        self.awaits_bulk = False
        self.link = lines
        if self.is_gate:
            lines.call("read", prefixes=[{"scope": "tour", "prefix": "bulk/"}])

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

    def digest(self):
        self.call("sync", timeout_ms=60_000)
        found = self.call("read", prefixes=[{"scope": self.home, "prefix": book} for book in BOOKS])
        return found and digest(found["rows"])


class Desk(Till):
    """It watches nothing."""

    def open(self, lines):
        if lines.call("sync", timeout_ms=60_000) is not None:
            self.link = lines


class Shop(Gateway):
    def post(self, key, op, body, what="sent"):
        self.note(what, id=key, line={"op": op, **body})
        status, answer = self.request("POST", {"sell": "/v1/sales", "refund": "/v1/refunds"}[op], body, **{"Idempotency-Key": key})
        line = {"ok": answer} if status in (200, 202) else answer or {"error": {"code": "failed"}}
        self.note("got" if what == "sent" else f"{what} got", id=key, status=status, line=line)
        return status, answer

    def hear(self, of, asked_at, event):
        content = keys(event["rows"]) if of == "rows" else {"sales": event["sales"]}
        self.note("stream", of=of, asked_at=asked_at, reset=event["reset"], **content)
