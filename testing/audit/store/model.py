"""What the documents say that a scope's rows must be, given the groups that it holds."""

import bisect
import collections
import itertools
import math


def has(view, scope, group):
    return view.heads[scope].get(group.run.name, 0) >= group.number


def replaces(later, write, scope, surely):
    """An edit replaces its device's own, and what its device could see, which lies between the reads before and after it."""
    if later.run is write.run:
        return later.number > write.number
    if write.run.name in later.run.forebears:
        # A copy lacks a group that was not yet saved, as it lacks all that came after. The original may have uploaded it.
        if write.answer or write.run.name not in later.run.cut_short or not surely:
            return True
    if scope not in (later.run.home, "tour"):
        return False
    bound = later.before if surely else later.after
    return has(bound, scope, write) if bound else not surely


class Replica:
    """Follows one reader's views of one scope. `chains` has each run's groups in that scope, in order."""

    def __init__(self, scope, chains):
        self.scope, self.chains = scope, chains
        self.clear()

    def clear(self):
        self.heads, self.rows, self.totals = {}, {}, collections.Counter()
        self.latest = collections.defaultdict(dict)  # By key and run: the last group to edit it, and whether that wrote.

    def apply(self, group):
        for edit in group.request["edits"]:
            if edit.get("scope") != self.scope or edit.get("set", "").startswith("a/head/"):
                continue
            if "add" in edit:
                self.totals[edit["add"]] += edit["amount"]
                yield edit["add"]
            else:
                key = ("a/set", edit["member"]) if "member" in edit else edit.get("set") or edit["remove"]
                self.latest[key][group.run] = group, "set" in edit or "insert" in edit
                yield key

    def advance(self, heads, rows):
        """Moves to a view, and returns the keys that have changed or should have."""
        if any(heads.get(run, 0) < number for run, number in self.heads.items()):
            self.clear()
        keys = {key for key in rows.keys() | self.rows.keys() if rows.get(key) != self.rows.get(key)}
        for run, number in heads.items() - self.heads.items():
            chain = self.chains.get(run, [])
            start, end = (bisect.bisect(chain, n, key=lambda group: group.number) for n in (self.heads.get(run, 0), number))
            for group in chain[start:end]:
                keys.update(self.apply(group))
        self.heads, self.rows = heads, rows
        return keys

    def survivors(self, key):
        """The writes that must show, and those that may."""
        edits = sorted(self.latest[key].values(), key=lambda edit: -edit[0].sent_at)
        may = [write for write, wrote in edits if wrote and not any(replaces(e, write, self.scope, True) for e, _ in edits)]
        must = [write for write in may if not any(replaces(e, write, self.scope, False) for e, _ in edits)]
        return set(map(repr, must)), set(map(repr, may))

    def judge(self, key):
        """Returns the rule that covers a row, whether the row keeps it, and what was expected."""
        shown = self.rows.get(key)
        if "counter" in key:
            return "counters_exact", shown == (self.totals[key] or None), self.totals[key]
        must, may = self.survivors(key)
        if isinstance(key, tuple):
            return "sets_merge", bool(must) <= bool(shown) <= bool(may), (must, may)
        return "registers_merge", must <= set(shown or []) <= may and self.has_latest_first(key, shown or []), (must, may)

    def has_latest_first(self, key, shown):
        """All devices have this machine's clock. A write reads it between its request and its answer, to the millisecond."""
        writes = {repr(write): write for write, _ in self.latest[key].values()}
        pairs = itertools.combinations(map(writes.get, shown), 2)
        return all(loser.sent_at < (winner.answered_at or math.inf) + 0.001 for winner, loser in pairs)
