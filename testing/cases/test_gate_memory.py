"""What gates and desks still know after a restore whose losses the operator has accepted."""

from pytest import mark

from cases.rig import ENTRY, Cluster, eventually, expect, result, sync, until


def restore_and_accept(cluster, backup, *devices):
    cluster.restore(backup)

    def accept():
        cluster.command("cluster", "recovery", "--accept-losing-edits")
        return all(device.attempt("sync", timeout_ms=3000) == {} for device in devices)

    until(accept)


@mark.fixed("record-2")
def test_a_gate_remembers_through_restarts_and_a_second_restore():
    cluster = Cluster()
    till, desk, east, west = cluster.device("till"), cluster.device("supervisor"), cluster.gate("east"), cluster.gate("west")
    refunded, used, transferred, unused = (till.sell(id, ENTRY, codes=True) for id in range(4))
    sync(till, desk, east, west)
    backup = cluster.backup()
    lost = desk.sell("lost", ENTRY, codes=True)
    for ticket in (refunded, lost):
        desk.ask("refund", sale=ticket["sale"])
    heir = desk.ask("transfer", sale=transferred["sale"], to={"name": "Bo"}, codes=True)
    assert east.scan(used) == "admitted"
    sync(desk, east, west)
    desk.close()
    east.close()
    for _ in range(2):
        restore_and_accept(cluster, backup, till, west)
        assert not west.close().open().ask("ticket", sale=refunded["sale"])["ticket"]["lines"][0]["ended"]
    verdicts = [west.scan(ticket) for ticket in (refunded, lost, transferred, used, heir, unused)]
    expect(verdicts == ["void", "void", "void", "duplicate", "admitted", "admitted"], f"the codes are {verdicts}")
    verdicts = [west.ask("scan", sale=ticket["sale"])["verdict"] for ticket in (refunded, used)]
    expect(verdicts == ["void", "duplicate"], f"by name they are {verdicts}")
    expect([west.scan(used, exit=True), west.scan(used)] == ["left", "admitted"], "a remembered entry has no end")


@mark.fixed("record-6")
@mark.parametrize("learns_by", ["watch_orders", "order", "audit"])
def test_a_desk_does_not_pay_again_a_lost_refund_that_it_had_shown(learns_by):
    cluster = Cluster()
    first, second = cluster.device("supervisor", "first"), cluster.device("supervisor", "second")
    sale, other, last = (second.sell(id, ENTRY)["sale"] for id in range(3))
    sync(second, first)
    backup = cluster.backup()
    for refunded in (sale, last):
        first.ask("refund", sale=refunded)
    sync(first, second)
    first.close()
    requests = {"watch_orders": [{"day": "fri"}], "order": [{"sale": sale}, {"sale": last}], "audit": [{"day": "fri", "detached": True}]}
    for request in requests[learns_by]:
        second.ask(learns_by, **request)
    restore_and_accept(cluster, backup, second)
    for op, more in ("refund", {}), ("upgrade", {"to": ENTRY}), ("transfer", {"to": {"name": "Bo"}}):
        expect("error" in second.attempt(op, sale=sale, **more), f"`{op}` takes a refunded ticket")
    expect("error" in second.attempt("void", sale=last), "a refunded sale is voided")
    expect("total" in second.attempt("refund", sale=other), "a valid ticket cannot be refunded")


@mark.fixed("record-2")
def test_gates_and_desks_forget_what_the_operator_goes_back_on():
    cluster = Cluster.at_format_35()
    first, second, gate = cluster.device("supervisor", "first"), cluster.device("supervisor", "second"), cluster.gate()
    ticket = first.sell(1, ENTRY, codes=True)
    sync(first, second, gate)
    backup = cluster.backup()
    first.ask("refund", sale=ticket["sale"])
    sync(first, second, gate)
    assert second.order(ticket["sale"])["lines"][0]["ended"]
    cluster.go_back(backup)
    sync(first, second, gate)
    expect(gate.scan(ticket) == "admitted", "the gate goes by a refund that was undone")
    expect("total" in second.attempt("refund", sale=ticket["sale"]), "the desk goes by a refund that was undone")


@mark.fixed("record-6")
def test_a_sale_whose_upgrade_was_given_up_is_marked_and_not_paid_back_again():
    cluster = Cluster()
    office, first, second = cluster.office(), cluster.device("supervisor", "first"), cluster.device("supervisor", "second")
    sale = first.sell(1, ENTRY)["sale"]
    sync(first, second)
    backup = cluster.backup()
    assert result(first.ask("upgrade", sale=sale, to=ENTRY | {"item": "vip", "price": 9000})) == "confirmed"
    sync(first, second)
    first.close()
    assert second.ask("refund", sale=sale)["total"] == 9000
    second.sync()
    restore_and_accept(cluster, backup, second, office)
    sync(second, office)
    for desk in (second, cluster.device("supervisor", "newcomer")):
        expect("total" not in desk.attempt("refund", sale=sale), f"{desk.name} pays the ticket back again")
    expect("broken" in office.books()[sale]["order"], "it passes for an ordinary sale")
    expect(eventually(lambda: "lost_sale" in str(cluster.alarms()), 60), "no alarm names the loss")
