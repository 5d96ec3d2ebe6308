"""The operator's commands, on a machine whose clock is wrong."""

import datetime

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, sync
from cases.rig.processes import shifted_clock


def date(days: int) -> str:
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days)).date().isoformat()


@mark.fixed("pager-8")
def test_an_archive_takes_no_ticket_for_a_day_that_is_to_come_although_the_operators_clock_is_ahead() -> None:
    cluster = Cluster()
    desk, gate = cluster.device("supervisor", "desk"), cluster.device("gate")
    sold_on, admits_on = date(-3), date(1)
    ticket = desk.sell(1, ENTRY, day=sold_on, gate_day=admits_on, codes=True)
    desk.sell(2, BEER, day=sold_on)
    desk.sync()
    cluster.command("archive", "old.archive", "--site", "north", "--day", sold_on, under=[] if CONTROL else shifted_clock("+3d"))
    gate.ask("watch_gate", day=admits_on)
    sync(desk, gate)
    verdict = gate.scan(ticket, admits_on)
    refund = desk.attempt("refund", sale=ticket["sale"])
    expect("error" not in refund and verdict.startswith("admit"), f"tomorrow's ticket scans as {verdict}, and its refund is {refund}")


@mark.bug("pager-9")
def test_an_erasure_takes_an_earlier_note_although_the_operators_clock_is_behind() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer={"name": "Ada Lovelace"})["sale"]
    till.sync().offline().ask("note", sale=sale, text="Ada Lovelace, 07700 900123")
    cluster.command("erase", sale, under=[] if CONTROL else shifted_clock("-5m")).must()
    till.online().sync()
    expect(eventually(lambda: "900123" not in str(cluster.export()), 20, 1), "a note from before the erasure is in an export")
