"""Reprints by a device that has since moved."""

import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, FRIDAY, NEW, V35, V36, Cluster, expect, run, sync


@mark.fixed("shift-4")
@mark.parametrize(("role", "old"), [("supervisor", V36), ("till", V36), ("till", V35)], ids=["supervisor", "till", "35"])
def test_a_moved_desks_reprint_admits_on_each_day_and_troubles_no_other_reader(role, old):
    cluster = (Cluster.at_format_35 if old == V35 else Cluster)(south=[1, 2, 3])
    home = "south" if role == "supervisor" else "north"
    till, desk, gate = cluster.device("till"), cluster.device(role, "desk", home=home), cluster.gate()
    gate.ask("watch_gate", day="sat")
    weekend, single = till.sell(1, ENTRY | {"days": ["fri", "sat"]}), till.sell(2, ENTRY, codes=True)
    sync(till, desk)
    reprint, _ = [desk.ask("codes", sale=receipt["sale"]) for receipt in (weekend, single)]
    run(NEW, "move", "--data", desk.close().folder, "--token", cluster.token("moved", role)).must()
    if not CONTROL:
        cluster.command("cluster", "revoke", desk.id)
    time.sleep(2)  # Every server tells its devices.
    verdicts = [gate.sync().scan(reprint, day) for day in ("fri", "sat", "sat")]
    expect(verdicts == ["admitted", "admitted", "duplicate"], f"the gate says {verdicts}")
    assert cluster.gate("old", binary=old).offline().scan(single) == "admitted"
    assert [alarm["kind"] for alarm in cluster.alarms()] == ["second_scan"]
    cluster.must("archive", "fri.archive", *FRIDAY, "--past", "sat")
    assert not cluster.confirmed()


@mark.fixed("shift-4-till")
def test_a_plain_tills_reprint_admits_after_that_till_has_moved():
    cluster = Cluster(south=[1, 2, 3])
    seller, till, gate = cluster.device("till", "seller"), cluster.device("till"), cluster.gate()
    sale = seller.sell(1, ENTRY)["sale"]
    sync(seller, till)
    reprint = till.ask("codes", sale=sale)
    run(NEW, "move", "--data", till.close().folder, "--token", cluster.token("moved", "till", "south")).must()
    if not CONTROL:
        cluster.command("cluster", "revoke", till.id)
    time.sleep(2)
    expect(gate.sync().scan(reprint) == "admitted", "the ticket is valid and on the gate's list, and is refused")


@mark.fixed("shift-4-at-once")
def test_a_revocation_knows_of_a_move_that_has_only_just_ended() -> None:
    """The servers are far apart, so whatever one of them writes takes a while to be on two disks."""
    cluster = Cluster(is_proxied=True)
    till = cluster.device("till").close()
    token = cluster.token("moved", "till")
    cluster.network.delay_s |= {} if CONTROL else dict.fromkeys(cluster.servers, 0.15)
    run(NEW, "move", "--data", till.folder, "--token", token).must()
    revocation = cluster.command("cluster", "revoke", till.id)
    expect(not revocation.worked and "has moved" in revocation.said, "the old id is revoked, and gates refuse its reprints")


def reprint_and_move(cluster, till):
    """Each call of the result moves the till, and tries to revoke its old id."""
    seller = cluster.device("till", "seller")
    sale = seller.sell(1, ENTRY)["sale"]
    sync(seller, till)

    def move(name, *flags):
        old_id = till.id
        run(NEW, "move", "--data", till.close().folder, "--token", cluster.token(name, "till")).must()
        assert cluster.command("cluster", "revoke", old_id, *flags).worked or not flags
        till.open().sync()

    return till.ask("codes", sale=sale), move


@mark.fixed("shift-4-till")
def test_a_thief_who_moves_a_plain_till_loses_its_reprints_once_the_new_id_is_revoked():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    reprint, move = reprint_and_move(cluster, till)
    move("stolen", "--accept-refusing-tickets")
    cluster.must("cluster", "revoke", till.id)
    time.sleep(2)
    expect(gate.sync().scan(reprint) != "admitted", "nobody who is trusted stands for the reprint, and it admits")


@mark.fixed("shift-4-twice")
def test_a_plain_tills_reprint_admits_after_that_till_has_moved_twice():
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    reprint, move = reprint_and_move(cluster, till)
    for name in ["moved"] if CONTROL else ["moved", "moved-again"]:
        move(name)
    time.sleep(2)
    expect(gate.sync().scan(reprint) == "admitted", "the ticket is valid and on the gate's list, and is refused")
