"""SQL tables are a cache, so they must never cost a device anything that cannot be computed again."""

import shutil
import time

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, until
from cases.rig.disks import files_with, noise, small_disk
from pytest import mark

MIB = 1 << 20


def bytes_of_tables(device: Device) -> int:
    return sum(file.stat().st_size for file in device.folder.glob("device.tables*"))


@mark.fixed("native-3")
@mark.needs("namespaces")
def test_tables_give_their_room_before_a_kept_sale_is_dropped() -> None:
    """The tables take 40 MiB, and the disk has 19 MiB left. The control has the same filler and no table."""
    cluster, disk = Cluster(), small_disk(192)
    office, van = cluster.device("member", "office"), cluster.device("member", "van", disk=disk)
    for block in range(100):
        office.ask("commit", edits=[{"set": f"job/{block}/{number}", "value": "x" * 2000} for number in range(200)])
    office.sync()
    van.ask("watch", prefix="job/")
    van.ask("declare_table", name="jobs", prefix="job/", columns={"text": {"type": "text", "from": "$value"}})
    assert van.sync().ask("sql", sql="SELECT count(*) FROM jobs")["rows"] == [[20_000]]

    backup = cluster.backup()
    sale = van.sell(1, BEER)["sale"]
    for _ in range(200):
        van.put("photo", noise(100_000))
    van.sync().close().open().sync()
    until(lambda: 35 * MIB < bytes_of_tables(van) < 50 * MIB)

    filler = bytes(shutil.disk_usage(disk).free - 19 * MIB)
    if CONTROL:
        van.ask("drop_table", name="jobs")
        until(lambda: bytes_of_tables(van) < MIB)
    (disk / "filler").write_bytes(filler)
    for id in range(2, 7):
        van.sell(id, BEER)
        time.sleep(1)  # It looks at its room every second.
    kept_mib = bytes_of_tables(van) // MIB
    (disk / "filler").unlink()

    van.sync()
    cluster.restore(backup)
    cluster.accept_losses()
    van.sync()
    expect(sale in cluster.confirmed(), f"a received sale is lost, since its till dropped it and kept {kept_mib} MiB of tables")


@mark.fixed("native-7")
@mark.needs("namespaces")
def test_an_erased_buyer_leaves_the_tables_although_the_disk_was_once_short_of_room() -> None:
    cluster, disk, name = Cluster(), small_disk(128), noise(24)
    desk = cluster.device("supervisor", disk=disk)
    desk.ask("declare_books", days=["fri"])
    sale = desk.sell(1, BEER, customer={"name": name})["sale"]
    assert len(desk.sync().ask("orders")["orders"]) == 1

    if not CONTROL:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - 10 * MIB))
        desk.sell(2, BEER)
        time.sleep(68)  # Each failed try doubles the pause before the next.
        (disk / "filler").unlink()
    until(lambda: "orders" in desk.attempt("orders"))

    def tables_with_name() -> list[str]:
        return [file for file in files_with(name, desk.folder) if file.startswith("device.tables")]

    assert tables_with_name()
    assert desk.ask("erase", sale=sale)["people"] == 1
    desk.sync()
    expect(eventually(lambda: not tables_with_name(), 30, 0.5), f"30 s after the erasure, the buyer is in {tables_with_name()}")
