"""The steps of "Undoing edits" in docs/incidents.md."""

from pytest import mark

from cases.rig import ENTRY, Cluster, expect, sync


@mark.fixed("undoing-1")
def test_a_bad_devices_edits_are_undone_and_gates_admit_what_it_refunded_but_nobody_twice() -> None:
    cluster = Cluster()
    good, bad, gate = cluster.device("till"), cluster.device("member", "bad"), cluster.gate()
    refunded = good.sell(1, ENTRY, codes=True)
    good.sync()
    backup = cluster.backup()
    bad.ask("refund", sale=refunded["sale"])
    bad.sell(2, ENTRY)
    inside = good.sell(3, ENTRY, codes=True)
    sync(bad, good, gate)
    assert gate.scan(inside) == "admitted"

    cluster.must("cluster", "revoke", bad.id)
    cluster.must("cluster", "discard", bad.id)
    cluster.restore(backup)
    cluster.accept_losses("bad")
    sync(good, gate)
    expect(cluster.confirmed() == {refunded["sale"], inside["sale"]}, "the books lack a good sale, or have a bad one")
    assert gate.scan(refunded) == "void"
    gate.ask("forget_day", day="fri")
    gate.ask("watch_gate", day="fri")
    gate.sync()
    expect([gate.scan(refunded), gate.scan(inside)] == ["admitted", "duplicate"], "the gate does not go by the books")
