"""Reads a record into runs, the groups that each asked for, and the views that each was shown."""

import sys
from dataclasses import dataclass, field


@dataclass(eq=False)
class Group:
    """A `commit` or a `spend`. With no `answer`, its process died first, and it may or may not exist."""

    run: "Run"
    number: int
    request: dict
    sent_at: float
    shown: dict  # The latest group of each run that its device had been shown since its previous group.
    before: "View"
    after: "View" = None
    answer: dict = None
    answered_at: float = None

    def __repr__(self):
        return f"{self.run.name}:{self.number}"

    @property
    def name(self):
        return (self.answer or {}).get("ok", {}).get("group")

    @property
    def may_exist(self):
        return self.answer is None or self.name is not None


@dataclass
class View:
    """One state of one or two scopes. `source` is `read`, `fetch`, or the id of a live query."""

    source: object
    at: float
    heads: dict  # By scope, the number of the last group of each run.
    rows: dict  # By scope and key: a counter's total, a register's values with the winner first, or True for a member.
    own_saved: Group


def split(rows, scopes):
    heads, rest = {scope: {} for scope in scopes}, {scope: {} for scope in scopes}
    for row in rows:
        scope, key = row["scope"], row["key"]
        if key.startswith("a/head/") and not row.get("others"):
            heads[scope][sys.intern(key[7:])] = int(row["value"])
        elif "member" in row:
            rest[scope][key, row["member"]] = True
        else:
            rest[scope][key] = row["count"] if "count" in row else [row["value"], *row.get("others", [])]
    return heads, rest


@dataclass(eq=False)
class Run:
    """One process of one device. `parent` names the run that left it its disk. `ended` is None after a power loss."""

    name: str
    parent: str
    home: str
    phase: str
    ended: str = None
    holder: str = None
    is_restored: bool = False
    pauses: int = 0
    forebears: set = field(default_factory=set)  # The names of all the runs that had its disk before it.
    cut_short: set = field(default_factory=set)  # Those of them that may have been saving a group as that disk was copied.
    groups: list = field(default_factory=list)
    deferred: list = field(default_factory=list)
    views: list = field(default_factory=list)
    events: list = field(default_factory=list)  # `received` and `settled`, with their times.
    others: list = field(default_factory=list)  # Every other request, with its answer.

    def answers(self, op):
        return [(request, answer["ok"]) for request, answer in self.others if request["op"] == op and "ok" in answer]


class RunReader:
    def __init__(self, header):
        self.run = Run(header["run"], header["parent"], header["home"], header["phase"])
        self.open, self.live_rows, self.live_scopes = {}, {}, {}
        self.shown, self.last_read, self.own_saved = {}, None, None

    def remark(self, _at, line):
        self.run.ended = line.get("ended")
        self.run.pauses += "paused" in line

    def sent(self, at, request):
        self.open[request["id"]] = request
        if request["op"] == "watch":
            self.live_scopes[request["id"]] = request["scope"]
        if request["op"] in ("commit", "spend"):
            numbers = [int(edit["value"]) for edit in request["edits"] if edit.get("set", "").startswith("a/head/")]
            group = Group(self.run, numbers[0] if numbers else 0, request, at, self.shown, self.last_read)
            (self.run.groups if numbers else self.run.deferred).append(group)
            self.open[request["id"]], self.shown = group, dict(self.shown)

    def got(self, at, line):
        if "event" in line:
            return self.event(at, line)
        request, ok = self.open.pop(line["id"]), line.get("ok")
        if isinstance(request, Group):
            request.answer, request.answered_at = line, at
            self.own_saved = request if request.name and request.number else self.own_saved
        elif ok and request["op"] == "read":
            self.last_read = self.show("read", at, ok["rows"], [self.run.home, "tour"])
            if self.run.groups and not self.run.groups[-1].after:
                self.run.groups[-1].after = self.last_read
        elif ok and request.get("prefixes") == ["a/"]:
            self.show("fetch", at, ok["rows"], [request["scope"]])
        else:
            self.run.others.append((request, line))

    def event(self, at, line):
        if line["event"] == "ready":
            self.run.holder, self.run.is_restored = line["holder"], line["restored"]
        elif line["event"] == "rows":
            watch = line["watch"]
            rows = self.live_rows[watch] = {} if line.get("initial") else self.live_rows[watch]
            rows.update({(row["key"], row.get("member")): row for row in line["rows"]})
            self.show(watch, at, [row for row in rows.values() if not row.get("gone")], [self.live_scopes[watch]])
        else:
            self.run.events.append((at, line))

    def show(self, source, at, rows, scopes):
        view = View(source, at, *split(rows, scopes), self.own_saved)
        self.run.views.append(view)
        for heads in view.heads.values():
            self.shown.update({run: number for run, number in heads.items() if number > self.shown.get(run, 0)})
        return view


def read_run(lines):
    reader = RunReader(lines[0][2])
    for at, direction, line in lines[1:]:
        getattr(reader, direction)(at, line)
    return reader.run
