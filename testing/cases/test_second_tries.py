"""Requests that are repeated after a restore, and a device that runs out of room before it has many rows."""

import os
import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, line, result, sync, until
from cases.rig.disks import noise, small_disk


@mark.fixed("encore-1")
def test_a_gateways_key_adds_stock_once_in_each_history_that_is_restored():
    """The early history refuses the repeat at first, and then makes it under another key at the seam."""
    cluster = Cluster()
    office, gateway = cluster.office(), cluster.gateway("operator")
    early = cluster.backup()
    office.create("shirt", 10)

    def deliver():
        return gateway.call("/v1/stock/additions", {"items": [{"item": "shirt", "count": 5}]}, "note-17")[0]

    def restore(backup):
        gateway.stop()
        cluster.restore(backup)
        assert office.delivers()
        cluster.command("cluster", "recovery", "--accept-losing-edits")
        gateway.start()

    def check_stock():
        until(lambda: deliver() == 200, 1)
        stock = office.sync().ask("stock", item="shirt")["items"][0]["stock"]
        expect(stock == 15, f"there are 10 + 5 shirts, and the stock is {stock}")

    check_stock()
    first = cluster.backup()
    restore(early)
    until(lambda: deliver() != 503, 1)
    assert deliver() not in (200, 202)
    office.sync().create("shirt", 10)
    check_stock()
    second = cluster.backup()
    for backup in first, second:
        restore(backup)
        check_stock()


def catching_up_after_a_restore():
    """It has a megabyte to catch up on, at 400 kbit/s."""
    cluster = Cluster(is_proxied=True)
    cluster.office(shirt=50)
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("watch_orders", day="fri", events=False)
    shutil.copytree(till.sync().close().folder, "copy")
    sale = till.open().sell(1, line("shirt"))["sale"]
    till.sync().close()
    desk.pipeline({"op": "note", "sale": f"north/fri/bar/{id}", "text": os.urandom(500).hex()} for id in range(2000))
    desk.sync()
    shutil.rmtree(till.folder)
    shutil.copytree("copy", till.folder)
    if not CONTROL:
        cluster.network.throttle(lambda _, receiver: receiver == "till", 50_000)
    till.open()
    until(lambda: till.status("server"))
    return cluster, till, sale


@mark.fixed("deadline-1")
def test_a_restored_till_that_is_catching_up_answers_a_sale_by_its_deadline_and_sells_no_retry_again():
    cluster, till, _ = catching_up_after_a_restore()
    for id, wait_ms in (1, 0), (2, 2000):
        began = time.monotonic()
        answer = till.offer(id, line("shirt"), wait_ms=wait_ms)
        late_s = time.monotonic() - began - wait_ms / 1000
        expect(late_s < 5, f"{answer} comes {late_s:.1f} s late")
        expect(CONTROL or answer.get("error", {}).get("state") == "in_doubt", f"it cannot know, and says {answer}")
    cluster.network.throttle(lambda *_: False, 50_000)
    sync(till)
    assert till.offer(1, line("shirt"))["error"]["state"] == "confirmed"
    assert CONTROL or result(till.offer(2, line("shirt"))) == "confirmed"
    sync(till)
    expect(len(cluster.confirmed()) == 2, "the retry is sold again")


@mark.fixed("pocket-8")
@mark.needs("namespaces")
@mark.parametrize("free_kib", [1000, 1900, 3000])
def test_a_device_with_little_room_that_watched_too_much_can_unwatch_that(free_kib):
    cluster, disk = Cluster(), small_disk(60)
    office = cluster.office(shirt=5)
    for job in range(20):
        office.ask("commit", edits=[{"set": f"photo/{job}/{number}", "value": noise(500)} for number in range(500)])
    office.sync()
    van = cluster.device("member", disk=disk)
    van.hold("shirt", count=2)
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - free_kib * 1024))
    van.send("watch", prefix="photo/")
    assert eventually(lambda: "full" in str(van.status("last_error")), 60)
    time.sleep(8)
    van.kill()
    van.open()
    expect(eventually(lambda: "error" not in van.attempt("unwatch", prefix="photo/"), 20), "`unwatch` fails")
    expect(eventually(lambda: result(van.offer(1, line("shirt"))) == "confirmed", 20), "the device sells nothing")
    expect(van.syncs(), "the device does not sync")


@mark.fixed("kiosk-6-later")
def test_a_till_does_not_take_an_earlier_namesake_that_is_offline_for_replaced():
    cluster = Cluster()
    first = cluster.device("supervisor")
    later = Device("later").open("--token", cluster.token("another" if CONTROL else "supervisor", "supervisor"))
    sync(later, first)
    sale = first.offline().ask("reserve", sale="north/fri/main/1", lines=[BEER])["sale"]
    first.ask("confirm", sale=sale)
    error = later.attempt("confirm", sale=sale)["error"]
    expect(error["code"] == "unavailable", f"of a sale that stands, it says {error}")


@mark.bug("deadline-2")
def test_a_restored_till_that_is_catching_up_answers_an_upgrade_by_its_deadline():
    _, till, sale = catching_up_after_a_restore()
    request = till.send("upgrade", sale=sale, to=line("shirt", price=5000), wait_ms=1000)
    expect("no answer" not in str(till.answer(request, 10)), "the upgrade has no answer 9 s after its wait")
