"""A till is restored from a copy in which a sale is pending, although that has since settled."""

import shutil

from pytest import mark

from cases.rig import CONTROL, FRIDAY, Cluster, eventually, expect, seat


@mark.bug("model-1")
def test_a_restored_till_does_not_decline_a_sale_that_was_confirmed_and_archived():
    cluster = Cluster()
    office, till = cluster.office(arena=["14C"]), cluster.device("till")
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
