"""Judges a record of `chaos`. This file has the rules for requests, registers and the cluster's health."""

import itertools
import math
from pathlib import Path

from ..rig.cluster import ALARMS
from ..rig.record import read_lines
from ..verdict import Verdict
from . import disaster_rules, gate_rules, money_rules, sale_rules, sql_rules, stock_rules
from .history import History, Json

# Gates and tills that are out of contact cause the first two, and a till that loses its disk the third.
HONEST_ALARMS = {"second_scan", "ended_twice", "ticket_without_sale"}
# A device counts whole milliseconds of another clock than the record's.
CLOCK_SLACK_S = 0.05


def read(paths: list[Path]) -> list[Json]:
    return [entry for path in paths for entry in read_lines(path)]


def judge_answers(history: History, verdict: Verdict) -> None:
    for call in (call for call in history.all_calls if call.answers):
        verdict.expect("a request has one answer", call.answers == 1, call)
        if group := call.ok.get("group"):
            verdict.expect("a receipt follows the answer that names its group", call.answered <= history.received_at(group), call)
        if call.error.get("code") == "failed":
            verdict.expect("only a full disk fails a request", history.had_full_disk(call.who, call.sent, call.answered), call)
        elif call.request["op"] in ("commit", "scan", "read"):
            verdict.expect("what needs no stock is never refused", not call.error, call)
        elif call.request["op"] == "sell" and call.request["lines"][0].get("unlimited"):
            is_barred = call.error.get("code") == "rejected" and any(at < call.answered for at in history.times("revoked", call.who))
            verdict.expect("what needs no stock is never refused", call.ok.get("outcome") == "confirmed" or is_barred, call)


def judge_deadlines(history: History, verdict: Verdict) -> None:
    """A pause lasts at most 4 s, and a call may meet several."""
    [founded] = history.notes["founded"]
    for call in (call for call in history.calls["sell"] + history.calls["hold"] if call.has_succeeded):
        pauses = [note for note in history.notes["fault"] if (note["who"], note["fault"]) == (call.who, "pause")]
        paused_s = 4 * sum(call.sent - 4 < note["at"] < call.answered for note in pauses)
        if not history.had_full_disk(call.who, call.sent, call.answered):
            late_s = call.answered - call.sent - call.request["wait_ms"] / 1000 - paused_s
            verdict.expect("a claim ends by its deadline", late_s < founded["grace_s"], call)


def judge_starts(history: History, verdict: Verdict) -> None:
    """A restore or a lost region may give a handheld one new holder, and one more on each old disk that it gets."""
    for who in {note["who"] for note in history.notes["ready"]}:
        has_started_over = False
        for before, after in itertools.pairwise(note for note in history.notes["ready"] if note["who"] == who):
            if history.has_forgotten(who, before["at"], after["at"]):
                has_started_over = False
            else:
                is_same = before["line"]["holder"] == after["line"]["holder"]
                may_differ = history.may_have_started_over(who, after["at"]) and not has_started_over
                has_started_over |= not is_same
                is_right = (is_same or may_differ) and not after["line"]["restored"]
                verdict.expect("a kill is not taken for a restore", is_right, before, after)
    for note in history.notes["exit"]:
        last_ready = max((at for at in history.times("ready", note["who"]) if at < note["at"]), default=-math.inf)
        could_not_open = not note["has_opened"] or history.had_full_disk(note["who"], last_ready, note["at"])
        verdict.expect("no handheld stops by itself", note["status"] == 1 and could_not_open, note)


def judge_registers(history: History, verdict: Verdict) -> None:
    writes = {call.request["edits"][0]["value"]: call for call in history.calls["commit"] if "value" in call.request["edits"][0]}
    last_shown: dict[tuple[str, str], set[str]] = {}
    replaced: dict[tuple[str, str], set[str]] = {}
    for call in sorted([*history.calls["read"], *writes.values()], key=lambda call: call.sent):
        for edit in call.request.get("edits", []):
            replaced[edit["set"], edit["value"]] = last_shown.get((call.run, edit["set"]), set())
        for row in call.ok.get("rows", []):
            last_shown[call.run, row["key"]] = {row["value"], *row.get("others", [])}
    for row in (row for call in history.calls["read"] if "keys" in call.request for row in call.ok.get("rows", [])):
        shown = {row["value"], *row.get("others", [])}
        outlived = [value for value in shown if replaced[row["key"], value] & shown]
        verdict.expect("a write replaces what it saw, whatever the clocks say", not outlived, row, outlived)
        if len(shown) > 1 and row["key"] == "board/greatest":
            verdict.expect("the greatest value wins where that was asked for", row["value"] == max(shown), row)
        elif len(shown) > 1:
            winner = writes[row["value"]]
            latest = max(writes[value].sent + writes[value].skew_s for value in shown)
            verdict.expect("the latest write by its own clock wins", latest < winner.answered + winner.skew_s + CLOCK_SLACK_S, row)
    for note in history.notes["fetched its own"]:
        verdict.expect("a detached read has the device's own edit", [row["value"] for row in note["rows"]] == [note["value"]], note)


def is_of_lost_region(history: History, outcry: str) -> bool:
    return bool(history.losses()) and "history was lost: this device has seen a cut that no server has" in outcry


def is_true(history: History, alarm: Json) -> bool:
    """`lost_history` may name a device of a site whose region was lost, since it may have seen the last moments."""
    bereft = {name for note in history.notes["struck"] for name in note.get("devices", [])}
    return alarm["kind"] in HONEST_ALARMS or (alarm["kind"] == "lost_history" and alarm["subject"] in bereft)


def judge_cluster(history: History, verdict: Verdict) -> None:
    for note in history.notes["leaders"]:
        verdict.expect("every seam finds a leader", note["are_all_led"], note)
    for note in history.notes["edited in a standstill"]:
        verdict.expect("edits are received while a seam stands still", note["is_received"], note)
    for note in history.notes["compared"]:
        verdict.expect("all who have synced show the same", all(len(found) == 1 for found in note["digests"]), note)
    [inspected] = history.notes["inspected"]
    verdict.expect("every seam ends with three voters", set(inspected["voters"]) == {3}, inspected["voters"])
    outcries = [line for line in inspected["outcries"] if not is_of_lost_region(history, line)]
    verdict.expect("no log has a panic or an alarm", not outcries, outcries)
    false_alarms = [alarm for alarm in inspected["alarms"] if not is_true(history, alarm)]
    kinds = {alarm["kind"] for alarm in inspected["alarms"]}
    is_overpaid = any((parts["ledger"] or {}).get("overpaid") for parts in history.books.values())
    verdict.expect("an alarm tells of a second credit, and only of that", ("ended_twice" in kinds) == is_overpaid, kinds, is_overpaid)
    scans = [scan for parts in history.books.values() for scan in (parts["gate"] or {}).get("scans", [])]
    if any(scan["repeats"] and scan["verdict"] == "admitted" for scan in scans):
        verdict.expect("an alarm tells of a second entry", "second_scan" in kinds, kinds)
    counted = [name for counters in inspected["counters"] for name in (*ALARMS, "forged_groups", "second_creations") if counters[name]]
    verdict.expect("honest trade raises no alarm", not false_alarms and not counted, false_alarms, counted)


def judge(record: list[Json]) -> Verdict:
    history = History(record)
    verdict = Verdict()
    own = [judge_answers, judge_deadlines, judge_starts, judge_registers, judge_cluster]
    for rules in (*own, *stock_rules.ALL, *sale_rules.ALL, *money_rules.ALL, *gate_rules.ALL, *sql_rules.ALL, *disaster_rules.ALL):
        rules(history, verdict)
    verdict.counts.update(f"{entry['what']}: {entry['fault']}" for entry in record if "fault" in entry)
    verdict.counts.update(f"sell: {call.ok.get('reason', call.ok['outcome'])}" for call in history.calls["sell"] if call.ok)
    return verdict
