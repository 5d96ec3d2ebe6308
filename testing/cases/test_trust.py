"""Revoking, discarding and reinstating, and what a device or a key can do that it should not."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, Cluster, eventually, expect, result, seat, sync, until


def quarantine(cluster, device):
    """Revokes an offline device that has one group to upload, and lets it call."""
    cluster.must("cluster", "revoke", device.id)
    cluster.device("member", f"after-{device.name}").sync()  # Every host now knows.
    device.online()
    until(lambda: "1 groups" in cluster.must("cluster", "quarantine"), 1)


@mark.fixed("runbook-1", race=True)
def test_a_revocation_reaches_both_sides_of_a_split_that_the_operator_reaches():
    cluster = Cluster(is_proxied=True, north=[3, 4, 5], south=[1, 2, 3])
    cluster.office(arena=["14C"])
    stolen, honest = cluster.device("till", "stolen"), cluster.device("till", "honest")
    sync(stolen, honest)
    cluster.split({1, 2, 3}, {4, 5, "stolen", "honest", *(["operator"] if CONTROL else [])})
    assert stolen.syncs()
    for _ in range(2):
        cluster.must("cluster", "revoke", "north/stolen", *cluster.network.proxy("operator"))
    sale = honest.sell(1, BEER, customer={"name": "Ada"})["sale"]
    assert honest.syncs()
    expect(not stolen.order(sale), "the revoked till reads a later customer's order")
    expect(result(stolen.offer(2, seat("14C"), wait_ms=4000)) != "confirmed", "the revoked till claims and sells 14C")


@mark.fixed("runbook-5")
def test_a_restore_does_not_silently_discard_a_till_that_was_reinstated():
    cluster = Cluster()
    till = cluster.device("till", "mislaid").sync().close()
    cluster.must("cluster", "revoke", till.id)
    cluster.must("cluster", "discard", till.id, "--accept-losing-edits")
    backup = cluster.backup()
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    until(till.open().syncs)
    if CONTROL:
        backup = cluster.backup()
    sale = till.sync().sell(1, BEER)["sale"]
    till.sync()
    said = cluster.restore(backup)

    def is_told():
        return cluster.alarms() or any(name in said + cluster.must("cluster", "quarantine") for name in (till.id, till.name))

    expect(eventually(lambda: sale in cluster.confirmed(), 20, 1) or is_told(), "its received sale is lost with no word")


@mark.fixed("runbook-6", race=True)
def test_an_earlier_erasure_does_not_destroy_what_is_discarded_later():
    cluster = Cluster()
    till, other = cluster.device("till"), cluster.device("till", "other")
    earlier = other.sell(1, BEER, customer={"name": "Ada"})["sale"]
    other.sync()
    if not CONTROL:
        cluster.must("erase", earlier)
    time.sleep(6)
    sale = till.sync().offline().sell(2, BEER)["sale"]
    quarantine(cluster, till)
    till.kill()
    cluster.must("cluster", "discard", till.id, "--accept-losing-edits")
    cluster.restart(1)
    time.sleep(3)
    cluster.must("cluster", "reinstate", till.id, "--accept-selling-twice")
    accepted = cluster.command("cluster", "accept", till.id)
    expect(eventually(lambda: sale in cluster.confirmed(), 10, 1), accepted.said)
    cluster.must("cluster", "revoke", till.id)
    cluster.command("cluster", "discard", till.id, "--accept-losing-edits")
    expect(*cluster.command("erase", "--matching", "name=Bo"))


@mark.fixed("runbook-7")
def test_discard_gives_up_no_scan_without_its_flag():
    cluster = Cluster()
    till, lost, gate = cluster.device("till"), cluster.gate("lost"), cluster.gate()
    ticket = till.sell(1, ENTRY, codes=True)
    sync(till, lost)
    assert lost.offline().scan(ticket) == "admitted"
    quarantine(cluster, lost)
    if CONTROL:
        cluster.must("cluster", "accept", lost.id)
    if eventually(lambda: cluster.command("cluster", "discard", lost.id).worked, 10, 2):
        expect(gate.sync().scan(ticket) != "admitted", "a used ticket admits again")


@mark.fixed("runbook-10")
def test_accept_merges_all_that_has_arrived_after_going_back():
    cluster = Cluster.at_format_35()
    till = cluster.device("till")
    till.sync().offline().sell("first", BEER)
    quarantine(cluster, till)
    until(lambda: till.heard("received"))
    backup = cluster.backup()
    cluster.must("cluster", "reinstate", till.id)
    until(lambda: till.syncs(5))
    till.sell_beers(range(0 if CONTROL else 10))
    last = till.sync().offline().sell("last", BEER)["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.go_back(backup)
    till.online()
    until(lambda: last in cluster.must("cluster", "quarantine", till.id), 1)
    said = cluster.must("cluster", "accept", till.id)
    expect(eventually(lambda: last in cluster.confirmed(), 10, 1), f"a received sale stays out after: {said}")


@mark.fixed("K45")
def test_a_member_cannot_destroy_another_devices_received_sale():
    cluster = Cluster()
    till, member = cluster.device("till"), cluster.device("member")
    sale = till.sell(1, BEER)["sale"]
    member.ask("watch", prefix="order/")
    sync(till, member)
    if not CONTROL:
        member.attempt("commit", edits=[{"remove": f"order/{sale.removeprefix('north/')}/"}])
    member.syncs(30)
    expect(not eventually(lambda: sale not in cluster.confirmed(), 30, 1), "the sale is gone")


@mark.fixed("K41")
def test_renewing_a_servers_key_ends_the_old_one():
    cluster = Cluster()
    identity = cluster.folder / "server-3.pem"
    shutil.copy(identity, "leaked.pem")
    cluster.must("cluster", "renew-server", 3)
    cluster.restart(3)
    cluster.kill(3)
    if not CONTROL:
        shutil.copy("leaked.pem", identity)
        cluster.empty_disk(3)
    expect(not eventually(lambda: cluster.serves(3), 10 if CONTROL else 90), "whoever has the old key is given every row")


@mark.fixed("K38")
def test_the_alarm_for_the_ticket_of_an_offline_till_states_only_the_fact_and_ends_when_it_syncs():
    """A stolen till that never connects leaves the same rows, so there must be an alarm."""
    cluster = Cluster()
    till, gate = cluster.device("till"), cluster.gate()
    assert gate.scan(till.offline().sell(1, ENTRY, codes=True)) == "admitted"
    gate.sync()
    assert cluster.alarm_names("ticket_without_sale")
    [detail] = [alarm["detail"] for alarm in cluster.alarms()]
    expect("usual while a till is offline" in detail and "stolen" not in detail and "shut" not in detail, f"it accuses the till: {detail}")
    till.online().sync()
    expect(eventually(lambda: not cluster.alarms(), 30, 1), "the alarm outlasts the sale's arrival")


@mark.fixed("K39")
def test_acknowledged_alarms_make_room_for_the_rest():
    cluster, count = Cluster(), 40 if CONTROL else 55
    desks = [cluster.device("supervisor", name) for name in ("one", "other")]
    desks[0].sell_beers(range(count))
    for desk in desks:
        desk.ask("watch_orders", day="fri")
        desk.sync().offline()
    for desk in desks:
        for id in range(count):
            desk.ask("refund", sale=f"north/fri/main/{id}")
    sync(*(desk.online() for desk in desks))
    seen = set()
    while listed := eventually(lambda: {it["id"] for it in cluster.alarms() if it["kind"] == "ended_twice"} - seen, 5, 1):
        for id in listed:
            cluster.must("cluster", "acknowledge", id, "--note", "written off")
        seen.update(listed)
    expect(len(seen) >= count, f"only {len(seen)} of {count} second refunds are ever listed")
