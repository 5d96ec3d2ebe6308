"""Whom and what a restore overlooks: a till that was revoked too late, and the commands and gates of earlier releases."""

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, NEW, V34, V35, Cluster, Device, eventually, expect, line, sync, until


def ends_by_itself(cluster):
    return eventually(lambda: cluster.recovery()["stage"] == "whole", 20, 1)


def expect_no_refund_alone(cluster, desk, sale):
    if ends_by_itself(cluster):
        expect("broken" not in desk.sync().books()[sale]["order"], "with no flag, a received sale is gone and its refund shows")
    else:
        listed = {(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]}
        listed = {it for it in listed if not it[0].startswith("any command of release")}  # Every backup of format 34 lists that.
        expect(listed in ({("till", "absent")}, {("till", "barred")}), f"the recovery waits, but for {listed}")


@mark.fixed("handover-1")
def test_a_till_that_was_revoked_while_its_region_was_away_is_on_the_roll():
    """The till is lost during an outage. Its sales are on its own region's servers, which the partial backup lacks."""
    cluster = Cluster(is_proxied=True, north=[4, 5, 6], regions="aaabbb")
    till, desk, whole = cluster.device("till"), cluster.device("supervisor"), cluster.backup()
    cluster.split({"operator", 1, 2, 3}, {till.name, desk.name, 4, 5, 6})
    sale = till.sell(1, BEER)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    desk.sync()
    till.close()
    if not CONTROL:
        cluster.must("cluster", "revoke", till.id, *cluster.network.proxy("operator"))
    cluster.must("backup", "partial.backup", "--partial", *cluster.network.proxy("operator"))
    cluster.kill()
    cluster.network.split()
    cluster.restore(whole, "partial.backup")
    expect_no_refund_alone(cluster, desk, sale)


@mark.fixed("handover-2")
def test_a_till_that_an_earlier_release_reinstated_after_the_backup_is_on_the_roll():
    """The control gives the same order with a command that notes it."""
    cluster = Cluster(binary=V34)
    till, desk = cluster.device("till", binary=V35), cluster.device("supervisor", binary=V35)
    cluster.must("cluster", "revoke", till.id)
    backup = cluster.backup()
    cluster.binary = V35 if CONTROL else V34
    cluster.must("cluster", "reinstate", till.id)
    sale = till.sell(1, BEER)["sale"]
    assert till.syncs()
    till.close()
    until(lambda: desk.order(sale))
    desk.ask("refund", sale=sale)
    assert desk.syncs()
    cluster.binary = NEW
    cluster.restore(backup)
    expect_no_refund_alone(cluster, desk.update(), sale)


@mark.fixed("handover-3")
def test_an_import_that_an_earlier_release_made_after_the_backup_is_named():
    """The control imports with a command that notes it."""
    cluster = Cluster(binary=V34)
    till, backup = cluster.device("till", binary=V35), cluster.backup()
    cluster.binary = V35 if CONTROL else V34
    cluster.load("scope,item,stock\nnorth,cup,10\n").must()
    sale = till.sell(1, line("cup"))["sale"]
    assert till.syncs()
    cluster.binary = NEW
    cluster.restore(backup)
    till.update()
    if ends_by_itself(cluster):
        assert till.sync().order(sale)
        expect(till.offer(2, line("cup")).get("reason") != "unknown_item", "with no flag, a sale shows without its item")
    else:
        listed = {(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]}
        expect({reason for _, reason in listed} == {"lost_change"}, f"the recovery waits, but for {listed}")


@mark.fixed("handover-4")
def test_erasing_after_a_restore_names_an_archive_of_an_earlier_release():
    """The cluster is upgraded and backed up in between. The control archives with a command that notes it."""
    cluster = Cluster(binary=V34)
    till = cluster.device("till", binary=V35)
    till.sell(1, BEER, customer={"email": "ada@example.com"})
    assert till.syncs()
    backup = cluster.backup()
    cluster.binary = V35 if CONTROL else V34
    cluster.must("archive", "fri.archive", *FRIDAY)
    cluster.raise_format()
    cluster.backup()
    cluster.restore(backup)
    cluster.recovery("--accept-losing-edits")
    erased = cluster.command("erase", "--matching", "email=ada@example.com")
    assert "ada@example.com" in str(cluster.export(archive="fri.archive"))
    expect("fri.archive" in erased.said, f"an archive still has the buyer, and the command says only: {erased.said}")


def replace_a_till_by_a_namesake(cluster, options=()):
    return Device("replacement", options).open("--token", cluster.token("till", "till"))


def expect_revoked(stolen):
    expect(eventually(lambda: stolen.status("barred"), 15), "the command said that it was done, and the till is not revoked")


@mark.fixed("handover-6")
def test_revoking_by_name_during_a_split_does_not_pick_the_till_that_was_replaced():
    """The replacement has the same name, and is stolen. The control enrols it before the split."""
    cluster = Cluster(is_proxied=True, north=[3, 4, 5])
    cluster.must("cluster", "revoke", cluster.device("till").close().id)
    if not CONTROL:
        cluster.split({"operator", 1, 2, 3}, {"replacement", 4, 5})
    stolen = replace_a_till_by_a_namesake(cluster, cluster.network.proxy("replacement"))
    assert stolen.syncs()
    if CONTROL:
        cluster.split({"operator", 1, 2, 3}, {"replacement", 4, 5})
    if cluster.command("cluster", "revoke", "north/till", *cluster.network.proxy("operator")).worked:
        cluster.heal()
        expect_revoked(stolen)


@mark.fixed("handover-6")
def test_nor_does_it_after_a_restore():
    """The control enrols the replacement before the backup."""
    cluster = Cluster()
    cluster.must("cluster", "revoke", cluster.device("till").close().id)
    backup = cluster.backup()
    stolen = replace_a_till_by_a_namesake(cluster).sync().close()
    cluster.restore(cluster.backup() if CONTROL else backup)
    cluster.accept_losses("till")
    if cluster.command("cluster", "revoke", "north/till").worked:
        expect_revoked(stolen.open())
