"""Judges a record against the promises. testing/audit/README.md says what each rule means."""

import bisect
import collections
import graphlib

from ..rig.processes import SCOPES
from ..rig.record import read_lines
from ..verdict import Verdict
from .history import read_run
from .limits import Limits
from .model import Replica, has


def join(clock, other):
    clock.update({run: number for run, number in other.items() if number > clock.get(run, 0)})


def lost(view, earlier):
    return [(scope, run, number) for scope, heads in earlier.heads.items() for run, number in heads.items()
            if view.heads[scope].get(run, 0) < number]


def last_up_to(chain, number):
    index = bisect.bisect(chain, number, key=lambda group: group.number)
    return chain[index - 1] if index else None


def opens_with_last_group(run, earlier):
    """What a run shows before it has had a server can only have come from its disk."""
    first = [(at, event["server"]) for at, event in run.events if event["event"] == "connection"][:1]
    connected_at = next((at for at, server in first if server is not None), 0)
    return any(has(view, scope, group) for group in earlier.groups[-1:] for view in run.views
               if view.source == "read" and view.at < connected_at for scope in view.heads)


class Audit:
    def __init__(self, runs):
        self.runs, self.verdict = {run.name: run for run in runs}, Verdict()
        self.expect = self.verdict.expect
        for run in runs:
            run.forebears = {earlier.name for earlier in self.lineage(run)} - {run.name}
            run.cut_short = {name for earlier in self.lineage(run) for name in self.last_before_copy(earlier)}
        self.groups = {(run.name, group.number): group for run in runs for group in run.groups if group.may_exist}
        self.chains = {scope: collections.defaultdict(list) for scope in SCOPES}
        for group in self.groups.values():
            for scope in self.scopes_of(group):
                self.chains[scope][group.run.name].append(group)
        self.finals = [run for run in runs if run.phase == "final"]
        self.final = {scope: view for run in self.finals for view in run.views for scope in view.heads}
        self.kept_runs = {ancestor for run in self.finals for ancestor in self.lineage(run)}
        self.receipts = {}
        for writer, sequence in (e["group"].split(":") for run in runs for _, e in run.events if e["event"] == "received"):
            join(self.receipts, {writer: int(sequence)})

    @staticmethod
    def scopes_of(group):
        return {edit["scope"] for edit in group.request["edits"] if "scope" in edit}

    def lineage(self, run):
        """A run, and all that had its disk before it."""
        while run:
            yield run
            run = self.runs.get(run.parent)

    def last_before_copy(self, run):
        """If a run began on an old disk, the last run that had opened it before it was copied, unless the copy has all of that run."""
        device, _, number = run.name.rpartition("-")
        previous = self.runs.get(f"{device}-{int(number) - 1}")
        opened = [earlier for earlier in self.lineage(self.runs.get(run.parent)) if earlier.holder]
        is_copy = previous and previous.ended == "old_disk"
        return [earlier.name for earlier in opened[:1] if is_copy and not opens_with_last_group(run, earlier)]

    def inherited(self, run):
        """The last group that was saved on a run's disk before it started."""
        saved = (group for earlier in list(self.lineage(run))[1:] for group in reversed(earlier.groups) if group.name)
        return next(saved, None)

    def is_received(self, name):
        writer, sequence = name.split(":")
        return self.receipts.get(writer, 0) >= int(sequence)

    def is_final(self, group):
        return all(scope in self.final and has(self.final[scope], scope, group) for scope in self.scopes_of(group))

    def trace_causes(self, freed_by):
        """Gives each group a vector clock: itself, its device's earlier groups, what that had seen, and their causes."""
        causes = {}
        for run in self.runs.values():
            previous, known = self.inherited(run), {}
            for group in filter(lambda group: group.may_exist, run.groups):
                direct = [previous, *map(self.groups.get, group.shown.items() - known.items()), *freed_by[group]]
                causes[group], previous, known = [cause for cause in direct if cause], group, group.shown
        self.clocks = collections.defaultdict(dict)
        try:
            order = list(graphlib.TopologicalSorter(causes).static_order())
        except graphlib.CycleError as cycle:
            self.expect("whole_and_causal", False, "a group was shown before it was made, among", cycle.args[1][-4:])
            order = []
        for group in order:
            self.clocks[group] = {group.run.name: group.number}
            for cause in causes[group]:
                join(self.clocks[group], self.clocks[cause])

    def check_whole_and_causal(self, where, view, previous, clock):
        for scope, heads in view.heads.items():
            for head in heads.items() - (previous.heads[scope].items() if previous else set()):
                group = self.groups.get(head)
                self.expect("nothing_invented", group and scope in self.scopes_of(group), *where, scope, head)
                join(clock, self.clocks[group])
                if group and group.run.name not in {where[0], *self.runs[where[0]].forebears}:
                    self.expect("shown_survives", self.is_final(group), *where, group)
        self.expect("whole_and_causal", not (lacking := self.lacking(view, clock)), *where, "lacks", lacking)

    def lacking(self, view, clock):
        needed = ((scope, last_up_to(self.chains[scope][run], number))
                  for scope, heads in view.heads.items() for run, number in clock.items() if heads.get(run, 0) < number)
        return [(scope, group) for scope, group in needed if group and not has(view, scope, group)]

    def check_not_behind(self, where, view, earlier):
        behind = list(lost(view, earlier))
        self.expect("views_never_go_back", not behind, *where, "lost", behind)

    def check_views(self, run):
        latest, clocks, replicas = {}, collections.defaultdict(dict), {}
        parent, inherited = self.runs.get(run.parent), self.inherited(run)
        for view in run.views:
            reader, where = (view.source, *view.heads), (run.name, view.source, view.at)
            previous = latest.get(reader)
            if view.source == "fetch" and previous and lost(view, previous):
                previous, clocks[reader] = None, {}  # A detached read may be older than the last: another server answered.
            self.check_whole_and_causal(where, view, previous, clocks[reader])
            if previous and view.source != "fetch":
                self.check_not_behind(where, view, previous)
            elif view.source == "read" and parent:
                for earlier in [earlier for earlier in parent.views if earlier.source == "read"][-1:]:
                    self.check_not_behind(where, view, earlier)
            if view.source == "read":
                lacking = self.lacking(view, self.clocks[view.own_saved or inherited])
                self.expect("read_your_writes", not lacking, *where, "lacks", lacking)
            for scope in view.heads:
                replica = replicas.setdefault((view.source, scope), Replica(scope, self.chains[scope]))
                for key in replica.advance(view.heads[scope], view.rows[scope]):
                    rule, holds, expected = replica.judge(key)
                    self.expect(rule, holds, *where, scope, key, view.rows[scope].get(key), "expected", expected)
            latest[reader] = view
        if run.phase == "final":
            self.check_convergence(run, latest.values())

    def check_convergence(self, run, views):
        self.expect("evidence_complete", sum(view.source in ("read", "fetch") for view in views) == 4, run.name)
        self.expect("outboxes_drain", [ok["outbox_groups"] for _, ok in run.answers("status")] == [0], run.name)
        for view, scope in ((view, scope) for view in views for scope in view.heads):
            final = self.final[scope]
            agrees = (view.heads[scope], view.rows[scope]) == (final.heads[scope], final.rows[scope])
            self.expect("replicas_converge", agrees, run.name, view.source, scope)

    def check_groups(self, run, names):
        self.expect("answered", run.ended not in ("hang", "crash"), run.name, run.ended)
        for request, answer in run.others:
            if run.phase != "load" or request["op"] in ("read", "watch"):
                self.expect("answered", "ok" in answer, run.name, request, answer)
        for group in filter(lambda group: group.answer, run.groups):
            if group.request["op"] == "commit":
                self.expect("never_refused", group.name, group, group.answer)
            if group.name:
                self.expect("names_unique", names.setdefault(group.name, group) is group, group, group.name)
            if group.name and self.is_received(group.name):
                self.expect("received_survives", self.is_final(group), group, group.name)
            if group.name and run in self.kept_runs:
                self.expect("saved_survives", self.is_final(group), group, group.name)

    def check_holder(self, run):
        """`no_leak` excuses a holder that is gone, so it would not see a power cut that was taken for a restore."""
        parent = self.runs.get(run.parent)
        if run.holder and parent and parent.holder and not parent.ended:
            self.expect("cut_is_no_restore", run.holder == parent.holder and not run.is_restored, run.name)

    def judge(self):
        devices = {name.split("-")[0] for name in self.runs}
        is_complete = len(self.final) == len(SCOPES) and devices == {run.name.split("-")[0] for run in self.finals}
        self.expect("evidence_complete", is_complete, "the final phase is missing")
        if is_complete:
            self.trace_causes(Limits(self).check())
            names = {}
            for run in self.runs.values():
                self.check_groups(run, names)
                self.check_holder(run)
                self.check_views(run)
        return self.verdict

    def summary(self):
        runs = [run for run in self.runs.values() if run.phase == "load"]
        answers = [group.answer.get("ok", {}) for run in runs for group in run.groups + run.deferred if group.answer]
        saved = [group for group in self.groups.values() if group.name]
        return {
            "runs ended by": dict(collections.Counter(run.ended or "power loss" for run in runs)),
            "pauses": sum(run.pauses for run in runs),
            "views": sum(len(run.views) for run in self.runs.values()),
            "saved groups": len(saved),
            "lost with their disk, unreceived": sum(not self.is_final(group) for group in saved),
            "outcomes": dict(collections.Counter(ok.get("reason") or ok["outcome"] for ok in answers if "outcome" in ok)),
        }


def read(folders):
    return [lines for folder in folders for path in sorted(folder.glob("*.gz")) if (lines := read_lines(path))]


def judge(runs):
    audit = Audit([read_run(lines) for lines in runs])
    verdict = audit.judge()
    verdict.counts = audit.summary()
    return verdict
