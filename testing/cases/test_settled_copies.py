"""A till is restored from a copy in which a sale is pending, although that has since settled."""

import shutil

from pytest import mark

from cases.rig import CONTROL, FRIDAY, Cluster, eventually, expect, seat


@mark.fixed("model-1")
def test_a_restored_till_does_not_decline_a_sale_that_was_confirmed_and_archived():
    restore_after_an_archive(Cluster(), "till")


@mark.fixed("model-1-stall")
def test_nor_does_one_that_reads_only_its_stall():
    roles = '[role.stall]\nread = ["@home:order/fri/main/", "*:catalog/"]\nwrite = ["@home:"]\nsell = ["@home:"]\n'
    restore_after_an_archive(Cluster(roles=roles), "stall")


def restore_after_an_archive(cluster, role):
    office, till = cluster.office(arena=["14C"]), cluster.device(role)
    sale = till.sync().offline().pend(1, seat("14C"))
    shutil.copytree(till.close().folder, "copy")
    assert till.open().settlement(sale)["outcome"] == "confirmed"
    shutil.rmtree(till.sync().close().folder)
    if not CONTROL:
        cluster.must("archive", "fri.archive", *FRIDAY)
    shutil.copytree("copy", till.folder)
    till.open().sync()
    is_declined = eventually(lambda: office.sync().order(sale).get("state") == "declined", 5)
    expect(not is_declined, "the order of a confirmed and paid sale says that it was declined")


@mark.fixed("model-1")
def test_a_restored_till_declines_a_pending_sale_that_comes_after_its_day_was_archived():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C", "14D"]), cluster.device("till")
    till.sell(1, seat("14D"))
    sale = till.sync().offline().pend(2, seat("14C"))
    shutil.move(till.close().folder, "old")
    cluster.must("archive", "fri.archive", *FRIDAY)
    shutil.copytree("old", till.folder)
    till.open()
    expect(till.settlement(sale)["outcome"] == "declined", "the app is not told")
    expect(eventually(lambda: office.sync().order(sale).get("state") == "declined", 10), "the order stays pending")
