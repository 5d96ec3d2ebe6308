"""Whom a recovery or a doubt excuses, although it may have edits that the servers lack."""

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V34, V35, Cluster, eventually, expect, result, seat, until
from cases.test_handover import expect_no_refund_alone
from cases.test_minutes import ARENA, copy_disks, put_disks_back


@mark.fixed("handover-1")
def test_a_backup_that_may_lack_edits_excuses_no_revoked_till():
    cluster = Cluster(is_proxied=True, north=[3, 4, 5])
    till, desk = cluster.device("till"), cluster.device("supervisor")
    cluster.split({"operator", 1, 2, 3}, {till.name, desk.name, 4, 5})
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    until(lambda: desk.order(sale))
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    till.close()
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id, *cluster.network.proxy("operator"))
    cluster.must("backup", "short.backup", "--accept-missing-edits", *cluster.network.proxy("operator"))
    cluster.kill()
    cluster.network.split()
    cluster.restore("short.backup")
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("handover-2-accept")
def test_a_till_whose_sale_an_earlier_release_accepted_after_the_backup_is_on_the_roll():
    """The control accepts with a command that notes it."""
    cluster = Cluster(binary=V34)
    till, desk = cluster.device("till", binary=V35).offline(), cluster.device("supervisor", binary=V35)
    sale = till.sell(1, BEER)["sale"]
    cluster.must("cluster", "revoke", till.id)
    backup = cluster.backup()
    till.online()
    until(lambda: "1 groups" in cluster.must("cluster", "quarantine"), 1)
    till.close()
    cluster.binary = V35 if CONTROL else V34
    cluster.must("cluster", "accept", till.id)
    until(lambda: desk.order(sale))
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    cluster.binary = NEW
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk.update(), sale)


@mark.fixed("minutes-4-writer")
def test_a_till_that_calls_with_a_lost_cut_stops_grants_although_its_own_server_is_down():
    """That server has most likely written the cut. The control leaves it up."""
    cluster = Cluster()
    cluster.office(arena=ARENA).close()
    till, other = cluster.device("till"), cluster.device("till", "other").sync().close()
    copy_disks(cluster)
    till.sync().sell(1, seat("14C"))
    server = till.sync().status("server")
    till.close()
    put_disks_back(cluster)
    if not CONTROL:
        cluster.kill(server)
    till.open().syncs(30)
    assert other.open().syncs()
    sold = eventually(lambda: result(other.offer(2, seat("14C"))) == "confirmed", 5, 1)
    expect(not sold, "14C is sold again, although the till that sold it has been calling for 30 s")
