"""Reprints by a device that has since moved."""

import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, FRIDAY, NEW, OLD, V34, Cluster, expect, run, sync


@mark.fixed("shift-4")
def test_a_moved_desks_reprint_admits_on_each_day_and_troubles_no_other_reader():
    cluster = Cluster(south=[1, 2, 3])
    till, desk, gate = cluster.device("till"), cluster.device("supervisor", home="south"), cluster.gate()
    gate.ask("watch_gate", day="sat")
    weekend, single = till.sell(1, ENTRY | {"days": ["fri", "sat"]}), till.sell(2, ENTRY, codes=True)
    sync(till, desk)
    reprint, _ = [desk.ask("codes", sale=receipt["sale"]) for receipt in (weekend, single)]
    run(NEW, "move", "--data", desk.close().folder, "--token", cluster.token("moved", "supervisor")).must()
    if not CONTROL:
        cluster.must("cluster", "revoke", desk.id)
    time.sleep(2)  # Every server tells its devices.
    verdicts = [gate.sync().scan(reprint, day) for day in ("fri", "sat", "sat")]
    expect(verdicts == ["admitted", "admitted", "duplicate"], f"the gate says {verdicts}")
    for number, binary in enumerate([OLD, V34]):
        assert cluster.gate(f"old-{number}", binary=binary).offline().scan(single) == "admitted"
    assert [alarm["kind"] for alarm in cluster.alarms()] == ["second_scan"]
    cluster.must("archive", "fri.archive", *FRIDAY, "--past", "sat", "--accept-old-gates")
    assert not cluster.confirmed()


@mark.bug("shift-4-till")
def test_a_plain_tills_reprint_admits_after_that_till_has_moved():
    cluster = Cluster(south=[1, 2, 3])
    seller, till, gate = cluster.device("till", "seller"), cluster.device("till"), cluster.gate()
    sale = seller.sell(1, ENTRY)["sale"]
    sync(seller, till)
    reprint = till.ask("codes", sale=sale)
    run(NEW, "move", "--data", till.close().folder, "--token", cluster.token("moved", "till", "south")).must()
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id)
    time.sleep(2)
    expect(gate.sync().scan(reprint) == "admitted", "the ticket is valid and on the gate's list, and is refused")
