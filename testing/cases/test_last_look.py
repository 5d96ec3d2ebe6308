"""Tills that hide others after lost history, a backup that is restored twice, and prices in ods files."""


from pytest import mark

from cases.rig import CONTROL, Cluster, Device, eventually, expect, result, seat, sync, until
from cases.test_minutes import ARENA, copy_disks, put_disks_back
from cases.test_second import import_price


@mark.fixed("last-look-1")
def test_a_till_whose_enrolment_an_earlier_loss_took_hides_no_till_of_a_later_one():
    """`spare` is switched off from the first loss until after the second. In the control its enrolment is in the disks' copies."""
    cluster = Cluster()
    office, other = cluster.office(arena=ARENA).close(), cluster.device("till", "other").close()
    if not CONTROL:
        copy_disks(cluster)
    spare = cluster.device("till", "spare").sync().close()
    if CONTROL:
        copy_disks(cluster)
    put_disks_back(cluster)
    copy_disks(cluster)
    till = cluster.device("till")
    till.sync().sell(1, seat("14C"))
    sync(till, other.open())
    till.close()
    other.close()
    put_disks_back(cluster)
    for device in other, office, spare:
        until(device.open().is_withheld)
        assert result(other.offer(2, seat("14C"))) == "offline"
    assert cluster.alarm_names("lost_history") and cluster.alarm_names("recovering")
    sold = eventually(lambda: result(other.offer(2, seat("14C"))) == "confirmed", 15, 1)
    expect(not sold, f"with no flag, 14C is sold twice after a device proved the loss: {cluster.recovery()}")


@mark.fixed("last-look-3")
@mark.needs("soffice")
def test_a_price_that_an_ods_cell_shows_rounded_in_arabic_digits_is_refused():
    """It shows thirteen. In the control it does so in Western digits."""
    imported = import_price(12.5, "0" if CONTROL else "[$-2000401]0", "ods")
    expect(not imported.worked, "a cell that shows 13 is imported as 12.50")


@mark.fixed("last-look-4")
@mark.needs("soffice")
def test_a_price_that_an_ods_cell_shows_as_a_fraction_with_no_whole_part_is_imported():
    """It shows 1/2. In the control it shows 12 1/2."""
    imported = import_price(12.5 if CONTROL else 0.5, "# ?/?", "ods")
    expect(imported.worked, imported.said)


@mark.fixed("last-look-5")
def test_a_lost_device_that_comes_back_hides_no_till_that_enrolled_together_with_it():
    """`other` has heard only of the first of the two."""
    cluster = Cluster()
    office, other = cluster.office(arena=ARENA).close(), cluster.device("till", "other")
    copy_disks(cluster)
    other.sync()
    tokens = [cluster.token(name, "till") for name in ("till", "second")]
    till = Device("till").open("--token", tokens[0])
    sync(till, other)
    other.close()
    second = Device("second").open("--token", tokens[1])
    till.sync().sell(1, seat("14C"))
    till.sync().close()
    second.sync().close()
    put_disks_back(cluster)
    for device in other, office, second:
        until(device.open().is_withheld)
        assert result(other.offer(2, seat("14C"))) == "offline"
    assert cluster.alarm_names("lost_history") and cluster.alarm_names("recovering")
    sold = eventually(lambda: result(other.offer(2, seat("14C"))) == "confirmed", 15, 1)
    expect(not sold, f"with no flag, 14C is sold twice after a device proved the loss: {cluster.recovery()}")
