"""A desk that knows of its revocation."""


from cases.rig import CONTROL, ENTRY, Cluster, expect, sync, until
from pytest import mark


@mark.fixed("badge-2")
def test_a_desk_that_knows_of_its_revocation_confirms_no_transfer() -> None:
    cluster = Cluster()
    till, desk = cluster.device("till"), cluster.device("supervisor", "desk")
    desk.ask("watch_orders", day="fri")
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, desk)
    if not CONTROL:
        cluster.must("cluster", "revoke", "north/desk")
        until(lambda: desk.status("barred") == "revoked")
    if desk.attempt("transfer", sale=ticket["sale"], to={"name": "Grace"}).get("outcome") == "confirmed":
        until(lambda: not desk.status("unreceived_groups"))
        expect(cluster.gate().scan(ticket) != "admitted", "the transfer is confirmed, and the old code still admits")


@mark.fixed("badge-2")
def test_nor_does_it_pay_back_correct_or_erase_until_it_is_reinstated() -> None:
    cluster = Cluster()
    desk = cluster.device("supervisor", "desk")
    desk.ask("watch_orders", day="fri")
    first, last = [desk.sell(id, ENTRY, tender="card", customer={"name": "Ada"})["sale"] for id in (1, 2)]
    requests = [("erase", first, {}), ("refund", first, {}), ("correct", last, {"tender": "cash"}), ("void", last, {})]
    desk.sync()
    if not CONTROL:
        cluster.must("cluster", "revoke", "north/desk")
        until(lambda: desk.status("barred") == "revoked")
        for op, sale, more in requests:
            answer = desk.attempt(op, sale=sale, **more)
            expect(answer.get("error", {}).get("code") == "rejected", f"{op} gives {answer}")
        cluster.must("cluster", "reinstate", "north/desk")
        until(lambda: not desk.status("barred"))
    for op, sale, more in requests:
        desk.ask(op, sale=sale, **more)
