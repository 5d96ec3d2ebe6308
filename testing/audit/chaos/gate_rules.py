"""The rules for signed codes, for what a gate says, and for the scans that are flagged afterwards."""

import collections

from ..verdict import Verdict
from .history import DAY, Call, History, Json, expand, unstamped
from .sale_rules import refunds_of


def judge_verdict(history: History, verdict: Verdict, scan: Call, code: Json, others: list[Call]) -> None:
    """A verdict agrees with what the gate had just shown, and has a cause in what somebody had asked for."""
    lookups = [call for call in history.on_sale["ticket", unstamped(code["sale"])] if call.run == scan.run and call.answered < scan.sent]
    shown = (lookups[-1].ok.get("ticket") if lookups else None) or {}
    earlier = [other for other in others if other.request["scan"] != scan.request["scan"] and other.sent < scan.answered]
    refunds = refunds_of(history, code["sale"], code["line"], code["place"])
    allowed = {"void"} if any(refund.sent < scan.answered for refund in refunds) else set()
    if not any(code["place"] in expand(line["ended_places"]) for line in shown.get("lines", [])):
        if scan.request["exit"]:
            allowed.add("left")
        else:
            if code["place"] not in expand(shown.get("inside", [])) or any(other.request["exit"] for other in earlier):
                allowed.add("admitted")
            if not all(other.request["exit"] for other in earlier):
                allowed.add("duplicate")
    verdict.expect("a gate goes by what it knows", scan.ok["verdict"] in allowed, scan.who, scan.ok, allowed, shown)


def judge_scans(history: History, verdict: Verdict) -> None:
    codes = {code["code"]: code | {"sale": call.ok["sale"], "signer": call.who}
             for call in history.confirmations for code in call.ok.get("codes", [])}
    homes = {note["run"]: note["line"]["home"] for note in history.notes["ready"]}
    of_code = collections.defaultdict(list)
    for scan in history.calls["scan"]:
        code = codes.get(scan.request["code"])
        if code and code["sale"].startswith(homes[scan.run]) and scan.request["day"] == DAY:
            of_code[scan.request["code"]].append(scan)
        elif scan.has_succeeded:
            verdict.expect("a bad code is refused", scan.ok["verdict"] == "refused" and not scan.ok.get("group"), scan.who, scan.ok)
    for text, scans in of_code.items():
        code = codes[text]
        listed = (history.books.get(code["sale"], {}).get("gate") or {}).get("scans", [])
        for scan in (scan for scan in scans if scan.has_succeeded):
            is_revoked = scan.ok.get("reason") == "revoked" and any(at < scan.answered for at in history.times("revoked", code["signer"]))
            verdict.expect("a genuine code is taken", scan.ok["verdict"] != "refused" or is_revoked, scan.who, scan.ok, code["sale"])
            if scan.ok.get("group"):
                judge_verdict(history, verdict, scan, code, scans)
            if scan.ok["verdict"] != "refused" and not history.may_be_lost(scan):
                kept = [one["verdict"] for one in listed if one["scan"] == scan.request["scan"]]
                verdict.expect("a scan is kept once, however often it is sent", kept == [scan.ok["verdict"]], scan.who, scan.ok, kept)


def judge_flags(history: History, verdict: Verdict) -> None:
    for entry in (parts["gate"] for parts in history.books.values() if parts["gate"]):
        void = {place for line in entry["lines"] for place in expand(line["ended_places"])}
        of_place = collections.defaultdict(list)
        for scan in entry["scans"]:
            for place in expand(scan["places"]):
                of_place[place].append(scan)
        for place, scans in of_place.items():
            unflagged = sum(scan["verdict"] == "admitted" and not scan["flagged"] for scan in scans)
            stays_max = 0 if place in void else 1 + sum(scan["verdict"] == "left" for scan in scans)
            verdict.expect("a second entry, or one by a void ticket, is flagged", unflagged <= stays_max, entry["sale"], scans)
            if entry["lines"] and place not in void and [scan["verdict"] for scan in scans] == ["admitted"]:
                verdict.expect("an only entry is not flagged", unflagged == 1, entry["sale"], scans)


ALL = [judge_scans, judge_flags]
