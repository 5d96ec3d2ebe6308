"""A desk that knows of its revocation."""


from cases.rig import CONTROL, ENTRY, Cluster, expect, sync, until
from pytest import mark


@mark.bug("badge-2")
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
