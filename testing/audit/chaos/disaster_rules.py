"""The rules for a region that is down or lost, and for a restore. Every other rule holds through those too."""

from ..verdict import Verdict
from .history import SITES, History

RECEIPT_WITHIN_S = 5


def judge_outages(history: History, verdict: Verdict) -> None:
    [founded] = history.notes["founded"]
    for note in history.notes["sold with its region down"]:
        took_s = history.received_at(note["group"]) - note["since"]
        verdict.expect("with its region down, a till has its receipt in time", took_s < RECEIPT_WITHIN_S + founded["grace_s"], note, took_s)
    for note in history.notes["sold elsewhere"]:
        verdict.expect("other regions' customers wait for nothing in it", note["old"] in ("confirmed", "none_now"), note)
        if not note["was_root_forced"]:
            verdict.expect("all of an item that is made meanwhile can be sold", note["new"] == "confirmed", note)


def judge_waits(history: History, verdict: Verdict) -> None:
    for note in history.notes["roll"]:
        verdict.expect("the cluster waits for just those who are away", note["listed"] == note["away"] and not note["is_over"], note)
    for note in history.notes["waited"]:
        verdict.expect("the wait ends once they have called, or at the flag", note["is_over"], note)
    for note in history.notes["served"]:
        verdict.expect("a handheld that need not wait can sync", note["is_served"], note)


def judge_frozen_stock(history: History, verdict: Verdict) -> None:
    """The tour's items are left out after a loss, since any stock scope may keep one, and each site has a slice."""
    for note in history.notes["frozen"]:
        is_all_lost = "tour" in note["lost_scopes"]
        for report in (report for report in note["reports"] if is_all_lost or report["scope"] in SITES):
            if report["scope"] in note["lost_scopes"]:
                verdict.expect("nothing that a lost seam kept is free until it is released", not report["free"], report)
            else:
                verdict.expect("another site's own stock is not frozen", not report["frozen"], report)


ALL = [judge_outages, judge_waits, judge_frozen_stock]
