"""Where a device keeps details that were erased."""

import re

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, V35, Cluster, Device, eventually, expect, until
from cases.rig.disks import files_with

ADA = "ada.lovelace@example.com"


def expect_it_forgets(device: Device) -> None:
    """A device needs about 10 s for that."""
    eventually(lambda: not files_with(ADA, device.folder), 90 if CONTROL else 25, 0.5)
    files = files_with(ADA, device.folder)
    expect(not files, f"the buyer is still in {files}")


@mark.bug("erased-in-tables")
def test_an_app_that_crashes_and_goes_back_keeps_no_erased_name_in_its_tables() -> None:
    till = Cluster.at_format_35().device("supervisor")
    till.ask("declare_books", days=["fri"])
    sale = till.sell(1, BEER, customer={"email": ADA})["sale"]
    assert len(till.sync().ask("orders")["orders"]) == 1
    assert any("device.tables" in name for name in files_with(ADA, till.folder))
    if CONTROL:
        till.close()
    else:
        till.kill()
    till.binary = V35
    assert till.open().sync().ask("erase", sale=sale)["people"] == 1
    expect_it_forgets(till.sync())


@mark.bug("erased-on-barred")
@mark.parametrize("bar", ["revoked", "discarded"])
def test_an_erased_buyer_leaves_a_barred_device_that_calls(bar: str) -> None:
    """The revoked desk has only watched the sale. The discarded one has made it."""
    cluster = Cluster()
    desk = cluster.device("supervisor")
    if bar == "revoked":
        desk.ask("watch_orders", day="fri")
    seller = cluster.device("till") if bar == "revoked" else desk
    sale = seller.sell(1, BEER, customer={"email": ADA})["sale"]
    seller.sync()
    until(lambda: files_with(ADA, desk.sync().folder))
    desk.offline()
    if not CONTROL:
        cluster.must("cluster", "revoke", desk.id)
    if not CONTROL and bar == "discarded":
        cluster.must("cluster", "discard", desk.id, "--accept-losing-edits")
    cluster.must("erase", sale)
    until(lambda: desk.online().status("server") or desk.status("barred"))
    expect_it_forgets(desk)


@mark.bug("erased-without-archive")
def test_an_erased_buyer_leaves_a_till_whose_archive_was_deleted() -> None:
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER, customer={"email": ADA})
    till.sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    erase = ("erase", "--matching", f"email={ADA}")
    [id] = re.findall(r"\(id (.*?)\)", cluster.command(*erase).said)
    cluster.command(*erase, *(["--archive", "fri.archive"] if CONTROL else ["--deleted-archive", id]))
    expect_it_forgets(till.sync())
