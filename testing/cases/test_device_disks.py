"""A device whose disk is too small, hangs, or is damaged."""

import resource
import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, NEW, Cluster, Device, eventually, expect, line, result, run, until
from cases.rig.disks import hang_disk, inject, noise, small_disk


@mark.fixed("handheld-6-overfull")
@mark.needs("namespaces")
def test_a_device_that_watched_more_than_its_disk_holds_can_unwatch_that():
    cluster = Cluster()
    office = cluster.office(shirt=500)
    for job in range(125):
        office.ask("commit", edits=[{"set": f"photo/{job}/{number}", "value": noise(5000)} for number in range(80)])
    office.sync()
    van = cluster.device("member", disk=small_disk(400 if CONTROL else 40))
    van.hold("shirt", count=100)
    van.send("watch", prefix="photo/")
    assert CONTROL or eventually(lambda: "full" in str(van.status("last_error")), 60)
    time.sleep(8)
    van.kill()
    van.open()
    expect(eventually(lambda: "error" not in van.attempt("unwatch", prefix="photo/"), 20), "`unwatch` fails")
    expect(eventually(lambda: result(van.offer(1, line("shirt"))) == "confirmed", 20), "the device sells nothing")
    expect(van.syncs(), "the device does not sync")
    van.send("watch", prefix="photo/2")
    expect(van.syncs(60) and len(van.keys("photo/2/")) == 80, "a tenth of the rows does not fit either")


def overfull_van(kept_jobs: int) -> Device:
    """A device that holds 400 kB for each kept job, and has then watched 50 MB of photos on a disk of 40 MiB."""
    cluster = Cluster()
    office, van = cluster.office(), cluster.device("member", disk=small_disk(400 if CONTROL else 40))
    for prefix in [f"plan/{job}" for job in range(kept_jobs)] + [f"photo/{job}" for job in range(125)]:
        office.ask("commit", edits=[{"set": f"{prefix}/{number}", "value": noise(5000)} for number in range(80)])
    office.sync()
    van.ask("watch", prefix="plan/")
    van.send("watch", prefix="photo/")
    assert CONTROL or eventually(lambda: "full" in str(van.status("last_error")), 60)
    return van


@mark.fixed("handheld-6-at-once")
@mark.needs("namespaces")
def test_a_full_device_can_watch_less_right_after_it_unwatches() -> None:
    van = overfull_van(kept_jobs=0)
    van.ask("unwatch", prefix="photo/")
    van.send("watch", prefix="photo/2")
    expect(van.syncs(60) and len(van.keys("photo/2/")) == 80, "a tenth of the rows does not fit either")


@mark.bug("handheld-6-kept-rows", race=True)
@mark.needs("namespaces")
def test_a_full_device_that_keeps_other_rows_can_use_the_room_of_those_that_it_unwatches() -> None:
    van = overfull_van(kept_jobs=12)
    time.sleep(8)  # It takes the last rows that fit.
    van.ask("unwatch", prefix="photo/")
    assert van.syncs()
    van.send("watch", prefix="photo/2")
    expect(van.syncs(30) and len(van.keys("photo/2/")) == 80, "a tenth of the rows does not fit either")


@mark.bug("handheld-6-growing", race=True)
@mark.needs("namespaces")
def test_a_device_whose_watched_rows_have_outgrown_its_disk_can_unwatch_them():
    cluster = Cluster()
    office, van = cluster.office(), cluster.device("member", disk=small_disk(400 if CONTROL else 30))
    van.ask("watch", prefix="photo/")
    for job in range(500):
        office.ask("commit", edits=[{"set": f"photo/{job}/{number}", "value": noise(5000)} for number in range(16)])
        office.sync()
    time.sleep(8)
    van.kill()
    van.open()
    expect(eventually(lambda: "error" not in van.attempt("unwatch", prefix="photo/"), 20), "`unwatch` fails")


@mark.fixed("K67")
@mark.needs("strace")
def test_every_request_is_answered_while_the_disk_hangs():
    cluster = Cluster()
    till = cluster.device("member")
    till.ask("watch", prefix="job/")
    reserved = till.ask("reserve", sale="north/fri/main/1", lines=[ENTRY])["sale"]
    tracer = hang_disk(till.process)
    asked = [till.send("confirm", sale=reserved), till.send("commit", edits=[{"set": "job/1", "value": "x"}])]
    asked += [till.send("read", prefixes=[{"prefix": "job/"}])]
    answers = [till.answer(asked[0], 60)] + [till.answer(request, 30) for request in asked[1:]]
    tracer.kill()
    codes = [answer.get("error", {}).get("code") for answer in answers]
    expect(codes == ([None] * 3 if CONTROL else ["unavailable", "failed", "failed"]), str(answers))
    expect(eventually(lambda: till.order(reserved).get("state") == "confirmed", 20), "the sale that was in doubt is lost")


@mark.bug("K74")
def test_a_salvaged_till_delivers_although_one_host_is_down():
    cluster = Cluster()
    till = cluster.device("till").offline()
    till.sell(1, ENTRY)
    database = till.close().folder / "device.db"
    database.write_bytes(bytes(4096) + database.read_bytes()[4096:])
    if not CONTROL:
        cluster.kill(3)
    assert "Groups that could be read" in run(NEW, "salvage", "--data", till.folder, "--wait", 1).said
    expect(till.open().delivers(30), "its sale has no receipt")


@mark.fixed("K67")
@mark.needs("strace")
def test_a_gateway_answers_while_its_disk_hangs():
    gateway = Cluster().gateway()
    sale = {"sale": "north/fri/web/1", "lines": [ENTRY]}
    tracer = hang_disk(gateway.process)
    try:
        status, _ = gateway.call("/v1/sales", sale, "first", 60)
    except TimeoutError:
        status = None
    tracer.kill()
    expect(status in ((200, 202) if CONTROL else (500,)), f"the answer is {status}")
    expect(eventually(lambda: gateway.call("/v1/sales", sale, "first")[1].get("outcome") == "confirmed", 20), "the retry fails")


@mark.fixed("seals-7")
@mark.needs("strace")
def test_an_edit_is_saved_as_soon_as_there_is_room_although_the_last_one_failed_slowly() -> None:
    till = Cluster().device("member", under=["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh"]).sync().offline()
    edits, unlimited = [{"add": "visits", "amount": 1}], resource.RLIM_INFINITY
    resource.prlimit(till.process.pid, resource.RLIMIT_FSIZE, (0, unlimited))
    till.send("commit", edits=edits)
    until(lambda: "could not be written" in str(till.status("last_error")))
    if not CONTROL:
        inject(till.process, "pwrite64:delay_enter=60ms")
    assert "error" in till.attempt("commit", edits=edits)
    resource.prlimit(till.process.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    answer = till.attempt("commit", edits=edits)
    expect("error" not in answer, str(answer))


@mark.fixed("failed-calls")
@mark.parametrize("call", ["hand_back", "end_shift", "hold", "reserve", "cancel"])
@mark.parametrize("is_known_to_fail", [True, False])
def test_a_call_that_fails_for_the_disk_leaves_the_tills_stock_as_it_was(call: str, is_known_to_fail: bool) -> None:
    cluster, unlimited = Cluster(), resource.RLIM_INFINITY
    cluster.office(shirt=500)
    till = cluster.device("member", under=["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh"])
    till.hold("shirt", count=13)
    till.ask("reserve", sale="north/fri/main/first", lines=[line("shirt")])
    op, fields, held_after = {
        "hand_back": ("hand_back", {"item": "shirt"}, 0),
        "end_shift": ("hand_back", {}, 0),
        "hold": ("hold", {"item": "shirt", "count": 20}, 20),
        "reserve": ("reserve", {"sale": "north/fri/main/second", "lines": [line("shirt")]}, 11),
        "cancel": ("cancel", {"sale": "north/fri/main/first"}, 13),
    }[call]
    till.sync()
    if not CONTROL:
        resource.prlimit(till.process.pid, resource.RLIMIT_FSIZE, (0, unlimited))
    if is_known_to_fail and not CONTROL:
        till.send("commit", edits=[{"add": "visits", "amount": 1}])
        until(lambda: "could not be written" in str(till.status("last_error")))
    request = till.send(op, **fields)
    time.sleep(3)  # The call fails, or waits for room.
    resource.prlimit(till.process.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    answer = till.answer(request)
    assert answer.get("outcome") != "refused"
    assert result(till.sync().offline().offer(1, line("shirt", count=50))) == "offline"
    held = till.held("shirt")
    expect(held == (12 if "error" in answer else held_after), f"the answer is {answer}, and the till holds {held}")
