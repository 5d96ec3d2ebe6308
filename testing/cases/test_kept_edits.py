"""A device keeps its edits for as long as it has room, whatever backups are taken, and however often it moves."""

import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V35, V36, Cluster, Device, eventually, expect, result, run, until
from cases.rig.disks import files_with, full, noise, small_disk

MOVES = 7


def put_photos(van: Device, megabytes: int, name: str = "photo") -> None:
    """Each replaces the last, so only the kept edits grow."""
    for _ in range(10 * megabytes):
        van.put(name, noise(100_000))
    van.sync()


def move_on(cluster: Cluster, till: Device, role: str = "till") -> None:
    token = cluster.token(f"moved-{next(cluster.serial)}", role)
    run(NEW, "move", "--data", till.sync().close().folder, "--token", token).must()
    till.open().sync()


@mark.fixed("user-2")
@mark.parametrize(("servers", "app"), [(NEW, NEW), (NEW, V35), (NEW, V36), (V35, NEW)], ids=["new", "old-app", "36", "old-servers"])
def test_a_later_backup_that_is_lost_costs_an_earlier_one_no_sale(servers: str, app: str) -> None:
    cluster = Cluster.at_format_35() if app == V35 else Cluster(binary=servers)
    van, off_site = cluster.device("member", binary=app), cluster.backup()
    sale = van.sell(1, BEER)["sale"]
    put_photos(van, 10)
    if not CONTROL:
        cluster.backup()
    for _ in range(3):
        time.sleep(6)  # An earlier release asks about backups every ten seconds.
        van.put("later")
    van.sync()
    cluster.restore(off_site)
    if app == V35:
        van.update()
    expect(van.syncs(60) and sale in cluster.confirmed(), f"a sale is lost although its till is alive: {cluster.recovery()}")


@mark.fixed("user-2")
@mark.needs("namespaces")
def test_no_sale_fails_for_the_room_of_old_edits_when_another_program_fills_the_disk() -> None:
    cluster, disk = Cluster(), small_disk(256)
    van = cluster.device("member", disk=disk)
    put_photos(van, 60)
    with full(disk):
        answers = [van.attempt("commit", edits=[{"set": "photo", "value": noise(100_000)}]) for _ in range(200)]
        failures = [answer for answer in answers if "error" in answer]
        expect(not failures, f"{len(failures)} commits fail: {failures[:1]}")
        expect(result(van.offer(1, BEER)) == "confirmed", "the sale fails")


@mark.bug("no-ballast", race=True)
@mark.needs("namespaces")
def test_no_sale_fails_for_the_room_of_a_few_megabytes_of_old_edits() -> None:
    cluster, disk = Cluster(), small_disk(256)
    van = cluster.device("member", disk=disk)
    put_photos(van, 8)
    with full(disk):
        outcomes = {result(van.offer(id, BEER, customer={"name": noise(2000)})) for id in range(1000)}
        expect(outcomes == {"confirmed"}, f"2 MB of sales end as {outcomes}, although it could drop 4 MB")


@mark.fixed("user-2")
@mark.needs("namespaces")
def test_what_was_dropped_for_lack_of_room_is_a_gap_that_raises_an_alarm() -> None:
    cluster = Cluster()
    van, backup = cluster.device("member", "van", disk=small_disk(256 if CONTROL else 32)), cluster.backup()
    first = van.sell(1, BEER)["sale"]
    put_photos(van, 16)
    last = van.sell(2, BEER)["sale"]
    van.sync()
    cluster.restore(backup)
    until(lambda: all(it["reason"] != "absent" for it in cluster.recovery()["missing"]))
    missing = [(it["subject"], it["reason"]) for it in cluster.recovery()["missing"]]
    expect(missing == ([] if CONTROL else [("van", "gap")]), f"the recovery waits for {missing}")
    cluster.recovery("--accept-losing-edits")
    van.sync()
    expect(cluster.confirmed() == ({first, last} if CONTROL else {last}), "it has not dropped just the oldest")
    is_named = CONTROL or eventually(lambda: "Lost History: van" in cluster.command("status", "alarms").said, 30, 1)
    expect(is_named, "no alarm names the gap")


@mark.fixed("former-4")
def test_restores_and_erasures_reach_every_former_id_and_few_are_open_at_once() -> None:
    cluster, name = Cluster(), noise(24)
    till, older = cluster.device("till"), cluster.backup()
    sales = []
    for number in range(MOVES):
        sales.append(till.sell(number, BEER, customer={"name": name if number == 0 else "Ada"})["sale"])
        move_on(cluster, till)
    cluster.restore(older)
    cluster.accept_losses()
    expect(till.syncs(90) and cluster.confirmed() == set(sales), "a received sale is lost")
    assert files_with(name, till.folder)
    cluster.must("erase", sales[0])
    expect(eventually(lambda: not files_with(name, till.folder), 90, 1), f"the buyer is in {files_with(name, till.folder)}")

    def open_folders() -> int:
        return run("ls", "-l", f"/proc/{till.process.pid}/fd").said.count("/device.journal-0") - 1

    expect(eventually(lambda: open_folders() == 4, 60, 1), f"{open_folders()} former devices stay open")


@mark.fixed("former-tally")
def test_each_erasure_reaches_a_former_id_that_is_not_always_open() -> None:
    cluster, names = Cluster(), [noise(24) for _ in range(6)]
    till = cluster.device("till")
    sales = [till.sell(id, BEER, customer={"name": name})["sale"] for id, name in enumerate(names)]
    for _ in range(1 if CONTROL else 5):
        move_on(cluster, till)
    for sale, name in zip(sales, names, strict=True):
        assert files_with(name, till.folder)
        cluster.must("erase", sale)
        expect(eventually(lambda name=name: not files_with(name, till.folder), 90, 1), f"the buyer is in {files_with(name, till.folder)}")


@mark.fixed("former-4")
@mark.needs("namespaces")
def test_former_ids_give_way_for_lack_of_room_oldest_first() -> None:
    cluster, disk = Cluster(), small_disk(128)
    van, folders = cluster.device("member", disk=disk), []
    for megabytes in (0, 6):
        put_photos(van, megabytes)
        folders.append(van.folder / f"former-{van.id}")
        move_on(cluster, van, "member")
    time.sleep(3)  # It looks every second.
    expect(all(folder.exists() for folder in folders), "a former id is deleted although there is room")
    if not CONTROL:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (8 << 20)))
        expect(eventually(lambda: not folders[0].exists(), 30), "the oldest keeps its room")
        expect(folders[1].exists(), "the latest has gone with it")


@mark.fixed("former-4")
def test_sync_waits_for_no_old_home_if_the_restored_backup_has_the_move() -> None:
    cluster = Cluster(is_proxied=True, south=[4, 5, 6])
    till = cluster.device("till")
    till.sell(1, BEER)
    run(NEW, "move", "--data", till.sync().close().folder, "--token", cluster.token("moved", "till", "south")).must()
    cluster.restore(cluster.backup())
    if not CONTROL:
        cluster.network.allow(lambda caller, server: caller != "till" or server in (4, 5, 6))
    till.open()
    until(lambda: not cluster.recovery()["missing"])
    expect(till.syncs(60), f"it waits for {till.status('waiting_for')}")
