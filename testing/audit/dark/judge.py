"""Judges each verdict by what had been done to its guest, and by what its gate must have heard of that."""

import collections
import gzip
import json
from dataclasses import dataclass

from ..verdict import Verdict

# A gate must have heard of a deed once both devices have been up and in reach for this long. It allows for a busy machine.
# The lab holds them to one second.
NEWS_S = 5
NEIGHBOURS_MAX = 8


@dataclass
class Deed:
    """A request with no answer, `ok` being None, may or may not have been carried out."""

    who: str
    request: dict
    sent_at: float
    answered_at: float = float("inf")
    ok: dict | None = None
    error: dict | None = None

    def may_be(self, verdict):
        if self.request["op"] != "scan":
            return False
        return self.ok["verdict"] == verdict if self.ok else self.request["exit"] == (verdict == "left")


def read(paths):
    return [json.loads(line) for path in paths for line in gzip.decompress(path.read_bytes()).splitlines()]


def deeds_of(record):
    deeds, unanswered = [], {}
    for note in record:
        if note["what"] == "sent":
            deeds.append(Deed(note["who"], note["line"], note["at"]))
            unanswered[note["who"], note["line"]["id"]] = deeds[-1]
        elif note["what"] == "got" and "id" in note["line"]:
            deed = unanswered.pop((note["who"], note["line"]["id"]))
            deed.answered_at, deed.ok, deed.error = note["at"], note["line"].get("ok"), note["line"].get("error")
    return deeds


class Reach:
    """The spells in which nothing changed, each with the sets of handhelds that could reach each other."""

    def __init__(self, record):
        self.spells, self.power_cuts = [], collections.defaultdict(list)
        up, sides, since = set(), None, 0
        for note in [*record, {"what": "healed", "at": record[-1]["at"]}]:
            what = note.get("line", {}).get("event", note["what"])
            if what == "lost power":
                self.power_cuts[note["who"]].append(note["at"])
            if what not in ("ready", "stopped", "split", "healed"):
                continue
            self.spells.append((since, note["at"], [up & set(side) for side in sides or [up]]))
            since = note["at"]
            if what in ("ready", "stopped"):
                up = up | {note["who"]} if what == "ready" else up - {note["who"]}
            else:
                sides = None if note.get("bridges") else note.get("sides")

    def must_know(self, scan, deed):
        """A power cut may take from a gate what it had heard, until it is in reach again."""
        if not deed.ok or deed.who == scan.who:
            return bool(deed.ok)
        earliest = max([deed.answered_at, *(at for at in self.power_cuts[scan.who] if at < scan.sent_at)])
        return any(min(end, scan.sent_at) - max(start, earliest) >= NEWS_S and any({scan.who, deed.who} <= side for side in sides)
                   for start, end, sides in self.spells)


def judge_entry(verdict, reach, scan, earlier):
    said, line = scan.ok["verdict"], scan.ok["line"]
    ended = [it for it in earlier if it.request["op"] in ("refund", "upgrade") and (not it.ok or line in lines_ended(it))]
    admissions, exits = ([it for it in earlier if it.may_be(word)] for word in ("admitted", "left"))
    evidence = (scan.who, scan.sent_at, scan.ok, [(it.who, it.sent_at, it.request["op"], (it.ok or {}).get("verdict")) for it in earlier])
    if said == "void":
        verdict.expect("refusal_has_a_reason", ended, *evidence)
    if said == "duplicate":
        entered = scan.ok["entered"]
        is_true = any((not it.ok or it.ok["scan"] == entered["scan"]) and entered["gate"] in (None, it.who) for it in admissions)
        verdict.expect("refusal_has_a_reason", is_true, *evidence)
    if any(reach.must_know(scan, it) for it in ended):
        verdict.expect("void_code_is_refused", said == "void", *evidence)
    elif any(reach.must_know(scan, it) and all(out.sent_at < it.sent_at and reach.must_know(it, out) for out in exits)
             for it in admissions):
        verdict.expect("second_entry_is_refused", said != "admitted", *evidence)
    elif not ended and all(any(it.sent_at < out.sent_at and reach.must_know(scan, out) for out in exits) for it in admissions):
        verdict.expect("honest_guest_gets_in", said == "admitted", *evidence)


def lines_ended(deed):
    lines = deed.ok["lines"] if deed.request["op"] == "refund" else deed.ok["ended"]
    return [line["line"] for line in (lines if isinstance(lines, list) else [lines])]


def judge(record):
    verdict, reach, deeds = Verdict(), Reach(record), deeds_of(record)
    sale_of = {code["code"]: deed.ok["sale"] for deed in deeds if deed.ok for code in deed.ok.get("codes", [])}
    lists = [deed.ok["tickets"] for deed in deeds if deed.request["op"] == "gate_list"]
    kept = {scan["scan"]: scan["verdict"] for ticket in lists[0] for scan in ticket["scans"]}
    stories = collections.defaultdict(list)
    for deed in deeds:
        story = stories[deed.request.get("sale") or sale_of.get(deed.request.get("code"))]
        if deed.request["op"] in ("scan", "sell"):
            verdict.expect("never_refused", not deed.error, deed.who, deed.error)
        if deed.request["op"] == "status" and deed.ok:
            verdict.expect("at_most_eight_links", deed.ok["neighbours"] <= NEIGHBOURS_MAX, deed.who, deed.ok)
        if deed.request["op"] == "scan" and deed.ok:
            verdict.expect("every_scan_is_kept", kept.get(deed.ok["scan"]) == deed.ok["verdict"], deed.who, deed.ok)
            verdict.counts[deed.ok["verdict"] + " by a hint" * bool(deed.ok["hinted_by"])] += 1
            if not deed.request["exit"]:
                judge_entry(verdict, reach, deed, story)
        if not deed.error:
            story.append(deed)
    for tickets in lists:
        verdict.expect("replicas_converge", tickets == lists[0])
    for note in record:
        if note["what"] == "stopped":
            verdict.expect("no_crash", not note["by_itself"], note)
    verdict.expect("hints_decided_some", all(verdict.counts[f"{word} by a hint"] for word in ("duplicate", "void", "admitted")))
    return verdict
