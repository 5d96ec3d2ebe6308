"""Judges a record of restores. A restore excuses nothing. The operator's flag excuses only deeds of the tills that it named.

A deed is one group, and has a part in each scope that it edits. A set of parts is kept as the bits of a number.
"""

from collections import defaultdict
from pathlib import Path

from ..chaos.history import Json
from ..rig.record import read_lines
from ..verdict import Verdict

# These follow from edits that were given up.
ALARMS_OF_LOSS = {"lost_history", "lost_sale", "double_spend"}


def undated(missing: list[Json]) -> list[Json]:
    """A till that was put back is connected, so its last contact moves on between two listings."""
    return [{field: value for field, value in it.items() if field != "last_contact_unix_s"} for it in missing]


def read(paths: list[Path]) -> list[Json]:
    return list(read_lines(*paths))


class Judge:
    def __init__(self) -> None:
        self.verdict = Verdict()
        self.bits: dict[str, int] = {}
        self.of_scope: dict[str, int] = defaultdict(int)
        # By deed.
        self.parts: dict[str, int] = defaultdict(int)
        self.causes: dict[str, int] = {}
        self.seats: dict[str, str] = {}
        # By till.
        self.own: dict[str, int] = defaultdict(int)
        self.past: dict[str, int] = defaultdict(int)
        self.copies: dict[str, int] = {}
        self.views: dict[str, int] = defaultdict(int)
        self.tickets: dict[str, set[str]] = defaultdict(set)

        self.saved = 0
        self.shared = 0
        self.backed_up = 0
        self.off_their_disks = 0
        self.given_up = 0
        self.put_back: set[str] = set()
        self.gone_for_good: set[str] = set()

    def expect_parts(self, rule: str, view: int, needed: int, *evidence: object) -> None:
        missing = needed & ~view
        self.verdict.expect(rule, not missing, *evidence, missing and f"lacks {list(self.bits)[missing.bit_length() - 1]}")

    def on_deed(self, entry: Json) -> None:
        deed, till = entry["deed"], entry["who"]
        for scope in entry["scopes"]:
            bit = self.bits[f"{scope}:{deed}"] = 1 << len(self.bits)
            self.parts[deed] |= bit
            self.of_scope[scope] |= bit
        self.own[till] |= self.parts[deed]
        self.causes[deed] = self.past[till]
        if deed.startswith("refund"):
            self.causes[deed] |= self.parts[deed.replace("refund", "sale")]
        elif deed.startswith("sale"):
            self.seats[deed] = str((entry["scopes"], entry["request"]["lines"]))

    def on_saved(self, entry: Json) -> None:
        self.saved |= self.parts[entry["deed"]]
        self.past[entry["who"]] |= self.parts[entry["deed"]]

    def on_view(self, entry: Json) -> None:
        till, where = entry["who"], (entry["who"], entry["at"])
        self.verdict.expect("nothing is invented", self.bits.keys() >= set(entry["added"]), entry)
        for part in entry["added"]:
            self.views[till] |= self.bits.get(part, 0)
        for part in entry["gone"]:
            self.views[till] &= ~self.bits.get(part, 0)
        view = self.views[till]
        watched = sum(self.of_scope[scope] for scope in entry["scopes"])
        due = watched & ~self.given_up
        self.expect_parts("a view never goes back", view, self.past[till] & due, where)
        for deed in {part.split(":")[1] for part in entry["added"] if part in self.bits}:
            self.expect_parts("a group shows whole", view, self.parts[deed] & watched, where, deed)
            self.expect_parts("nothing shows before its causes", view, self.causes[deed] & due, where, deed)
            self.past[till] |= self.parts[deed] | self.causes[deed]
            if deed in self.seats:
                self.judge_seat(deed, view, where)
        self.shared |= view & ~self.own[till]

    def judge_seat(self, sale: str, view: int, where: object) -> None:
        sales = self.tickets[self.seats[sale]]
        sales.add(sale)
        valid = [it for it in sales if self.parts[it] & view and not self.parts[it.replace("sale", "refund")] & (view | self.given_up)]
        self.verdict.expect("no seat has two valid tickets", len(valid) < 2, where, valid)

    def on_at_rest(self, entry: Json) -> None:
        watched = sum(self.of_scope[scope] for scope in entry["scopes"])
        due = (self.saved | self.shared) & watched & ~(self.given_up & self.off_their_disks)
        self.expect_parts("all that was saved or shown comes back", self.views[entry["who"]], due, entry)
        self.given_up &= self.off_their_disks

    def on_copy(self, entry: Json) -> None:
        self.copies[entry["who"]] = self.past[entry["who"]]

    def lose_disk(self, till: str, kept: int) -> None:
        self.past[till] = kept
        self.off_their_disks |= self.own[till] & ~kept
        self.gone_for_good.add(till)

    def on_put_back(self, entry: Json) -> None:
        self.lose_disk(entry["who"], self.copies[entry["who"]])
        self.put_back.add(entry["who"])

    def on_destroyed(self, entry: Json) -> None:
        self.lose_disk(entry["who"], 0)

    def on_moved(self, entry: Json) -> None:
        """A moved till is a new device, with a new view."""
        self.past[entry["who"]] = 0

    def on_backing_up(self, _: Json) -> None:
        self.backed_up = self.shared
        self.put_back.clear()

    def on_roll(self, entry: Json) -> None:
        due = {(till, "absent") for till in entry["away"]} | {(till, "put_back") for till in self.put_back}
        named = {(it["subject"], it["reason"]) for it in entry["missing"]}
        self.verdict.expect("a recovery names just the tills that are away or put back", named == due, entry)
        self.verdict.expect("it ends just when nothing is missing", entry["stage"] == ("open" if due else "whole"), entry)

    def on_accepting(self, entry: Json) -> None:
        self.shown_to_operator = entry["missing"]
        for missing in entry["missing"]:
            lost = self.off_their_disks if missing["reason"] == "put_back" else -1
            self.given_up |= self.own[missing["subject"]] & lost & ~self.backed_up

    def on_accepted(self, entry: Json) -> None:
        is_as_shown = entry["stage"] == "accepted" and undated(entry["missing"]) == undated(self.shown_to_operator)
        self.verdict.expect("the flag gives up what the operator was shown", is_as_shown, entry)

    def on_alarms(self, entry: Json) -> None:
        kinds = {alarm["kind"] for alarm in entry["alarms"]}
        is_true = kinds <= ALARMS_OF_LOSS if self.given_up else not kinds and not entry["counted"]
        self.verdict.expect("no alarm but of what was given up", is_true, entry)
        named = {alarm["subject"] for alarm in entry["alarms"] if alarm["kind"] == "lost_history"}
        self.verdict.expect("an alarm names each till whose edits are lost, and no other", named == self.gone_for_good, entry)

    def on_exit(self, entry: Json) -> None:
        self.verdict.expect("no till stops by itself", False, entry)


def judge(record: list[Json]) -> Verdict:
    this = Judge()
    for entry in record:
        this.verdict.counts[entry["what"]] += 1
        if rule := getattr(this, f"on_{entry['what'].replace(' ', '_')}", None):
            rule(entry)
    return this.verdict
