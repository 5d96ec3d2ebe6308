"""Judges every state that the crowd was shown. testing/audit/README.md says what each rule means.

A *part* is one writer's rows in one scope. Parts are compared by the sums of their rows' hashes, so a view costs only its changes.
"""

import collections
import gzip
import json

from ..rig.cluster import ALARMS
from ..verdict import Verdict
from .clients import LIST, WRITERS

PARTS = {f"{LIST}{scope}/{writer}/": writer for writer, (_, scopes) in WRITERS.items() for scope in scopes}


def covers(shapes, key):
    scope = key.split("/")[1]
    return scope in shapes and key.startswith(shapes[scope])


def join(clock, other):
    clock.update({writer: number for writer, number in other.items() if number > clock.get(writer, 0)})


def lacking(heads, clock):
    return {writer: (number, clock[writer]) for writer, number in heads.items() if number < clock.get(writer, 0)}


class Rows:
    """A replica, with the sum of each part."""

    def __init__(self):
        self.rows, self.sums, self.heads = {}, collections.Counter(), {}

    def apply(self, changes):
        for key, value in changes.items():
            part = key[:key.rfind("/") + 1]
            if (old := self.rows.pop(key, None)) is not None:
                self.sums[part] -= hash((key, old))
            if value is not None:
                self.rows[key] = value
                self.sums[part] += hash((key, value))


class Judge(Verdict):
    def __init__(self):
        super().__init__()
        self.written, self.groups = Rows(), collections.defaultdict(list)
        self.sums = {part: [0] for part in PARTS}  # After each of its writer's groups.
        self.causes = {writer: [{}] for writer in WRITERS}
        self.shown = collections.defaultdict(dict)  # The latest groups that each device has shown or saved, on its present disk.
        self.floors, self.views, self.saved, self.copied = {}, {}, {}, {}

    def differences(self, part, number, view):
        if len(self.broken.get("one_whole_cut", [])) >= 3:
            return []
        true = Rows()
        for rows in self.groups[PARTS[part]][:number]:
            true.apply(rows)
        keys = [key for key in true.rows | view.rows if key.startswith(part) and true.rows.get(key) != view.rows.get(key)]
        return [len(keys), "rows differ; shown and written:", *((key, view.rows.get(key), true.rows.get(key)) for key in keys[:5])]

    def on_group(self, who, rows, number, **_):
        self.written.apply(rows)
        self.groups[who].append(rows)
        for part in (part for part, writer in PARTS.items() if writer == who):
            self.sums[part].append(self.written.sums[part])
        clock = {who: number}
        for writer, seen in self.shown[who].items():
            join(clock, self.causes[writer][seen])
        self.causes[who].append(clock)

    def on_saved(self, who, number, **_):
        self.saved[who] = self.shown[who][who] = number

    def on_start(self, who, kind, **_):
        self.floors[who, None] = dict(self.shown[who])
        for source in ["stream"] if kind == "gateway" else ["read", "live east"] * (who != "w3"):
            self.views.setdefault((who, source), None)

    def on_sent(self, who, id, op, **_):
        if op == "read":
            self.floors[who, id] = dict(self.shown[who])

    def on_copy(self, who, **_):
        self.copied[who] = dict(self.shown[who])

    def on_disk_lost(self, who, since, **_):
        self.shown[who] = dict(self.copied[who]) if since else {}
        self.views.update({reader: None for reader in self.views if reader[0] == who})

    def on_view(self, who, at, source, shapes, reset, rows, id=None, **_):
        where, last = (who, source, at), self.views.get((who, source))
        view = self.views[who, source] = Rows() if reset else last
        before, heads = last.heads if last else {}, {}
        view.apply(rows)
        parts = [part for part in PARTS if covers(shapes, part)]
        self.expect("nothing_invented", all(part in parts for part, total in view.sums.items() if total), *where)
        for part in parts:
            number, sums = int(view.rows.get(f"{part}head", "0").partition("|")[0]), self.sums[part]
            is_whole = number < len(sums) and view.sums[part] == sums[number]
            self.expect("one_whole_cut", is_whole, *where, part, number, *([] if is_whole else self.differences(part, number, view)))
            if PARTS[part] in heads:
                self.expect("whole_across_scopes", heads[PARTS[part]] == number, *where, part, number, heads)
            heads[PARTS[part]] = min(number, len(sums) - 1)
        for writer, number in heads.items():
            self.expect("after_its_causes", not (missing := lacking(heads, self.causes[writer][number])), *where, writer, number, missing)
        behind = lacking(heads, self.floors.get((who, id), {})) | lacking(heads, {} if source == "read" else before)
        self.expect("never_goes_back", not behind, *where, behind)
        self.counts[f"views by {source.split()[0]}"] += 1
        self.counts["live views that leapt 50 groups"] += source != "read" and sum(heads.values()) - sum((before or heads).values()) >= 50
        view.heads = heads
        join(self.shown[who], heads)

    def on_error(self, who, at, op, error, **_):
        self.expect("answered", op.startswith("watch") and error["code"] == "unavailable", who, at, op, error)

    def on_exit(self, who, at, has_opened, said, status, **_):
        """Enrolling needs a network."""
        self.expect("answered", not has_opened, who, at, "stopped by itself", status, said)

    def on_watch_failed(self, who, at, line, **_):
        self.expect("answered", False, who, at, line)

    def on_counters(self, who, counters, **_):
        self.expect("no_alarm", not any(counters[alarm] for alarm in ALARMS), who, counters)

    def on_waited(self, seconds, late, **_):
        self.expect("catches_up", not late, late)
        self.counts["seconds until all had caught up"] = max(round(seconds), self.counts["seconds until all had caught up"])

    def on_fault(self, fault, **_):
        self.counts[fault] += 1

    def judge(self, notes):
        for note in notes:
            if hear := getattr(self, "on_" + note["what"].replace(" ", "_"), None):
                hear(**note)
        last = {writer: len(self.groups[writer]) for writer in WRITERS}
        self.counts["saved groups"] = sum(self.saved.values())
        self.expect("never_refused", self.saved == last, self.saved, last)
        exports = [self.views.get(("export", f"export {scope}")) for scope in ("east", "tour")]
        exported = {key: value for export in exports if export for key, value in export.rows.items()}
        self.expect("saved_survives", exported == self.written.rows, "the exports are not all that was written")
        for reader, view in self.views.items():
            is_equal = view and not lacking(view.heads, last) and view.rows.items() <= exported.items()
            self.expect("ends_as_the_export", is_equal, *reader, view and lacking(view.heads, last))
        return self


def read(paths):
    [path] = paths
    with gzip.open(path, "rt") as file:
        yield from map(json.loads, file)


def judge(notes):
    return Judge().judge(notes)
