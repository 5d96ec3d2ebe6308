"""A device's rows, watches and disk, as an app drives them."""

import threading
import time

from pytest import mark, skip

from cases.rig import CONTROL, ENTRY, NEW, OLD, Cluster, Refused, code_of, eventually, expect, line, result, run, sync
from cases.rig.disks import files_with, flip, full, noise, small_disk


@mark.fixed("handheld-2", race=True)
def test_a_pipelined_watch_and_read_miss_no_change():
    cluster = Cluster()
    van, office = cluster.device("member"), cluster.office()
    for block in range(20):
        office.ask("commit", edits=[{"set": f"job/old/{block}/{number}", "value": "x"} for number in range(1000)])
    office.sync()
    van.ask("watch", prefix="job/")

    def watch_then(op, **fields):
        watch = van.send("watch", prefix="job/", events=True, initial=False)
        if CONTROL:
            van.answer(watch)
        answer = van.ask(op, **fields)
        assert CONTROL or van.answer(watch) == {}
        return watch, answer

    def is_told(watch, keys):
        return eventually(lambda: keys <= {row["key"] for it in list(van.events) if it.get("watch") == watch for row in it["rows"]}, 10)

    def add_jobs(is_over):
        while not is_over.wait(0.002):
            office.put(f"job/new/{time.monotonic_ns()}")

    for turn in range(8):
        van.sync().close().open().sync()
        is_over = threading.Event()
        adding = threading.Thread(target=add_jobs, args=[is_over], daemon=True)
        adding.start()
        time.sleep(0.2)
        watch, read = watch_then("read", prefixes=[{"prefix": "job/new/"}])
        time.sleep(0.2)
        is_over.set()
        adding.join()
        sync(office, van)
        expect(is_told(watch, van.keys("job/new/") - {row["key"] for row in read["rows"]}), "a row is in neither the read nor an event")
        van.send("commit", edits=[{"set": f"job/own/{turn}a", "value": "x"}])
        watch, _ = watch_then("commit", edits=[{"set": f"job/own/{turn}b", "value": "x"}])
        expect(is_told(watch, {f"job/own/{turn}b"}), "a commit that was sent after the watch has no event")


@mark.fixed("handheld-5", race=True)
def test_a_pipelined_removal_removes_what_the_read_before_it_showed():
    cluster = Cluster()
    van, office = cluster.device("member"), cluster.office()
    van.ask("watch", prefix="job/")
    for key in (f"job/{number}" for number in range(10)):
        office.put(key, "open")
        time.sleep(0.4)
        read = {"op": "read", "keys": [{"key": key}]}
        requests = [read, {"op": "commit", "edits": [{"remove": key}]}, read]
        before, removal, _ = [van.ask(**request) for request in requests] if CONTROL else van.pipeline(requests)
        assert removal["group"]
        sync(van, office)
        expect(not (before["rows"] and office.ask("fetch", keys=[key])["rows"]), "a value outlived its removal")


@mark.fixed("handheld-4")
def test_edits_replace_the_devices_own_greatest_write_from_before_a_restart():
    cluster = Cluster()
    van, office = cluster.device("member"), cluster.office()
    van.ask("commit", edits=[{"set": key, "value": "2 paid", "greatest": True} for key in ("job/1", "job/2")])
    van.sync()
    if not CONTROL:
        van.close().open()
    van.ask("commit", edits=[{"remove": "job/1"}, {"set": "job/2", "value": "1 open", "greatest": True}])
    sync(van, office)
    rows = {row["key"]: [row["value"], *row.get("others", [])] for row in office.ask("fetch", prefixes=["job/"])["rows"]}
    expect(rows == {"job/2": ["1 open"]}, f"the rows are {rows}")


@mark.fixed("handheld-8")
def test_a_watch_that_is_narrowed_offline_stays_held():
    cluster = Cluster()
    till, office, gate, van = cluster.device("till"), cluster.office(), cluster.device("gate"), cluster.device("member")
    ticket = till.sell(1, ENTRY, codes=True)
    office.put("job/today/1")
    narrowings = [(gate, "gate/", {"op": "watch_gate", "day": "fri"}), (van, "job/", {"op": "watch", "prefix": "job/today/"})]
    for device, whole, part in narrowings:
        device.ask("watch", prefix=whole)
        if CONTROL:
            device.ask(**part)
    sync(till, office, gate, van)
    cluster.kill()
    for device, whole, part in narrowings:
        if device.answer(device.send(**part), 20) == {}:  # A watch that waits for a server has promised nothing.
            device.attempt("unwatch", prefix=whole)
    expect(gate.attempt("scan", code=code_of(ticket), day="fri").get("verdict") == "admitted", "the gate has lost the day's list")
    expect(van.attempt("read", keys=[{"key": "job/today/1"}]).get("rows"), "the shape cannot be read")
    van.ask("commit", edits=[{"remove": "job/today/1"}])
    cluster.restart()
    sync(van, office)
    expect(not office.ask("fetch", keys=["job/today/1"])["rows"], "a removal in the shape removed nothing")


@mark.fixed("clients-11")
def test_a_watch_with_an_earlier_ones_id_does_not_silence_it():
    cluster = Cluster()
    van, office = cluster.device("member"), cluster.office()
    for id, prefix in ("w", "jobs/"), ("v" if CONTROL else "w", "lockers/"):
        van.send("watch", id=id, prefix=prefix, events=True)
        van.answer(id)
    office.put("jobs/1")
    sync(office, van)
    assert van.keys("jobs/")
    expect(eventually(lambda: van.heard("watch_failed") or "jobs/1" in str(van.events), 5), "the first watch ended in silence")


@mark.fixed("clients-14")
def test_a_rejected_watch_leaves_nothing_watched():
    till = Cluster().device("till")
    assert CONTROL or "error" in till.attempt("watch_audit", day="fri", stall="main")
    till.close().open().sync()
    expect("error" in till.attempt("read", prefixes=[{"prefix": "order/fri/main/"}]), "the orders are watched")


@mark.fixed("clients-15")
def test_a_counter_does_not_wrap():
    van = Cluster().device("member")
    van.ask("watch", prefix="visits")
    for amount in (2**63 - (9 if CONTROL else 1), 1):
        van.attempt("commit", edits=[{"add": "visits", "amount": amount}])
    for row in van.attempt("read", keys=[{"key": "visits"}]).get("rows", []):
        expect(row["count"] >= 0, f"two additions come to {row['count']}")


@mark.fixed("handheld-10")
def test_a_set_whose_key_was_also_used_for_a_counter_can_be_edited():
    cluster = Cluster()
    one, other = cluster.device("member", "one"), cluster.device("member", "other")
    for device in (one, other):
        device.ask("watch", prefix="vips")
    one.offline().ask("commit", edits=[{"insert": "vips", "member": "Ada"}])
    other.offline().ask("commit", edits=[{"add": "vips-seen" if CONTROL else "vips", "amount": 1}])
    sync(one.online(), other.online())
    answer = one.attempt("commit", edits=[{"discard": "vips", "member": "Ada"}])
    expect("error" not in answer, str(answer))


@mark.fixed("handheld-6")
@mark.needs("namespaces")
def test_unwatching_does_not_fill_the_disk():
    """The device holds 80 MB of rows, and has over 60 MiB free."""
    cluster = Cluster()
    office = cluster.office(shirt=500)
    for job in range(200):
        office.ask("commit", edits=[{"set": f"photo/{job}/{number}", "value": noise(5000)} for number in range(80)])
    office.sync()
    van = cluster.device("member", disk=small_disk(150))
    van.hold("shirt", count=100)
    van.ask("watch", prefix="photo/")
    van.sync().close().open()
    if not CONTROL:
        van.ask("unwatch", prefix="photo/")
    time.sleep(8)
    van.close().open()
    expect(eventually(lambda: result(van.offer(1, line("shirt"))) == "confirmed", 20), "the device sells nothing")


@mark.fixed("handheld-7")
@mark.needs("namespaces")
def test_the_groups_that_are_kept_for_a_backup_do_not_fill_the_disk():
    van = Cluster().device("member", disk=small_disk(400 if CONTROL else 48))
    for count in range(1600):
        is_saved = eventually(lambda: "group" in van.attempt("commit", edits=[{"set": "photo", "value": noise(50_000)}]), 20)
        expect(is_saved, f"after {count} writes of one key of 50 kB, the device refuses every edit")
        if count % 10 == 0:
            van.syncs(3)


@mark.fixed("disks-6")
def test_salvage_leaves_a_sound_folder_to_an_app_of_the_old_release():
    cluster = Cluster.for_old_apps()
    cluster.office(shirt=50)
    till = cluster.device("till", binary=OLD)
    till.hold("shirt", count=50)
    run(OLD if CONTROL else NEW, "salvage", "--data", till.close().folder)
    try:
        expect(till.open().held("shirt") == 50, "the till has lost rights")
    except Refused as refusal:
        expect(False, str(refusal))


def damage_and_salvage(till, sale):
    """Kills the till, flips a bit in its journal's record of the sale, except in the control, and returns what `salvage` says."""
    till.kill()
    name = sale.split("/")[-1]
    journals = [till.folder / file for file in files_with(name, till.folder) if "journal" in file]
    if not journals:
        skip("the till had already filed the sale")
    if not CONTROL:
        flip(journals[0], journals[0].read_bytes().index(name.encode()))
    return run(NEW, "salvage", "--data", till.folder).said


@mark.fixed("K9")
def test_one_flipped_bit_loses_no_sale_that_is_still_in_the_outbox():
    cluster = Cluster()
    till = cluster.device("till").sync().offline()
    sales = [till.sell(id, ENTRY)["sale"] for id in range(3)]
    said = damage_and_salvage(till, sales[1])
    till.open().sync()
    expect(eventually(lambda: cluster.confirmed() == set(sales), 10, 1), said)


@mark.fixed("files-1", race=True)
def test_a_pending_sale_ends_after_a_salvage():
    cluster = Cluster()
    office, till = cluster.office(cap=50), cluster.device("till").sync().offline()
    till.sell("before", ENTRY)
    sale = till.pend("waiting", line("cap"))
    till.sell("after", ENTRY)
    damage_and_salvage(till, sale)
    sync(till.open(), office)
    expect(eventually(lambda: office.order(sale).get("state") not in (None, "pending"), 30), "the sale stays pending")


@mark.fixed("files-2")
@mark.needs("namespaces")
def test_an_upgraded_till_sells_although_its_witnesss_disk_is_full():
    disk = small_disk(1)
    cluster = Cluster.for_old_apps()
    till = cluster.device("member", binary=OLD, options=["--witness", str(disk / "witness")])
    till.offline().sell(1, ENTRY)
    till.close().binary = NEW
    cluster.update()
    with full(disk):
        try:
            till.open()
        except Refused as refusal:
            expect(False, str(refusal))
        answer = till.offer(2, ENTRY)
        expect(result(answer) == "confirmed", str(answer))
        expect(till.syncs(), "the till does not sync")
